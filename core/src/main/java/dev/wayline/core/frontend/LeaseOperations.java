package dev.wayline.core.frontend;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.ReleaseResponse;
import dev.wayline.api.v1.RenewRequest;
import dev.wayline.api.v1.RenewResponse;
import dev.wayline.api.v1.RevokeRequest;
import dev.wayline.api.v1.RevokeResponse;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;

/** The public operations on leases. */
final class LeaseOperations {
  private LeaseOperations() {}

  /** Validates {@code key}, and scopes the request ID to it. */
  static void identifyRequest(
      Attempt attempt, String key, String requestId, boolean isFirstAttempt) {
    attempt.identifyRequest("key/" + Validation.checkKey(key), requestId, isFirstAttempt);
  }

  static void acquireLease(Attempt attempt, AcquireRequest request) {
    identifyRequest(attempt, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    attempt.setWait(request.getWaitMs());
    Command.Acquire.Builder acquire =
        Command.Acquire.newBuilder()
            .setOwner(Validation.checkName("owner", request.getOwner()))
            .setTtlMs(Validation.checkTtl("ttl_ms", request.getTtlMs()));
    attempt.sendToKey(
        request.getKey(),
        Command.newBuilder()
            .setAcquire(acquire)
            .setWaiterId(Validation.checkName("waiter_id", request.getWaiterId())),
        attempt.respondWith(
            (response, reply) -> {
              AcquireResponse.Builder grant =
                  AcquireResponse.newBuilder()
                      .setToken(reply.getToken())
                      .setValidForMs(reply.getValidForMs());
              response.setAcquire(reply.hasState() ? grant.setState(reply.getState()) : grant);
            }));
  }

  static void renewLease(Attempt attempt, RenewRequest request) {
    identifyRequest(attempt, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    Command.Renew.Builder renew =
        Command.Renew.newBuilder()
            .setHolder(Validation.checkToken(request.getToken()))
            .setTtlMs(
                request.getTtlMs() == 0 ? 0 : Validation.checkTtl("ttl_ms", request.getTtlMs()));
    attempt.sendToKey(
        request.getKey(),
        Command.newBuilder().setRenew(renew),
        attempt.respondWith(
            (response, reply) ->
                response.setRenew(
                    RenewResponse.newBuilder().setValidForMs(reply.getValidForMs()))));
  }

  static void releaseLease(Attempt attempt, ReleaseRequest request) {
    identifyRequest(attempt, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    attempt.sendToKey(
        request.getKey(),
        Command.newBuilder()
            .setRelease(
                Command.Release.newBuilder().setHolder(Validation.checkToken(request.getToken()))),
        attempt.respondWith(
            (response, _) -> response.setRelease(ReleaseResponse.getDefaultInstance())));
  }

  static void revokeLease(Attempt attempt, RevokeRequest request) {
    identifyRequest(attempt, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    attempt.sendToKey(
        request.getKey(),
        Command.newBuilder().setRevoke(Validation.checkToken(request.getToken())),
        attempt.respondWith(
            (response, _) -> response.setRevoke(RevokeResponse.getDefaultInstance())));
  }

  static void getLease(Attempt attempt, GetLeaseRequest request) {
    attempt.sendToKey(
        Validation.checkKey(request.getKey()),
        Command.newBuilder().setGetLease(Empty.getDefaultInstance()),
        attempt.respondWith((response, reply) -> response.setGetLease(reply.getLease())));
  }
}
