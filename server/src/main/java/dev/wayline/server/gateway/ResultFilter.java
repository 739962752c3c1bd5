package dev.wayline.server.gateway;

import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListQueuesResponse;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Service;
import dev.wayline.server.security.Authorization;
import dev.wayline.server.security.ListingScope;
import dev.wayline.server.security.NameMasking;
import dev.wayline.server.security.Principal;
import java.util.function.Consumer;

/** Removes the names outside a caller's prefixes from list and status results. */
final class ResultFilter implements Consumer<Response> {
  private final Service service;
  private final Principal caller;
  private final Request request;
  private final long arrivalMillis;
  private final Consumer<Response> callback;
  private final ListQueuesResponse.Builder visibleQueues = ListQueuesResponse.newBuilder();

  private ResultFilter(
      Service service,
      Principal caller,
      Request request,
      long arrivalMillis,
      Consumer<Response> callback) {
    this.service = service;
    this.caller = caller;
    this.request = request;
    this.arrivalMillis = arrivalMillis;
    this.callback = callback;
  }

  static Consumer<Response> wrapCallback(
      Service service,
      Principal caller,
      Request request,
      long arrivalMillis,
      Consumer<Response> callback) {
    Consumer<Response> masking =
        caller.coversQueue("")
            ? callback
            : response -> callback.accept(NameMasking.maskResponse(caller.getScope(), response));
    return request.hasListQueues()
            || request.hasListMessages()
            || request.hasListKeys()
            || request.hasListGroups()
            || request.hasDescribeGroup()
            || request.hasListKeyPolicies()
            || request.hasListSchedules()
            || request.hasListLimits()
            || request.hasGetClusterStatus()
        ? new ResultFilter(service, caller, request, arrivalMillis, masking)
        : masking;
  }

  @Override
  public void accept(Response response) {
    if (response.hasListQueues()) {
      acceptPage(response.getListQueues());
    } else if (response.hasListMessages()) {
      ListMessagesResponse page = Authorization.filterMessages(caller, response.getListMessages());
      callback.accept(Response.newBuilder().setListMessages(page).build());
    } else if (response.hasListKeys() || response.hasListGroups()) {
      callback.accept(ListingScope.continueListing(caller, request, response));
    } else if (response.hasDescribeGroup()) {
      GroupDescription group = Authorization.filterGroup(caller, response.getDescribeGroup());
      callback.accept(Response.newBuilder().setDescribeGroup(group).build());
    } else if (response.hasListKeyPolicies()) {
      var policies = Authorization.filterPolicies(caller, response.getListKeyPolicies());
      callback.accept(Response.newBuilder().setListKeyPolicies(policies).build());
    } else if (response.hasListLimits()) {
      var limits = Authorization.filterLimits(caller, response.getListLimits());
      callback.accept(Response.newBuilder().setListLimits(limits).build());
    } else if (response.hasListSchedules()) {
      var schedules = Authorization.filterSchedules(caller, response.getListSchedules());
      callback.accept(Response.newBuilder().setListSchedules(schedules).build());
    } else if (response.hasGetClusterStatus()) {
      ClusterStatus status = Authorization.filterStatus(caller, response.getGetClusterStatus());
      callback.accept(Response.newBuilder().setGetClusterStatus(status).build());
    } else {
      callback.accept(response);
    }
  }

  /** A page token is the next page's first name, so a result ends only before a visible one. */
  private void acceptPage(ListQueuesResponse page) {
    for (QueueDescription queue : page.getQueuesList()) {
      if (caller.coversQueue(queue.getQueue())) {
        visibleQueues.addQueues(queue);
      }
    }
    String nextToken = ListingScope.skipForeignQueues(caller, page.getNextPageToken());
    if (nextToken.isEmpty()
        || (visibleQueues.getQueuesCount() > 0 && nextToken.equals(page.getNextPageToken()))) {
      visibleQueues.setNextPageToken(nextToken);
      callback.accept(Response.newBuilder().setListQueues(visibleQueues).build());
      return;
    }
    Request.Builder nextRequest = request.toBuilder();
    nextRequest.getListQueuesBuilder().setPageToken(nextToken);
    service.call(nextRequest.build(), arrivalMillis, this);
  }
}
