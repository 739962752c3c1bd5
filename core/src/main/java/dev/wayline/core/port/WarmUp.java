package dev.wayline.core.port;

/** Synthetic load that compiles a server's code before it takes roots. No method blocks. */
public interface WarmUp {
  WarmUp NONE =
      new WarmUp() {
        @Override
        public void start() {}

        @Override
        public boolean isRunning() {
          return false;
        }

        @Override
        public void stop() {}
      };

  /** Called at most once. The warm-up ends by itself within a bounded time. */
  void start();

  boolean isRunning();

  /** Ends the warm-up early, if it is running. */
  void stop();
}
