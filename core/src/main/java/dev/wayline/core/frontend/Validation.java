package dev.wayline.core.frontend;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Holder;
import dev.wayline.core.queue.storage.MessageTraits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Checks request fields against {@link Limits}, and supplies their defaults. */
final class Validation {
  private Validation() {}

  static String checkKey(String key) {
    return checkText("key", checkPresent("key", key), Limits.MAX_KEY_BYTES);
  }

  /** Checks a key or the start of one, which may be empty. */
  static String checkKeyPrefix(String field, String prefix) {
    return checkText(field, prefix, Limits.MAX_KEY_BYTES);
  }

  static String checkQueue(String queue) {
    return checkRequiredName("queue", queue);
  }

  static String checkRequiredName(String field, String text) {
    return checkName(field, checkPresent(field, text));
  }

  static String checkName(String field, String text) {
    return checkText(field, text, Limits.MAX_NAME_BYTES);
  }

  /** Checks a nack's {@code error}, which is stored once for each receipt. */
  static void checkError(String error, int receiptCount) {
    long byteCount = Utf8.encodedLength(checkText("error", error, Limits.MAX_ERROR_BYTES));
    checkSize(
        "byte count of error times the number of receipts",
        byteCount * receiptCount,
        Limits.MAX_BATCH_BYTES);
  }

  static Holder.Builder checkToken(long token) {
    if (token <= 0 || token >= 1L << 59) {
      throw createInvalid(
          "token is " + Long.toUnsignedString(token) + "; use the token of the acquisition");
    }
    return Holder.newBuilder().setToken(token);
  }

  static int checkTtl(String field, int millis) {
    return millis == 0
        ? Limits.DEFAULT_TTL_MILLIS
        : checkRange(field, millis, Limits.MIN_TTL_MILLIS, Limits.MAX_TTL_MILLIS);
  }

  static Command.Dequeue.Builder checkDequeue(int maxMessages, int visibilityMillis, String owner) {
    return Command.Dequeue.newBuilder()
        .setMaxMessages(
            Math.max(1, checkRange("max_messages", maxMessages, 0, Limits.MAX_BATCH_COUNT)))
        .setVisibilityMs(checkTtl("visibility_ms", visibilityMillis))
        .setOwner(checkName("owner", owner));
  }

  static int checkDelay(int millis) {
    return checkRange("delay_ms", millis, 0, Limits.MAX_DELAY_MILLIS);
  }

  static int checkRange(String field, int value, int min, int max) {
    if (value < min || value > max) {
      throw createInvalid(
          "%s is %s; it must be from %d to %d"
              .formatted(field, Integer.toUnsignedString(value), min, max));
    }
    return value;
  }

  static void checkSize(String description, long size, long limit) {
    if (size > limit) {
      throw new InvalidRequestException(
          FailureCode.TOO_LARGE,
          "The %s is %d; the limit is %d".formatted(description, size, limit));
    }
  }

  static void checkBatchCount(String field, int count) {
    if (count == 0) {
      throw createInvalid(field + " is empty; it needs at least one element");
    }
    checkSize("number of " + field, count, Limits.MAX_BATCH_COUNT);
  }

  static void checkMessages(String field, Collection<NewMessage> messages) {
    checkBatchCount(field, messages.size());
    long byteCount = 0;
    for (NewMessage message : messages) {
      checkSize("byte count of a message body", message.getBody().size(), Limits.MAX_MESSAGE_BYTES);
      checkDelay(message.getDelayMs());
      byteCount +=
          message.getBody().size()
              + Utf8.encodedLength(checkText("key", message.getKey(), Limits.MAX_KEY_BYTES));
      if (message.getAttributesCount() > 0) {
        byteCount += checkAttributes(message.getAttributesMap());
      }
      if (!message.getPriority().isEmpty()) {
        var _ = checkChoice("priority", message.getPriority(), MessageTraits.PRIORITIES_BY_NAME);
      }
    }
    checkSize("byte count of the batch", byteCount, Limits.MAX_BATCH_BYTES);
  }

  static <T> T checkChoice(String field, String name, Map<String, T> choices) {
    T choice = choices.get(checkName(field, name));
    if (choice == null) {
      throw createInvalid(
          "%s is \"%s\"; it must be one of %s"
              .formatted(field, name, String.join(", ", choices.keySet())));
    }
    return choice;
  }

  /** Returns the byte count of the names and values. */
  private static long checkAttributes(Map<String, String> attributes) {
    checkSize("number of a message's attributes", attributes.size(), Limits.MAX_ATTRIBUTE_COUNT);
    long byteCount = 0;
    for (Map.Entry<String, String> attribute : attributes.entrySet()) {
      String name =
          checkName("an attribute's name", checkPresent("An attribute's name", attribute.getKey()));
      String value =
          checkText("an attribute's value", attribute.getValue(), Limits.MAX_ATTRIBUTE_BYTES);
      byteCount += Utf8.encodedLength(name) + Utf8.encodedLength(value);
    }
    checkSize("byte count of a message's attributes", byteCount, Limits.MAX_ATTRIBUTE_BYTES);
    return byteCount;
  }

  static String checkGroup(String group) {
    checkName("group", checkPresent("group", group));
    return group;
  }

  /** Returns the group of each of {@code messages} that has one. */
  static Multiset<String> checkGroups(Collection<NewMessage> messages) {
    Multiset<String> groups = ImmutableMultiset.of();
    for (NewMessage message : messages) {
      if (!message.getGroup().isEmpty()) {
        groups = groups.isEmpty() ? LinkedHashMultiset.create(1) : groups;
        groups.add(checkGroup(message.getGroup()));
        checkSize(
            "number of distinct groups", groups.elementSet().size(), Limits.MAX_GROUPS_PER_REQUEST);
      }
    }
    return groups;
  }

  static List<Command.UniqueId> checkUniqueIds(List<NewMessage> messages) {
    List<Command.UniqueId> ids = new ArrayList<>(0);
    for (int index = 0; index < messages.size(); index++) {
      NewMessage message = messages.get(index);
      int durationMillis =
          checkRange("unique_for_ms", message.getUniqueForMs(), 0, Limits.MAX_UNIQUE_MILLIS);
      if (durationMillis != 0 || !message.getUniqueId().isEmpty()) {
        Digest digest =
            Digests.hashText(
                checkName("unique_id", checkPresent("unique_id", message.getUniqueId())));
        ids.add(
            Command.UniqueId.newBuilder()
                .setMessageIndex(index)
                .setHigh(digest.high())
                .setLow(digest.low())
                .setDurationMs(durationMillis == 0 ? Limits.DEFAULT_UNIQUE_MILLIS : durationMillis)
                .build());
      }
    }
    return ids;
  }

  static InvalidRequestException createInvalid(String message) {
    return new InvalidRequestException(FailureCode.INVALID_ARGUMENT, message);
  }

  private static String checkPresent(String field, String text) {
    if (text.isEmpty()) {
      throw createInvalid(field + " is empty; it is required");
    }
    return text;
  }

  private static String checkText(String field, String text, int maxBytes) {
    int byteCount;
    try {
      byteCount = Utf8.encodedLength(text);
    } catch (IllegalArgumentException e) {
      throw createInvalid(field + " is not valid Unicode: " + e.getMessage());
    }
    if (byteCount > maxBytes) {
      checkSize("UTF-8 byte count of " + field, byteCount, maxBytes);
    }
    return text;
  }
}
