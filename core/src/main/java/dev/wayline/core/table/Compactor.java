package dev.wayline.core.table;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.core.async.TaskScope;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.table.SpaceMap.Usage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Decides when a root is flushed, and what is merged and evacuated, all off the commit path. */
public final class Compactor {
  /** Keeps flushes to a small fraction of a root's writes. */
  private static final int MIN_COMMITS_PER_FLUSH = 4;

  /** A cached key that has rewritten this many times {@code flushBytes} is rarely loaded. */
  private static final int HOT_KEY_REWRITE_FACTOR = 16;

  /** A busy root's objects keep dying, so it tolerates more dead space than an idle one. */
  private static final double BUSY_SPACE_FACTOR = 2;

  private static final double IDLE_SPACE_FACTOR = 1.2;
  private static final double MAX_SPARSE_FRACTION = 0.85;
  private static final int MAX_EVACUATED_OBJECT_COUNT = 256;
  private static final int MAX_LAYER_COUNT = 200;

  /** A change of owner discards a merge, so a backlog of layers is reduced in short steps. */
  private static final int MAX_MERGED_LAYER_COUNT = 16;

  /** Each object takes memory, so beyond this many small ones they are combined. */
  private static final int MAX_SMALL_OBJECT_COUNT = 4096;

  private final RootContent content;
  private final Table table;
  private final Storage storage;
  private final TaskScope scope;
  private final Runnable onChange;
  private final long flushBytes;
  private final int segmentBytes;
  private Map<Long, Usage> evacuatedObjects = Map.of();
  private int commitCount;
  private long committedBytes;
  private int mergeCount;
  private boolean isFlushing;
  private boolean isEvacuating;
  private long nextEvacuationMillis = Long.MIN_VALUE;

  /** Creates a compactor that runs {@code onChange} whenever it may have changed the content. */
  public Compactor(RootContent content, Storage storage, TaskScope scope, Runnable onChange) {
    this.content = content;
    this.table = content.getTable();
    this.storage = storage;
    this.scope = scope;
    this.onChange = onChange;
    this.flushBytes = storage.config().rootFlushBytes();
    this.segmentBytes = storage.config().limits().segmentBytes();
  }

  /** Flushes once rewriting the inline data has cost about as much as a flush does. */
  public void onCommit(int rootBytes) {
    if (isFlushing) {
      return;
    }
    commitCount++;
    committedBytes += rootBytes;
    // A segment adds a request to each load, and most single keys are loaded all the time.
    boolean isLoadedOften =
        content.getId().isSingleKey() && committedBytes < HOT_KEY_REWRITE_FACTOR * flushBytes;
    boolean isWorthwhile =
        commitCount >= MIN_COMMITS_PER_FLUSH
            && committedBytes >= MIN_COMMITS_PER_FLUSH * flushBytes
            && rootBytes >= (isLoadedOften ? flushBytes : flushBytes / 8);
    // A root that consists of references would be flushed again after each flush's commit.
    boolean canShrink =
        table.getInlineBytes() + content.getRecords().countTailBytes() >= rootBytes / 4;
    if (canShrink && (isWorthwhile || rootBytes >= 2 * flushBytes)) {
      evacuateIfSparse(BUSY_SPACE_FACTOR, 64 * flushBytes);
      startFlush();
    } else if (commitCount >= MIN_COMMITS_PER_FLUSH || content.getId().isSingleKey()) {
      flushIfMemoryIsShort();
    }
  }

  /**
   * The inline rows of many roots can fill the budget, although none is large enough for a flush. A
   * held key's root cannot be evicted, so its checkpoint moves to the store before that happens.
   */
  public void flushIfMemoryIsShort() {
    boolean isShort =
        content.getId().isSingleKey()
            ? storage.stateMemory().isUnderPressure() && !table.getExpiries().isEmpty()
            : storage.stateMemory().isFull();
    if (isShort && table.getInlineBytes() > flushBytes / 32) {
      startFlush();
    }
  }

  /** Returns whether new data should be refused until merges have caught up. */
  public boolean isBehind() {
    return table.paged.layers.size() > MAX_LAYER_COUNT;
  }

  public void onIdle() {
    flushIfMemoryIsShort();
    if (!isFlushing && mergeCount == 0) {
      evacuateIfSparse(IDLE_SPACE_FACTOR, flushBytes / 8);
      startMerges();
    }
  }

