package dev.wayline.core.port;

/**
 * A server's memory for data on its way from and to clients. The pools are separate, so that slow
 * readers cannot block writers.
 *
 * @param requests requests from their first byte until their response, and uploads' chunks
 * @param requestTenants each queue's and each connection's part of {@code requests}
 * @param healthChecks gRPC health checks, which need no credentials
 * @param responses responses that their clients have not read yet, outside the heap
 * @param downloads the one unsent slice of each streamed read, outside the heap
 * @param chunkCacheBytes the chunks that all readers share
 */
public record TransferMemory(
    MemoryPool requests,
    TenantUsage requestTenants,
    MemoryPool healthChecks,
    MemoryPool responses,
    MemoryPool downloads,
    long chunkCacheBytes) {
  // The parts of the request pool that each kind of work may fill. The rest is for urgent calls.

  /** New uploads. It is the lowest, so that those in progress can receive their messages. */
  public static final double UPLOAD_FRACTION = 0.5;

  public static final double LARGE_FRACTION = 0.75;
  public static final double NORMAL_FRACTION = 0.9;

  /** Takes a fifth of the heap, and a quarter of its size in direct memory. */
  public static TransferMemory createForHeap(long heapBytes) {
    return new TransferMemory(
        new MemoryPool(heapBytes / 8),
        new TenantUsage(heapBytes / 8),
        new MemoryPool(heapBytes / 64),
        new MemoryPool(heapBytes / 8),
        new MemoryPool(heapBytes / 8),
        heapBytes / 13);
  }

  /** Returns the further memory for HTTP headers, and for incomplete TLS records and frames. */
  public long getInputBudgetBytes() {
    return requests.getCapacityBytes() / 2;
  }
}
