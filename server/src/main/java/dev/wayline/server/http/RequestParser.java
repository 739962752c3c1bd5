package dev.wayline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.RedriveQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.gateway.RequestMemory;
import dev.wayline.server.http.FieldValues.InvalidFieldException;
import dev.wayline.server.security.RefusedException;
import dev.wayline.transport.ByteBuilder;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns an HTTP request's body, query and path into a {@link Request}. It translates them in one
 * pass to the binary encoding, which the generated parser reads, so it needs no tree and no
 * reflection. It reserves memory as the values come. See journal/decisions/json-transcoding.md.
 */
final class RequestParser {
  static final String TIMEOUT_PARAMETER = "timeout_ms";

  /** Above the base64 of the largest value, so that the core can name the limit of most values. */
  private static final int MAX_STRING_BYTES = Limits.MAX_UNSTREAMED_STATE_BYTES * 3 / 2;

  private static final int FIELDS_PER_RESERVATION = 16;
  private static final byte[] NO_BODY = {};
  private static final FieldDescriptor REDRIVE_ALL =
      RedriveQueueRequest.getDescriptor().findFieldByNumber(RedriveQueueRequest.ALL_FIELD_NUMBER);
  private static final FieldDescriptor REDRIVE_IDS =
      RedriveQueueRequest.getDescriptor()
          .findFieldByNumber(RedriveQueueRequest.MESSAGE_IDS_FIELD_NUMBER);
  private static final JsonField TIMEOUT =
      new JsonField(Request.getDescriptor().findFieldByName(TIMEOUT_PARAMETER));

  /** By the index of the field in {@link Request}. */
  private static final JsonField[] REQUEST_FIELDS =
      Request.getDescriptor().getFields().stream().map(JsonField::new).toArray(JsonField[]::new);

  private final JsonField operation;
  private final Map.@Nullable Entry<String, String> pathField;
  private final JsonReader input;
  private final ByteBuilder output;
  private final FieldValues values;
  private final @Nullable RequestMemory memory;
  private final int reservedBytes;
  private int fieldCount;

  /** After parsing, a stated {@code all} of false is indistinguishable from an omitted one. */
  private boolean hasRedriveAll;

  private RequestParser(
      Operation operation, RequestTarget target, byte[] body, @Nullable RequestMemory memory) {
    this.operation = REQUEST_FIELDS[operation.requestField().getIndex()];
    this.pathField = target.pathField();
    this.input = new JsonReader(body);
    this.output = new ByteBuilder(body.length + 64);
    this.values = new FieldValues(output);
    this.memory = memory;
    // The value that is being read also exists without its escapes or its base64.
    this.reservedBytes = body.length + Math.min(body.length, MAX_STRING_BYTES);
  }

  /** Combines the fields of {@code body}, which may be empty, with those of the URI. */
  static Request parseRequest(
      Operation operation, RequestTarget target, byte[] body, @Nullable RequestMemory memory)
      throws RefusedException {
    return new RequestParser(operation, target, body, memory)
        .translateRequest(body.length > 0, target.parameters());
  }

  static Request parseTarget(Operation operation, RequestTarget target) throws RefusedException {
    return parseRequest(operation, target, NO_BODY, null);
  }

