package dev.wayline.core.memory;

import dev.wayline.api.Limits;
import dev.wayline.core.async.Priority;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.port.TenantUsage;
import dev.wayline.core.proto.Lease;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The estimated memory of a server's loaded roots, and the calls that it admits. The budget limits
 * only new work. Started work must be able to end even on a server that has taken over the roots of
 * several full ones. Thread-safe. See journal/decisions/full-server.md.
 */
public final class StateMemory {
  /** A delivery's own reservation covers a nack's error of this size. */
  public static final int MAX_UNRESERVED_ERROR_BYTES = 128;

  private static final int RECORD_BYTES = 48;

  /** About one root with its partition or key. */
  private static final int NEW_WORK_BYTES = 4096;

  /** The records of new work, and of the calls that continue and end it. */
  private static final int WORK_RECORD_BYTES = 4 * RECORD_BYTES;

  /** A tenant with less than this has not caused a shortage. */
  private static final int MIN_SHARE_BYTES = 16 << 10;

  /** An outbox's row and relay for one destination. */
  private static final long DESTINATION_BYTES = 1500;

  private static final int MAX_UNLIMITED_DESTINATION_COUNT = 100;

  private static final long MIN_STAGING_BUDGET_BYTES = 1 << 20;

  private final AtomicLong recordBytes = new AtomicLong();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong mergeBytes = new AtomicLong();
  private final AtomicLong errorBytes = new AtomicLong();
  private final long budgetBytes;
  private final MemoryPool replyPool;
  private final MemoryPool followUpPool;
  private final MemoryPool listingPool;
  private final MemoryPool relayPool;
  private final MemoryPool partitionPool;
  private final MemoryPool taskErrorPool;
  private final LoadLimit loadLimit;
  private final TenantUsage tenants;
  private final TenantUsage stagedBytes;
  private final long stagingBudgetBytes;
  private final MemoryReserve renewalReserve;
  private final MemoryReserve urgentReserve;
  private final MemoryReserve normalReserve;
  private final MemoryReserve fanOutReserve;
  private final MemoryReserve workRecordReserve;

  public StateMemory(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    this.replyPool = new MemoryPool(Math.max(budgetBytes / 2, 4L * Limits.MAX_BATCH_BYTES));
    // Follow-ups to many queues take far more memory than their serialized size.
    this.followUpPool = new MemoryPool(budgetBytes / 256 + 1);
    this.listingPool = new MemoryPool(Math.max(budgetBytes / 4, 4L * Limits.MAX_BATCH_BYTES));
    this.relayPool = new MemoryPool(Math.max(budgetBytes / 8, Limits.MAX_BATCH_BYTES));
    this.taskErrorPool = new MemoryPool(budgetBytes / 16);
    this.partitionPool = new MemoryPool(budgetBytes / 3);
    this.loadLimit = new LoadLimit(2 * budgetBytes, usedBytes::get);
    this.tenants = new TenantUsage(budgetBytes);
    // No flush frees a staged value, and each renewal of its lease copies it several times.
    this.stagingBudgetBytes = Math.max(budgetBytes / 8, MIN_STAGING_BUDGET_BYTES);
    this.stagedBytes = new TenantUsage(stagingBudgetBytes);
    this.renewalReserve = new MemoryReserve(budgetBytes / 16);
    this.urgentReserve = new MemoryReserve(budgetBytes / 8);
    this.normalReserve = new MemoryReserve(budgetBytes / 16);
    this.workRecordReserve = new MemoryReserve(budgetBytes / 16);
    this.fanOutReserve = new MemoryReserve(budgetBytes / 16);
  }

  /** Returns the tenant hash of a lease owner. That of a queue is the first half of its digest. */
  public static long hashOwner(String owner) {
    return owner.hashCode();
  }

  /** Returns the tenant hash of the queue of a task's lease, or else of its owner. */
  public static long hashTenant(Lease lease) {
    return lease.hasTask() ? lease.getTask().getPartition().getHigh() : hashOwner(lease.getOwner());
  }

