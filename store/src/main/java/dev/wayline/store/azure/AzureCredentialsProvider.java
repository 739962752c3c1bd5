package dev.wayline.store.azure;

import static com.google.common.base.Preconditions.checkState;

import com.azure.core.credential.AccessToken;
import com.azure.core.credential.TokenCredential;
import com.azure.core.credential.TokenRequestContext;
import com.azure.core.http.jdk.httpclient.JdkHttpClientBuilder;
import com.azure.identity.WorkloadIdentityCredentialBuilder;
import dev.wayline.store.http.CredentialsCache;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the account's key from the environment, or else exchanges a workload identity's token file
 * for an access token. Unlike the SDK's default chain, it tries no other source, so it contacts
 * only the configured authority.
 */
public final class AzureCredentialsProvider implements CredentialsCache.Provider<AzureCredentials> {
  static final String HINT =
      "set AZURE_STORAGE_KEY, or AZURE_FEDERATED_TOKEN_FILE, AZURE_CLIENT_ID and AZURE_TENANT_ID";

  private static final String STORAGE_SCOPE = "https://storage.azure.com/.default";
  private static final Duration RENEWAL_MARGIN = Duration.ofMinutes(5);
  private static final Duration TOKEN_REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final String account;
  private final Map<String, String> environment;
  private final Supplier<HttpClient.Builder> createTokenClient;
  private @Nullable TokenCredential workloadIdentity;
  private @Nullable AccessToken token;

  public AzureCredentialsProvider(String account, Map<String, String> environment) {
    this(account, environment, HttpClient::newBuilder);
  }

  /** {@code createTokenClient} configures the connections to the authority. */
  public AzureCredentialsProvider(
      String account,
      Map<String, String> environment,
      Supplier<HttpClient.Builder> createTokenClient) {
    this.account = account;
    this.environment = environment;
    this.createTokenClient = createTokenClient;
  }

  @Override
  public AzureCredentials resolveCredentials() {
    String key = getVariable("AZURE_STORAGE_KEY");
    if (!key.isEmpty()) {
      return new AzureCredentials.SharedKey(account, key);
    }
    if (workloadIdentity == null) {
      workloadIdentity = createWorkloadIdentity();
    }
    if (token == null
        || token.getExpiresAt().minus(RENEWAL_MARGIN).toInstant().isBefore(Instant.now())) {
      // The SDK reads the file again, which its issuer rotates.
      token = workloadIdentity.getTokenSync(new TokenRequestContext().addScopes(STORAGE_SCOPE));
    }
    return new AzureCredentials.BearerToken(token);
  }

  private TokenCredential createWorkloadIdentity() {
    var builder =
        new WorkloadIdentityCredentialBuilder()
            .tokenFilePath(requireVariable("AZURE_FEDERATED_TOKEN_FILE"))
            .clientId(requireVariable("AZURE_CLIENT_ID"))
            .tenantId(requireVariable("AZURE_TENANT_ID"))
            // Discovery asks the public cloud about the authority, which a private network may
            // block.
            .disableInstanceDiscovery()
            .httpClient(
                new JdkHttpClientBuilder(createTokenClient.get())
                    .responseTimeout(TOKEN_REQUEST_TIMEOUT)
                    .build());
    String authority = getVariable("AZURE_AUTHORITY_HOST");
    return (authority.isEmpty() ? builder : builder.authorityHost(authority)).build();
  }

  private String requireVariable(String name) {
    checkState(!getVariable(name).isEmpty(), "%s is not set; %s", name, HINT);
    return getVariable(name);
  }

  private String getVariable(String name) {
    return environment.getOrDefault(name, "").strip();
  }
}
