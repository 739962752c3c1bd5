package dev.wayline.core.queue.storage;

import dev.wayline.core.async.TaskScope;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.PartitionState;
import dev.wayline.core.runtime.Root;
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
  public final Root root;
  public final Table table;
  public final TaskScope scope;

  /** Whoever changes it calls {@link #markChanged}. */
  public final PartitionState.Builder state;

  /** Each is told of every row that enters a subqueue. */
  public final List<BiConsumer<RowKey, Entry>> rowObservers = new ArrayList<>(0);

  private final Digest queueDigest;
  private final Runnable onChange;

  protected SubqueueContext(
      Root root, Digest queueDigest, PartitionState stored, Runnable onChange) {
    this.root = root;
    this.table = root.getTable();
    this.scope = root.getScope();
    this.queueDigest = queueDigest;
    this.state = stored.toBuilder();
    this.onChange = onChange;
  }

  public abstract int getIndex();

  /** Has the next commit prepare and store this partition. */
  public void markChanged() {
    onChange.run();
  }

  void notifyRowObservers(RowKey key, Entry entry) {
    for (BiConsumer<RowKey, Entry> observer : rowObservers) {
      observer.accept(key, entry);
    }
  }

  public long allocateRetryNumber() {
    markChanged();
    return state.setLastRetryNumber(state.getLastRetryNumber() + 1).getLastRetryNumber();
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
    return Math.max(1, root.getStorage().clusterClock().getTimeMillis(root.getLoop()));
  }

  public CoreLimits getLimits() {
    return root.getStorage().config().limits();
  }
}
