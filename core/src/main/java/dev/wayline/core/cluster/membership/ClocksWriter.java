package dev.wayline.core.cluster.membership;

import dev.wayline.core.async.Priority;
import dev.wayline.core.expiry.GracePeriods;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.objectstore.StoreRequest;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PreconditionFailed;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.ClockReadings;
import dev.wayline.core.proto.Heartbeat;
import dev.wayline.core.proto.ServingList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@code clocks} object, with the list of {@link ServingQuorum}, and reads it for that.
 */
final class ClocksWriter {
  /**
   * Rounded up to ticks, this is the silence that the store monitor takes for an outage. After a
   * total crash, it, a start and the commits of an expiry make that under 3 s late.
   */
  private static final long INTERVAL_MILLIS = 1100;

  private static final long TIMEOUT_MILLIS = 3000;

  /** An attempt counts as lost after this time, unless the previous write was slow too. */
  private static final long MIN_LOSS_MILLIS = 600;

  private final Storage storage;
  private final Loop loop;
  private final ClockRecorder recorder;
  private final ServingQuorum quorum;
  private final HeartbeatExchange heartbeats;
  private final Runnable onResult;
  private long nextWriteMillis;
  private long previousWriteMillis;
  private long quorumLossClusterMillis = Long.MAX_VALUE;
  private boolean isReading;
  private boolean isWriting;
  private boolean hasTimedOut;
  private long outageEndMillis = Long.MIN_VALUE;

  /** {@code onResult} runs when a read or a write may have changed {@code quorum}. */
  ClocksWriter(
      Storage storage,
      ClockRecorder recorder,
      ServingQuorum quorum,
      HeartbeatExchange heartbeats,
      Runnable onResult) {
    this.storage = storage;
    this.loop = storage.loop();
    this.recorder = recorder;
    this.quorum = quorum;
    this.heartbeats = heartbeats;
    this.onResult = onResult;
  }

  /** One server writes for all, also while idle: a root that is not loaded can have a deadline. */
  void countTick(boolean isServing, boolean isWriter, List<String> ownerAddresses) {
    quorumLossClusterMillis =
        quorum.hasQuorum()
            ? Long.MAX_VALUE
            : Math.min(quorumLossClusterMillis, storage.clusterClock().getTimeMillis(loop));
    if (quorum.needsRead() && !isReading) {
      readList();
    }
    if (!isServing) {
      return;
    }
    ServingList list = quorum.createList(ownerAddresses);
    boolean isDue =
        loop.getMonotonicMillis() >= nextWriteMillis
            || (storesList()
                && !list.getAddressesList().equals(quorum.getList().getAddressesList()));
    boolean hasQuorum = quorum.hasQuorum();
    if (hasQuorum
        ? !quorum.mayWrite(heartbeats.findConfirmedAddresses())
        : !quorum.mayTakeOver(isWriter)) {
      return;
    }
    if (!storesList()) {
      quorum.setLocalList(list);
    }
    if (!hasQuorum || (isWriter && isDue)) {
      writeObject(list);
    }
  }

  /** Saves the last readings of a server that stops. */
  void writeLastReadings(List<String> ownerAddresses) {
    if (quorum.mayWrite(heartbeats.findConfirmedAddresses())) {
      writeObject(quorum.createList(ownerAddresses));
    }
  }

  /** {@code request} is the heartbeat that {@code heartbeat} answers, if any. */
  void describeState(Heartbeat.Builder heartbeat, @Nullable Heartbeat request) {
    long sequence = quorum.getList().getSequence();
    heartbeat.setServingSequence(sequence);
    if (request != null && request.getServingSequence() < sequence) {
      heartbeat.setClocksVersion(quorum.getVersion());
    }
    long nowMillis = loop.getMonotonicMillis();
    if (outageEndMillis > nowMillis - GracePeriods.MAX_GRACE_MILLIS) {
      heartbeat.setWriteOutageAgeMs(nowMillis - outageEndMillis);
    }
  }

