package dev.wayline.core.queue;

import com.google.protobuf.ByteString;
import dev.wayline.core.proto.Entry;
import org.jspecify.annotations.Nullable;

/**
 * A message, or a batch of them, that has left the backlog for a delivery.
 *
 * @param body the payload's bytes, if they are at hand
 */
record TakenMessage(Entry entry, @Nullable ByteString body) {
  long getSequence() {
    return entry.getMessage().getSequence();
  }

  String getKey() {
    return entry.getMessage().getKey();
  }
}
