package dev.wayline.core.queue.storage;

import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.proto.PartitionStateOrBuilder;
import dev.wayline.core.runtime.Effects;
import dev.wayline.core.runtime.JobRegistry;
import dev.wayline.core.runtime.RootView;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The part of a partition that its subqueues need: its root, its row keys and its stored counters.
 */
public abstract class SubqueueContext {
  public final RootView root;
  public final Table table;
  public final Effects effects;
  public final JobRegistry jobs;

  /** Each is told of every row that enters a subqueue. */
  public final List<BiConsumer<RowKey, Entry>> rowObservers = new ArrayList<>(0);

  private final PartitionState.Builder state;
  private final Digest queueDigest;
  private final Runnable onChange;
  private boolean isChanged;

  protected SubqueueContext(
      RootView root, Digest queueDigest, PartitionState stored, Runnable onChange) {
    this.root = root;
    this.table = root.getTable();
    this.effects = root.getEffects();
    this.jobs = root.getJobs().createChild();
    this.queueDigest = queueDigest;
    // An earlier release stored counts of due messages that can be too high.
    this.state = stored.toBuilder().clearDueEnd().clearDueCount();
    this.onChange = onChange;
  }

  public abstract int getIndex();

  public PartitionStateOrBuilder getState() {
    return state;
  }

  /** Returns the stored counters for a change, which the next commit stores. */
  public PartitionState.Builder editState() {
    markChanged();
    return state;
  }

  public Entry encodeState() {
    return Entry.newBuilder().setPartition(state).build();
  }

  /** Has the next commit prepare and store this partition. */
  public void markChanged() {
    if (!isChanged) {
      isChanged = true;
      onChange.run();
    }
  }

  /** Follows the commit's use of {@link #encodeState}. */
  public void markSaved() {
    isChanged = false;
  }

  void notifyRowObservers(RowKey key, Entry entry) {
    for (BiConsumer<RowKey, Entry> observer : rowObservers) {
      observer.accept(key, entry);
    }
  }

  public long allocateRetryNumber() {
    return editState().setLastRetryNumber(state.getLastRetryNumber() + 1).getLastRetryNumber();
  }

  public RowKey getRowPrefix(RowKind kind) {
    return kind.toKey().withDigest(queueDigest);
  }

  /** Returns the prefix of the subqueues' rows since the last purge. */
  public RowKey getSubqueuePrefix() {
    return getRowPrefix(RowKind.SUBQUEUE).withInt(state.getPurgeCount());
  }

  /** Returns the cluster time. It is positive, because row keys sort it as an unsigned number. */
  public long getClusterTimeMillis() {
    return Math.max(1, root.getClusterTimeMillis());
  }

  public CoreLimits getLimits() {
    return root.getLimits();
  }
}
