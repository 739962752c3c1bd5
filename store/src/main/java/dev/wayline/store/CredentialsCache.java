package dev.wayline.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.utils.SdkAutoCloseable;

/** Polls a credentials provider, which may block, on its own thread, so event loops never wait. */
final class CredentialsCache implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CredentialsCache.class);

  private final AwsCredentialsProvider provider;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-credentials").daemon().factory());
  private volatile @Nullable AwsCredentials credentials;

  /** Blocks until the first attempt to load credentials has ended. */
  CredentialsCache(AwsCredentialsProvider provider, Duration pollInterval) {
    this.provider = provider;
    refreshCredentials();
    long millis = pollInterval.toMillis();
    var _ = executor.scheduleWithFixedDelay(this::refreshCredentials, millis, millis, MILLISECONDS);
  }

  /** Returns the newest credentials, or null if the provider has never supplied any. */
  @Nullable AwsCredentials getCredentials() {
    return credentials;
  }

  private void refreshCredentials() {
    try {
      credentials = provider.resolveCredentials();
    } catch (RuntimeException e) {
      logger.warn("Cannot load AWS credentials: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    if (provider instanceof SdkAutoCloseable closeable) {
      closeable.close();
    }
  }
}
