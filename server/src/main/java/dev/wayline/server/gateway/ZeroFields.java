package dev.wayline.server.gateway;

import com.google.protobuf.Message;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.DequeueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ExtendRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.server.security.RefusedException;

/**
 * Refuses a stated zero that no server can honour, and that the core would take for the default.
 * See journal/bugs/transport/zero-becomes-default.md.
 */
public final class ZeroFields {
  private ZeroFields() {}

  public static String describeRefusal(String fieldName) {
    return fieldName + " is 0; it must be positive, or omitted for the default";
  }

  static void checkRequest(Message message) throws RefusedException {
    switch (message) {
      case AcquireRequest request -> checkField("ttl_ms", request.hasTtlMs(), request.getTtlMs());
      case RenewRequest request -> checkField("ttl_ms", request.hasTtlMs(), request.getTtlMs());
      case ExtendRequest request ->
          checkField("visibility_ms", request.hasVisibilityMs(), request.getVisibilityMs());
      case DequeueRequest request -> {
        checkField("max_messages", request.hasMaxMessages(), request.getMaxMessages());
        checkField("visibility_ms", request.hasVisibilityMs(), request.getVisibilityMs());
      }
      case EnqueueRequest request -> {
        for (NewMessage each : request.getMessagesList()) {
          // Without an ID, the duration has no effect.
          boolean isStated = each.hasUniqueForMs() && !each.getUniqueId().isEmpty();
          checkField("unique_for_ms", isStated, each.getUniqueForMs());
        }
      }
      case AckRequest request -> checkNext(request.getNext());
      case CompleteRequest request -> checkNext(request.getNext());
      case ListKeysRequest request ->
          checkField("page_size", request.hasPageSize(), request.getPageSize());
      case ListGroupsRequest request ->
          checkField("page_size", request.hasPageSize(), request.getPageSize());
      case ListMessagesRequest request ->
          checkField("page_size", request.hasPageSize(), request.getPageSize());
      default -> {}
    }
  }

  private static void checkNext(NextMessages next) throws RefusedException {
    checkField("next.max_messages", next.hasMaxMessages(), next.getMaxMessages());
    checkField("next.visibility_ms", next.hasVisibilityMs(), next.getVisibilityMs());
  }

  private static void checkField(String name, boolean isPresent, int value)
      throws RefusedException {
    if (isPresent && value == 0) {
      throw new RefusedException(FailureCode.INVALID_ARGUMENT, describeRefusal(name));
    }
  }
}
