package dev.wayline.server.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.http.FieldValues.InvalidFieldException;
import dev.wayline.server.security.RefusedException;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns an HTTP request's body, query and path into a {@link Request}. It reads JSON in one pass,
 * builds no tree, and reserves memory as the values come.
 */
final class RequestParser {
  static final String TIMEOUT_PARAMETER = "timeout_ms";

  /** Above the base64 of the largest value, so that the core can name the limit of most values. */
  private static final int MAX_STRING_LENGTH = Limits.MAX_UNSTREAMED_STATE_BYTES * 3 / 2;

  private static final int FIELDS_PER_RESERVATION = 16;
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");
  private static final FieldDescriptor REDRIVE_IDS =
      RedriveQueueRequest.getDescriptor()
          .findFieldByNumber(RedriveQueueRequest.MESSAGE_IDS_FIELD_NUMBER);
  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(MAX_STRING_LENGTH)
                  .maxNameLength(Limits.MAX_KEY_BYTES)
                  .build())
          .build();

  private final JsonParser input;
  private final byte[] body;
  private final RequestMemory memory;
  private final int reservedBytes;
  private int fieldCount;
  private boolean hasOnlyPlainBase64 = true;

  private RequestParser(JsonParser input, byte[] body, RequestMemory memory) {
    this.input = input;
    this.body = body;
    this.memory = memory;
    // The string that is being read also exists as UTF-16.
    this.reservedBytes = body.length + Math.min(body.length, MAX_STRING_LENGTH);
  }

  /** Combines the fields of {@code body}, which may be empty, with those of the URI. */
  static Request parseRequest(
      Operation operation, RequestTarget target, byte[] body, RequestMemory memory)
      throws RefusedException {
    Message.Builder message = operation.requestPrototype().newBuilderForType();
    if (body.length > 0) {
      boolean hasMark = UnsafeByteOperations.unsafeWrap(body).startsWith(BYTE_ORDER_MARK);
      mergeBody(
          hasMark ? Arrays.copyOfRange(body, BYTE_ORDER_MARK.size(), body.length) : body,
          message,
          memory);
    }
    return mergeTarget(operation, target, message);
  }

  static Request parseTarget(Operation operation, RequestTarget target) throws RefusedException {
    return mergeTarget(operation, target, operation.requestPrototype().newBuilderForType());
  }

  private static Request mergeTarget(
      Operation operation, RequestTarget target, Message.Builder message) throws RefusedException {
    Request.Builder request = Request.newBuilder();
    for (Map.Entry<String, String> parameter : target.parameters().entrySet()) {
      String name = parameter.getKey();
      mergeParameter(
          name, parameter.getValue(), name.equals(TIMEOUT_PARAMETER) ? request : message);
    }
    Map.Entry<String, String> pathField = target.pathField();
    if (pathField != null) {
      FieldDescriptor field = message.getDescriptorForType().findFieldByName(pathField.getKey());
      if (message.hasField(field) && !message.getField(field).equals(pathField.getValue())) {
        throw new RefusedException(
            FailureCode.INVALID_ARGUMENT,
            "The field '%1$s' differs from the %1$s in the path. Omit the field."
                .formatted(field.getName()));
      }
      message.setField(field, pathField.getValue());
    }
    return request.setField(operation.requestField(), message.build()).build();
  }

  private static void mergeParameter(String name, String text, Message.Builder message)
      throws RefusedException {
    try {
      FieldDescriptor field = FieldValues.findField(message.getDescriptorForType(), name);
      FieldValues.checkUnset(message, field);
      if (field.isRepeated()) {
        throw new InvalidFieldException("it has several values, so it belongs in the body");
      }
      message.setField(field, FieldValues.parseScalar(field, text));
    } catch (InvalidFieldException exception) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "Cannot parse the query parameter '%s': %s."
              .formatted(RefusedException.abbreviateText(name), exception.getMessage()));
    }
  }

  private static void mergeBody(byte[] body, Message.Builder message, RequestMemory memory)
      throws RefusedException {
    // Jackson accepts overlong encodings.
    if (!Utf8.isWellFormed(body)) {
      throw new RefusedException(FailureCode.INVALID_ARGUMENT, "The body is not valid UTF-8.");
    }
    try (JsonParser input = FACTORY.createParser(body)) {
      if (input.nextToken() != JsonToken.START_OBJECT) {
        throw new InvalidFieldException("it must be a JSON object");
      }
      new RequestParser(input, body, memory).readFields(message);
      if (input.nextToken() != null) {
        throw new JsonParseException(input, "text follows the object");
      }
    } catch (InvalidFieldException exception) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT, "Cannot parse the body: " + exception.getMessage() + ".");
    } catch (StreamConstraintsException exception) {
      throw new RefusedException(
          FailureCode.TOO_LARGE, "The body has a name or a value that is longer than any field's.");
    } catch (IOException exception) {
      JsonLocation location =
          exception instanceof JsonProcessingException error ? error.getLocation() : null;
      String position =
          location == null
              ? ""
              : " at line " + location.getLineNr() + " column " + location.getColumnNr();
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT, "The body is not valid JSON" + position + ".");
    }
  }

  private void readFields(Message.Builder message)
      throws IOException, InvalidFieldException, RefusedException {
    Descriptor type = message.getDescriptorForType();
    long seenMask = 0;
    for (String name = input.nextFieldName(); name != null; name = input.nextFieldName()) {
      FieldDescriptor field = FieldValues.findField(type, name);
      long conflictMask = FieldValues.getConflictMask(field);
      // checkUnset uses reflection, which would be a fifth of the time of parsing.
      if ((seenMask & conflictMask) != 0) {
        FieldValues.checkUnset(message, field);
      }
      seenMask |= conflictMask;
      if (input.nextToken() == JsonToken.VALUE_NULL) {
        countField();
      } else if (field.isMapField()) {
        readMap(message, field);
      } else if (field.isRepeated()) {
        checkToken(field, JsonToken.START_ARRAY, "a JSON array");
        while (input.nextToken() != JsonToken.END_ARRAY) {
          message.addRepeatedField(field, readValue(message, field));
        }
      } else {
        message.setField(field, readValue(message, field));
      }
      // After parsing, an empty selection is indistinguishable from a redrive of all dead letters.
      if (field.equals(REDRIVE_IDS) && message.getRepeatedFieldCount(field) == 0) {
        throw new InvalidFieldException(
            "message_ids is empty; to redrive every dead letter, omit the field");
      }
    }
  }

  private void readMap(Message.Builder message, FieldDescriptor field)
      throws IOException, InvalidFieldException, RefusedException {
    checkToken(field, JsonToken.START_OBJECT, "a JSON object");
    FieldDescriptor keyField = field.getMessageType().findFieldByName("key");
    FieldDescriptor valueField = field.getMessageType().findFieldByName("value");
    for (String name = input.nextFieldName(); name != null; name = input.nextFieldName()) {
      input.nextToken();
      Message.Builder entry = message.newBuilderForField(field);
      entry.setField(keyField, FieldValues.parseScalar(keyField, name));
      message.addRepeatedField(
          field, entry.setField(valueField, readValue(entry, valueField)).build());
    }
  }

  private Object readValue(Message.Builder message, FieldDescriptor field)
      throws IOException, InvalidFieldException, RefusedException {
    countField();
    if (field.getType() == FieldDescriptor.Type.MESSAGE) {
      checkToken(field, JsonToken.START_OBJECT, "a JSON object");
      Message.Builder child = message.newBuilderForField(field);
      readFields(child);
      return child.build();
    }
    if (!input.currentToken().isScalarValue() || input.hasToken(JsonToken.VALUE_NULL)) {
      throw new InvalidFieldException(field, "a single value", input.getText());
    }
    ByteString data = field.getType() == FieldDescriptor.Type.BYTES ? tryDecodeBase64() : null;
    return data != null ? data : FieldValues.parseScalar(field, input.getText());
  }

  /**
   * Decodes the current string straight from {@link #body}, which saves four copies of it. Returns
   * null unless it is standard base64 without escapes.
   */
  private @Nullable ByteString tryDecodeBase64() {
    if (!hasOnlyPlainBase64 || !input.hasToken(JsonToken.VALUE_STRING)) {
      return null;
    }
    int start = (int) input.currentTokenLocation().getByteOffset() + 1;
    int length = findQuote(start) - start;
    if (length < 0 || length > MAX_STRING_LENGTH) {
      return null;
    }
    try {
      return UnsafeByteOperations.unsafeWrap(
          Base64.getDecoder().decode(ByteBuffer.wrap(body, start, length)));
    } catch (IllegalArgumentException exception) {
      // An exception for each of a batch's values would cost more than the copies.
      hasOnlyPlainBase64 = false;
      return null;
    }
  }

  /**
   * Returns the index of the first quotation mark from {@code start}, or -1. It tests 8 at once.
   */
  private int findQuote(int start) {
    int index = start;
    while (index + Long.BYTES <= body.length) {
      long differences = (long) LONG_VIEW.get(body, index) ^ (EACH_BYTE * '"');
      if (((differences - EACH_BYTE) & ~differences & (EACH_BYTE << 7)) != 0) {
        break;
      }
      index += Long.BYTES;
    }
    while (index < body.length && body[index] != '"') {
      index++;
    }
    return index < body.length ? index : -1;
  }

  private void checkToken(FieldDescriptor field, JsonToken expectedToken, String description)
      throws IOException, InvalidFieldException {
    if (!input.hasToken(expectedToken)) {
      throw new InvalidFieldException(field, description, input.getText());
    }
  }

  private void countField() throws RefusedException {
    if (fieldCount++ % FIELDS_PER_RESERVATION == 0) {
      memory.reserveFor(reservedBytes, fieldCount + FIELDS_PER_RESERVATION);
    }
  }
}
