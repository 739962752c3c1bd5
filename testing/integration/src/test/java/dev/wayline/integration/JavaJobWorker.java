package dev.wayline.integration;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.wayline.client.Completion;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.Worker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * A worker process. Every {@link WorkerProgram} runs the same job, whose body is a name and a step.
 *
 * <p>The job appends its step to {@code NAME.starts}. A "failing" job then fails, a "short" one
 * ends after 50 ms, and any other runs until the file {@code finish} exists. A task stores its step
 * as its key's state, and enqueues the next step unless that file exists.
 */
public final class JavaJobWorker {
  private static final Path FINISH_FILE = Path.of("finish");

  private JavaJobWorker() {}

  /**
   * Takes the queue, the visibility in seconds, the concurrency and the task timeout in seconds.
   */
  public static void main(String[] arguments) throws InterruptedException {
    WaylineClient client = new WaylineClient(System.getenv("WAYLINE_ENDPOINTS"));
    Worker worker =
        Worker.newBuilder(client.getQueue(arguments[0]), message -> runJob(arguments[0], message))
            .setVisibility(Duration.ofSeconds(Long.parseLong(arguments[1])))
            .setConcurrency(Integer.parseInt(arguments[2]))
            .setTaskTimeout(Duration.ofSeconds(Long.parseLong(arguments[3])))
            .allowSuspension()
            .start();
    Duration gracePeriod = Duration.ofSeconds(Long.parseLong(System.getenv("GRACE_SECONDS")));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> worker.drain(gracePeriod)));
    worker.awaitTermination();
  }

  private static Completion runJob(String queue, ReceivedMessage message)
      throws IOException, InterruptedException {
    List<String> words = Splitter.on(' ').splitToList(message.getBody().toStringUtf8());
    String name = words.get(0);
    int step = Integer.parseInt(words.get(1));
    Files.writeString(Path.of(name + ".starts"), step + "\n", CREATE, APPEND);
    if (name.contains("failing")) {
      throw new AssertionError("the job fails");
    }
    do {
      Thread.sleep(50);
      message.checkValid();
    } while (!name.contains("short") && !Files.exists(FINISH_FILE));
    Completion completion = new Completion();
    if (message.isTask()) {
      completion.setState(StateSource.ofUtf8(Integer.toString(step)));
      if (!Files.exists(FINISH_FILE)) {
        completion.addTask(queue, name, ByteString.copyFromUtf8(name + " " + (step + 1)));
      }
    }
    return completion;
  }
}
