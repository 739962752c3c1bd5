package dev.wayline.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Stops and continues a process. A stopped process cannot notice the death of its parent, so the
 * signals come from a shell that sends SIGCONT when its own standard input closes.
 */
final class SignalShell implements AutoCloseable {
  private static final String SCRIPT =
      "trap '' HUP INT TERM PIPE; while read -r signal; do kill -$signal $0; printf $?; done; kill -CONT $0";

  private final Process shell;

  SignalShell(long pid) {
    try {
      shell =
          new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(pid))
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot start a shell to signal process " + pid, e);
    }
  }

  /** Sends SIGSTOP or SIGCONT, and returns false if the process has exited. */
  @CanIgnoreReturnValue
  boolean setStopped(boolean isStopped) {
    return sendSignal(isStopped ? "STOP" : "CONT");
  }

  /** Returns false if the process has exited. */
  @CanIgnoreReturnValue
  boolean sendSignal(String name) {
    try {
      shell.outputWriter(UTF_8).append(name).append('\n').flush();
      return shell.getInputStream().read() == '0';
    } catch (IOException e) {
      throw new UncheckedIOException(e);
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
