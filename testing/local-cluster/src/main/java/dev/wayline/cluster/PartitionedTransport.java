package dev.wayline.cluster;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import java.util.function.Predicate;

/**
 * Delays the messages to and from a blocked peer until it is unblocked, without reporting a
 * failure, as TCP does when packets are dropped.
 */
final class PartitionedTransport implements PeerTransport {
  private static final long RETRANSMISSION_MILLIS = 200;

  private final PeerTransport delegate;
  private final Loop loop;
  private final Predicate<String> isBlocked;

  PartitionedTransport(PeerTransport delegate, Loop loop, Predicate<String> isBlocked) {
    this.delegate = delegate;
    this.loop = loop;
    this.isBlocked = isBlocked;
  }

  @Override
  public Cancellable call(String address, PeerRequest request, Callback callback) {
    Call call = new Call(address, callback);
    call.runWhenUnblocked(() -> call.sentCall = delegate.call(address, request, call));
    return call;
  }

  private final class Call implements Callback, Cancellable {
    private final String address;
    private final Callback callback;
    private Cancellable sentCall = Cancellable.NONE;
    private boolean isCancelled;

    Call(String address, Callback callback) {
      this.address = address;
      this.callback = callback;
    }

    @Override
    public void onResponse(PeerResponse response) {
      runWhenUnblocked(() -> callback.onResponse(response));
    }

    @Override
    public void onConnectionFailure(boolean mayBeDelivered) {
      runWhenUnblocked(() -> callback.onConnectionFailure(mayBeDelivered));
    }

    @Override
    public void cancel() {
      isCancelled = true;
      sentCall.cancel();
    }

    private void runWhenUnblocked(Runnable step) {
      if (isCancelled) {
        return;
      }
      if (isBlocked.test(address)) {
        loop.schedule(RETRANSMISSION_MILLIS, () -> runWhenUnblocked(step));
      } else {
        step.run();
      }
    }
  }
}
