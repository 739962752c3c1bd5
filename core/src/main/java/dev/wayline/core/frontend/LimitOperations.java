package dev.wayline.core.frontend;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.DeleteLimitRequest;
import dev.wayline.api.v1.DeleteLimitResponse;
import dev.wayline.api.v1.Limit;
import dev.wayline.api.v1.LimitNames;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.runtime.Outcomes;
import java.util.Set;

/** The public operations on shared limits. */
final class LimitOperations {
  private static final long MAX_LISTING_BYTES =
      Limits.MAX_LIMIT_COUNT * (Limits.MAX_QUEUES_PER_LIMIT + 1L) * Limits.MAX_NAME_BYTES;

  private LimitOperations() {}

  static void putLimit(ClientRequest clientRequest, PutLimitRequest request) {
    identifyRequest(
        clientRequest, request.getLimit(), request.getRequestId(), request.getFirstAttempt());
    Limit limit = parseLimit(request);
    clientRequest.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setPutLimit(limit),
        clientRequest.onSuccess(_ -> awaitLimit(clientRequest, limit)));
  }

  static void deleteLimit(ClientRequest clientRequest, DeleteLimitRequest request) {
    identifyRequest(
        clientRequest, request.getLimit(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setDeleteLimit(request.getLimit()),
        clientRequest.respondWith(
            (response, _) -> response.setDeleteLimit(DeleteLimitResponse.getDefaultInstance())));
  }

  static void listLimits(ClientRequest clientRequest) {
    clientRequest.requireLevel4("limits");
    clientRequest.sendCatalogListing(
        Command.newBuilder().setListLimits(Command.Empty.getDefaultInstance()),
        MAX_LISTING_BYTES,
        clientRequest.respondWith(
            (response, reply) ->
                response.getListLimitsBuilder().addAllLimits(reply.getLimitsList())));
  }

  /** Checks the setting {@code limits} of a queue. */
  static void checkNames(ClientRequest clientRequest, LimitNames limits) {
    Validation.checkSize("number of limits", limits.getNamesCount(), Limits.MAX_LIMITS_PER_QUEUE);
    limits.getNamesList().forEach(name -> Validation.checkRequiredName("a name in limits", name));
    if (Set.copyOf(limits.getNamesList()).size() < limits.getNamesCount()) {
      throw Validation.createInvalid("limits has a name twice");
    }
    clientRequest.requireLevel4("limits");
  }

  private static void awaitLimit(ClientRequest clientRequest, Limit limit) {
    clientRequest.sendCommand(
        RootId.CATALOG,
        Command.newBuilder().setAwaitLimit(limit.getLimit()),
        reply -> {
          if (reply.hasFailure()) {
            clientRequest.sendFailure(Outcomes.toUnknown(reply.getFailure()));
          } else {
            clientRequest.sendResponse(Response.newBuilder().setPutLimit(limit));
          }
        });
  }

  private static Limit parseLimit(PutLimitRequest request) {
    Limit.Builder limit = Limit.newBuilder().setLimit(request.getLimit());
    double rate = request.getRatePerSecond();
    if ((request.getMaxConcurrent() == 0) == (rate == 0)) {
      throw Validation.createInvalid(
          "Exactly one of max_concurrent and rate_per_second must be positive; to stop deliveries, pause the queues");
    }
    if (rate == 0) {
      if (request.getBurst() != 0) {
        throw Validation.createInvalid("burst needs rate_per_second, not max_concurrent");
      }
      return limit
          .setMaxConcurrent(checkCount("max_concurrent", request.getMaxConcurrent()))
          .build();
    }
    if (Double.isNaN(rate) || rate < 0 || rate > Limits.MAX_LIMIT_VALUE) {
      throw Validation.createInvalid(
          "rate_per_second is %s; it must be above 0 and at most %d"
              .formatted(rate, Limits.MAX_LIMIT_VALUE));
    }
    int burst = request.getBurst() == 0 ? (int) Math.ceil(rate) : request.getBurst();
    return limit.setRatePerSecond(rate).setBurst(checkCount("burst", burst)).build();
  }

  private static int checkCount(String field, int count) {
    return Validation.checkRange(field, count, 1, Limits.MAX_LIMIT_VALUE);
  }

  private static void identifyRequest(
      ClientRequest clientRequest, String name, String requestId, boolean isFirstAttempt) {
    clientRequest.identifyRequest(
        "limit/" + Validation.checkRequiredName("limit", name), requestId, isFirstAttempt);
    clientRequest.requireLevel4("limits");
  }
}
