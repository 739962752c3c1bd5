package dev.wayline.core.port;

import java.util.function.Consumer;

/** The logic of one server. Its methods may be called from any thread; callbacks run on loop 0. */
public interface Node {
  /**
   * Reads the bucket's format object and joins the cluster. It retries for as long as the store is
   * unreachable. Until then the services answer UNAVAILABLE.
   *
   * @param onRefused receives the reason why this server must not use the bucket
   */
  void start(Runnable onReady, Consumer<String> onRefused);

  Service getService(int loopIndex);

  /** Returns whether the server has started, is not shutting down, and can reach the store. */
  boolean isReady();

  /**
   * Hands every root over to the other servers. The services keep forwarding calls, so the host
   * drains its client connections afterwards.
   */
  void handOver(Runnable onDone);

  /** What the host supplies for each loop. */
  record LoopResources(Loop loop, ObjectStore store, PeerTransport peers) {}
}
