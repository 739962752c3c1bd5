package dev.wayline.store.s3;

import dev.wayline.store.http.CredentialsCache;
import dev.wayline.store.http.Endpoint;
import dev.wayline.store.http.HttpClient;
import dev.wayline.store.http.HttpObjectStore;
import dev.wayline.store.http.RequestSender;
import dev.wayline.store.http.RequestSigner;
import dev.wayline.store.http.StoreService;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/** Creates the signers and adapters of one bucket. */
public final class S3Service implements StoreService {
  /** The SDK's providers cache credentials, and renew them at least a minute before expiry. */
  private static final Duration CREDENTIALS_POLL_INTERVAL = Duration.ofSeconds(10);

  /** Also the delay after a failed {@code CreateSession}. */
  private static final Duration SESSION_POLL_INTERVAL = Duration.ofSeconds(1);

  private final S3Bucket bucket;
  private final CredentialsCache<AwsCredentials> credentials;
  private final Map<Endpoint, UploadChecksums> checksumsByEndpoint = new ConcurrentHashMap<>();

  /**
   * Takes over {@code iamCredentials}. For a directory bucket, blocks during the first {@code
   * CreateSession}.
   */
  public S3Service(
      HttpClient client, S3Bucket bucket, CredentialsCache<AwsCredentials> iamCredentials) {
    this.bucket = bucket;
    this.credentials =
        bucket.isDirectory()
            ? new CredentialsCache<>(
                new SessionProvider(client, bucket, iamCredentials, System::nanoTime),
                SESSION_POLL_INTERVAL)
            : iamCredentials;
  }

  /** Uses the standard AWS credential chain, and blocks while it is first consulted. */
  public static CredentialsCache<AwsCredentials> loadDefaultCredentials() {
    DefaultCredentialsProvider chain = DefaultCredentialsProvider.builder().build();
    return new CredentialsCache<>(
        new CredentialsCache.Provider<>() {
          @Override
          public AwsCredentials resolveCredentials() {
            return chain.resolveCredentials();
          }

          @Override
          public void close() {
            chain.close();
          }
        },
        CREDENTIALS_POLL_INTERVAL);
  }

  /** Returns credentials for a store that checks no signature. */
  public static CredentialsCache<AwsCredentials> createPlaceholderCredentials() {
    AwsCredentials placeholder = AwsBasicCredentials.create("none", "none");
    return new CredentialsCache<>(() -> placeholder, CREDENTIALS_POLL_INTERVAL);
  }

  @Override
  public RequestSigner createSigner(Endpoint endpoint) {
    return new S3Signer(
        endpoint,
        bucket.region(),
        bucket.isDirectory() ? SigningMode.SESSION : SigningMode.GENERAL_PURPOSE,
        credentials::getCredentials,
        InstantSource.system());
  }

  @Override
  public HttpObjectStore createStore(RequestSender sender) {
    return new S3ObjectStore(
        sender, bucket, sender.listEndpoints().stream().map(this::getChecksums).toList());
  }

  private UploadChecksums getChecksums(Endpoint endpoint) {
    return checksumsByEndpoint.computeIfAbsent(
        endpoint,
        _ ->
            new UploadChecksums(
                /* needsMd5= */ bucket.hasCustomEndpoint() && !bucket.isDirectory()));
  }

  @Override
  public void close() {
    credentials.close();
  }
}
