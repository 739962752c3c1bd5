package dev.wayline.simulator.model;

/**
 * Totals since the store started. A request counts when it arrives, whatever its result.
 *
 * @param writes PUT requests
 * @param deletes delete requests; a bulk delete counts once
 * @param staleReads reads that did not return the newest version
 * @param preconditionFailures writes whose condition did not hold
 * @param throttledRequests requests that were refused with SlowDown
 * @param injectedFailures requests that any other fault failed or left without a reply
 * @param objectCount the current number of objects
 * @param storedBytes the current size of their newest versions
 */
public record StoreCounters(
    long reads,
    long writes,
    long lists,
    long deletes,
    long readBytes,
    long writtenBytes,
    long staleReads,
    long preconditionFailures,
    long throttledRequests,
    long injectedFailures,
    long objectCount,
    long storedBytes) {

  public long getRequestCount() {
    return reads + writes + lists + deletes;
  }

  public StoreCounters plus(StoreCounters other) {
    return addMultiple(other, 1);
  }

  public StoreCounters minus(StoreCounters other) {
    return addMultiple(other, -1);
  }

  private StoreCounters addMultiple(StoreCounters other, int factor) {
    return new StoreCounters(
        reads + factor * other.reads,
        writes + factor * other.writes,
        lists + factor * other.lists,
        deletes + factor * other.deletes,
        readBytes + factor * other.readBytes,
        writtenBytes + factor * other.writtenBytes,
        staleReads + factor * other.staleReads,
        preconditionFailures + factor * other.preconditionFailures,
        throttledRequests + factor * other.throttledRequests,
        injectedFailures + factor * other.injectedFailures,
        objectCount + factor * other.objectCount,
        storedBytes + factor * other.storedBytes);
  }
}
