package dev.wayline.core.port;

/** A pending timer or call. Cancelling it after it has finished has no effect. */
@FunctionalInterface
public interface Cancellable {
  Cancellable NONE = () -> {};

  void cancel();
}
