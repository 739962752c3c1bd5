package dev.wayline.store.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls a credentials provider, which may block, on its own thread, so event loops never wait. */
public final class CredentialsCache<C> implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(CredentialsCache.class);

  /** A source that caches and renews its credentials. It throws if it has none. */
  public interface Provider<C> extends AutoCloseable {
    C resolveCredentials();

    @Override
    default void close() {}
  }

  private final Provider<C> provider;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-credentials").daemon().factory());
  private volatile @Nullable C credentials;

  /** Blocks until the first attempt to load credentials has ended. */
  public CredentialsCache(Provider<C> provider, Duration pollInterval) {
    this.provider = provider;
    refreshCredentials();
    long millis = pollInterval.toMillis();
    var _ = executor.scheduleWithFixedDelay(this::refreshCredentials, millis, millis, MILLISECONDS);
  }

  /** Returns the newest credentials, or null if the provider has never supplied any. */
  public @Nullable C getCredentials() {
    return credentials;
  }

  private void refreshCredentials() {
    try {
      credentials = provider.resolveCredentials();
    } catch (RuntimeException e) {
      logger.warn("Cannot load the store's credentials: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    provider.close();
  }
}
