package dev.wayline.store.http;

import static com.google.common.base.Preconditions.checkState;

import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore.Failed;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/** Sends one event loop's requests, each to the endpoint that holds its object. */
public final class RequestSender {
  private final EventLoop loop;
  private final List<ConnectionPool> pools;
  private final DateHeaderClock clock;
  private final RequestObserver observer;

  RequestSender(
      EventLoop loop, List<ConnectionPool> pools, DateHeaderClock clock, RequestObserver observer) {
    this.loop = loop;
    this.pools = pools;
    this.clock = clock;
    this.observer = observer;
  }

  /**
   * Sends {@code request} at most once. One callback runs, and not before this call has returned.
   */
  public void sendRequest(
      String name,
      HttpRequest request,
      Consumer<HttpResponse> onResponse,
      Consumer<Failed> onFailure) {
    checkState(loop.inEventLoop(), "an ObjectStore may only be called on its event loop");
    long startNanos = System.nanoTime();
    ConnectionPool pool = pools.get(getEndpointIndex(name));
    pool.submitExchange(
        new Exchange(
            request,
            response -> {
              observer.onRequestEnded(
                  request.method(), response.status(), System.nanoTime() - startNanos);
              if (pool.equals(pools.getFirst())) {
                clock.recordHeader(response.head().findHeader("date"));
              }
              onResponse.accept(response);
            },
            failure -> {
              observer.onRequestEnded(
                  request.method(), RequestObserver.NO_RESPONSE, System.nanoTime() - startNanos);
              onFailure.accept(failure);
            }));
  }

  public int getEndpointIndex(String name) {
    return ObjectNames.getEndpointIndex(name.charAt(0), pools.size());
  }

  public List<Endpoint> listEndpoints() {
    return pools.stream().map(ConnectionPool::getEndpoint).toList();
  }

  int getEndpointCount() {
    return pools.size();
  }

  long getWallMillis() {
    return clock.getWallMillis();
  }

  public EventLoop getLoop() {
    return loop;
  }
}
