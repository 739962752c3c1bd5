package dev.wayline.store.azure;

import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.store.http.ResponseHead;

/** Interprets the service's errors, whose code is in a header. */
final class AzureErrors {
  private AzureErrors() {}

  static boolean isBlobMissing(ResponseHead head) {
    return hasError(head, 404, "BlobNotFound");
  }

  /**
   * Other errors have these statuses too, such as that of a blob under a lease or a retention
   * policy.
   */
  static boolean isConditionFalse(ResponseHead head, Precondition precondition) {
    return switch (precondition) {
      case Unconditional _ -> false;
      case IfAbsent _ ->
          hasError(head, 409, "BlobAlreadyExists") || hasError(head, 412, "ConditionNotMet");
      case IfMatch _ -> hasError(head, 412, "ConditionNotMet") || isBlobMissing(head);
    };
  }

  /** Does not quote the body, which may echo the signed text. */
  static Failed toFailure(ResponseHead head) {
    int status = head.getStatus();
    String reason = ("HTTP " + status + " " + getErrorCode(head)).strip();
    String requestId = head.findHeader("x-ms-request-id");
    if (requestId != null) {
      reason += " (request ID " + requestId + ")";
    }
    boolean isRefused = status == 400 || status == 401 || status == 403 || status == 409;
    return new Failed(!isRefused, reason, getFailureCause(head));
  }

  private static Failed.Cause getFailureCause(ResponseHead head) {
    return switch (head.getStatus()) {
      case 429, 503 -> Failed.Cause.THROTTLED;
      // A partition at its limit answers with either status.
      case 500 ->
          getErrorCode(head).equals("OperationTimedOut")
              ? Failed.Cause.THROTTLED
              : Failed.Cause.TRANSIENT;
      case 405, 411, 413, 414, 501 -> Failed.Cause.PERMANENT;
      default -> Failed.Cause.TRANSIENT;
    };
  }

  private static boolean hasError(ResponseHead head, int status, String code) {
    return head.getStatus() == status && getErrorCode(head).equals(code);
  }

  private static String getErrorCode(ResponseHead head) {
    return head.getHeader("x-ms-error-code", "");
  }
}
