package dev.wayline.server.gateway;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Detects a client that transfers less than {@link #PROGRESS_BYTES} within the timeout. Only the
 * time between {@link #start} and {@link #stop} counts, so a slow store never fails a transfer
 * here.
 */
public final class StallTimer {
  public static final int PROGRESS_BYTES = 64 << 10;

  private final Loop loop;
  private final long timeoutMillis;
  private final Consumer<Failure> onStall;
  private long elapsedMillis;
  private long byteCount;
  private long startMillis;
  private @Nullable Cancellable timer;

  StallTimer(Loop loop, long timeoutMillis, Consumer<Failure> onStall) {
    this.loop = loop;
    this.timeoutMillis = timeoutMillis;
    this.onStall = onStall;
  }

  /** Starts to wait for the client, unless it already waits. */
  public void start() {
    if (timer == null) {
      startMillis = loop.getMonotonicMillis();
      timer = loop.schedule(timeoutMillis - elapsedMillis, this::reportStall);
    }
  }

  /** Stops waiting for the client, which has transferred {@code transferredBytes} meanwhile. */
  public void stop(long transferredBytes) {
    if (timer != null) {
      timer.cancel();
      timer = null;
      elapsedMillis += loop.getMonotonicMillis() - startMillis;
    }
    byteCount += transferredBytes;
    if (byteCount >= PROGRESS_BYTES) {
      byteCount = 0;
      elapsedMillis = 0;
    }
  }

  private void reportStall() {
    onStall.accept(
        Failures.create(
            FailureCode.UNAVAILABLE,
            "The client transferred fewer than %d bytes in %d ms. Repeat the request."
                .formatted(PROGRESS_BYTES, timeoutMillis)));
  }
}
