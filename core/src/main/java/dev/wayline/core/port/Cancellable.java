package dev.wayline.core.port;

import java.util.function.Consumer;

/** A pending timer or call. Cancelling it after it has finished has no effect. */
@FunctionalInterface
public interface Cancellable {
  Cancellable NONE = () -> {};

  /** Why a call's wait ends early. Only a dequeue's result depends on it. */
  enum Reason {
    /** The client reads the reply, and wants no message. The empty result is recorded. */
    CLIENT_REQUEST,

    /** Nobody reads the reply. Nothing is recorded, since a retry would take that for a result. */
    DISCONNECTION,

    /** The server is stopping. The call continues as if its {@code wait_ms} had passed. */
    SHUTDOWN
  }

  /** For a call with a wait, the reason is {@link Reason#CLIENT_REQUEST}. */
  void cancel();

  default void cancelWithReason(Reason reason) {
    cancel();
  }

  /** Returns a handle that passes the reason of each cancellation to {@code listener}. */
  static Cancellable fromListener(Consumer<Reason> listener) {
    return new Cancellable() {
      @Override
      public void cancel() {
        listener.accept(Reason.CLIENT_REQUEST);
      }

      @Override
      public void cancelWithReason(Reason reason) {
        listener.accept(reason);
      }
    };
  }
}