  void acceptHeartbeat(Heartbeat heartbeat) {
    quorum.acceptVersion(
        heartbeat.getClocksVersion().getServing(), heartbeat.getClocksVersion().getTag());
    if (heartbeat.hasWriteOutageAgeMs()) {
      long nowMillis = loop.getMonotonicMillis();
      storage.stalls().recordWriteOutage(nowMillis - heartbeat.getWriteOutageAgeMs(), nowMillis);
    }
  }

  /** Release 0.4.0 overwrites the object without a precondition. */
  private boolean storesList() {
    return storage.featureLevel().isActive(FeatureLevel.RELEASE_0_5);
  }

  private void readList() {
    isReading = true;
    storage
        .store()
        .getObject(
            ObjectNames.CLOCKS,
            Priority.RENEWAL,
            (result, _) -> {
              isReading = false;
              long knownMillis = recorder.getSavedReading().clusterMillis();
              recorder.importRead(
                  result,
                  (list, tag) -> {
                    if (storesList() || !isWriterConnected()) {
                      quorum.acceptRead(list, tag);
                    }
                  });
              if (!storesList()
                  && !isWriterConnected()
                  && recorder.getSavedReading().clusterMillis()
                      > Math.max(knownMillis, quorumLossClusterMillis)) {
                quorum.recordOtherWriter();
              }
              onResult.run();
              return true;
            });
  }

  /** A version from this side is no sign that another one runs, and must not delay a takeover. */
  private boolean isWriterConnected() {
    return heartbeats.getPeers().stream()
        .anyMatch(
            peer ->
                peer.processId == recorder.getWriterProcessId()
                    && quorum.isConnected(peer.address));
  }

  private void writeObject(ServingList list) {
    if (isWriting || !recorder.isLoaded()) {
      return;
    }
    ClockReadings.Builder readings = recorder.exportReadings();
    String tag = quorum.getTag();
    Precondition precondition = new Unconditional();
    if (storesList()) {
      readings.setServing(list);
      if (!quorum.mayOverwrite()) {
        precondition = tag.isEmpty() ? new IfAbsent() : new IfMatch(tag);
      }
    }
    isWriting = true;
    long startMillis = loop.getMonotonicMillis();
    nextWriteMillis = startMillis + INTERVAL_MILLIS;
    long lossMillis = Math.max(MIN_LOSS_MILLIS, 3 * previousWriteMillis);
    StoreRequest<PutResult> write =
        storage
            .store()
            .putObject(
                ObjectNames.CLOCKS,
                Envelope.encodeObject(Envelope.Kind.CLOCKS, readings.build()),
                precondition,
                Priority.RENEWAL,
                (result, request) -> {
                  if (result instanceof Failed) {
                    recordOutage();
                    return false;
                  }
                  long writeMillis = loop.getMonotonicMillis() - startMillis;
                  if (request.getResultCount() > 1 || writeMillis >= lossMillis) {
                    recordOutage();
                  }
                  isWriting = false;
                  hasTimedOut = false;
                  previousWriteMillis = writeMillis;
                  if (result instanceof PreconditionFailed) {
                    nextWriteMillis = startMillis;
                    quorum.recordConflict(tag, request.isAmbiguous());
                  }
                  acceptSuccess(result, readings.getServing());
                  return true;
                });
    write.setLateResultHandler(result -> acceptSuccess(result, readings.getServing()));
    loop.schedule(
        lossMillis,
        () -> {
          if (write.isAmbiguous()) {
            recordOutage();
          }
        });
    write.setTimeout(
        TIMEOUT_MILLIS,
        () -> {
          isWriting = false;
          hasTimedOut = true;
        });
  }

  private void acceptSuccess(PutResult result, ServingList list) {
    if (result instanceof Written(String tag)) {
      quorum.acceptVersion(list, tag);
    }
    onResult.run();
  }

  /** The store monitor notices a longer outage, and a lost endpoint must not stop all expiries. */
  private void recordOutage() {
    if (!hasTimedOut) {
      outageEndMillis = loop.getMonotonicMillis();
      storage.stalls().recordWriteOutage(outageEndMillis, outageEndMillis);
    }
  }
}
