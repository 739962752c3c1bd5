package dev.wayline.checker;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.State;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.zip.CRC32C;

/** The hashes by which events identify content. */
public final class Digests {
  private Digests() {}

  /** Returns the digest in lowercase hexadecimal. */
  public static String computeSha256(ByteString data) {
    return Hashing.sha256().hashBytes(data.asReadOnlyByteBuffer()).toString();
  }

  static boolean hasWrongData(State state) {
    return state.hasData()
        && (state.getSize() != state.getData().size()
            || !state.getSha256().equals(computeSha256(state.getData())));
  }

  static long hashText(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, StandardCharsets.UTF_8).asLong();
  }

  static long hashMessage(
      String queue, String key, ByteString body, Map<String, String> attributes) {
    CRC32C checksum = new CRC32C();
    checksum.update(body.toByteArray());
    // A group adds these when it ends, and GroupChecks compares them.
    Map<String, String> ownAttributes =
        attributes.containsKey(GroupChecks.STATE_ATTRIBUTE)
            ? Maps.filterKeys(attributes, name -> !name.startsWith("wayline."))
            : attributes;
    long textHash = 31 * (31L * queue.hashCode() + key.hashCode()) + ownAttributes.hashCode();
    return (textHash << Integer.SIZE) | checksum.getValue();
  }
}
