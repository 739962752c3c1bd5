package dev.wayline.core.queue.storage;

import com.google.protobuf.ByteString;
import dev.wayline.core.proto.Entry;
import org.jspecify.annotations.Nullable;

/**
 * A message, or a batch of them, that has left its subqueue.
 *
 * @param body the payload's bytes, if they are at hand
 */
public record TakenMessage(Entry entry, @Nullable ByteString body) {
  public long getSequence() {
    return entry.getMessage().getSequence();
  }

  public String getKey() {
    return entry.getMessage().getKey();
  }
}
