package dev.wayline.server.security;

import com.google.common.collect.ImmutableSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GroupStatus;
import dev.wayline.api.v1.LimitNames;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.Response;
import dev.wayline.core.group.GroupFollowUps;
import dev.wayline.core.port.CallerScope;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Hides the names of groups, queues and limits outside a caller's prefixes, which the caller's own
 * messages, groups and queues refer to. It searches the whole response, so that no operation can be
 * left out.
 */
public final class NameMasking {
  private static final ImmutableSet<Descriptor> MASKED_TYPES =
      ImmutableSet.of(
          Delivery.getDescriptor(),
          ListedMessage.getDescriptor(),
          GroupStatus.getDescriptor(),
          LimitNames.getDescriptor());

  /** The fields on the paths from a response to those types. */
  private static final Set<FieldDescriptor> SEARCHED_FIELDS = new HashSet<>();

  static {
    var _ = findSearchedFields(Response.getDescriptor());
  }

  private NameMasking() {}

  public static Response maskResponse(CallerScope scope, Response response) {
    FieldDescriptor result =
        Response.getDescriptor().findFieldByNumber(response.getResultCase().getNumber());
    if (scope.coversQueue("") || !SEARCHED_FIELDS.contains(result)) {
      return response;
    }
    return response.toBuilder()
        .setField(result, maskMessage(scope, (Message) response.getField(result)))
        .build();
  }

  private static Message maskMessage(CallerScope scope, Message message) {
    return switch (message) {
      case Delivery delivery -> maskDelivery(scope, delivery);
      case ListedMessage listed ->
          listed.toBuilder()
              .setGroup(scope.maskName(listed.getGroup()))
              .putAllAttributes(maskAttributes(scope, listed.getAttributesMap()))
              .build();
      case GroupStatus status ->
          status.toBuilder().setReason(maskReason(scope, status.getReason())).build();
      case LimitNames limits ->
          LimitNames.newBuilder()
              .addAllNames(limits.getNamesList().stream().map(scope::maskName).toList())
              .build();
      default -> maskFields(scope, message);
    };
  }

  private static Message maskFields(CallerScope scope, Message message) {
    Message.Builder masked = message.toBuilder();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (!SEARCHED_FIELDS.contains(field)) {
        continue;
      }
      if (field.isRepeated()) {
        List<?> elements = (List<?>) message.getField(field);
        masked.setField(
            field, elements.stream().map(each -> maskMessage(scope, (Message) each)).toList());
      } else if (message.hasField(field)) {
        masked.setField(field, maskMessage(scope, (Message) message.getField(field)));
      }
    }
    return masked.build();
  }

  private static Delivery maskDelivery(CallerScope scope, Delivery delivery) {
    Delivery.Builder masked =
        delivery.toBuilder().putAllAttributes(maskAttributes(scope, delivery.getAttributesMap()));
    if (delivery.hasGroup()) {
      masked.setGroup(scope.maskName(delivery.getGroup()));
    }
    return masked.build();
  }

  /** Returns the changed attributes. Only the follow-ups of a failed group have any. */
  private static Map<String, String> maskAttributes(
      CallerScope scope, Map<String, String> attributes) {
    String name = GroupFollowUps.REASON_ATTRIBUTE;
    return attributes.keySet().containsAll(GroupFollowUps.STATUS_ATTRIBUTES)
        ? Map.of(name, maskReason(scope, attributes.getOrDefault(name, "")))
        : Map.of();
  }

  /** A stored reason has at most one name, in quotes. The name can have quotes too. */
  private static String maskReason(CallerScope scope, String reason) {
    int start = reason.indexOf('"') + 1;
    int end = reason.lastIndexOf('"');
    return start > end || start == 0
        ? reason
        : reason.substring(0, start)
            + scope.maskName(reason.substring(start, end))
            + reason.substring(end);
  }

  /** Returns whether {@code type} is or contains a masked type. */
  private static boolean findSearchedFields(Descriptor type) {
    boolean isFound = MASKED_TYPES.contains(type);
    for (FieldDescriptor field : type.getFields()) {
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
          && findSearchedFields(field.getMessageType())) {
        SEARCHED_FIELDS.add(field);
        isFound = true;
      }
    }
    return isFound;
  }
}
