package dev.wayline.core.queue.storage;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.proto.Attributes;
import dev.wayline.core.proto.QueuedMessage;
import java.util.Map;

/**
 * The attributes and the body of a message. They are stored as one byte string, so that attributes
 * stay out of the rows, and a message without them has only its body.
 *
 * @param attributeBytes the length of the serialized {@link Attributes} at the start of {@code
 *     data}
 */
public record MessageContent(ByteString data, int attributeBytes) {
  /** The objects of one decoded attribute. */
  private static final long ATTRIBUTE_MEMORY_BYTES = 150;

  /** An attribute with a name of one byte and an empty value. */
  private static final int MIN_ATTRIBUTE_BYTES = 7;

  /** Returns the most memory that attributes of {@code attributeBytes} add once decoded. */
  public static long computeMaxDecodedBytes(int attributeBytes) {
    return Math.min(attributeBytes / MIN_ATTRIBUTE_BYTES, Limits.MAX_ATTRIBUTE_COUNT)
        * ATTRIBUTE_MEMORY_BYTES;
  }

  /** Returns the content of {@code message}, which is not a batch, from its {@code payload}. */
  public static MessageContent of(QueuedMessage message, ByteString payload) {
    return new MessageContent(
        payload, message.getAttributeLengthsCount() == 0 ? 0 : message.getAttributeLengths(0));
  }

  static ByteString encodeAttributes(NewMessage message) {
    return message.getAttributesCount() == 0
        ? ByteString.EMPTY
        : Attributes.newBuilder().putAllValues(message.getAttributesMap()).build().toByteString();
  }

  public ByteString getBody() {
    return attributeBytes == 0 ? data : data.substring(attributeBytes);
  }

  public Map<String, String> decodeAttributes() {
    return attributeBytes == 0
        ? Map.of()
        : Envelope.parseVerified(data.substring(0, attributeBytes), Attributes.parser())
            .getValuesMap();
  }
}