  private Request translateRequest(boolean hasBody, Map<String, String> parameters)
      throws RefusedException {
    int lengthOffset = values.startMessage(operation);
    long setMask = hasBody ? translateBody() : 0;
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      if (!parameter.getKey().equals(TIMEOUT_PARAMETER)) {
        setMask |= translateParameter(parameter.getKey(), parameter.getValue(), setMask);
      }
    }
    if (pathField != null) {
      // Any earlier value is empty or the same.
      var _ = translateParameter(pathField.getKey(), pathField.getValue(), 0);
    }
    values.endMessage(lengthOffset);
    String timeout = parameters.get(TIMEOUT_PARAMETER);
    if (timeout != null) {
      var _ = translateParameter(TIMEOUT_PARAMETER, timeout, 0);
    }
    Request request =
        Envelope.parseVerified(
            UnsafeByteOperations.unsafeWrap(output.getArray(), 0, output.getLength()),
            Request.parser());
    RedriveQueueRequest redrive = request.getRedriveQueue();
    if (hasRedriveAll && !redrive.getAll() && redrive.getMessageIdsCount() == 0) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "all is not true, and message_ids is empty; to redrive every dead letter, set all to true.");
    }
    return request;
  }

  /** Returns the field's mask if it is now set. */
  private long translateParameter(String name, String value, long setMask) throws RefusedException {
    try {
      byte[] nameBytes = name.getBytes(UTF_8);
      JsonField field =
          name.equals(TIMEOUT_PARAMETER)
              ? TIMEOUT
              : findUnsetField(operation, nameBytes, 0, nameBytes.length, setMask);
      if (field.isRepeated) {
        throw new InvalidFieldException("it has several values, so it belongs in the body");
      }
      byte[] text = value.getBytes(UTF_8);
      checkPathField(field, text, 0, text.length);
      hasRedriveAll |= field.descriptor.equals(REDRIVE_ALL);
      return values.writeScalar(field, text, 0, text.length) ? field.mask : 0;
    } catch (InvalidFieldException exception) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "Cannot parse the query parameter '%s': %s."
              .formatted(RefusedException.abbreviateText(name), exception.getMessage()));
    }
  }

  /** Returns the mask of the fields that are set. */
  private long translateBody() throws RefusedException {
    try {
      if (!input.trySkip('{')) {
        var _ = input.tryReadScalar();
        throw new InvalidFieldException("it must be a JSON object");
      }
      long setMask = translateFields(operation);
      input.checkEnd();
      return setMask;
    } catch (InvalidFieldException exception) {
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT, "Cannot parse the body: " + exception.getMessage() + ".");
    }
  }

  /** Translates the rest of an object, and returns the mask of the fields that are set. */
  private long translateFields(JsonField message) throws InvalidFieldException, RefusedException {
    long setMask = 0;
    for (boolean isFirst = true; input.hasElement('}', isFirst); isFirst = false) {
      readName();
      JsonField field =
          findUnsetField(message, input.text, input.textStart, input.textEnd, setMask);
      boolean isSet = false;
      if (input.trySkipNull()) {
        countField();
      } else if (field.isMap) {
        isSet = translateMap(field);
      } else if (field.isRepeated) {
        skipOpener(field, '[', "a JSON array");
        while (input.hasElement(']', !isSet)) {
          isSet = translateValue(field);
        }
      } else {
        isSet = translateValue(field);
        if (message.equals(operation) && field.type == FieldDescriptor.Type.STRING) {
          checkPathField(field, input.text, input.textStart, input.textEnd);
        }
      }
      // After parsing, an empty selection is indistinguishable from a redrive of all dead letters.
      if (!isSet && field.descriptor.equals(REDRIVE_IDS)) {
        throw new InvalidFieldException(
            "message_ids is empty; to redrive every dead letter, omit the field");
      }
      hasRedriveAll |= field.descriptor.equals(REDRIVE_ALL);
      setMask |= isSet ? field.mask : 0;
    }
    return setMask;
  }

  private boolean translateMap(JsonField field) throws InvalidFieldException, RefusedException {
    skipOpener(field, '{', "a JSON object");
    boolean isEmpty = true;
    for (; input.hasElement('}', isEmpty); isEmpty = false) {
      readName();
      int lengthOffset = values.startMessage(field);
      var _ = values.writeScalar(field.children[0], input.text, input.textStart, input.textEnd);
      var _ = translateValue(field.children[1]);
      values.endMessage(lengthOffset);
    }
    return !isEmpty;
  }

  /** Returns false if the field is still unset. */
  private boolean translateValue(JsonField field) throws InvalidFieldException, RefusedException {
    countField();
    if (field.type == FieldDescriptor.Type.MESSAGE) {
      skipOpener(field, '{', "a JSON object");
      int lengthOffset = values.startMessage(field);
      var _ = translateFields(field);
      values.endMessage(lengthOffset);
      return true;
    }
    if (!input.tryReadScalar()) {
      throw new InvalidFieldException(field.descriptor, "a single value", input.getText());
    }
    checkTextSize(MAX_STRING_BYTES);
    return values.writeScalar(field, input.text, input.textStart, input.textEnd);
  }

  private static JsonField findUnsetField(
      JsonField message, byte[] text, int start, int end, long setMask)
      throws InvalidFieldException {
    JsonField field = JsonField.findField(message.children, text, start, end);
    if (field == null) {
      throw new InvalidFieldException(
          "%s has no field '%s'"
              .formatted(
                  message.descriptor.getMessageType().getName(),
                  RefusedException.abbreviateText(new String(text, start, end - start, UTF_8))));
    }
    if ((setMask & field.mask) != 0) {
      throw new InvalidFieldException("'" + field.getName() + "' is set twice");
    }
    if ((setMask & field.conflictMask) != 0) {
      int otherIndex = Long.numberOfTrailingZeros(setMask & field.conflictMask);
      FieldDescriptor other = message.descriptor.getMessageType().getFields().get(otherIndex);
      throw new InvalidFieldException(
          "'%s' excludes '%s'".formatted(field.getName(), other.getName()));
    }
    return field;
  }

  private void checkPathField(JsonField field, byte[] text, int start, int end)
      throws RefusedException {
    if (pathField != null && start < end && field.getName().equals(pathField.getKey())) {
      byte[] expected = pathField.getValue().getBytes(UTF_8);
      if (!Arrays.equals(expected, 0, expected.length, text, start, end)) {
        throw new RefusedException(
            FailureCode.INVALID_ARGUMENT,
            "The field '%1$s' differs from the %1$s in the path. Omit the field."
                .formatted(field.getName()));
      }
    }
  }

  private void readName() throws InvalidFieldException, RefusedException {
    input.readName();
    checkTextSize(Limits.MAX_KEY_BYTES);
  }

  private void checkTextSize(int maxBytes) throws RefusedException {
    if (input.textEnd - input.textStart > maxBytes) {
      throw new RefusedException(
          FailureCode.TOO_LARGE, "The body has a name or a value that is longer than any field's.");
    }
  }

  private void skipOpener(JsonField field, char opener, String description)
      throws InvalidFieldException, RefusedException {
    if (!input.trySkip(opener)) {
      var _ = input.tryReadScalar();
      throw new InvalidFieldException(field.descriptor, description, input.getText());
    }
  }

  private void countField() throws RefusedException {
    if (fieldCount++ % FIELDS_PER_RESERVATION == 0) {
      requireNonNull(memory).reserveFor(reservedBytes, fieldCount + FIELDS_PER_RESERVATION);
    }
  }
}
