package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonPrimitive;
import com.google.gson.Strictness;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;

/**
 * Reads messages or follow-ups from JSON Lines.
 *
 * <p>The fields are those of the API, except that the body is {@code body_text} or {@code
 * body_base64}. A plain {@code body} is refused, because text such as "load" is valid base64 too.
 */
final class MessageFile {
  private static final Gson GSON = new GsonBuilder().setStrictness(Strictness.STRICT).create();

  private MessageFile() {}

  static List<NewMessage> readMessages(Path file) throws IOException {
    return readLines(file, NewMessage::newBuilder).stream().map(NewMessage.Builder::build).toList();
  }

  static List<FollowUp> readFollowUps(Path file) throws IOException {
    return readLines(file, FollowUp::newBuilder).stream().map(FollowUp.Builder::build).toList();
  }

  private static <B extends Message.Builder> List<B> readLines(Path file, Supplier<B> newBuilder)
      throws IOException {
    List<String> lines = Input.readText(file).lines().toList();
    List<B> builders = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).isBlank()) {
        continue;
      }
      try {
        if (builders.size() == Limits.MAX_BATCH_COUNT) {
          throw new IllegalArgumentException("the limit is " + builders.size() + " messages");
        }
        B builder = newBuilder.get();
        JsonFormat.parser().merge(convertBody(parseObject(lines.get(index))).toString(), builder);
        builders.add(builder);
      } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "line %d of %s: %s".formatted(index + 1, Input.describeFile(file), e.getMessage()), e);
      }
    }
    return builders;
  }

  private static JsonObject parseObject(String line) {
    try {
      return GSON.fromJson(line, JsonObject.class);
    } catch (JsonParseException e) {
      throw new IllegalArgumentException("expected one JSON object on the line, as from jq -c", e);
    }
  }

  private static JsonObject convertBody(JsonObject object) {
    JsonElement text = object.remove("body_text");
    JsonElement base64 = object.remove("body_base64");
    if (object.has("body") || (text != null && base64 != null)) {
      throw new IllegalArgumentException("give the body as either body_text or body_base64");
    }
    if (text instanceof JsonPrimitive primitive && primitive.isString()) {
      object.addProperty(
          "body", Base64.getEncoder().encodeToString(primitive.getAsString().getBytes(UTF_8)));
    } else if (base64 instanceof JsonPrimitive primitive && primitive.isString()) {
      object.add("body", primitive);
    } else if (text != null || base64 != null) {
      throw new IllegalArgumentException("the body must be a JSON string");
    }
    return object;
  }
}
