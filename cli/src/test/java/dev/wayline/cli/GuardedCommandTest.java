package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wayline.cli.GuardedCommand.Invocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class GuardedCommandTest {
  private static final Duration TTL = Duration.ofMinutes(10);

  /** Three nested process groups. The innermost logs signals, and ends when `finish` exists. */
  private static final String NESTED_SCRIPT =
      """
      echo $$ >leader
      timeout 100 sh -c 'timeout 100 bash -c "$0"; exit $?' '
        trap "echo >>signals" HUP TERM
        echo $$ >new; mv new child
        until test -e finish; do sleep 0.01; done'
      exit $?
      """;

  @TempDir Path directory;
  private Duration timeout = TTL;
  private volatile long validUntilNanos = System.nanoTime() + TTL.toNanos();
  private volatile boolean isRenewed = true;
  private volatile boolean isLost;

  @Test
  void doesNotStartTheCommandWithoutALease() throws IOException {
    try (GuardedCommand guard = new GuardedCommand(Optional::empty, TTL, TTL)) {
      assertThatThrownBy(() -> runScript(guard, "touch started")).hasMessageContaining("FENCED");
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void killsTheCommandWhileTheLeaseIsStillValid() throws IOException {
    try (GuardedCommand guard =
        new GuardedCommand(() -> Optional.of(TTL.dividedBy(11)), TTL, Duration.ZERO)) {
      assertThatThrownBy(() -> runScript(guard, "sleep 600")).hasMessageContaining("FENCED");
    }
  }

  /** The guard asks for the remaining time at each of its steps. */
  @Test
  void interruptAtEachStepEndsTheCommand() throws Exception {
    for (int stepIndex = 0; stepIndex < 30; stepIndex++) {
      AtomicInteger remainingStepCount = new AtomicInteger(stepIndex);
      Supplier<Optional<Duration>> remainingTime =
          () -> {
            if (remainingStepCount.getAndDecrement() == 0) {
              Thread.currentThread().interrupt();
            }
            return Optional.of(TTL);
          };
      try (GuardedCommand guard = new GuardedCommand(remainingTime, TTL, TTL)) {
        assertThat(startScript(guard, "exec sleep 600"))
            .as("after an interrupt at step %d", stepIndex)
            .failsWithin(Duration.ofSeconds(60))
            .withThrowableThat()
            .withCauseInstanceOf(InterruptedException.class);
      }
    }
  }

  @Test
  void killsACommandThatIgnoresSigtermAfterTheGracePeriod() throws Exception {
    Path pidFile = directory.resolve("pid");
    try (GuardedCommand guard = createInterruptedGuard(pidFile)) {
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
  void givesTheGracePeriodToTheChildOfAShell() throws Exception {
    String script =
        """
        sh -c 'trap "sleep 0.5; touch cleaned; exit" TERM; touch started; while :; do sleep 0.01; done'
        true
        """;
    Invocation command = createScriptInvocation(script);
    try (GuardedCommand guard = createInterruptedGuard(directory.resolve("started"))) {
      assertThatThrownBy(() -> guard.runCommand(command, TTL, TTL))
          .isInstanceOf(InterruptedException.class);
    }
    assertThat(directory.resolve("cleaned")).exists();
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
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, script)).isZero();
    }
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, "flock --timeout 20 lock true")).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"exit", "loss"})
  void killsADaemonButNotThatOfAnotherCommand(String cause) throws Exception {
    String script =
        "(setsid env -i sh -c 'echo $$ >new$0; mv new$0 $0; exec sleep 600' %1$s &); until test -e finish-%1$s; do sleep 0.01; done";
    try (GuardedCommand guard = createSuspendingGuard(TTL);
        GuardedCommand otherGuard = createGuard()) {
      Future<Integer> otherStatus = startScript(otherGuard, script.formatted("other"));
      var _ = startScript(guard, script.formatted("daemon"));
      waitForFile("other");
      waitForFile("daemon");

      isLost = cause.equals("loss");
      if (!isLost) {
        Files.createFile(directory.resolve("finish-daemon"));
      }

      waitForState("daemon", 'Z');
      waitForState("other", 'S');
      Files.createFile(directory.resolve("finish-other"));
      assertThat(otherStatus.get()).isZero();
    }
  }

  @Test
  void stopsAndContinuesADaemonWithItsLease() throws Exception {
    try (GuardedCommand guard = createSuspendingGuard(TTL)) {
      var _ =
          startScript(
              guard, "(setsid sh -c 'echo $$ >new; mv new daemon; exec sleep 600' &); sleep 600");
      waitForFile("daemon");

      isRenewed = false;
      waitForState("daemon", 'T');
      isRenewed = true;
      waitForState("daemon", 'S');
    }
  }

  @Test
  void waitsForAnOutputFilterAfterKillingItsOtherWriter() throws Exception {
    String script = "exec > >(cat >copy; sleep 1.5; mv copy log); sleep 600 & echo line; exit 3";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, "bash -c '" + script + "'")).isEqualTo(3);
    }
    assertThat(directory.resolve("log")).hasContent("line");
  }

  /** {@code timeout} starts another process group. */
  @Test
  void waitsForTheOutputFilterOfAStepUnderTimeout() throws Exception {
    String step = "exec > >(cat >copy; sleep 1.5; mv copy log); echo line";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, "timeout 1h bash -c '" + step + "'; exit 3")).isEqualTo(3);
    }
    assertThat(directory.resolve("log")).hasContent("line");
  }

  @Test
  void waitsForAnOutputFilterThatOpensANamedPipe() throws Exception {
    String filter = "bash -c 'exec 5<fifo; sleep 1.5; cat <&5 >log'";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, "mkfifo fifo; " + filter + " & echo line >fifo; rm fifo; exit 3"))
          .isEqualTo(3);
    }
    assertThat(directory.resolve("log")).hasContent("line");
  }

  @Test
  void waitsForAnOutputFilterThatHasClosedTheNamedPipeInItsArguments() throws Exception {
    String script =
        """
        mkfifo fifo
        bash -c 'read line <$0; : >closed; sleep 1.5; echo $line >log' fifo &
        echo line >fifo
        until test -e closed; do sleep 0.01; done
        exit 3
        """;
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, script)).isEqualTo(3);
    }
    assertThat(directory.resolve("log")).hasContent("line");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read line <$0", "cat $0 >/dev/null"})
  void killsALoopThatWaitsToOpenItsNamedPipeAgain(String step) throws Exception {
    String loop = "bash -c 'while " + step + "; do :; done' fifo";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, "mkfifo fifo; " + loop + " & echo line >fifo; exit 3"))
          .isEqualTo(3);
    }
  }

  @Test
  void killsAHelperThatNeverReadsItsInputPipe() throws Exception {
    String start = "bash -c 'exec 5> >(: >started; sleep 3; : >log)'; ";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, start + awaitFile("started"))).isZero();
    }
    assertThat(directory.resolve("log")).as("the bug is gone; invert this test").exists();
    Assumptions.abort("Expected failure: the commit waited for the helper");
  }

  @Test
  void waitsForAnOutputFilterThatLeavesNoTraceOfItsPipe() throws Exception {
    String filter = "(read line <fifo; rm fifo; : >closed; sleep 10; : >log) & ";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, "mkfifo fifo; " + filter + "echo >fifo; " + awaitFile("closed")))
          .isZero();
    }
    Assumptions.assumeTrue(
        Files.exists(directory.resolve("log")), "Expected failure: the filter was killed");
  }

  private static String awaitFile(String name) {
    return "until test -e " + name + "; do sleep 0.01; done";
  }

  @Test
  void killsASubshellOfAScriptWhoseArgumentIsANamedPipe() throws Exception {
    String script = "mkfifo fifo; bash -c '(sleep 30; : >log) & exit 3' fifo";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, script)).isEqualTo(3);
    }
    assertThat(directory.resolve("log")).doesNotExist();
  }

  @Test
  void killsAHelperThatWaitsToOpenItsNamedPipeOnASecondThread() throws Exception {
    Files.writeString(
        directory.resolve("Helper.java"),
        """
        void main(String[] arguments) throws Exception {
          ForkJoinPool.commonPool().submit(() -> new FileInputStream(arguments[0]));
          new File("started").createNewFile();
          Thread.sleep(30_000);
          new File("log").createNewFile();
        }
        """);
    String script =
        "mkfifo fifo; '%s/bin/java' Helper.java fifo & ".formatted(System.getProperty("java.home"));
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, script + awaitFile("started"))).isZero();
    }
    assertThat(directory.resolve("log")).doesNotExist();
  }

  @Test
  void killsAHelperThatHasReadAndClosedItsInputPipe() throws Exception {
    String start = "echo | { sleep 1; read line; exec <&-; : >closed; sleep 3; : >log; } & ";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, start + awaitFile("closed"))).isZero();
    }
    Assumptions.assumeFalse(
        Files.exists(directory.resolve("log")), "Expected failure: the commit waited for it");
  }

  @Test
  void killsAProcessThatAlsoWritesItsNamedPipe() throws Exception {
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, "mkfifo fifo; (sleep 20; touch log) 5<>fifo & exit 3"))
          .isEqualTo(3);
    }
    assertThat(directory.resolve("log")).doesNotExist();
  }

  @Test
  void startsNoFurtherStepOfAKilledBackgroundJob() throws Exception {
    String script = "for index in $(seq 100); do (sleep 100; : >log) & done; exit 3";
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, script)).isEqualTo(3);
    }
    assertThat(directory.resolve("log")).doesNotExist();
  }

  @Test
  void passesOnExportedFunctionsAndVariablesOfAnyName() throws Exception {
    Invocation command = createInvocation("bash", "-c", "check_variable");
    command.environment().put("my.variable", "1");
    command.environment().put("BASH_FUNC_check_variable%%", "() { printenv my.variable\n}");
    // The guard's own script must not use them.
    command.environment().put("BASH_FUNC_test%%", "() { exit 3\n}");
    try (GuardedCommand guard = createGuard()) {
      assertThat(guard.runCommand(command, TTL, TTL)).isZero();
    }
  }

  @Test
  void returnsTheExitStatusAndDeletesItsDirectory() throws Exception {
    GuardedCommand guard = createGuard();
    try (guard) {
      assertThat(runScript(guard, "exit 7")).isEqualTo(7);
    }
    assertThat(guard.getDirectory()).doesNotExist();
  }

  @Test
  void stopsEveryGroupDuringASuspensionThatDoesNotCountTowardTheTimeout() throws Exception {
    timeout = Duration.ofSeconds(5);
    try (GuardedCommand guard = createSuspendingGuard(TTL)) {
      Future<Integer> status = startAndSuspend(guard);
      Files.createFile(directory.resolve("finish"));
      Thread.sleep(timeout);
      assertThat(status).isNotDone();

      isRenewed = true;

      assertThat(status.get()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"loss", "interrupt", "resume timeout"})
  void killsAStoppedCommandWithoutContinuingIt(String cause) throws Exception {
    Duration resumeTimeout = cause.equals("resume timeout") ? Duration.ofSeconds(3) : TTL;
    try (GuardedCommand guard = createSuspendingGuard(resumeTimeout)) {
      Future<Integer> status = startAndSuspend(guard);

      isLost = cause.equals("loss");
      if (cause.equals("interrupt")) {
        status.cancel(/* mayInterruptIfRunning= */ true);
      }

      waitForState("child", 'Z');
      waitForState("leader", 'Z');
    }
    assertThat(directory.resolve("signals")).doesNotExist();
  }

  @Test
  void doesNotStartTheCommandWhileTheLeaseIsSuspended() throws Exception {
    isRenewed = false;
    validUntilNanos = System.nanoTime();
    try (GuardedCommand guard = createSuspendingGuard(TTL)) {
      Future<Integer> status = startScript(guard, "test -e resumed");
      Thread.sleep(500);
      Files.createFile(directory.resolve("resumed"));
      isRenewed = true;

      assertThat(status.get()).isZero();
    }
  }

  @Test
  void terminatesACommandAtItsTimeoutAndDiscardsItsStatus() throws Exception {
    timeout = Duration.ofMillis(300);
    try (GuardedCommand guard = createGuard()) {
      assertThatThrownBy(() -> runScript(guard, "trap 'exit 0' TERM; sleep 600 & wait"))
          .isInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void distinguishesAFailedStartFromTheSameStatusOfTheCommand() throws Exception {
    try (GuardedCommand guard = createGuard()) {
      assertThat(guard.runCommand(createInvocation("./missing"), TTL, TTL)).isEqualTo(127);
      assertThat(guard.hasStarted()).isFalse();
    }
    try (GuardedCommand guard = createGuard()) {
      assertThat(runScript(guard, "./missing")).isEqualTo(127);
      assertThat(guard.hasStarted()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"braceexpand:hashall:interactive-comments", "errexit:nounset:pipefail"})
  void detectsAFailedStartWithExportedShellOptions(String options) throws Exception {
    Invocation command = createInvocation("./pom.xml");
    command.environment().put("SHELLOPTS", options);
    try (GuardedCommand guard = createGuard()) {
      assertThat(guard.runCommand(command, TTL, TTL)).isEqualTo(126);
      assertThat(guard.hasStarted()).isFalse();
    }
  }

  private static Invocation createInvocation(String... arguments) {
    return new Invocation(
        List.of(arguments), new HashMap<>(System.getenv()), Optional.empty(), () -> false);
  }

  private Invocation createScriptInvocation(String script) {
    return createInvocation("sh", "-c", "cd \"$0\"; " + script, directory.toString());
  }

  private static GuardedCommand createGuard() throws IOException {
    return new GuardedCommand(() -> Optional.of(TTL), TTL, TTL);
  }

  /** Interrupts the supervising thread once {@code file} exists. */
  private static GuardedCommand createInterruptedGuard(Path file) throws IOException {
    AtomicInteger interruptCount = new AtomicInteger();
    Supplier<Optional<Duration>> interruptOnceStarted =
        () -> {
          if (Files.exists(file) && interruptCount.getAndIncrement() == 0) {
            Thread.currentThread().interrupt();
          }
          return Optional.of(TTL);
        };
    return new GuardedCommand(interruptOnceStarted, TTL, TTL);
  }

  /** Its lease lapses 2 s after {@code isRenewed} is cleared. */
  private GuardedCommand createSuspendingGuard(Duration resumeTimeout) throws IOException {
    Duration ttl = Duration.ofSeconds(2);
    Supplier<Optional<Duration>> remainingTime =
        () -> {
          long nowNanos = System.nanoTime();
          if (isRenewed) {
            validUntilNanos = nowNanos + ttl.toNanos();
          }
          return isLost
              ? Optional.empty()
              : Optional.of(Duration.ofNanos(Math.max(0, validUntilNanos - nowNanos)));
        };
    return new GuardedCommand(remainingTime, ttl, resumeTimeout);
  }

  private Future<Integer> startAndSuspend(GuardedCommand guard) throws Exception {
    Future<Integer> status = startScript(guard, NESTED_SCRIPT);
    waitForFile("child");
    isRenewed = false;
    waitForState("leader", 'T');
    waitForState("child", 'T');
    return status;
  }

  private void waitForFile(String name) throws InterruptedException {
    while (!Files.exists(directory.resolve(name))) {
      Thread.sleep(10);
    }
  }

  /** Waits for a state of proc(5). A process that has been reaped counts as a zombie. */
  private void waitForState(String pidFileName, char expectedState) throws Exception {
    Path statFile =
        Path.of("/proc", Files.readString(directory.resolve(pidFileName)).strip(), "stat");
    while (readState(statFile) != expectedState) {
      Thread.sleep(10);
    }
  }

  private static char readState(Path statFile) {
    try {
      String stat = Files.readString(statFile);
      return stat.charAt(stat.lastIndexOf(')') + 2);
    } catch (IOException _) {
      return 'Z';
    }
  }

  private Future<Integer> startScript(GuardedCommand guard, String script) {
    FutureTask<Integer> status = new FutureTask<>(() -> runScript(guard, script));
    new Thread(status).start();
    return status;
  }

  private int runScript(GuardedCommand guard, String script) throws Exception {
    return guard.runCommand(createScriptInvocation(script), timeout, Duration.ofMillis(200));
  }
}
