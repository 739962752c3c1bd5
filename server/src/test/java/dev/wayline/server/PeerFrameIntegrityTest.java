package dev.wayline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.wayline.server.security.SecurityConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay between two peers without TLS changes one byte. */
class PeerFrameIntegrityTest {
  private static final ByteString PAYLOAD = TestServer.createRandomBytes(1000);
  private static final int CALLER_NONCE_OFFSET = 20;
  private static final int NONCE_BYTES = 16;
  private static final int CALLER_HANDSHAKE_BYTES = 68;
  private static final int CALLEE_HANDSHAKE_BYTES = 48;
  private static final int UNCHANGED = -1;

  @Test
  void unchangedFramesAreAccepted() throws Exception {
    try (TestServer server = new TestServer()) {
      assertThat(callThroughRelay(server, UNCHANGED, UNCHANGED)).isEqualTo(PAYLOAD);
    }
  }

  /** The offsets are in the length, the type, the call ID and the payload. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 12, 500})
  void changedFrameClosesTheConnection(int offset) throws Exception {
    try (TestServer server = new TestServer()) {
      assertThat(callThroughRelay(server, CALLER_HANDSHAKE_BYTES + offset, UNCHANGED))
          .isEqualTo(TestPeer.Failed.MAY_BE_DELIVERED);
      assertThat(server.node.peerCallThreads).isEmpty();
      assertThat(callThroughRelay(server, UNCHANGED, CALLEE_HANDSHAKE_BYTES + offset))
          .isEqualTo(TestPeer.Failed.MAY_BE_DELIVERED);
    }
  }

  @Test
  void offerOfTagsCannotBeRemoved() throws Exception {
    try (TestServer server = new TestServer()) {
      assertThat(callThroughRelay(server, CALLER_NONCE_OFFSET, 0))
          .isEqualTo(TestPeer.Failed.NOT_SENT);
    }
  }

  /** The peer has the key, and proves it. */
  @Test
  void peerThatOffersNoTagsGetsNoFrame() throws Exception {
    try (TestPeer peer = new TestPeer(SecurityConfig.DISABLED);
        ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      TestPeer.PeerCall call = peer.startCall("127.0.0.1:" + listener.getLocalPort(), PAYLOAD);
      try (Socket caller = listener.accept()) {
        byte[] hello = caller.getInputStream().readNBytes(CALLER_NONCE_OFFSET + NONCE_BYTES);
        byte[] nonce = new byte[NONCE_BYTES];
        byte[] proof =
            Hashing.hmacSha256(SecurityConfig.DISABLED.peerKey())
                .newHasher()
                .putString("CALLEE", UTF_8)
                .putBytes(hello, CALLER_NONCE_OFFSET, NONCE_BYTES)
                .putBytes(nonce)
                .hash()
                .asBytes();
        caller.getOutputStream().write(Bytes.concat(nonce, proof));

        // Only the caller's proof, which shows that it has accepted this one.
        assertThat(caller.getInputStream().readNBytes(proof.length + 1)).hasSize(proof.length);
      }
      assertThat(call.awaitResult()).isEqualTo(TestPeer.Failed.NOT_SENT);
    }
  }

  private static Object callThroughRelay(TestServer server, int requestOffset, int responseOffset)
      throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (TestPeer peer = new TestPeer(SecurityConfig.DISABLED);
        ServerSocket relay = new ServerSocket(0, 0, loopback)) {
      TestPeer.PeerCall call = peer.startCall("127.0.0.1:" + relay.getLocalPort(), PAYLOAD);
      try (Socket caller = relay.accept();
          Socket callee = new Socket(loopback, server.port)) {
        Thread.startVirtualThread(() -> copyBytes(caller, callee, requestOffset));
        Thread.startVirtualThread(() -> copyBytes(callee, caller, responseOffset));
        return call.awaitResult();
      }
    }
  }

  private static void copyBytes(Socket source, Socket destination, int changedOffset) {
    try (destination) {
      int value;
      for (int offset = 0; (value = source.getInputStream().read()) >= 0; offset++) {
        destination.getOutputStream().write(offset == changedOffset ? value ^ 1 : value);
      }
    } catch (IOException _) {
      // The other direction has closed the socket.
    }
  }
}
