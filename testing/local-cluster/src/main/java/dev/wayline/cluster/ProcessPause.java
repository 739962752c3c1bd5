package dev.wayline.cluster;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Stops a process with SIGSTOP until it is closed. A stopped process cannot notice the death of its
 * parent, so the signal comes from a shell that sends SIGCONT when its own standard input closes.
 */
public final class ProcessPause implements AutoCloseable {
  private static final String SCRIPT =
      "trap '' HUP INT TERM; kill -STOP $0 || exit; echo; read -r _; kill -CONT $0";

  private final Process shell;

  public ProcessPause(Process process) {
    try {
      shell = new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(process.pid())).start();
      checkState(shell.getInputStream().read() >= 0, "cannot send SIGSTOP to %s", process.pid());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot pause process " + process.pid(), e);
    }
  }

  @Override
  public void close() {
    try {
      shell.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    shell.onExit().join();
  }
}