  /** Starts a flush, unless one is in progress. */
  public void startFlush() {
    if (!isFlushing) {
      flushRows(onChange);
    }
  }

  /** Starts a flush while none is in progress. {@code onDone} also runs after a failure. */
  public void flushRows(Runnable onDone) {
    checkState(!isFlushing, "%s is already being flushed", content.getId());
    isFlushing = true;
    commitCount = 0;
    committedBytes = 0;
    storage.counters().incrementCounter(Counter.FLUSHES);
    new Flush(content, storage.config().limits(), evacuatedObjects::containsKey)
        .start(
            () -> {
              isFlushing = false;
              startMerges();
              onDone.run();
            });
  }

  private void startMerges() {
    for (Tree tree : List.of(table.resident, table.paged)) {
      List<Layer> layers = tree.selectMerge(0, Long.MAX_VALUE);
      // The next flush absorbs smaller ones.
      if (layers.stream().mapToLong(Layer::getByteCount).sum() > segmentBytes / 8) {
        startMerge(
            tree,
            layers.subList(Math.max(0, layers.size() - MAX_MERGED_LAYER_COUNT), layers.size()));
      }
    }
  }

  private void startMerge(Tree tree, List<Layer> layers) {
    long inputBytes = layers.stream().mapToLong(Layer::getByteCount).sum();
    long bufferBytes = Math.min(inputBytes, segmentBytes);
    // The next flush or idle check tries again.
    if (!content.getMemory().tryReserveMergeBuffer(bufferBytes, inputBytes > segmentBytes)) {
      return;
    }
    mergeCount++;
    storage.counters().incrementCounter(Counter.MERGES);
    Runnable onDone =
        () -> {
          mergeCount--;
          content.getMemory().releaseMergeBuffer(bufferBytes);
          onChange.run();
        };
    new LayerMerge(content, scope, storage.config().limits(), tree, layers, onDone).start();
  }

  private void evacuateIfSparse(double spaceFactor, long slackBytes) {
    SpaceMap space = table.space;
    boolean isSparse = space.getStoredBytes() > spaceFactor * space.getLiveBytes() + slackBytes;
    boolean isFragmented =
        space.getUsages().size() > MAX_SMALL_OBJECT_COUNT + space.getStoredBytes() / flushBytes;
    long nowMillis = storage.loop().getMonotonicMillis();
    if (isEvacuating || nowMillis < nextEvacuationMillis || !(isSparse || isFragmented)) {
      return;
    }
    nextEvacuationMillis = nowMillis + (isFragmented ? 0 : 1000);
    evacuatedObjects =
        selectObjects(
            isSparse
                ? space.getUsages().stream()
                    .filter(usage -> usage.getLiveFraction() < MAX_SPARSE_FRACTION)
                    .sorted(Comparator.comparingDouble(Usage::getLiveFraction))
                : space.getUsages().stream()
                    .sorted(Comparator.comparingInt(usage -> usage.object.getSize())));
    if (evacuatedObjects.isEmpty()) {
      return;
    }
    isEvacuating = true;
    storage.counters().incrementCounter(Counter.EVACUATIONS);
    rewriteEvacuatedLayers(table.resident);
    rewriteEvacuatedLayers(table.paged);
    if (content.getRecords().hasPartIn(evacuatedObjects::containsKey)) {
      startFlush();
    }
    Runnable onDone =
        () -> {
          isEvacuating = false;
          onChange.run();
        };
    new Evacuation(content, scope, segmentBytes, evacuatedObjects, onDone).start();
  }

  private Map<Long, Usage> selectObjects(Stream<Usage> candidates) {
    Map<Long, Usage> selected = new HashMap<>();
    long byteCount = 0;
    for (Usage usage :
        candidates.filter(usage -> !usage.isCorrupted).limit(MAX_EVACUATED_OBJECT_COUNT).toList()) {
      if (byteCount < 4L * segmentBytes) {
        selected.put(usage.object.getNonce(), usage);
        byteCount += usage.object.getSize();
      }
    }
    return selected;
  }

  private void rewriteEvacuatedLayers(Tree tree) {
    for (Layer layer : tree.layers) {
      // Only a flush's single segment shares its object with anything that can die.
      long nonce = layer.getSegments().getFirst().getIndex().getObject().getNonce();
      if (!layer.isLocked
          && layer.getSegments().size() == 1
          && evacuatedObjects.containsKey(nonce)) {
        startMerge(tree, List.of(layer));
      }
    }
  }
}
