package dev.wayline.server;

import static dev.wayline.server.TestServer.createRandomBytes;
import static dev.wayline.server.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.server.security.SecurityConfig;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PeerTransportTest {
  private static final ByteString PAYLOAD = createRandomBytes(1000);

  @AutoClose private final TestServer server;
  @AutoClose private final TestPeer peer = new TestPeer(SecurityConfig.DISABLED);

  PeerTransportTest() throws IOException {
    server = new TestServer();
  }

  @Test
  void matchesConcurrentCallsOfAllSizesWithTheirResponses() throws Exception {
    Map<Integer, TestPeer.PeerCall> callsBySize = new HashMap<>();
    for (int index = 0; index < 3000; index++) {
      int size = index == 1500 ? 20 << 20 : index % 100 == 1 ? 65_000 + index : index;
      callsBySize.put(size, peer.startCall(server.getAddress(), createRandomBytes(size)));
    }
    for (Map.Entry<Integer, TestPeer.PeerCall> call : callsBySize.entrySet()) {
      assertThat(call.getValue().awaitResult()).isEqualTo(createRandomBytes(call.getKey()));
    }
  }

  @Test
  void cancellationReachesThePeerAndSuppressesTheCallback() throws Exception {
    TestPeer.PeerCall call = peer.startCall(server.getAddress(), FakeNode.WAITING_PAYLOAD);
    waitUntil(() -> server.node.waitCount.get() == 1);
    call.cancelCall();
    // Frames are ordered, so the cancelled call's response has arrived before this one.
    assertThat(peer.callPeer(server.getAddress(), PAYLOAD)).isEqualTo(PAYLOAD);
    assertThat(server.node.waitCount).hasValue(0);
    assertThat(call.result).isNotDone();
  }

  @Test
  void closedConnectionCancelsItsWaits() throws Exception {
    peer.startCall(server.getAddress(), FakeNode.WAITING_PAYLOAD);
    waitUntil(() -> server.node.waitCount.get() == 1);
    peer.close();
    waitUntil(() -> server.node.waitCount.get() == 0);
  }

  @Test
  void reportsWhetherACallWasSentAndReconnectsWithoutRepeatingIt() throws Exception {
    TestPeer.PeerCall sentCall = peer.startCall(server.getAddress(), FakeNode.WAITING_PAYLOAD);
    waitUntil(() -> server.node.waitCount.get() == 1);
    server.close();
    assertThat(sentCall.awaitResult()).isEqualTo(TestPeer.Failed.MAY_BE_DELIVERED);
    for (int attempt = 0; attempt < 10; attempt++) {
      assertThat(peer.callPeer(server.getAddress(), FakeNode.WAITING_PAYLOAD))
          .isEqualTo(TestPeer.Failed.NOT_SENT);
      Thread.sleep(20);
    }
    try (TestServer restarted = new TestServer(SecurityConfig.DISABLED, server.port, 10, 1000)) {
      waitUntil(() -> peer.callPeer(restarted.getAddress(), PAYLOAD).equals(PAYLOAD));
      assertThat(restarted.node.waitCount).hasValue(0);
    }
  }

  @Test
  void silentPeerTimesOutWhileHeartbeatsKeepALongWaitOpen() throws Exception {
    TestPeer.PeerCall waitingCall = peer.startCall(server.getAddress(), FakeNode.WAITING_PAYLOAD);
    waitUntil(() -> server.node.waitCount.get() == 1);
    try (ServerSocket silentPeer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      assertThat(peer.callPeer("127.0.0.1:" + silentPeer.getLocalPort(), PAYLOAD))
          .isEqualTo(TestPeer.Failed.NOT_SENT);
    }
    assertThat(waitingCall.result).isNotDone();
  }

  @Test
  void secondConnectionHasAnotherThreadAndPassesHeartbeatsToTheControlLoop() throws Exception {
    EventExecutor controlLoop = server.controlGroup.iterator().next();
    Thread controlThread = controlLoop.submit(Thread::currentThread).get();
    assertThat(peer.callPeer(server.getAddress(), PAYLOAD)).isEqualTo(PAYLOAD);
    CompletableFuture<?> resumption = new CompletableFuture<>();
    controlLoop.execute(resumption::join);
    try (TestPeer secondPeer = new TestPeer(SecurityConfig.DISABLED)) {
      try {
        assertThat(secondPeer.callPeer(server.getAddress(), PAYLOAD)).isEqualTo(PAYLOAD);
      } finally {
        resumption.complete(null);
      }
      server.node.peerCallThreads.clear();

      assertThat(secondPeer.callPeer(server.getAddress(), FakeNode.HEARTBEAT_PAYLOAD))
          .isEqualTo(FakeNode.HEARTBEAT_PAYLOAD);
      assertThat(server.node.peerCallThreads).containsExactly(controlThread);
    }
  }

  @Test
  void malformedAddressFailsTheCall() throws Exception {
    assertThat(peer.callPeer("127.0.0.1", PAYLOAD)).isEqualTo(TestPeer.Failed.NOT_SENT);
    assertThat(peer.callPeer("127.0.0.1:x", PAYLOAD)).isEqualTo(TestPeer.Failed.NOT_SENT);
  }

  @Test
  void blockedLoopDelaysOnlyItsOwnCallsUntilItsQueueIsFull() throws Exception {
    // Also makes the connection, whose handshake could be on the blocked loop.
    assertThat(peer.callPeer(server.getAddress(), PAYLOAD)).isEqualTo(PAYLOAD);
    CompletableFuture<?> resumption = new CompletableFuture<>();
    server.loops.getFirst().execute(resumption::join);
    ByteString firstLoopPayload = createRandomBytes(8 << 20);
    ByteString secondLoopPayload = createRandomBytes(1);
    TestPeer.PeerCall lastCall;
    try {
      TestPeer.PeerCall blockedCall = peer.startCall(server.getAddress(), firstLoopPayload);
      assertThat(peer.callPeer(server.getAddress(), secondLoopPayload))
          .isEqualTo(secondLoopPayload);
      assertThat(blockedCall.result).isNotDone();

      peer.startCalls(server.getAddress(), firstLoopPayload, 10);
      lastCall = peer.startCall(server.getAddress(), secondLoopPayload);
      Thread.sleep(1000);
      assertThat(lastCall.result).isNotDone();
    } finally {
      resumption.complete(null);
    }
    assertThat(lastCall.awaitResult()).isEqualTo(secondLoopPayload);
  }
}
