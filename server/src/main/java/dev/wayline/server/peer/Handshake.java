package dev.wayline.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.SecretKey;

/**
 * Two servers prove to each other that they have the peer key, without sending it: a stale member
 * list may name an address that now belongs to another program.
 *
 * <pre>
 * caller: preface, 4 unused bytes, nonce
 * callee: nonce, proof
 * caller: proof
 * </pre>
 */
final class Handshake {
  static final String PREFACE = "\0WAYLINE-PEER/1\n";
  static final int NONCE_BYTES = 16;
  static final int PROOF_BYTES = 32;
  static final int HELLO_BYTES = PREFACE.length() + Integer.BYTES + NONCE_BYTES;

  private static final SecureRandom RANDOM = new SecureRandom();

  /** A part of each proof, so that neither side can return the other's proof as its own. */
  enum Role {
    CALLER,
    CALLEE
  }

  private Handshake() {}

  static byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  static byte[] computeProof(SecretKey key, Role role, byte[] callerNonce, byte[] calleeNonce) {
    return Hashing.hmacSha256(key)
        .newHasher()
        .putString(role.name(), UTF_8)
        .putBytes(callerNonce)
        .putBytes(calleeNonce)
        .hash()
        .asBytes();
  }

  static byte[] readBytes(ByteBuf input, int length) {
    byte[] bytes = new byte[length];
    input.readBytes(bytes);
    return bytes;
  }

  static void verifyProof(ByteBuf input, byte[] expectedProof) throws IOException {
    if (!MessageDigest.isEqual(readBytes(input, PROOF_BYTES), expectedProof)) {
      throw new IOException("the peer's --peer-secret-file differs from this server's");
    }
  }
}
