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
      ClientRequest clientRequest, String key, String requestId, boolean isFirstAttempt) {
    clientRequest.identifyRequest("key/" + Validation.checkKey(key), requestId, isFirstAttempt);
  }

  static void acquireLease(ClientRequest clientRequest, AcquireRequest request) {
    identifyRequest(
        clientRequest, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.setWait(request.getWaitMs());
    Command.Acquire.Builder acquire =
        Command.Acquire.newBuilder()
            .setOwner(Validation.checkName("owner", request.getOwner()))
            .setTtlMs(Validation.checkTtl("ttl_ms", request.getTtlMs()));
    clientRequest.sendToKey(
        request.getKey(),
        Command.newBuilder()
            .setAcquire(acquire)
            .setWaiterId(Validation.checkName("waiter_id", request.getWaiterId())),
        clientRequest.respondWith(
            (response, reply) -> {
              AcquireResponse.Builder grant =
                  AcquireResponse.newBuilder()
                      .setToken(reply.getToken())
                      .setValidForMs(reply.getValidForMs());
              response.setAcquire(reply.hasState() ? grant.setState(reply.getState()) : grant);
            }));
  }

  static void renewLease(ClientRequest clientRequest, RenewRequest request) {
    identifyRequest(
        clientRequest, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    Command.Renew.Builder renew =
        Command.Renew.newBuilder()
            .setHolder(Validation.checkToken(request.getToken()))
            .setTtlMs(
                request.getTtlMs() == 0 ? 0 : Validation.checkTtl("ttl_ms", request.getTtlMs()));
    clientRequest.sendToKey(
        request.getKey(),
        Command.newBuilder().setRenew(renew),
        clientRequest.respondWith(
            (response, reply) ->
                response.setRenew(
                    RenewResponse.newBuilder().setValidForMs(reply.getValidForMs()))));
  }

  static void releaseLease(ClientRequest clientRequest, ReleaseRequest request) {
    identifyRequest(
        clientRequest, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.sendToKey(
        request.getKey(),
        Command.newBuilder()
            .setRelease(
                Command.Release.newBuilder().setHolder(Validation.checkToken(request.getToken()))),
        clientRequest.respondWith(
            (response, _) -> response.setRelease(ReleaseResponse.getDefaultInstance())));
  }

  static void revokeLease(ClientRequest clientRequest, RevokeRequest request) {
    identifyRequest(
        clientRequest, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.sendToKey(
        request.getKey(),
        Command.newBuilder().setRevoke(Validation.checkToken(request.getToken())),
        clientRequest.respondWith(
            (response, _) -> response.setRevoke(RevokeResponse.getDefaultInstance())));
  }

  static void getLease(ClientRequest clientRequest, GetLeaseRequest request) {
    clientRequest.sendToKey(
        Validation.checkKey(request.getKey()),
        Command.newBuilder().setGetLease(Empty.getDefaultInstance()),
        clientRequest.respondWith((response, reply) -> response.setGetLease(reply.getLease())));
  }
}
