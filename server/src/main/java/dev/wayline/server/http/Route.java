package dev.wayline.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Request.OperationCase;
import dev.wayline.api.v1.Response;
import dev.wayline.server.security.RefusedException;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.stream.Collectors;

/** The HTTP method and path of one operation. */
record Route(HttpMethod method, String path, OperationCase operation, String summary) {
  static final String QUEUES_PREFIX = "/v1/queues/";
  static final String QUEUE_PATH = QUEUES_PREFIX + "{queue}";

  static final ImmutableList<Route> ALL =
      ImmutableList.of(
          new Route(POST, "/v1/leases/acquire", OperationCase.ACQUIRE, "Acquire a key's lease"),
          new Route(POST, "/v1/leases/renew", OperationCase.RENEW, "Extend a lease"),
          new Route(POST, "/v1/leases/release", OperationCase.RELEASE, "Release a lease"),
          new Route(POST, "/v1/leases/revoke", OperationCase.REVOKE, "Fence a lease's holder"),
          new Route(GET, "/v1/leases", OperationCase.GET_LEASE, "Describe a key's lease"),
          new Route(PUT, "/v1/state", OperationCase.PUT_STATE, "Write a key's state"),
          new Route(GET, "/v1/state", OperationCase.GET_STATE, "Read a key's state"),
          new Route(DELETE, "/v1/state", OperationCase.DELETE_STATE, "Delete a key's state"),
          new Route(POST, QUEUE_PATH + "/enqueue", OperationCase.ENQUEUE, "Add messages or tasks"),
          new Route(POST, QUEUE_PATH + "/dequeue", OperationCase.DEQUEUE, "Receive messages"),
          new Route(POST, QUEUE_PATH + "/ack", OperationCase.ACK, "Remove delivered messages"),
          new Route(POST, QUEUE_PATH + "/nack", OperationCase.NACK, "Return delivered messages"),
          new Route(POST, QUEUE_PATH + "/extend", OperationCase.EXTEND, "Extend delivery leases"),
          new Route(POST, QUEUE_PATH + "/complete", OperationCase.COMPLETE, "Complete a task"),
          new Route(PUT, QUEUE_PATH, OperationCase.CONFIGURE_QUEUE, "Create or configure a queue"),
          new Route(GET, QUEUE_PATH, OperationCase.GET_QUEUE, "Count a queue's messages"),
          new Route(DELETE, QUEUE_PATH, OperationCase.DELETE_QUEUE, "Delete a queue"),
          new Route(POST, QUEUE_PATH + "/purge", OperationCase.PURGE_QUEUE, "Remove all messages"),
          new Route(
              POST,
              QUEUE_PATH + "/redrive",
              OperationCase.REDRIVE_QUEUE,
              "Make dead letters ready"),
          new Route(GET, "/v1/queues", OperationCase.LIST_QUEUES, "List queues"),
          new Route(GET, "/v1/cluster", OperationCase.GET_CLUSTER_STATUS, "Describe the servers"),
          new Route(GET, "/v1/time", OperationCase.GET_CLUSTER_TIME, "Read the cluster time"));

  private static final ImmutableListMultimap<String, Route> ROUTES_BY_PATH =
      Multimaps.index(ALL, Route::path);

  static Route findRoute(HttpMethod method, String path) throws RefusedException {
    List<Route> candidates = ROUTES_BY_PATH.get(path);
    for (Route route : candidates) {
      if (route.method.equals(method)) {
        return route;
      }
    }
    // Not NOT_FOUND: a caller must be able to rely on that meaning "the key has no state".
    String remedy =
        candidates.isEmpty()
            ? "/openapi.json lists the routes. Write a slash in a queue name as %2F."
            : "Use "
                + candidates.stream()
                    .map(route -> route.method.name())
                    .collect(Collectors.joining(" or "))
                + ".";
    throw new RefusedException(
        FailureCode.INVALID_ARGUMENT,
        RefusedException.abbreviateText(method + " " + path) + " is not a route. " + remedy);
  }

  /** Returns the field of {@link Request} that holds this operation. */
  FieldDescriptor getRequestField() {
    return Request.getDescriptor().findFieldByNumber(operation.getNumber());
  }

  /** Returns the field of {@link Response} that holds this operation's result. */
  FieldDescriptor getResultField() {
    return Response.getDescriptor().findFieldByName(getRequestField().getName());
  }
}
