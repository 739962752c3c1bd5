package dev.wayline.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.gson.JsonObject;
import com.google.gson.Strictness;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.server.security.RefusedException;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts between HTTP requests or responses and protobuf messages, by the proto3 JSON mapping.
 */
final class JsonCodec {
  static final String TIMEOUT_PARAMETER = "timeout_ms";

  /** Enough for the largest batch. It bounds the memory of the tree that JsonFormat builds. */
  private static final int MAX_TOKEN_COUNT = 20 * Limits.MAX_BATCH_COUNT;

  private static final Pattern POSITION_PATTERN = Pattern.compile(" at line \\d+ column \\d+");
  private static final Pattern HTML_ESCAPE_PATTERN =
      Pattern.compile("\\\\(?:\\\\|u00(26|27|3c|3d|3e))");
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer()
          .preservingProtoFieldNames()
          .alwaysPrintFieldsWithNoPresence()
          .omittingInsignificantWhitespace();

  private JsonCodec() {}

  /** Combines the fields of {@code body}, which may be empty, with those of the URI. */
  static Request parseRequest(Route route, RequestTarget target, ByteString body)
      throws RefusedException {
    Request.Builder request = Request.newBuilder();
    Message.Builder operation = request.newBuilderForField(route.getRequestField());
    if (!body.isEmpty()) {
      mergeJson(validateJson(body), operation, "the body");
    }
    for (Map.Entry<String, String> parameter : target.parameters().entrySet()) {
      JsonObject field = new JsonObject();
      field.addProperty(parameter.getKey(), parameter.getValue());
      mergeJson(
          field.toString(),
          parameter.getKey().equals(TIMEOUT_PARAMETER) ? request : operation,
          "the query parameter '" + RefusedException.abbreviateText(parameter.getKey()) + "'");
    }
    if (target.queue() != null) {
      FieldDescriptor queueField = operation.getDescriptorForType().findFieldByName("queue");
      if (operation.hasField(queueField)
          && !operation.getField(queueField).equals(target.queue())) {
        throw new RefusedException(
            FailureCode.INVALID_ARGUMENT,
            "The field 'queue' differs from the queue in the path. Omit the field.");
      }
      operation.setField(queueField, target.queue());
    }
    return request.setField(route.getRequestField(), operation.build()).build();
  }

  static byte[] printMessage(Message message) {
    try {
      return (removeHtmlEscapes(PRINTER.print(message)) + "\n").getBytes(UTF_8);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /**
   * JsonFormat always escapes apostrophes and the like, which makes errors hard to read in curl.
   */
  private static String removeHtmlEscapes(String json) {
    if (json.indexOf('\\') < 0) {
      return json;
    }
    // The pattern also matches an escaped backslash, so that it cannot start a false match.
    return HTML_ESCAPE_PATTERN
        .matcher(json)
        .replaceAll(
            match ->
                match.group(1) == null
                    ? "$0"
                    : Character.toString(Integer.parseInt(match.group(1), 16)));
  }

  private static void mergeJson(String json, Message.Builder builder, String source)
      throws RefusedException {
    try {
      JsonFormat.parser().merge(json, builder);
    } catch (InvalidProtocolBufferException exception) {
      // The JDK's base64 decoder throws this class, with messages that do not mention base64.
      String reason =
          Throwables.getRootCause(exception).getClass() == IllegalArgumentException.class
              ? "'body' and 'state' must be base64"
              : RefusedException.abbreviateText(String.valueOf(exception.getMessage()));
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT, "Cannot parse " + source + ": " + reason);
    }
  }

  /** JsonFormat ignores text after the first value, and turns an unpaired surrogate into '?'. */
  private static String validateJson(ByteString body) throws RefusedException {
    if (!body.isValidUtf8()) {
      throw new RefusedException(FailureCode.INVALID_ARGUMENT, "The body is not valid UTF-8.");
    }
    String json = body.toStringUtf8();
    try (JsonReader reader = new JsonReader(new StringReader(json))) {
      reader.setStrictness(Strictness.STRICT);
      for (int tokenCount = 0; reader.peek() != JsonToken.END_DOCUMENT; tokenCount++) {
        if (tokenCount == MAX_TOKEN_COUNT) {
          throw new RefusedException(
              FailureCode.TOO_LARGE,
              "The body has more values than a batch of "
                  + Limits.MAX_BATCH_COUNT
                  + " can have. Split the batch.");
        }
        switch (reader.peek()) {
          case BEGIN_ARRAY -> reader.beginArray();
          case END_ARRAY -> reader.endArray();
          case BEGIN_OBJECT -> reader.beginObject();
          case END_OBJECT -> reader.endObject();
          case STRING -> {
            var _ = reader.nextString();
          }
          default -> reader.skipValue();
        }
      }
    } catch (IOException exception) {
      Matcher position = POSITION_PATTERN.matcher(String.valueOf(exception.getMessage()));
      throw new RefusedException(
          FailureCode.INVALID_ARGUMENT,
          "The body is not valid JSON" + (position.find() ? position.group() : "") + ".");
    }
    return json;
  }
}
