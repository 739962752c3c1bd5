package dev.wayline.client;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.GetRoutingTableRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.RoutingTable;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Saves a busy client's calls the forward to their owner. It uses only connections that are ready,
 * to configured endpoints, so no call waits for it. A client with several open calls keeps the
 * servers' table, and any other follows hints. Confined to the event loop. See
 * journal/decisions/owner-routing.md.
 */
final class OwnerRouter {
  private static final Request TABLE_REQUEST =
      Request.newBuilder().setGetRoutingTable(GetRoutingTableRequest.getDefaultInstance()).build();
  private static final int ACTIVE_TICKS = 40;
  private static final long MAX_TABLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int CALLS_PER_REFRESH = 100;

  private final Dispatcher dispatcher;
  private final List<Endpoint> endpoints;
  private final HintRouter hints;
  private final OwnerLocator locator = new OwnerLocator();

  /** A client does not open more connections than it has calls to spread over them. */
  private final int minOpenCallCount;

  private int remainingActiveTicks;
  private int callCountSinceRefresh;
  private long refreshedNanos = System.nanoTime();

  OwnerRouter(Dispatcher dispatcher, List<Endpoint> endpoints) {
    this.dispatcher = dispatcher;
    this.endpoints = endpoints;
    hints = new HintRouter(endpoints);
    minOpenCallCount =
        dispatcher.options.connectsToAllEndpoints
            ? 0
            : Math.max(ConcurrencyMeter.MIN_BUSY_CALL_COUNT, endpoints.size());
    remainingActiveTicks = minOpenCallCount == 0 ? ACTIVE_TICKS : 0;
  }

  boolean isActive() {
    return remainingActiveTicks > 0;
  }

  /** Returns the connection to the owner of {@code request}, or else {@code fallback}. */
  Connection selectConnection(Request request, Connection fallback, long nowNanos) {
    long serverId = 0;
    if (remainingActiveTicks > 0) {
      callCountSinceRefresh++;
      serverId = locator.findOwner(request);
    }
    for (int index = 0; index < endpoints.size() && serverId != 0; index++) {
      Connection connection = endpoints.get(index).getHealthyConnection(nowNanos);
      if (connection != null && connection.serverId == serverId) {
        return connection;
      }
    }
    Endpoint hinted = serverId == 0 ? hints.selectEndpoint(request, nowNanos) : null;
    Connection connection = hinted == null ? null : hinted.acquireConnection(nowNanos);
    return connection != null ? connection : fallback;
  }

  /** As {@link OwnerLocator#localizeCount}, while this client routes its calls. */
  int localizeCount(EnqueueRequest request, int partitionCount) {
    return remainingActiveTicks == 0 || request.getPartitionCount() != 0
        ? partitionCount
        : locator.localizeCount(request, partitionCount);
  }

  void recordResponse(Request request, Endpoint endpoint, Response response) {
    hints.recordResponse(request, endpoint, response, System.nanoTime());
    if (remainingActiveTicks > 0) {
      locator.recordReceipts(request, response);
    }
  }

  void runTick(int openCallCount, long nowNanos) {
    // The load generator's own transport stands for HTTP clients, which only follow hints.
    boolean canRoute = endpoints.size() > 1 && dispatcher.options.channelFactory == null;
    if (canRoute && openCallCount >= minOpenCallCount) {
      remainingActiveTicks = ACTIVE_TICKS;
    } else if (remainingActiveTicks == 0 || --remainingActiveTicks == 0) {
      return;
    }
    boolean isRefreshDue =
        callCountSinceRefresh >= CALLS_PER_REFRESH
            || (callCountSinceRefresh > 0 && nowNanos - refreshedNanos >= MAX_TABLE_AGE_NANOS);
    if (isRefreshDue) {
      callCountSinceRefresh = 0;
      refreshedNanos = nowNanos;
    }
    // Only the server that would get the calls anyway supplies the table. One that is cut off may
    // believe that it owns everything, and must not attract the other servers' clients.
    boolean isSource = true;
    for (Endpoint endpoint : endpoints) {
      endpoint.acquireConnection(nowNanos);
      Connection connection = endpoint.getHealthyConnection(nowNanos);
      if (connection == null) {
        continue;
      }
      if (!connection.hasRequestedTable
          || (isRefreshDue && (isSource || connection.serverId == 0))) {
        requestTable(connection, isSource);
      }
      isSource = false;
    }
  }

  private void requestTable(Connection connection, boolean isSource) {
    connection.hasRequestedTable = true;
    dispatcher.sendOnce(
        connection,
        TABLE_REQUEST,
        reply -> {
          if (reply.response().hasGetRoutingTable()) {
            RoutingTable table = reply.response().getGetRoutingTable();
            connection.serverId = table.getServerId();
            if (isSource) {
              locator.setTable(table);
            }
          }
        });
  }
}
