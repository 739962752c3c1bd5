package dev.wayline.client;

import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends a busy consumer's calls to the owner that the last {@code owner_hint} of its queue named.
 * It needs no table, and no connection to the other servers. The Python library has the same rules.
 * Confined to the event loop. See journal/decisions/owner-routing.md.
 */
final class HintRouter {
  /** A consumer is busy from about one delivery a second, which soon repays a handshake. */
  private static final double DECAY_NANOS = 10e9;

  private static final int MIN_DELIVERY_COUNT = 10;
  private static final int MAX_QUEUE_COUNT = 16;

  private final List<Endpoint> endpoints;

  /** Oldest first. */
  private final Map<String, Route> routesByQueue = new LinkedHashMap<>(2);

  /** Until a server has named itself, its endpoint is taken for its advertised address. */
  private final Map<Endpoint, Long> serverIds = new HashMap<>(2);

  private final Set<Endpoint> identifiedEndpoints = new HashSet<>(2);

  /** The last response about a queue. {@code ownerId} is 0 if {@code endpoint} is the owner. */
  private record Route(Endpoint endpoint, long ownerId, double deliveryCount, long recordedNanos) {
    double countDeliveries(long nowNanos) {
      return deliveryCount * Math.exp((recordedNanos - nowNanos) / DECAY_NANOS);
    }
  }

  HintRouter(List<Endpoint> endpoints) {
    this.endpoints = endpoints;
  }

  /** Returns the endpoint for a first attempt, or null if any will do. */
  @Nullable Endpoint selectEndpoint(Request request, long nowNanos) {
    Route route = routesByQueue.get(getRoutedQueue(request));
    if (route == null || route.countDeliveries(nowNanos) < MIN_DELIVERY_COUNT) {
      return null;
    }
    Endpoint endpoint = route.ownerId == 0 ? route.endpoint : findOwner(route.ownerId, nowNanos);
    return endpoint != null && endpoint.isHealthy(nowNanos) ? endpoint : null;
  }

  void recordResponse(Request request, Endpoint endpoint, Response response, long nowNanos) {
    if (!response.hasDequeue()
        && !response.getAck().hasNext()
        && !response.getComplete().hasNext()) {
      return;
    }
    DequeueResponse dequeued = Responses.getDequeued(response);
    if (dequeued.hasOwnerHint()) {
      serverIds.put(endpoint, dequeued.getOwnerHint().getServerId());
      identifiedEndpoints.add(endpoint);
    }
    String queue = getRoutedQueue(request);
    Route previous = routesByQueue.remove(queue);
    double count = previous == null ? 0 : previous.countDeliveries(nowNanos);
    if (dequeued.getMessagesCount() > 0) {
      count = Math.min(count + 1, 2 * MIN_DELIVERY_COUNT);
    } else if (response.hasDequeue() && !dequeued.hasHintPartition()) {
      count /= 2;
    }
    routesByQueue.put(
        queue, new Route(endpoint, dequeued.getOwnerHint().getOwnerId(), count, nowNanos));
    if (routesByQueue.size() > MAX_QUEUE_COUNT) {
      routesByQueue.remove(routesByQueue.keySet().iterator().next());
    }
  }

  /** Without a match, returns an endpoint whose response will tell which server it is. */
  private @Nullable Endpoint findOwner(long ownerId, long nowNanos) {
    for (Endpoint endpoint : endpoints) {
      if (serverIds.computeIfAbsent(endpoint, key -> OwnerLocator.hashName(key.address))
          == ownerId) {
        return endpoint;
      }
    }
    for (Endpoint endpoint : endpoints) {
      if (!identifiedEndpoints.contains(endpoint) && endpoint.isHealthy(nowNanos)) {
        return endpoint;
      }
    }
    return null;
  }

  /** Returns the empty string for an operation that is not routed. */
  private static String getRoutedQueue(Request request) {
    return switch (request.getOperationCase()) {
      case ACK -> request.getAck().getQueue();
      case COMPLETE -> request.getComplete().getQueue();
      default -> request.getDequeue().getQueue();
    };
  }
}
