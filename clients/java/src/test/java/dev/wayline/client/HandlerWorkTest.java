package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.EXTEND;
import static dev.wayline.api.v1.Request.OperationCase.NACK;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Timer;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker gives up a key only once the threads and subprocesses of its handler have stopped. */
@EnabledOnOs(OS.LINUX)
final class HandlerWorkTest extends ClientTestBase {
  private static final int VISIBILITY_MILLIS = 3_000;

  enum Ending {
    EXCEPTION,
    TIMEOUT,
    DRAIN,
    LOSS
  }

  private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> wasRunningAtNack = new CompletableFuture<>();
  private final CountDownLatch testEnd = new CountDownLatch(1);
  private volatile BooleanSupplier isWorkRunning =
      () -> processes.stream().anyMatch(HandlerWorkTest::isRunning);
  private volatile boolean isFenced;
  private Duration killDelay = Duration.ofSeconds(30);
  private Worker worker;

  @BeforeEach
  void scriptServer() {
    server.setHandler(
        NACK,
        request -> {
          wasRunningAtNack.complete(isWorkRunning.getAsBoolean());
          return Response.newBuilder().setNack(createReceiptsResponse(0));
        });
    ReceiptResult fenced =
        ReceiptResult.newBuilder().setError(Failures.create(FailureCode.FENCED, "revoked")).build();
    server.setHandler(
        EXTEND,
        request ->
            Response.newBuilder()
                .setExtend(
                    isFenced
                        ? ReceiptsResponse.newBuilder().addResults(fenced)
                        : createReceiptsResponse(VISIBILITY_MILLIS)));
  }

