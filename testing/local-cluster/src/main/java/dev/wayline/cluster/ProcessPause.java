package dev.wayline.cluster;

/** Stops a process with SIGSTOP until it is closed, or until this JVM exits. */
public final class ProcessPause implements AutoCloseable {
  private final SignalShell signals;

  public ProcessPause(Process process) {
    signals = new SignalShell(process.pid());
    if (!signals.setStopped(true)) {
      signals.close();
      throw new IllegalStateException("cannot send SIGSTOP to " + process.pid());
    }
  }

  @Override
  public void close() {
    signals.close();
  }
}
