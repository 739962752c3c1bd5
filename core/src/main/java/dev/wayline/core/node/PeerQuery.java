package dev.wayline.core.node;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import java.util.function.Consumer;

/** A call to a peer that ends with an empty response if it fails or times out. */
final class PeerQuery implements PeerTransport.Callback {
  private final Consumer<PeerResponse> callback;
  private Cancellable timer = Cancellable.NONE;

  PeerQuery(Consumer<PeerResponse> callback) {
    this.callback = callback;
  }

  void sendRequest(
      Loop loop, PeerTransport transport, String address, PeerRequest request, long timeoutMillis) {
    Cancellable call = transport.call(address, request, this);
    timer =
        loop.schedule(
            timeoutMillis,
            () -> {
              call.cancel();
              onConnectionFailure(true);
            });
  }

  @Override
  public void onResponse(PeerResponse response) {
    timer.cancel();
    callback.accept(response);
  }

  @Override
  public void onConnectionFailure(boolean mayBeDelivered) {
    onResponse(PeerResponse.getDefaultInstance());
  }
}
