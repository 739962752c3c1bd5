package dev.wayline.bench.load;

import dev.wayline.api.v1.Delivery;

/** One logical worker, which runs the tasks of a batch at the same time. Confined to its loop. */
final class WorkerLoop {
  private final JobAttempt.Worker worker;
  private long idleSinceMicros;
  private int runningCount;

  WorkerLoop(JobAttempt.Worker worker) {
    this.worker = worker;
    idleSinceMicros = worker.generator().clock.getMicros();
  }

  void runAttempts(QueueReader.Batch batch, Runnable onEnd) {
    // A call that ends one task and delivers the next counts toward the waits of both.
    long dequeueStartMicros = Math.min(idleSinceMicros, batch.startMicros());
    runningCount = batch.messages().size();
    for (Delivery task : batch.messages()) {
      JobAttempt attempt =
          worker.generator().api == Api.TASKS
              ? new TasksAttempt(worker, task)
              : new StepsAttempt(worker, task);
      attempt.runAttempt(
          batch.reply(),
          dequeueStartMicros,
          () -> {
            if (--runningCount == 0) {
              idleSinceMicros = worker.generator().clock.getMicros();
              onEnd.run();
            }
          });
    }
  }
}
