package dev.wayline.core.node;

import dev.wayline.api.v1.GetClusterStatusRequest;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.PeerRequest;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the format for a starting server. Servers of release 0.1.0 cannot read what this one
 * writes, so their bucket is opened only once none of them answers, and is then closed to them.
 */
record BucketOpener(
    Storage storage, PeerTransport transport, BucketFormat bucket, Consumer<Format> onOpen) {
  private static final Logger logger = LoggerFactory.getLogger(BucketOpener.class);
  private static final long PROBE_MILLIS = 3000;
  private static final int PROBE_CONCURRENCY = 256;

  /** A read may be stale, and the next one may reach another replica. */
  private static final int READ_COUNT = 3;

  void openBucket() {
    bucket.readFormat(this::acceptFormat);
  }

  private void acceptFormat(Format format) {
    if (!BucketFormat.isLegacy(format)) {
      onOpen.accept(format);
      return;
    }
    Set<String> addresses = new TreeSet<>(storage.config().seedAddresses());
    storage
        .store()
        .getObject(
            ObjectNames.MEMBERS,
            Priority.URGENT,
            (result, request) -> {
              if (result instanceof Found found) {
                addresses.addAll(decodeMembers(found).getLegacyAddressesList());
              }
              if (result instanceof Failed || request.getResultCount() < READ_COUNT) {
                return false;
              }
              probeServers(format, addresses);
              return true;
            });
  }

  private Members decodeMembers(Found found) {
    try {
      return Envelope.decodeObject(found.body(), Envelope.Kind.MEMBERS, Members.parser());
    } catch (CorruptObjectException e) {
      storage.store().reportCorruption(ObjectNames.MEMBERS, e.getMessage());
      return Members.getDefaultInstance();
    }
  }

  /** Only release 0.1.0 answers a status request that names the bucket and no process. */
  private void probeServers(Format format, Set<String> addresses) {
    PeerRequest request =
        PeerRequest.newBuilder()
            .setBucketId(format.getBucketId())
            .setGetStatus(GetClusterStatusRequest.getDefaultInstance())
            .build();
    Set<String> runningAddresses = new TreeSet<>();
    Pipeline.runSteps(
        addresses,
        PROBE_CONCURRENCY,
        (address, onDone) ->
            new PeerQuery(
                    response -> {
                      if (response.hasStatus()) {
                        runningAddresses.add(address);
                      }
                      onDone.run();
                    })
                .sendRequest(storage.loop(), transport, address, request, PROBE_MILLIS),
        () -> {
          if (runningAddresses.isEmpty()) {
            new Format1Fence(storage, format.getShardCount())
                .fenceRoots(
                    () -> bucket.replaceFormat(format, this::acceptFormat), this::openBucket);
            return;
          }
          logger.warn(
              "Waiting for the servers of release 0.1.0 at {} to stop; this upgrade needs all of them stopped. If this bucket is a copy of theirs, delete the copy's `members` object instead",
              runningAddresses);
          storage.loop().schedule(PROBE_MILLIS, this::openBucket);
        });
  }
}