  @AfterEach
  void endWork() {
    testEnd.countDown();
    processes.forEach(ProcessHandle::destroyForcibly);
    if (worker != null) {
      worker.close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void subprocessEndsBeforeTheNack(Ending ending) throws Exception {
    runAttempt(ending, () -> startScript("sleep 80 & echo $!; wait"));

    assertThat(wasRunningAtNack.get()).isFalse();
    NackRequest nack = server.getRequests(NACK).get(0).getNack();
    assertThat(nack.getRefundAttempt()).isEqualTo(ending == Ending.DRAIN || ending == Ending.LOSS);
    assertThat(nack.getError().contains("scripted failure")).isEqualTo(ending == Ending.EXCEPTION);
  }

  @Test
  void signalStartsNoFurtherStepOfAScript(@TempDir Path directory) throws Exception {
    Path stepFile = directory.resolve("step");
    String jobs =
        "for index in $(seq 50); do (sleep 0.5; sleep 80; : >%s) & done; ".formatted(stepFile);
    runAttempt(Ending.EXCEPTION, () -> startScript(jobs + "sleep 1; echo $!; wait"));

    assertThat(wasRunningAtNack.get()).isFalse();
    assertThat(stepFile).doesNotExist();
  }

  @Test
  void lossKillsWithoutSigtermWhileTheHandlerIsBlocked() throws Exception {
    CompletableFuture<Process> shell = new CompletableFuture<>();
    startWorker(
        Ending.LOSS,
        message -> {
          Process process = startScript("trap 'exit 7' TERM; sleep 80 & echo $!; wait");
          shell.complete(process);
          process.onExit().join();
          return new Completion();
        });
    shell.get();
    isFenced = true;

    waitUntil(() -> !shell.join().isAlive());
    assertThat(shell.get().waitFor()).isEqualTo(128 + 9);
    assertThat(wasRunningAtNack.get()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void threadAndItsSubprocessEndBeforeTheNack(Ending ending) throws Exception {
    runAttempt(
        ending,
        () -> {
          CountDownLatch started = new CountDownLatch(1);
          Thread thread =
              new Thread(
                  new FutureTask<>(
                      () -> {
                        startScript("echo $$; exec sleep 80");
                        started.countDown();
                        try {
                          testEnd.await();
                        } finally {
                          Thread.sleep(300);
                        }
                        return null;
                      }));
          isWorkRunning = () -> thread.isAlive() || isRunning(processes.get(0));
          thread.start();
          started.await();
          return null;
        });

    assertThat(wasRunningAtNack.get()).isFalse();
  }

  @Test
  void subprocessOfAThreadWithALongAndSharedNameIsKilled() throws Exception {
    String name = "warehouse-loader-with-a-long-name";
    new Thread(new FutureTask<>(this::awaitTestEnd), name).start();
    runAttempt(Ending.LOSS, () -> startBlockedJob(job -> new Thread(job, name).start()));

    assertThat(wasRunningAtNack.get()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"DRAIN", "LOSS"})
  void subprocessOfAnExecutorThatTheHandlerShutsDownIsKilled(Ending ending) throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    startWorker(
        ending,
        message -> {
          ExecutorService executor = Executors.newSingleThreadExecutor();
          try {
            startBlockedJob(executor);
            started.countDown();
            testEnd.await();
            return new Completion();
          } finally {
            executor.shutdownNow();
          }
        });
    started.await();
    isFenced = ending == Ending.LOSS;
    if (ending == Ending.DRAIN) {
      worker.drain(Duration.ZERO);
    }

    assertThat(wasRunningAtNack).succeedsWithin(MINUTE).isEqualTo(false);
  }

  /** Returns once the job has started a subprocess, and waits. */
  private Thread startBlockedJob(Executor executor) throws Exception {
    CompletableFuture<Thread> thread = new CompletableFuture<>();
    executor.execute(
        new FutureTask<>(
            () -> {
              startScript("echo $$; exec sleep 80");
              thread.complete(Thread.currentThread());
              return awaitTestEnd();
            }));
    waitUntil(() -> thread.isDone() && thread.join().getState() == Thread.State.WAITING);
    return thread.get();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobOfANewPoolKeepsTheKeyAndIsNotInterrupted(boolean hasWrapper) throws Exception {
    ThreadFactory factory =
        runnable ->
            new Thread(hasWrapper ? () -> List.of(runnable).forEach(Runnable::run) : runnable);
    CompletableFuture<ExecutorService> pool = new CompletableFuture<>();
    CompletableFuture<Future<?>> job = new CompletableFuture<>();
    runAttempt(
        Ending.TIMEOUT,
        () -> {
          pool.complete(Executors.newSingleThreadExecutor(factory));
          return job.complete(pool.get().submit(this::awaitTestEnd));
        });
    try {
      assertKeyIsHeld();
      testEnd.countDown();

      assertThat(job.get().get()).isEqualTo(true);
      wasRunningAtNack.get();
    } finally {
      pool.get().shutdown();
    }
  }

  @Test
  void nextStageOnAnotherThreadOfANewPoolKeepsTheKey() throws Exception {
    CompletableFuture<ExecutorService> pool = new CompletableFuture<>();
    CompletableFuture<Void> firstStageEnd = new CompletableFuture<>();
    FutureTask<Boolean> secondStage = new FutureTask<>(this::awaitTestEnd);
    runAttempt(
        Ending.EXCEPTION,
        () -> {
          pool.complete(Executors.newFixedThreadPool(2));
          return CompletableFuture.runAsync(() -> firstStageEnd.join(), pool.get())
              .thenRunAsync(secondStage, pool.get())
              .isDone();
        });
    try {
      assertKeyIsHeld();
      firstStageEnd.complete(null);
      waitUntil(() -> server.getRequests(EXTEND).size() > 9 || wasRunningAtNack.isDone());
      assertThat(wasRunningAtNack).isNotDone();

      testEnd.countDown();
      wasRunningAtNack.get();
      assertThat(secondStage).isDone();
    } finally {
      pool.get().shutdown();
    }
  }

  @Test
  void backgroundThreadsAndOtherSubprocessesAreLeftAlone() throws Exception {
    CompletableFuture<Timer> timer = new CompletableFuture<>();
    FutureTask<Boolean> daemonJob = new FutureTask<>(this::awaitTestEnd);
    ExecutorService sharedPool = Executors.newSingleThreadExecutor();
    runAttempt(
        Ending.EXCEPTION,
        () -> {
          timer.complete(new Timer());
          Thread daemon = new Thread(daemonJob);
          daemon.setDaemon(true);
          daemon.start();
          sharedPool.submit(() -> startScript("echo $$; exec sleep 80")).get();
          return startScript("echo $$; exec sleep 80");
        });
    try {
      wasRunningAtNack.get();

      assertThat(processes).map(HandlerWorkTest::isRunning).containsExactly(true, false);
      assertThat(daemonJob).isNotDone();
    } finally {
      timer.get().cancel();
      sharedPool.shutdown();
    }
  }

  /** As with {@code xargs -P}, the process starts after the listing, and loses its parent. */
  @Test
  void orphanThatStartsDuringTheKillIsKilled(@TempDir Path directory) throws Exception {
    killDelay = Duration.ofSeconds(4);
    Path idFile = directory.resolve("orphan.pid");
    isWorkRunning = () -> isRecordedProcessRunning(idFile);
    String script =
        "trap 'sleep 80 & echo $! >" + idFile + "; exit' TERM; sleep 80 & echo $!; wait";
    runAttempt(Ending.TIMEOUT, () -> startScript(script));

    assertThat(wasRunningAtNack.get()).isFalse();
    assertThat(idFile).isNotEmptyFile();
  }

  /** Nothing tells which thread's subprocess started it. */
  @ParameterizedTest
  @ValueSource(strings = {"sleep 80", "timeout 80 sleep 80"})
  void earlierOrphanKeepsTheKeyAndIsNotKilled(String command) throws Exception {
    // The test runner is a subreaper in this JVM's process group, unlike a shell or systemd.
    Process jvm = startOrphaningWorker(List.of("setsid"), command);
    try {
      server.takeCall().sendResponse(createDelivery("key", 1, VISIBILITY_MILLIS));
      recordProcess(jvm);

      assertKeyIsHeld();
      assertThat(isWorkRunning.getAsBoolean()).isTrue();
      processes.get(0).destroy();
      assertThat(wasRunningAtNack.get()).isFalse();
    } finally {
      jvm.destroyForcibly();
    }
  }

  @Test
  void programThatTheContainersSupervisorStartsDoesNotKeepTheKey() throws Exception {
    List<String> launcher =
        new ArrayList<>(List.of("unshare", "--pid", "--kill-child", "--mount-proc", "setsid"));
    Process probe = new ProcessBuilder("sh", "-c", String.join(" ", launcher) + " true").start();
    Assumptions.assumeTrue(probe.waitFor() == 0, "this user may not create a PID namespace");
    // With job control, each program gets a process group.
    launcher.addAll(List.of("bash", "-c", "set -m; \"$@\" & read; sleep 600 & wait", "bash"));
    Process supervisor = startOrphaningWorker(launcher, "true");
    try {
      server.takeCall().sendResponse(createDelivery("key", 1, VISIBILITY_MILLIS));
      assertThat(supervisor.inputReader().readLine()).isNotEmpty();
      supervisor.getOutputStream().close();

      assertThat(wasRunningAtNack).succeedsWithin(MINUTE);
    } finally {
      supervisor.destroyForcibly();
    }
  }

  private Process startOrphaningWorker(List<String> launcher, String command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(new ArrayList<>(launcher));
    Collections.addAll(
        builder.command(),
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx128m",
        "-XX:-UsePerfData",
        "-cp",
        System.getProperty("java.class.path"),
        OrphaningWorker.class.getName(),
        server.getEndpoint(),
        command);
    return builder.redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  static final class OrphaningWorker {
    private OrphaningWorker() {}

    public static void main(String[] arguments) {
      Handler handler =
          message -> {
            new ProcessBuilder("sh", "-c", arguments[1] + " & echo $!")
                .inheritIO()
                .start()
                .waitFor();
            return new CompletableFuture<Completion>().get();
          };
      Worker.newBuilder(new WaylineClient(arguments[0]).getQueue("queue"), handler)
          .setVisibility(Duration.ofMillis(VISIBILITY_MILLIS))
          .setTaskTimeout(Duration.ofSeconds(2))
          .setKillDelay(Duration.ofSeconds(10))
          .start();
    }
  }

  @Test
  void detachedProcessEndsBeforeTheNack() throws Exception {
    runAttempt(Ending.TIMEOUT, () -> startScript("setsid sleep 80 & echo $!; sleep 0.2").waitFor());

    assertThat(wasRunningAtNack.get()).as("the limit is gone; invert this test").isTrue();
    Assumptions.abort("Expected failure of a documented limit: the daemon still ran at the nack");
  }

  @Test
  void jobOfASharedPoolEndsBeforeTheNack() throws Exception {
    ExecutorService sharedPool = Executors.newSingleThreadExecutor();
    FutureTask<Boolean> job = new FutureTask<>(this::awaitTestEnd);
    runAttempt(Ending.TIMEOUT, Executors.callable(() -> sharedPool.execute(job)));
    wasRunningAtNack.get();
    sharedPool.shutdown();

    assertThat(job.isDone()).as("the limit is gone; invert this test").isFalse();
    Assumptions.abort("Expected failure of a documented limit: the job still ran at the nack");
  }

  @Test
  void jobOfANewPoolWithASharedThreadFactoryEndsBeforeTheNack() throws Exception {
    ThreadFactory factory = Executors.defaultThreadFactory();
    FutureTask<Boolean> job = new FutureTask<>(this::awaitTestEnd);
    runAttempt(
        Ending.EXCEPTION,
        () -> {
          ExecutorService pool = Executors.newSingleThreadExecutor(factory);
          pool.execute(job);
          pool.shutdown();
          return pool;
        });
    wasRunningAtNack.get();

    assertThat(job.isDone()).as("the bug is gone; invert this test").isFalse();
    Assumptions.abort("Expected failure: the job still ran at the nack");
  }

  /** The pool may be shared, so the worker neither interrupts its job nor gives up the key. */
  @Test
  void hungJobOfANewPoolFreesTheKeyAfterTheKillDelay() throws Exception {
    killDelay = Duration.ofSeconds(3);
    runAttempt(
        Ending.EXCEPTION,
        () -> {
          ExecutorService pool = Executors.newSingleThreadExecutor();
          CountDownLatch started = new CountDownLatch(1);
          pool.execute(
              new FutureTask<>(
                  () -> {
                    started.countDown();
                    return awaitTestEnd();
                  }));
          pool.shutdown();
          started.await();
          return pool;
        });
    // Eight renewals take more than twice the kill delay.
    waitUntil(() -> server.getRequests(EXTEND).size() > 8 || wasRunningAtNack.isDone());

    assertThat(wasRunningAtNack).as("the bug is gone; invert this test").isNotDone();
    Assumptions.abort("Expected failure: the worker still renewed after the kill delay");
  }

  /** Runs a handler that calls {@code startWork}, and ends it as {@code ending} says. */
  private void runAttempt(Ending ending, Callable<?> startWork) throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    startWorker(
        ending,
        message -> {
          startWork.call();
          started.countDown();
          if (ending != Ending.EXCEPTION) {
            testEnd.await();
          }
          throw new IOException("scripted failure");
        });
    started.await();
    isFenced = ending == Ending.LOSS;
    if (ending == Ending.DRAIN) {
      worker.drain(Duration.ZERO);
    }
  }

  private void startWorker(Ending ending, Handler handler) throws InterruptedException {
    worker =
        Worker.newBuilder(createClient().getQueue("queue"), handler)
            .setVisibility(Duration.ofMillis(VISIBILITY_MILLIS))
            .setTaskTimeout(ending == Ending.TIMEOUT ? Duration.ofSeconds(2) : MINUTE)
            .setKillDelay(killDelay)
            .start();
    server.takeCall().sendResponse(createDelivery("key", 1, VISIBILITY_MILLIS));
  }

  /** Four renewals take longer than the task timeout. */
  private void assertKeyIsHeld() throws InterruptedException {
    waitUntil(() -> server.getRequests(EXTEND).size() > 4 || wasRunningAtNack.isDone());
    assertThat(wasRunningAtNack).isNotDone();
  }

  private boolean awaitTestEnd() throws InterruptedException {
    testEnd.await();
    return true;
  }

  /** Records the process whose ID {@code script} prints. */
  private Process startScript(String script) throws IOException {
    Process shell = new ProcessBuilder("sh", "-c", script).start();
    recordProcess(shell);
    return shell;
  }

  private void recordProcess(Process printer) throws IOException {
    processes.add(ProcessHandle.of(Long.parseLong(printer.inputReader().readLine())).orElseThrow());
  }

  private boolean isRecordedProcessRunning(Path idFile) {
    try {
      ProcessHandle.of(Long.parseLong(Files.readString(idFile).strip())).ifPresent(processes::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return processes.stream().anyMatch(HandlerWorkTest::isRunning);
  }

  /** A zombie is alive, but has no command. */
  private static boolean isRunning(ProcessHandle process) {
    return process.info().command().isPresent();
  }
}
