package dev.wayline.core.port;

import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;

/**
 * Calls to other servers. An instance belongs to one {@link Loop}, sends each call at most once,
 * and has no timeout of its own: the core cancels a call that it no longer waits for.
 */
public interface PeerTransport {
  /**
   * Sends {@code request} to the {@link Service#callFromPeer} of the server at {@code address}. At
   * most one method of {@code callback} runs, on the loop, and never before this call has returned.
   *
   * @return a handle that forgets the call and cancels it on the peer; no callback runs afterwards
   */
  Cancellable call(String address, PeerRequest request, Callback callback);

  /** Receives the result of one call. */
  interface Callback {
    void onResponse(PeerResponse response);

    /** The connection failed. {@code mayBeDelivered} is false only when no byte was sent. */
    void onConnectionFailure(boolean mayBeDelivered);
  }
}
