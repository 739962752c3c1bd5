package dev.wayline.core.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.Digests;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RequestFingerprintsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void fingerprintsEqualThoseThatRelease020Stored() {
    for (FieldDescriptor field : Request.getDescriptor().getRealOneofs().getFirst().getFields()) {
      for (int round = 0; round < 100; round++) {
        Request.Builder request = Request.newBuilder().setCallId(round).setTimeoutMs(round);
        Message operation = drawMessage(request.newBuilderForField(field));

        assertThat(
                new RequestFingerprints()
                    .computeFingerprint(request.setField(field, operation).build()))
            .as("%s", request)
            .isEqualTo(computeReleasedChecksum(operation) + field.getNumber());
      }
    }
  }

  private static int computeReleasedChecksum(Message operation) {
    Message.Builder covered = operation.toBuilder();
    operation.getDescriptorForType().getFields().stream()
        .filter(field -> RequestFingerprints.IGNORED_FIELDS.contains(field.getName()))
        .forEach(covered::clearField);
    return Digests.computeCrc32c(covered.build().toByteString());
  }

  /** A map gets at most one entry, so that its order does not matter. */
  private Message drawMessage(Message.Builder message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      for (int count = random.nextInt(field.isMapField() ? 2 : 3); count > 0; count--) {
        if (field.isRepeated()) {
          message.addRepeatedField(field, drawValue(message, field));
        } else {
          message.setField(field, drawValue(message, field));
        }
      }
    }
    return message.build();
  }

  private Object drawValue(Message.Builder message, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case BOOLEAN -> true;
      case INT -> random.nextInt();
      case LONG -> random.nextLong();
      case DOUBLE -> random.nextDouble();
      case STRING -> "é" + random.nextInt();
      case BYTE_STRING -> ByteString.copyFromUtf8("b".repeat(random.nextInt(300)));
      case ENUM -> field.getEnumType().getValues().getLast();
      default -> drawMessage(message.newBuilderForField(field));
    };
  }
}
