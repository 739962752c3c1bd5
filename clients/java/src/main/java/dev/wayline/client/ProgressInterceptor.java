package dev.wayline.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;

/** Reports a transfer's progress, which shows a live server while a ping waits behind its data. */
record ProgressInterceptor(Runnable onProgress) implements ClientInterceptor {
  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new SimpleForwardingClientCall<Q, R>(next.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        super.start(new ProgressListener<>(listener), headers);
      }
    };
  }

  private final class ProgressListener<R> extends SimpleForwardingClientCallListener<R> {
    private boolean wasReady;

    ProgressListener(ClientCall.Listener<R> delegate) {
      super(delegate);
    }

    @Override
    public void onMessage(R message) {
      onProgress.run();
      super.onMessage(message);
    }

    @Override
    public void onReady() {
      // A new stream is ready without the server; after that, readiness needs flow-control credit.
      if (wasReady) {
        onProgress.run();
      }
      wasReady = true;
      super.onReady();
    }
  }
}
