package dev.wayline.core.port;

import dev.wayline.api.v1.ServerStatus;
import dev.wayline.api.v1.StatusSample;
import dev.wayline.core.proto.PeerRequest;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The logic of one server. Its last loop is the control loop, which has no roots or clients and
 * serves only heartbeats. Methods may be called from any thread; callbacks run on the control loop.
 */
public interface Node {
  /**
   * Reads the bucket's format object and joins the cluster. It retries for as long as the store is
   * unreachable. Until then the services answer UNAVAILABLE.
   *
   * @param onRefused receives the reason why this server must not use the bucket
   */
  void start(Runnable onReady, Consumer<String> onRefused);

  Service getService(int loopIndex);

  /** Returns the index of the loop whose service must get {@code request}. */
  int selectLoop(PeerRequest request);

  /**
   * Returns whether the server has started, is not shutting down, can reach the store, and is not
   * much slower than its peers. In a busy cluster, it must also be able to replace a peer.
   */
  boolean isReady();

  /** Returns the fraction of clients, from 0 to 1, that should prefer another server. */
  float getShedFraction();

  /** Returns the recent latency of a store write, or 0 if there have been few. */
  long getStoreLatencyMicros();

  /**
   * Adds a sample of this server's present status to its {@code history} in the cluster status.
   * This method and {@code sampler} run on the first loop. It does nothing before the bucket is
   * open.
   */
  void addStatusSample(Function<ServerStatus, StatusSample> sampler);

  /**
   * Announces that {@link #leaveCluster} follows after {@code delayMillis}. The shed fraction rises
   * to 1 within that time.
   */
  void prepareToLeave(long delayMillis);

  /**
   * Gives every root to the other servers. The services keep forwarding calls, so the host drains
   * its client connections afterwards.
   */
  void leaveCluster(Runnable onDone);

  /** What the host supplies for each loop. */
  record LoopResources(Loop loop, ObjectStore store, PeerTransport peers) {}
}
