package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class GuardedCommandTest {
  private static final Duration TTL = Duration.ofMinutes(10);

  @TempDir Path directory;

  @Test
  void doesNotStartTheCommandWithoutALease() throws IOException {
    try (GuardedCommand guard = new GuardedCommand(() -> Duration.ZERO, TTL)) {
      assertThatThrownBy(() -> runScript(guard, "touch started")).hasMessageContaining("FENCED");
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void killsTheCommandWhileTheLeaseIsStillValid() throws IOException {
    try (GuardedCommand guard = new GuardedCommand(() -> TTL.dividedBy(11), TTL)) {
      assertThatThrownBy(() -> runScript(guard, "sleep 600")).hasMessageContaining("FENCED");
    }
  }

  @Test
  void killsACommandThatIgnoresSigtermAfterTheGracePeriod() throws Exception {
    Path pidFile = directory.resolve("pid");
    AtomicInteger interruptCount = new AtomicInteger();
    Supplier<Duration> interruptOnceStarted =
        () -> {
          if (Files.exists(pidFile) && interruptCount.getAndIncrement() == 0) {
            Thread.currentThread().interrupt();
          }
          return TTL;
        };
    try (GuardedCommand guard = new GuardedCommand(interruptOnceStarted, TTL)) {
      assertThatThrownBy(
              () -> runScript(guard, "trap '' TERM; echo $$ >new; mv new pid; sleep 600"))
          .isInstanceOf(InterruptedException.class);
    }
    CompletableFuture<?> exit =
        ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
            .map(ProcessHandle::onExit)
            .orElse(CompletableFuture.completedFuture(null));
    assertThat(exit).succeedsWithin(Duration.ofSeconds(60));
  }

  @Test
  void killsAChildThatHasItsOwnProcessGroup() throws Exception {
    // timeout inherits the file lock, and calls setpgid.
    String script =
        """
        exec 3>lock; flock 3
        timeout 100 sh -c 'touch started; sleep 100' &
        until test -e started; do sleep 0.01; done
        """;
    try (GuardedCommand guard = new GuardedCommand(() -> TTL, TTL)) {
      assertThat(runScript(guard, script)).isZero();
    }
    try (GuardedCommand guard = new GuardedCommand(() -> TTL, TTL)) {
      assertThat(runScript(guard, "flock --timeout 20 lock true")).isZero();
    }
  }

  @Test
  void returnsTheExitStatusAndDeletesItsDirectory() throws Exception {
    GuardedCommand guard = new GuardedCommand(() -> TTL, TTL);
    try (guard) {
      assertThat(runScript(guard, "exit 7")).isEqualTo(7);
    }
    assertThat(guard.getDirectory()).doesNotExist();
  }

  private int runScript(GuardedCommand guard, String script) throws Exception {
    return guard.runCommand(
        new ProcessBuilder("sh", "-c", script).directory(directory.toFile()),
        Duration.ofMillis(200));
  }
}
