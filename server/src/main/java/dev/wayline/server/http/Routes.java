package dev.wayline.server.http;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.server.gateway.Operation;
import dev.wayline.server.security.RefusedException;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/** Finds the operation of an HTTP method and path. */
final class Routes {
  /** The request field that the path segment after each prefix gives. */
  static final ImmutableMap<String, String> FIELDS_BY_PREFIX =
      ImmutableMap.of("/v1/queues/", "queue", "/v1/groups/", "group");

  private static final ImmutableListMultimap<String, Operation> OPERATIONS_BY_PATH =
      Multimaps.index(Operation.ALL, operation -> operation.options().getPath());

  private Routes() {}

  static Operation findOperation(HttpMethod method, String path) throws RefusedException {
    List<Operation> candidates = OPERATIONS_BY_PATH.get(path);
    for (Operation operation : candidates) {
      if (operation.options().getMethod().equals(method.name())) {
        return operation;
      }
    }
    List<String> methods =
        Lists.transform(candidates, operation -> operation.options().getMethod());
    // Not NOT_FOUND: a caller must be able to rely on that meaning "the key has no state".
    String remedy =
        candidates.isEmpty()
            ? "/openapi.json lists the routes. Write a slash in a name as %2F."
            : "Use " + String.join(" or ", methods) + ".";
    throw new RefusedException(
        FailureCode.INVALID_ARGUMENT,
        RefusedException.abbreviateText(method + " " + path) + " is not a route. " + remedy);
  }
}
