package dev.wayline.server.gateway;

/** A long-lived stream that takes part in a graceful shutdown. */
public interface DrainListener {
  /** The server has handed its roots over, and new calls should go to another server. */
  void onDrainStarted();

  /** The server is about to exit. */
  default void onDrainFinished() {}
}
