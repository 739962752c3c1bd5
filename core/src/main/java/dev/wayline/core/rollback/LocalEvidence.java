package dev.wayline.core.rollback;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RollbackMarkerRecord;
import dev.wayline.core.rollback.RollbackMarker.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the versions of this process's rollback markers in {@link LocalState}, and tests those of
 * the machine's earlier processes. That detects a rollback while no server ran. A record stays true
 * for ever, so its age and origin do not matter. See journal/decisions/local-rollback-evidence.md.
 */
public final class LocalEvidence {
  private static final Logger logger = LoggerFactory.getLogger(LocalEvidence.class);

  /** Reads can lag without bound, so the server then starts, and the attempts continue. */
  private static final int BLOCKING_ATTEMPT_COUNT = 5;

  private static final int MAX_ATTEMPT_COUNT = 600;
  private static final long RETRY_MILLIS = 1000;
  private static final int CONCURRENCY = 16;

  private final Storage storage;
  private final LocalState state;
  private final int endpointCount;
  private final Map<String, RollbackMarkerRecord> recordsByName = new TreeMap<>();
  private final List<String> provenNames = new ArrayList<>();

  public LocalEvidence(Storage storage, LocalState state, int endpointCount) {
    this.storage = storage;
    this.state = state;
    this.endpointCount = endpointCount;
    state.getRecords().forEach(this::addRecord);
  }

  private void addRecord(String name, ByteString body) {
    try {
      recordsByName.put(
          name,
          Envelope.decodeObject(
              body, Envelope.Kind.ROLLBACK_MARKER_RECORD, RollbackMarkerRecord.parser()));
    } catch (CorruptObjectException e) {
      logger.warn("Ignoring the damaged file {} in --state-directory: {}", name, e.getMessage());
      provenNames.add(name);
    }
  }

  /** Returns the highest generation that this machine has served, with any bucket ID. */
  public int getMaxGeneration() {
    return recordsByName.values().stream()
        .mapToInt(RollbackMarkerRecord::getGeneration)
        .max()
        .orElse(0);
  }

  /**
   * Tests the records of the bucket with {@code format}. {@code onRolledBack} runs for each that
   * the store has lost, possibly after {@code onDone}.
   */
  public void verifyRecords(Format format, Runnable onRolledBack, Runnable onDone) {
    // The caller has proved that the format is the newest, so the store has lost a recovery.
    if (recordsByName.values().stream()
        .anyMatch(record -> record.getEarlierBucketIdsList().contains(format.getBucketId()))) {
      onRolledBack.run();
    }
    Map<String, RollbackMarkerRecord> records =
        Maps.filterValues(
            recordsByName,
            record ->
                record.getBucketId() == format.getBucketId()
                    && record.getSequencesCount() == endpointCount);
    Pipeline.runSteps(
        records.entrySet(),
        CONCURRENCY,
        (record, onStep) ->
            new Verification(record.getKey(), record.getValue(), onRolledBack, onStep).runAttempt(),
        onDone);
  }

  /** This record replaces the proven ones, because their versions are older than its own. */
  public void saveRecord(Format format, List<Long> sequences) {
    RollbackMarkerRecord record =
        RollbackMarkerRecord.newBuilder()
            .setBucketId(format.getBucketId())
            .setGeneration(format.getGeneration())
            .setProcessId(storage.processClocks().getLocalProcessId())
            .addAllSequences(sequences)
            .addAllEarlierBucketIds(format.getEarlierBucketIdsList())
            .build();
    state.saveRecord(Envelope.encodeObject(Envelope.Kind.ROLLBACK_MARKER_RECORD, record));
    provenNames.forEach(state::deleteRecord);
    provenNames.clear();
  }

  private final class Verification {
    private final String name;
    private final List<RollbackMarkerProof> proofs;
    private final Runnable onRolledBack;
    private final Runnable onUnblocked;
    private int attemptCount;

    Verification(
        String name, RollbackMarkerRecord record, Runnable onRolledBack, Runnable onUnblocked) {
      this.name = name;
      this.onRolledBack = onRolledBack;
      this.onUnblocked = onUnblocked;
      this.proofs =
          IntStream.range(0, endpointCount)
              .mapToObj(
                  index ->
                      new RollbackMarkerProof(
                          storage.store(),
                          ObjectNames.getRollbackMarkerName(index, record.getProcessId()),
                          record.getSequences(index)))
              .toList();
    }

    void runAttempt() {
      Join.<RollbackMarkerProof, Verdict>runAll(
          proofs,
          (proof, onVerdict, _) -> proof.runAttempt(onVerdict),
          verdicts -> handleVerdict(Collections.max(verdicts)),
          _ -> {});
    }

    private void handleVerdict(Verdict verdict) {
      attemptCount++;
      if (verdict == Verdict.INTACT) {
        provenNames.add(name);
      } else if (verdict == Verdict.ROLLED_BACK) {
        onRolledBack.run();
      } else if (attemptCount < BLOCKING_ATTEMPT_COUNT) {
        runAttempt();
        return;
      } else if (attemptCount < MAX_ATTEMPT_COUNT) {
        storage.loop().schedule(RETRY_MILLIS, this::runAttempt);
      }
      if (attemptCount <= BLOCKING_ATTEMPT_COUNT) {
        onUnblocked.run();
      }
    }
  }
}
