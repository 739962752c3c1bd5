package dev.wayline.core.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Counters.Counter;
import dev.wayline.core.objectstore.Join;
import dev.wayline.core.objectstore.PayloadReader.Extent;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.runtime.Flush.Evacuation;
import dev.wayline.core.runtime.SpaceMap.Usage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides when a root is flushed and which objects are evacuated, off the commit path. */
final class Compactor {
  /** Keeps flushes to a small share of a root's writes. */
  private static final int MIN_COMMITS_PER_FLUSH = 4;

  /** A cached key that has rewritten this many times {@code flushBytes} is rarely loaded. */
  private static final int HOT_KEY_REWRITE_FACTOR = 16;

  /** A busy root's objects keep dying, so it tolerates more dead space than an idle one. */
  private static final double BUSY_SPACE_FACTOR = 2;

  private static final double IDLE_SPACE_FACTOR = 1.2;
  private static final int MAX_EVACUATED_OBJECT_COUNT = 32;
  private static final int MAX_EVACUATED_BYTES = 2 << 20;

  private final Root root;
  private final RootContent content;
  private final Storage storage;
  private final long flushBytes;
  private int commitCount;
  private long committedBytes;
  private boolean isFlushing;
  private boolean isEvacuating;
  private @Nullable Evacuation readyEvacuation;

  Compactor(Root root, RootContent content, Storage storage) {
    this.root = root;
    this.content = content;
    this.storage = storage;
    this.flushBytes = storage.config().rootFlushBytes();
  }

  /** Flushes once rewriting the inline data has cost about as much as a flush does. */
  void onCommit(int rootBytes) {
    if (isFlushing) {
      return;
    }
    commitCount++;
    committedBytes += rootBytes;
    // A segment adds a request to each load, and most single keys are loaded all the time.
    boolean isLoadedOften =
        root.getId().isSingleKey() && committedBytes < HOT_KEY_REWRITE_FACTOR * flushBytes;
    long minRootBytes = isLoadedOften ? flushBytes : flushBytes / 8;
    boolean isWorthwhile =
        commitCount >= MIN_COMMITS_PER_FLUSH
            && committedBytes >= MIN_COMMITS_PER_FLUSH * flushBytes
            && rootBytes >= minRootBytes;
    if (isWorthwhile || rootBytes >= 2 * flushBytes || readyEvacuation != null) {
      startFlush();
      evacuateIfSparse(BUSY_SPACE_FACTOR, 64 * flushBytes);
    }
  }

  void onIdle() {
    if (readyEvacuation != null && !isFlushing) {
      startFlush();
    }
    evacuateIfSparse(IDLE_SPACE_FACTOR, flushBytes / 8);
  }

  private void startFlush() {
    Evacuation evacuation = readyEvacuation;
    readyEvacuation = null;
    isFlushing = true;
    commitCount = 0;
    committedBytes = 0;
    Flush flush =
        new Flush(
            content,
            requireNonNullElse(evacuation, Evacuation.NONE),
            storage.loop().getRandom().nextLong());
    Runnable finish =
        () -> {
          isFlushing = false;
          isEvacuating &= evacuation == null;
        };
    if (flush.isEmpty()) {
      finish.run();
      return;
    }
    storage.counters().incrementCounter(Counter.FLUSHES);
    root.stageObject(
        flush.getObject(),
        flush.getBody(),
        () -> {
          finish.run();
          if (root.tryAdopt(flush.getObject())) {
            flush.publishObject();
            root.requestCommit();
            if (root.isIdle()) {
              root.afterCommit(this::onIdle);
            }
          }
        },
        _ -> finish.run());
  }

  private void evacuateIfSparse(double spaceFactor, long slackBytes) {
    SpaceMap space = content.space;
    if (isEvacuating || space.getStoredBytes() <= spaceFactor * space.getLiveBytes() + slackBytes) {
      return;
    }
    Map<Long, Usage> selected = new HashMap<>();
    List<Entry> entries = new ArrayList<>();
    long selectedBytes = 0;
    for (Usage usage : space.findSparseObjects()) {
      if (selected.size() == MAX_EVACUATED_OBJECT_COUNT || selectedBytes >= MAX_EVACUATED_BYTES) {
        break;
      }
      selected.put(usage.object.getNonce(), usage);
      selectedBytes += usage.liveBytes;
      for (EntryId id : usage.entryIds) {
        Entry entry = content.table.getEntry(id);
        if (entry != null && entry.getPayload().getObject().equals(usage.object)) {
          entries.add(entry);
        }
      }
    }
    if (!selected.isEmpty()) {
      isEvacuating = true;
      readLivePayloads(selected, entries);
    }
  }

  private void readLivePayloads(Map<Long, Usage> selected, List<Entry> entries) {
    List<Payload> payloads = Lists.transform(entries, Entry::getPayload);
    Join.<Payload, ByteString>runAll(
        payloads,
        (payload, onData, onFailure) ->
            storage
                .reader()
                .readPayload(
                    root.getId(),
                    payload,
                    Extent.OBJECT,
                    onData,
                    failure -> {
                      requireNonNull(selected.get(payload.getObject().getNonce())).isCorrupted |=
                          failure.getCode() == FailureCode.DATA_CORRUPTED;
                      onFailure.accept(failure);
                    }),
        root.guardCallback(
            values -> {
              Map<Payload, ByteString> dataByPayload = new HashMap<>();
              for (int index = 0; index < payloads.size(); index++) {
                dataByPayload.put(payloads.get(index), values.get(index));
              }
              readyEvacuation =
                  new Evacuation(
                      selected.keySet(), Lists.transform(entries, EntryId::of), dataByPayload);
              if (!isFlushing) {
                startFlush();
              }
            }),
        _ -> isEvacuating = false);
  }
}
