package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Utf8;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import com.google.gson.Strictness;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.queue.storage.MessageTraits;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Reads messages or follow-ups from JSON Lines.
 *
 * <p>The fields are those of the API, except that the body is {@code body_text} or {@code
 * body_base64}. A plain {@code body} is refused, because text such as "load" is valid base64 too.
 */
final class MessageFile {
  private static final Gson GSON = new GsonBuilder().setStrictness(Strictness.STRICT).create();
  private static final List<String> MESSAGE_NAMES =
      List.of("key", "group", "unique_id", "uniqueId");

  private MessageFile() {}

  /** Receives the content of one line. */
  interface Sink<T> {
    void accept(T value) throws IOException;
  }

  /** Reads any number of messages, and refuses one that a server would refuse. */
  static void readMessages(Path file, Sink<NewMessage> sink) throws IOException {
    readLines(
        file,
        NewMessage::newBuilder,
        message -> {
          checkLimit("the body's byte count", message.getBody().size(), Limits.MAX_MESSAGE_BYTES);
          checkLimit("the key's byte count", message.getKeyBytes().size(), Limits.MAX_KEY_BYTES);
          checkLimit(
              "delay_ms", Integer.toUnsignedLong(message.getDelayMs()), Limits.MAX_DELAY_MILLIS);
          checkArgument(
              message.getPriority().isEmpty()
                  || MessageTraits.PRIORITIES_BY_NAME.containsKey(message.getPriority()),
              "priority must be low, normal or high");
          checkAttributes(message.getAttributesMap());
          checkLimit(
              "the group's byte count", message.getGroupBytes().size(), Limits.MAX_NAME_BYTES);
          checkLimit(
              "the unique_id's byte count",
              message.getUniqueIdBytes().size(),
              Limits.MAX_NAME_BYTES);
          checkLimit(
              "unique_for_ms",
              Integer.toUnsignedLong(message.getUniqueForMs()),
              Limits.MAX_UNIQUE_MILLIS);
          checkArgument(
              !message.hasUniqueForMs()
                  || message.getUniqueForMs() != 0
                  || message.getUniqueId().isEmpty(),
              "unique_for_ms must be positive; omit it for the default");
          checkArgument(
              message.getUniqueForMs() == 0 || !message.getUniqueId().isEmpty(),
              "unique_for_ms needs a unique_id");
          sink.accept(message.build());
        });
  }

  static List<FollowUp> readFollowUps(Path file) throws IOException {
    List<FollowUp> followUps = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    readLines(
        file,
        FollowUp::newBuilder,
        followUp -> {
          followUps.add(followUp.build());
          checkLimit("the number of follow-ups", followUps.size(), Limits.MAX_BATCH_COUNT);
          checkLimit(
              "the follow-ups' byte count",
              byteCount.addAndGet(followUps.getLast().getSerializedSize()),
              Limits.MAX_FRAME_BYTES);
        });
    return followUps;
  }

  private static <B extends Message.Builder> void readLines(
      Path file, Supplier<B> newBuilder, Sink<B> sink) throws IOException {
    long lineNumber = 1;
    try (Input.LineReader reader = new Input.LineReader(file)) {
      for (String line = reader.readLine(); line != null; lineNumber++, line = reader.readLine()) {
        if (!line.isBlank()) {
          sink.accept(parseLine(line, newBuilder.get()));
        }
      }
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(Input.describeFile(file) + " is not UTF-8 text", e);
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "line %d of %s: %s".formatted(lineNumber, Input.describeFile(file), e.getMessage()), e);
    }
  }

  private static <B extends Message.Builder> B parseLine(String line, B builder)
      throws InvalidProtocolBufferException {
    JsonObject object = parseObject(line);
    // A follow-up passes on its task's group, which may be empty.
    checkNotEmpty(object, builder instanceof FollowUp.Builder ? List.of("key") : MESSAGE_NAMES);
    Descriptor type = builder.getDescriptorForType();
    builder.setField(type.findFieldByName("body"), removeBody(object));
    // JsonFormat parses its input again, which the usual line can avoid.
    if (object.get("key") instanceof JsonPrimitive key && key.isString()) {
      builder.setField(type.findFieldByName("key"), object.remove("key").getAsString());
    }
    if (!object.isEmpty()) {
      JsonFormat.parser().merge(object.toString(), builder);
    }
    return builder;
  }

  /** An empty or null name, as from a missing field in jq, would silently turn its feature off. */
  private static void checkNotEmpty(JsonObject object, List<String> fields) {
    for (String field : fields) {
      JsonElement value = object.get(field);
      checkArgument(!JsonNull.INSTANCE.equals(value), "%s is null; omit it instead", field);
      checkArgument(!new JsonPrimitive("").equals(value), "%s is empty; omit it instead", field);
      // JsonFormat reads [""] as "".
      checkArgument(!(value instanceof JsonArray), "%s is an array; expected a string", field);
      // JsonFormat reads false as "false", which would give unrelated messages one name.
      checkArgument(
          !(value instanceof JsonPrimitive primitive && primitive.isBoolean()),
          "%s is a boolean; expected a string",
          field);
    }
  }

  private static void checkAttributes(Map<String, String> attributes) {
    checkLimit("the number of attributes", attributes.size(), Limits.MAX_ATTRIBUTE_COUNT);
    checkArgument(!attributes.containsKey(""), "an attribute's name is empty");
    for (String name : attributes.keySet()) {
      checkLimit(
          "the byte count of an attribute's name", Utf8.encodedLength(name), Limits.MAX_NAME_BYTES);
    }
    checkLimit(
        "the attributes' byte count", countAttributeBytes(attributes), Limits.MAX_ATTRIBUTE_BYTES);
  }

  static int countAttributeBytes(Map<String, String> attributes) {
    return attributes.entrySet().stream()
        .mapToInt(each -> Utf8.encodedLength(each.getKey()) + Utf8.encodedLength(each.getValue()))
        .sum();
  }

  private static void checkLimit(String subject, long value, long limit) {
    checkArgument(value <= limit, "%s is %s; the limit is %s", subject, value, limit);
  }

  private static JsonObject parseObject(String line) {
    // UTF-16 without a byte order mark is valid UTF-8, with a NUL in each ASCII character.
    checkArgument(line.indexOf('\0') < 0, "it has a NUL; save the file as UTF-8, not UTF-16");
    try {
      return GSON.fromJson(line, JsonObject.class);
    } catch (JsonParseException e) {
      throw new IllegalArgumentException("expected one JSON object on the line, as from jq -c", e);
    }
  }

  private static ByteString removeBody(JsonObject object) {
    JsonElement text = object.remove("body_text");
    JsonElement base64 = object.remove("body_base64");
    checkArgument(
        !object.has("body") && (text == null) != (base64 == null),
        "give the body, even an empty one, as either body_text or body_base64");
    if (!((text != null ? text : base64) instanceof JsonPrimitive body && body.isString())) {
      throw new IllegalArgumentException("the body must be a JSON string");
    }
    // As in the API, base64 may have either alphabet.
    return text != null
        ? ByteString.copyFromUtf8(body.getAsString())
        : ByteString.copyFrom(
            Base64.getDecoder().decode(body.getAsString().replace('-', '+').replace('_', '/')));
  }
}
