package dev.wayline.client;

import dev.wayline.api.v1.EnqueueRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The last partition count that each queue reported. Confined to the event loop.
 *
 * <p>An enqueue's {@code partition_count} routes it, so every attempt must have the same to meet
 * the first one's record. The count is a suffix of the generated request ID, so that this also
 * holds when the application repeats that ID, in any process.
 */
final class PartitionCounts {
  private static final int MAX_QUEUE_COUNT = 4_096;
  private static final Pattern PINNED_ID =
      Pattern.compile("wl1-[0-9a-f]{16}-[0-9a-f]{32}-p([0-9]{1,9})");

  private final Map<String, Integer> counts = new HashMap<>();

  /** Returns the count to send with a generated request ID. */
  int selectCount(EnqueueRequest request) {
    return request.getPartitionCount() != 0
        ? request.getPartitionCount()
        : counts.getOrDefault(request.getQueue(), 1);
  }

  void recordCount(String queue, int partitionCount) {
    if (partitionCount <= 1) {
      counts.remove(queue);
      return;
    }
    if (counts.size() == MAX_QUEUE_COUNT) {
      counts.clear();
    }
    counts.put(queue, partitionCount);
  }

  static String appendCount(String generatedId, int partitionCount) {
    return generatedId + "-p" + partitionCount;
  }

  /** Returns the count to send with the caller's request ID; 0 unless something pins it. */
  static int parseCount(EnqueueRequest request) {
    Matcher matcher = PINNED_ID.matcher(request.getRequestId());
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : request.getPartitionCount();
  }
}
