package competitors;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Times a 4 KiB append followed by fsync, on one thread, for two seconds. */
final class FsyncProbe {
  private FsyncProbe() {}

  static String measure(Path directory) throws IOException {
    var latency = new Histogram(3);
    var block = ByteBuffer.wrap(Support.createPayload(4096, 0));
    Path file = Files.createTempFile(directory, "fsync", null);
    try (var channel = FileChannel.open(file, StandardOpenOption.APPEND)) {
      long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
      for (long start = System.nanoTime(); start < deadline; start = System.nanoTime()) {
        channel.write(block.rewind());
        channel.force(true);
        latency.recordValue(System.nanoTime() - start);
      }
    } finally {
      Files.delete(file);
    }
    return "fsync  count=%d p50_ms=%.2f p99_ms=%.2f"
        .formatted(
            latency.getTotalCount(),
            latency.getValueAtPercentile(50) / 1e6,
            latency.getValueAtPercentile(99) / 1e6);
  }
}
