package dev.wayline.store.azure;

import dev.wayline.store.http.CredentialsCache;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.http.HttpObjectStore;
import dev.wayline.store.http.RequestSender;
import dev.wayline.store.http.StoreService;
import java.time.Duration;

/** Creates the signers and adapters of one container. */
public final class AzureService implements StoreService {
  private static final Duration CREDENTIALS_POLL_INTERVAL = Duration.ofSeconds(10);

  private final String prefix;
  private final CredentialsCache<AzureCredentials> credentials;

  /** Blocks while {@code provider} is first consulted. */
  public AzureService(String prefix, CredentialsCache.Provider<AzureCredentials> provider) {
    this.prefix = prefix;
    this.credentials = new CredentialsCache<>(provider, CREDENTIALS_POLL_INTERVAL);
  }

  @Override
  public AzureSigner createSigner(Endpoint endpoint) {
    return new AzureSigner(endpoint, credentials::getCredentials);
  }

  @Override
  public HttpObjectStore createStore(RequestSender sender) {
    return new AzureObjectStore(
        sender, prefix, sender.listEndpoints().stream().map(this::createSigner).toList());
  }

  @Override
  public void close() {
    credentials.close();
  }
}
