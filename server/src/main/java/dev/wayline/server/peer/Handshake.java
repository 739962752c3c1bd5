package dev.wayline.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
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
 *
 * <p>Without TLS, frames have authentication tags, and both nonces must offer them. The proofs
 * cover the nonces, so an offer cannot be removed in transit.
 */
final class Handshake {
  static final String PREFACE = "\0WAYLINE-PEER/1\n";
  static final int NONCE_BYTES = 16;
  static final int PROOF_BYTES = 32;
  static final int HELLO_BYTES = PREFACE.length() + Integer.BYTES + NONCE_BYTES;

  /** The first 4 bytes of a nonce that offers authentication tags: "MAC1". */
  private static final int TAG_OFFER = 0x4d414331;

  private static final SecureRandom RANDOM = new SecureRandom();

  /** A part of each proof, so that neither side can return the other's proof as its own. */
  enum Role {
    CALLER,
    CALLEE
  }

  private Handshake() {}

  static byte[] createNonce(boolean offersTags) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    if (offersTags) {
      ByteBuffer.wrap(nonce).putInt(TAG_OFFER);
    }
    return nonce;
  }

  static byte[] computeProof(SecretKey key, Role role, byte[] callerNonce, byte[] calleeNonce) {
    return computeHmac(key, role.name(), callerNonce, calleeNonce);
  }

  /** Returns the authenticator of the frames that {@code sender} sends. */
  static FrameAuthenticator createAuthenticator(
      SecretKey key, Role sender, byte[] callerNonce, byte[] calleeNonce) throws IOException {
    boolean hasTags = Ints.fromByteArray(callerNonce) == TAG_OFFER;
    if (hasTags != (Ints.fromByteArray(calleeNonce) == TAG_OFFER)) {
      throw new IOException(
          "the peer uses neither TLS nor authentication tags; it runs a release before 0.4.0");
    }
    return hasTags
        ? FrameAuthenticator.createForKey(
            computeHmac(key, "FRAMES OF " + sender.name(), callerNonce, calleeNonce))
        : FrameAuthenticator.NONE;
  }

  private static byte[] computeHmac(
      SecretKey key, String label, byte[] callerNonce, byte[] calleeNonce) {
    return Hashing.hmacSha256(key)
        .newHasher()
        .putString(label, UTF_8)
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