  /** Counts the values that {@code lease} has staged in its row. {@code sign} is 1 or -1. */
  public void countStagedValues(Lease lease, long sign) {
    for (int index = 0; index < lease.getStagedValuesCount(); index++) {
      stagedBytes.addBytes(hashTenant(lease), sign * lease.getStagedValues(index).getData().size());
    }
  }

  /** Returns whether {@code lease} may stage another value in its row. */
  public boolean hasStagingSpace(Lease lease) {
    return stagedBytes.isWithinShare(
        hashTenant(lease), stagingBudgetBytes - stagedBytes.getTotalBytes());
  }

  /**
   * Returns the memory of each tenant's leases, deliveries, blocked keys and outgoing follow-ups.
   */
  public TenantUsage getTenants() {
    return tenants;
  }

  /** Returns the pool of the bodies and states that are read for replies, until those are sent. */
  public MemoryPool getReplyPool() {
    return replyPool;
  }

  /** Returns the pool of finished groups' serialized follow-ups, until those are relayed. */
  public MemoryPool getFollowUpPool() {
    return followUpPool;
  }

  /**
   * Returns the pool of the pages of messages. Frontends may use half of it, so that the partitions
   * can always fill the pages that those have reserved.
   */
  public MemoryPool getListingPool() {
    return listingPool;
  }

  /** Returns the pool of the follow-ups and moved messages that outboxes are sending. */
  public MemoryPool getRelayPool() {
    return relayPool;
  }

  /** Returns the pool of the errors that a frontend's nacks send to each task's key. */
  public MemoryPool getTaskErrorPool() {
    return taskErrorPool;
  }

  /** Returns the part of the budget that partitions use, plus those that relays are loading. */
  public MemoryPool getPartitionPool() {
    return partitionPool;
  }

  public LoadLimit getLoadLimit() {
    return loadLimit;
  }

  /** Returns whether a reply may start. Its size is not known yet, so one may exceed the pool. */
  public boolean hasReplySpace() {
    return replyPool.hasSpace(0, 1);
  }

  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  /** Includes {@link #getRecordBytes}. */
  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getRecordBytes() {
    return recordBytes.get();
  }

  /** Marks {@code byteCount} of the counted bytes as request records. */
  public void addRecordBytes(long byteCount) {
    recordBytes.addAndGet(byteCount);
  }

  /**
   * Reserves a part of a further quarter of the budget. Equally loaded roots all start their merges
   * together. Long merges get only half of it, so that the short ones keep the layers few.
   */
  public boolean tryReserveMergeBuffer(long byteCount, boolean isLongMerge) {
    long limitBytes = budgetBytes / (isLongMerge ? 8 : 4);
    return mergeBytes.getAndUpdate(bytes -> bytes <= limitBytes ? bytes + byteCount : bytes)
        <= limitBytes;
  }

  public void releaseMergeBuffer(long byteCount) {
    mergeBytes.addAndGet(-byteCount);
  }

  /**
   * Reserves a part of a further eighth of the budget for the errors that a nack copies into its
   * messages' rows, until those are committed. One nack may exceed it.
   */
  public boolean tryReserveErrorBytes(long byteCount) {
    long limitBytes = budgetBytes / 8;
    return errorBytes.getAndUpdate(bytes -> bytes <= limitBytes ? bytes + byteCount : bytes)
        <= limitBytes;
  }

  public void releaseErrorBytes(long byteCount) {
    errorBytes.addAndGet(-byteCount);
  }

  /** Returns whether state that is only cached should be dropped. */
  public boolean isUnderPressure() {
    return usedBytes.get() > budgetBytes * 3 / 4;
  }

  public boolean isFull() {
    return usedBytes.get() > budgetBytes;
  }

