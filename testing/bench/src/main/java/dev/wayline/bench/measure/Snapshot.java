package dev.wayline.bench.measure;

import static dev.wayline.bench.group.RunClock.MICROS_PER_SECOND;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Named histograms and series of counts, in a form that generators exchange and add up. */
public record Snapshot(Map<String, Histogram> histograms, Map<String, long[]> series) {
  /** The value of a miss, and the limit of all recorded durations. */
  static final long MAX_MICROS = 3600 * MICROS_PER_SECOND;

  static final int SIGNIFICANT_DIGITS = 3;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  record Encoded(Map<String, byte[]> histograms, Map<String, long[]> series) {}

  public byte[] encodeFrame() {
    Map<String, byte[]> encoded = new HashMap<>();
    histograms.forEach(
        (name, histogram) -> {
          ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int length = histogram.encodeIntoByteBuffer(buffer);
          encoded.put(name, Arrays.copyOf(buffer.array(), length));
        });
    try {
      return MAPPER.writeValueAsBytes(new Encoded(encoded, series));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the sum of the snapshots in {@code frames}. */
  public static Snapshot mergeFrames(List<byte[]> frames) {
    Snapshot sum = new Snapshot(new TreeMap<>(), new HashMap<>());
    for (byte[] frame : frames) {
      try {
        Encoded encoded = MAPPER.readValue(frame, Encoded.class);
        encoded.histograms.forEach(sum::addHistogram);
        encoded.series.forEach(sum::addSeries);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return sum;
  }

  /** Returns NaN when the histogram has no values. */
  double getPercentileMillis(String name, double percentile) {
    Histogram histogram = histograms.get(name);
    return histogram == null || histogram.getTotalCount() == 0
        ? Double.NaN
        : Math.min(MAX_MICROS, histogram.getValueAtPercentile(percentile)) / 1000.0;
  }

  /** Sums the elements from {@code fromIndex} to before {@code toIndex}; absent ones are 0. */
  long sumSeries(String name, int fromIndex, int toIndex) {
    long[] counts = series.getOrDefault(name, new long[0]);
    return IntStream.range(fromIndex, Math.min(toIndex, counts.length))
        .mapToLong(index -> counts[index])
        .sum();
  }

  private void addHistogram(String name, byte[] encoded) {
    histograms
        .computeIfAbsent(name, _ -> new Histogram(SIGNIFICANT_DIGITS))
        .add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0));
  }

  private void addSeries(String name, long[] counts) {
    long[] sums = series.computeIfAbsent(name, _ -> new long[counts.length]);
    Arrays.setAll(sums, index -> sums[index] + counts[index]);
  }
}
