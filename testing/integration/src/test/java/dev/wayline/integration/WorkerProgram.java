package dev.wayline.integration;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** The job of {@link JavaJobWorker} in a worker process of each client. */
enum WorkerProgram {
  CLI(
      "wayline work $1 --visibility $2s --concurrency $3 --task-timeout $4s --grace-period ${GRACE_SECONDS}s -- sh \"$JOBS/job.sh\""),
  JAVA("\"$JAVA\" -XX:TieredStopAtLevel=1 -Xmx128m " + JavaJobWorker.class.getName() + " \"$@\""),
  PYTHON("\"$PYTHON\" \"$JOBS/worker.py\" blocking \"$@\""),
  ASYNCIO("\"$PYTHON\" \"$JOBS/worker.py\" asyncio \"$@\"");

  private final String command;

  WorkerProgram(String command) {
    this.command = command;
  }

  /** Starts a worker that ends with {@code shell}. {@code .ci/test} installs the interpreter. */
  Shell.Script startWorker(
      Shell shell, String queue, Duration visibility, int concurrency, Duration taskTimeout)
      throws IOException {
    shell.setVariable("JOBS", Path.of("src/test/resources/jobs").toAbsolutePath());
    shell.setVariable("JAVA", Path.of(System.getProperty("java.home"), "bin", "java"));
    shell.setVariableIfAbsent("CLASSPATH", System.getProperty("java.class.path"));
    shell.setVariable("PYTHON", Shell.REPOSITORY.resolve(".tools/python-runtime/bin/python"));
    shell.setVariableIfAbsent("PYTHONPATH", Shell.REPOSITORY.resolve("clients/python/src"));
    return shell.startScript(
        "export GRACE_SECONDS=${GRACE_SECONDS:-10}; set -- %s %d %d %d; exec %s"
            .formatted(
                queue, visibility.toSeconds(), concurrency, taskTimeout.toSeconds(), command));
  }
}
