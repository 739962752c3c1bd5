package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/**
 * {@link System#nanoTime} plus the time for which the machine was suspended, during which leases
 * keep expiring on the servers. Thread-safe.
 *
 * <p>Java 17 has no such clock. Linux's uptime counts a suspension, but is coarse and slow to read,
 * so it is read only after the wall clock has jumped, as it does on every resumption. Without the
 * uptime, every forward jump counts as a suspension, which can only end a lease early.
 */
public final class BootClock {
  private static final Path UPTIME_FILE = Path.of("/proc/uptime");

  /** Above the resolution of the uptime. */
  private static final int MIN_JUMP_MILLIS = 20;

  static final BootClock SYSTEM =
      new BootClock(
          System::currentTimeMillis,
          Files.isReadable(UPTIME_FILE) ? BootClock::readUptimeMillis : System::currentTimeMillis);

  private final LongSupplier wallMillis;
  private final LongSupplier uptimeMillis;
  private long uptimeOffsetMillis;
  private volatile long wallOffsetMillis;
  private volatile long suspendedNanos;

  BootClock(LongSupplier wallMillis, LongSupplier uptimeMillis) {
    this.wallMillis = wallMillis;
    this.uptimeMillis = uptimeMillis;
    wallOffsetMillis = computeOffsetMillis(wallMillis);
    long startMillis = NANOSECONDS.toMillis(System.nanoTime());
    uptimeOffsetMillis = uptimeMillis.getAsLong() - startMillis;
  }

  /** Returns Linux's time since the boot, which all processes share, in steps of 10 ms. */
  public static long readUptimeMillis() {
    // Unlike a channel, this stream works on an interrupted thread.
    try (InputStream input = new FileInputStream(UPTIME_FILE.toFile())) {
      String text = new String(input.readNBytes(32), StandardCharsets.US_ASCII);
      return 10 * Long.parseLong(text.substring(0, text.indexOf(' ')).replace(".", ""));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long readNanos() {
    if (Math.abs(computeOffsetMillis(wallMillis) - wallOffsetMillis) >= MIN_JUMP_MILLIS) {
      measureSuspension();
    }
    return System.nanoTime() + suspendedNanos;
  }

  private synchronized void measureSuspension() {
    long newWallOffsetMillis = computeOffsetMillis(wallMillis);
    long jumpMillis;
    try {
      jumpMillis = computeOffsetMillis(uptimeMillis) - uptimeOffsetMillis;
    } catch (UncheckedIOException e) {
      // The process has no free file descriptor.
      jumpMillis = newWallOffsetMillis - wallOffsetMillis;
    }
    if (jumpMillis >= MIN_JUMP_MILLIS) {
      uptimeOffsetMillis += jumpMillis;
      suspendedNanos += MILLISECONDS.toNanos(jumpMillis);
    }
    wallOffsetMillis = newWallOffsetMillis;
  }

  /** A pause between the two readings lowers the result, so it never counts as a suspension. */
  private static long computeOffsetMillis(LongSupplier clockMillis) {
    return clockMillis.getAsLong() - NANOSECONDS.toMillis(System.nanoTime());
  }
}
