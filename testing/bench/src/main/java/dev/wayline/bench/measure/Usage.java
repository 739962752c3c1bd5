package dev.wayline.bench.measure;

import java.util.Map;

/**
 * The cluster's resource use at one time, by timeline column. An unknown figure is absent.
 *
 * @param totals figures that only grow; the timeline shows their change in each second
 * @param gauges figures that the timeline shows as they are
 */
public record Usage(Map<String, Double> totals, Map<String, Double> gauges) {
  public static final String STORE_READS = "store_reads";
  public static final String STORE_WRITES = "store_writes";
  public static final String STORE_LISTS = "store_lists";
  public static final String STORE_DELETES = "store_deletes";
  public static final String STORE_READ_BYTES = "store_read_bytes";
  public static final String STORE_WRITTEN_BYTES = "store_written_bytes";
  public static final String STORE_THROTTLED_REQUESTS = "store_throttled_requests";
  public static final String COMMANDS = "commands";
  public static final String SERVER_TCP_SEGMENTS = "server_tcp_segments";
  public static final String STORE_CPU_MS = "store_cpu_ms";
  public static final String SERVER_CPU_MS = "server_cpu_ms";
  public static final String SERVER_ACK_CALLS = "server_ack_calls";
  public static final String SERVER_ACK_CALL_MS = "server_ack_call_ms";
  public static final String HOT_KEY_REQUESTS_PREFIX = "store_requests_";

  public static final String STORED_BYTES = "stored_bytes";
  public static final String STORED_OBJECTS = "stored_objects";

  // Each is that of the server with the highest value.
  public static final String SERVER_RSS_BYTES = "server_rss_bytes";
  public static final String SERVER_HEAP_BYTES = "server_heap_bytes";

  public void setTotal(String column, long value) {
    totals.put(column, (double) value);
  }

  public void setGauge(String column, long value) {
    gauges.put(column, (double) value);
  }
}
