package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import org.junit.jupiter.api.Test;

/** Servers of different releases on one bucket. */
final class UpgradeTest {
  private static final String LEGACY_ADDRESS = "legacy:1";
  private static final long BUCKET_ID = 7;

  private final Simulation simulation = Simulations.createSimulation(3);
  private final VirtualScheduler scheduler = simulation.scheduler;
  private final Cluster cluster = simulation.cluster;
  private boolean isLegacyServerRunning = true;

  @Test
  void serversWaitForALegacyServerAndThenCloseTheBucketToIt() throws Exception {
    Format legacyFormat = Format.newBuilder().setBucketId(BUCKET_ID).setLayout("objects").build();
    cluster.killAllServers();
    storeObject(ObjectNames.FORMAT, Envelope.Kind.FORMAT, legacyFormat);
    storeObject(
        ObjectNames.MEMBERS,
        Envelope.Kind.MEMBERS,
        Members.newBuilder().addLegacyAddresses(LEGACY_ADDRESS).build());
    cluster.setNodeFactory(
        (config, resources) ->
            new WaylineNode(config, resources.stream().map(this::addLegacyServer).toList()));
    cluster.startAllServers();

    assertThat(scheduler.runUntil(this::isAnyServerReady, 300_000)).isFalse();
    assertThat(Format.parseFrom(readMessage(ObjectNames.FORMAT))).isEqualTo(legacyFormat);
    isLegacyServerRunning = false;

    assertThat(scheduler.runUntil(this::isAnyServerReady, 10_000)).isTrue();
    assertThat(Format.parseFrom(readMessage(ObjectNames.FORMAT)))
        .isEqualTo(legacyFormat.toBuilder().setStorageVersion(2).build());
  }

  private LoopResources addLegacyServer(LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) -> {
          if (!address.equals(LEGACY_ADDRESS)) {
            return resources.peers().call(address, request, callback);
          }
          PeerResponse.Builder response = PeerResponse.newBuilder();
          if (request.getBucketId() == BUCKET_ID) {
            response.getStatusBuilder().setAddress(address);
          }
          resources
              .loop()
              .execute(
                  isLegacyServerRunning
                      ? () -> callback.onResponse(response.build())
                      : () -> callback.onConnectionFailure(false));
          return Cancellable.NONE;
        };
    return new LoopResources(resources.loop(), resources.store(), transport);
  }

  private boolean isAnyServerReady() {
    return cluster.getProcesses().stream().anyMatch(process -> process.getNode().isReady());
  }

  private ByteString readMessage(String name) throws CorruptObjectException {
    return Envelope.decodeObject(ByteString.copyFrom(cluster.getStore().readObject(name)))
        .message();
  }

  private void storeObject(String name, Envelope.Kind kind, Message message) {
    byte[] body = Envelope.encodeObject(kind, message).toByteArray();
    cluster
        .getStore()
        .restoreObject(new ObjectSummary(name, body.length, "legacy", 0), Body.of(body), 0);
  }
}