  /**
   * Admits a new lease or delivery. Request records and the roots themselves can fill the budget
   * too, and no client can free those, so a small tenant is then admitted at a low rate.
   */
  public boolean tryAdmitWork(long tenantHash, long nowMillis) {
    return isWithinShare(tenantHash)
        || (tenants.isWithinShare(tenantHash, budgetBytes / 8 - tenants.getTotalBytes())
            && tryAdmitBeyondRecords(nowMillis))
        || (tenants.getBytes(tenantHash) < MIN_SHARE_BYTES
            && tenants.getTotalBytes() < Math.max(budgetBytes, MIN_SHARE_BYTES)
            && normalReserve.tryTakeBytes(NEW_WORK_BYTES, nowMillis));
  }

  /** Admits an enqueue, whose messages are in memory only until the next flush. */
  public boolean tryAdmitMessages(long nowMillis) {
    return !isFull()
        || tryAdmitBeyondRecords(nowMillis)
        || normalReserve.tryTakeBytes(NEW_WORK_BYTES, nowMillis);
  }

  /**
   * While the budget is full only because of records, new work is charged only for the records that
   * it adds.
   */
  private boolean tryAdmitBeyondRecords(long nowMillis) {
    return !isFullBeyondRecords() && workRecordReserve.tryTakeBytes(WORK_RECORD_BYTES, nowMillis);
  }

  /** As {@link #isFull}, without the request records, unless those exhaust the memory. */
  public boolean isFullBeyondRecords() {
    return isExhausted() || usedBytes.get() - recordBytes.get() > budgetBytes;
  }

  /** Admits a result transfer to a full server. One with follow-ups to many queues adds memory. */
  public boolean tryAdmitFanOut(int destinationCount, long nowMillis) {
    return destinationCount <= MAX_UNLIMITED_DESTINATION_COUNT
        || fanOutReserve.tryTakeBytes(destinationCount * DESTINATION_BYTES, nowMillis);
  }

  /**
   * Admits a relay that loads several partitions. It does not wait for the whole budget, which the
   * outgoing follow-ups themselves can fill.
   */
  public boolean tryAdmitPartitions(long byteCount, long nowMillis) {
    return hasPartitionSpace() || normalReserve.tryTakeBytes(byteCount, nowMillis);
  }

  /** While this is false, idle partitions must be evicted. */
  public boolean hasPartitionSpace() {
    return partitionPool.hasSpace(0, 1);
  }

  /** Admits a step that adds memory to admitted work: a task's key, or a staged value. */
  public boolean tryAdmitGrowth(long byteCount, long nowMillis) {
    return !isExhausted() || normalReserve.tryTakeBytes(NEW_WORK_BYTES + byteCount, nowMillis);
  }

  /** Admits a call that adds only its request record. Only other records can slow it down. */
  public boolean tryAdmitRecord(Priority priority, long nowMillis) {
    if (!isExhausted() || recordBytes.get() <= budgetBytes * 3 / 2) {
      return true;
    }
    MemoryReserve reserve =
        switch (priority) {
          case CONTROL, RENEWAL -> renewalReserve;
          case URGENT -> urgentReserve;
          case NORMAL -> normalReserve;
        };
    return reserve.tryTakeBytes(RECORD_BYTES, nowMillis);
  }

  public boolean isExhausted() {
    return usedBytes.get() > 2 * budgetBytes;
  }

  /** Returns whether a tenant may grow for work that can wait, and still has space for more. */
  public boolean isWithinHalfShare(long tenantHash) {
    return tenants.isWithinShare(tenantHash, (budgetBytes - usedBytes.get()) / 2);
  }

  /** Negates {@link #isWithinHalfShare}, without request records, unless those exhaust memory. */
  public boolean exceedsHalfShareBeyondRecords(long tenantHash) {
    long freeBytes = budgetBytes - usedBytes.get() + recordBytes.get();
    return isExhausted() || !tenants.isWithinShare(tenantHash, freeBytes / 2);
  }

  /** On a full server, no tenant is within its share. */
  public boolean isWithinShare(long tenantHash) {
    return tenants.isWithinShare(tenantHash, budgetBytes - usedBytes.get());
  }
}
