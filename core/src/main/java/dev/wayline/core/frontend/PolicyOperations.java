package dev.wayline.core.frontend;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.DeleteKeyPolicyRequest;
import dev.wayline.api.v1.DeleteKeyPolicyResponse;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.api.v1.PutKeyPolicyRequest;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;

/** The public operations on key policies. */
final class PolicyOperations {
  private static final long MAX_LISTING_BYTES =
      (long) Limits.MAX_KEY_POLICY_COUNT * Limits.MAX_KEY_BYTES;

  private PolicyOperations() {}

  static void putPolicy(ClientRequest clientRequest, PutKeyPolicyRequest request) {
    KeyPolicy policy =
        KeyPolicy.newBuilder()
            .setPrefix(checkPrefix(request.hasPrefix(), request.getPrefix()))
            .setHistoryCount(
                Validation.checkRange(
                    "history_count", request.getHistoryCount(), 0, Limits.MAX_HISTORY_COUNT))
            .setRetentionMs(checkRetention(request.getRetentionMs()))
            .build();
    identifyRequest(
        clientRequest, policy.getPrefix(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setPutKeyPolicy(policy),
        clientRequest.respondWith((response, _) -> response.setPutKeyPolicy(policy)));
  }

  static void deletePolicy(ClientRequest clientRequest, DeleteKeyPolicyRequest request) {
    String prefix = checkPrefix(request.hasPrefix(), request.getPrefix());
    identifyRequest(clientRequest, prefix, request.getRequestId(), request.getFirstAttempt());
    clientRequest.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setDeleteKeyPolicy(prefix),
        clientRequest.respondWith(
            (response, _) ->
                response.setDeleteKeyPolicy(DeleteKeyPolicyResponse.getDefaultInstance())));
  }

  static void listPolicies(ClientRequest clientRequest) {
    clientRequest.sendCatalogListing(
        Command.newBuilder().setListKeyPolicies(Command.Empty.getDefaultInstance()),
        MAX_LISTING_BYTES,
        clientRequest.respondWith(
            (response, reply) ->
                response
                    .getListKeyPoliciesBuilder()
                    .addAllPolicies(reply.getKeyPolicies().getPoliciesList())));
  }

  private static void identifyRequest(
      ClientRequest clientRequest, String prefix, String requestId, boolean isFirstAttempt) {
    clientRequest.identifyRequest("policy/" + prefix, requestId, isFirstAttempt);
  }

  /** A forgotten prefix must not expire every key. */
  private static String checkPrefix(boolean isPresent, String prefix) {
    if (!isPresent) {
      throw Validation.createInvalid("prefix is required; the empty prefix covers every key");
    }
    return Validation.checkKeyPrefix("prefix", prefix);
  }

  private static long checkRetention(long millis) {
    if (millis != 0
        && (millis < Limits.MIN_RETENTION_MILLIS || millis > Limits.MAX_RETENTION_MILLIS)) {
      throw Validation.createInvalid(
          "retention_ms is %s; it must be 0, or from %d to %d"
              .formatted(
                  Long.toUnsignedString(millis),
                  Limits.MIN_RETENTION_MILLIS,
                  Limits.MAX_RETENTION_MILLIS));
    }
    return millis;
  }
}
