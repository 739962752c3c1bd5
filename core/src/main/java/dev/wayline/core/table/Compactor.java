package dev.wayline.core.table;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.core.async.TaskScope;
import dev.wayline.core.metrics.Counters.Counter;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.table.SpaceMap.Usage;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /** An evacuation scans the paged tree, so it takes a part of the root and not a fixed size. */
  private static final int EVACUATIONS_PER_ROOT = 8;

  /** With objects of this many times the paged tree's size, the scan is negligible. */
  private static final int MAX_EVACUATED_BYTES_PER_TREE_BYTE = 8;

  /** A checkpoint writes a row once, as a flush does, so it takes the short-lived rows itself. */
  private static final int MAX_CHECKPOINT_FACTOR = 4;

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
  private Set<Long> evacuatedNonces = Set.of();
  private @Nullable Runnable flushListener;
  private int commitCount;
  private long committedBytes;
  private long endedFlushCount;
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

  /** Follows a commit through a log, which has rewritten nothing. */
  public void onDelta() {
    if (!isFlushing && ++commitCount >= MIN_COMMITS_PER_FLUSH) {
      flushIfMemoryIsShort();
    }
  }

  /** Starts a flush if that makes the next checkpoint much smaller. */
  public void prepareCheckpoint() {
    if (table.getInlineBytes() + content.getRecords().countTailBytes() >= flushBytes) {
      evacuateIfSparse(BUSY_SPACE_FACTOR, 64 * flushBytes);
      if (!isFlushing) {
        flushRows(MAX_CHECKPOINT_FACTOR * flushBytes, onChange);
      }
    }
  }

  /** Changes whenever a flush ends. */
  public long getEndedFlushCount() {
    return endedFlushCount;
  }

  public boolean isFlushing() {
    return isFlushing;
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

  /**
   * Shrinks the root of an expired key to its resident rows, and drops the request records from
   * before {@code recordCutoffMillis}. Returns false if a segment or a record remains.
   */
  public boolean tryShrinkRoot(long recordCutoffMillis) {
    if (isFlushing || isEvacuating || mergeCount > 0) {
      return false;
    }
    table.inlineResidentRows();
    content.getRecords().removeExpired(recordCutoffMillis + RequestRecords.RETENTION_MILLIS);
    return content.getRecords().getMemoryBytes() == 0;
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
    flushRows(/* maxKeptBytes= */ 0, onDone);
  }

  private void flushRows(long maxKeptBytes, Runnable onDone) {
    checkState(!isFlushing, "%s is already being flushed", content.getId());
    isFlushing = true;
    commitCount = 0;
    committedBytes = 0;
    storage.counters().incrementCounter(Counter.FLUSHES);
    new Flush(content, storage.config().limits(), evacuatedNonces::contains)
        .start(
            maxKeptBytes,
            () -> {
              isFlushing = false;
              endedFlushCount++;
              startMerges();
              if (flushListener != null) {
                scope.executeTask(flushListener);
                flushListener = null;
              }
              onDone.run();
            });
  }

  private void runAfterFlush(Runnable listener) {
    flushListener = listener;
    startFlush();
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
    SequencedMap<Long, Usage> sources =
        selectObjects(
            isSparse
                ? space.getUsages().stream()
                    .filter(usage -> usage.getLiveFraction() < MAX_SPARSE_FRACTION)
                    .sorted(Comparator.comparingDouble(Usage::getLiveFraction))
                : space.getUsages().stream()
                    .filter(usage -> usage.object.getSize() < flushBytes)
                    .sorted(Comparator.comparingInt(usage -> usage.object.getSize()))
                    .limit(space.getUsages().size() / EVACUATIONS_PER_ROOT));
    if (!sources.isEmpty()) {
      startEvacuation(sources);
    }
  }

  private SequencedMap<Long, Usage> selectObjects(Stream<Usage> candidates) {
    long remainingBytes =
        Math.max(
            4L * segmentBytes,
            Math.min(
                table.space.getStoredBytes() / EVACUATIONS_PER_ROOT,
                table.paged.countLayerBytes() * MAX_EVACUATED_BYTES_PER_TREE_BYTE));
    SequencedMap<Long, Usage> selected = new LinkedHashMap<>();
    long nowMillis = storage.loop().getMonotonicMillis();
    for (Usage usage :
        candidates.filter(usage -> usage.nextEvacuationMillis <= nowMillis).toList()) {
      if (remainingBytes > 0) {
        selected.put(usage.object.getNonce(), usage);
        remainingBytes -= usage.object.getSize();
      }
    }
    return selected;
  }

  private void startEvacuation(SequencedMap<Long, Usage> sources) {
    long referenceBytes =
        Math.min(
            storage.config().limits().stateBytes() / 16,
            (table.resident.countRows() + table.paged.countRows()) * PayloadSearch.REFERENCE_BYTES);
    long bufferBytes = referenceBytes + Math.min(table.space.getLiveBytes(), segmentBytes / 2);
    // The next flush or idle check tries again.
    if (!content.getMemory().tryReserveMergeBuffer(bufferBytes, bufferBytes > segmentBytes)) {
      return;
    }
    isEvacuating = true;
    evacuatedNonces = Set.copyOf(sources.keySet());
    storage.counters().incrementCounter(Counter.EVACUATIONS);
    Runnable onDone =
        () -> {
          isEvacuating = false;
          content.getMemory().releaseMergeBuffer(bufferBytes);
          rewriteEvacuatedLayers(table.resident);
          rewriteEvacuatedLayers(table.paged);
          onChange.run();
        };
    if (content.getRecords().hasPartIn(evacuatedNonces::contains)) {
      startFlush();
    }
    new Evacuation(content, storage, scope, sources, this::runAfterFlush, onDone)
        .start(referenceBytes / PayloadSearch.REFERENCE_BYTES);
  }

  private void rewriteEvacuatedLayers(Tree tree) {
    for (Layer layer : tree.layers) {
      // Only a flush's single segment shares its object with anything that can die.
      long nonce = layer.getSegments().getFirst().getIndex().getObject().getNonce();
      if (!layer.isLocked && layer.getSegments().size() == 1 && evacuatedNonces.contains(nonce)) {
        startMerge(tree, List.of(layer));
      }
    }
  }
}
