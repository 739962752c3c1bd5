package dev.wayline.cluster;

import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;

/** The ways in which a server's host runs code of the core, where a defect can throw. */
public enum ExceptionSite {
  TASK,
  TIMER,
  STORE_CALLBACK,
  PEER_CALLBACK;

  /** Runs on the loop of {@code resources}. */
  void injectException(LoopResources resources) {
    switch (this) {
      case TASK -> throwException();
      case TIMER -> resources.loop().schedule(1, this::throwException);
      case STORE_CALLBACK -> resources.store().get("missing", null, _ -> throwException());
      case PEER_CALLBACK ->
          // An empty address fails without a connection attempt.
          resources.peers().call("", PeerRequest.getDefaultInstance(), new ThrowingCallback());
    }
  }

  private void throwException() {
    throw new IllegalStateException("Injected exception at the site " + this);
  }

  private static final class ThrowingCallback implements PeerTransport.Callback {
    @Override
    public void onResponse(PeerResponse response) {
      PEER_CALLBACK.throwException();
    }

    @Override
    public void onConnectionFailure(boolean mayBeDelivered) {
      PEER_CALLBACK.throwException();
    }
  }
}
