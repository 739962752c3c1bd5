package dev.wayline.cli;

import com.google.gson.Gson;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.State;
import dev.wayline.client.Checkpoint;
import dev.wayline.client.ClientOptions;
import dev.wayline.client.Completion;
import dev.wayline.client.Grant;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Option;

/** One run of a user's command: the variables and files that it gets, and those that it returns. */
final class Job implements AutoCloseable {
  /** The options that {@code lease run} and {@code work} share. */
  static final class Options {
    @Option(
        names = {"--ttl", "--visibility"},
        paramLabel = "DURATION",
        description = "How long the lease lasts if this process fails. Default: 30s.")
    Duration ttl = DurationConverter.DEFAULT_TTL;

    @Option(
        names = "--grace-period",
        paramLabel = "DURATION",
        description =
            "The time from SIGTERM to SIGKILL when this process is stopped. On SIGTERM, `work` first lets its commands run for as long. Default: 10s.")
    Duration gracePeriod = Duration.ofSeconds(10);

    @Option(
        names = "--resume-timeout",
        paramLabel = "DURATION",
        description =
            "How long the command stays stopped after its lease has lapsed, waiting for a renewal; 0 kills it at once. Default: 5m.")
    Duration resumeTimeout = ClientOptions.DEFAULT_RESUME_TIMEOUT;
  }

  private static final List<String> KEY_VARIABLES =
      List.of(
          "WAYLINE_KEY",
          "WAYLINE_FENCING_TOKEN",
          "WAYLINE_STATE_VERSION",
          "WAYLINE_STATE_FILE",
          "WAYLINE_PROGRESS_FILE");

  private final Options options;
  private final GuardedCommand guard;
  private final BooleanSupplier isCancelled;
  private final List<String> command;
  private final Map<String, String> environment = new HashMap<>(System.getenv());
  private final Path newStateFile;
  private final Path followUpsFile;
  private Optional<Path> inputFile = Optional.empty();

  Job(Grant grant, Options options, List<String> command, Map<String, String> environment)
      throws IOException {
    this.options = options;
    this.command = command;
    isCancelled = () -> grant instanceof ReceivedMessage message && message.isCancelled();
    this.environment.putAll(environment);
    // A message without a key would otherwise get those of an outer `lease run` or `work`.
    KEY_VARIABLES.forEach(this.environment::remove);
    guard = new GuardedCommand(grant::peekRemainingTime, options.ttl, options.resumeTimeout);
    newStateFile = guard.getDirectory().resolve("new-state");
    followUpsFile = guard.getDirectory().resolve("follow-ups.jsonl");
    setVariable("WAYLINE_NEW_STATE_FILE", newStateFile);
  }

  void provideKey(String key, long token, Checkpoint checkpoint)
      throws IOException, InterruptedException {
    Path stateFile = guard.getDirectory().resolve("state");
    State state = checkpoint.getGrantedState().orElse(State.getDefaultInstance());
    if (state.hasData() || state.getSize() == 0) {
      Files.write(stateFile, state.getData().toByteArray());
    } else {
      state = checkpoint.downloadState(stateFile).getOrThrow();
    }
    setVariable("WAYLINE_KEY", key);
    setVariable("WAYLINE_FENCING_TOKEN", token);
    setVariable("WAYLINE_STATE_VERSION", state.getVersion());
    setVariable("WAYLINE_STATE_FILE", stateFile);
  }

  /** Call it after {@link #provideKey}, with whether this task wrote that state. */
  void provideProgress(boolean isProgress) throws IOException {
    Path directory = guard.getDirectory();
    setVariable(
        "WAYLINE_PROGRESS_FILE",
        isProgress ? directory.resolve("state") : Files.createFile(directory.resolve("progress")));
  }

  void provideMessage(String queue, Delivery delivery) throws IOException {
    Path bodyFile = guard.getDirectory().resolve("body");
    Files.write(bodyFile, delivery.getBody().toByteArray());
    inputFile = Optional.of(bodyFile);
    setVariable("WAYLINE_QUEUE", queue);
    setVariable("WAYLINE_MESSAGE_ID", delivery.getMessageId());
    setVariable("WAYLINE_ATTEMPT", delivery.getAttempt());
    setVariable("WAYLINE_ATTRIBUTES", new Gson().toJson(delivery.getAttributesMap()));
    setVariable("WAYLINE_GROUP", delivery.getGroup());
    setVariable("WAYLINE_BODY_FILE", bodyFile);
    setVariable("WAYLINE_FOLLOW_UPS_FILE", followUpsFile);
  }

  /** See {@link GuardedCommand#runCommand}. */
  int runCommand(Duration timeout) throws IOException, InterruptedException, TimeoutException {
    return guard.runCommand(
        new GuardedCommand.Invocation(command, environment, inputFile, isCancelled),
        timeout,
        options.gracePeriod);
  }

  boolean hasStarted() {
    return guard.hasStarted();
  }

  Optional<StateSource> getNewState() {
    return Optional.of(newStateFile).filter(Job::wasCreated).map(StateSource::of);
  }

  Completion readCompletion(boolean isTask) throws IOException {
    if (!isTask && wasCreated(newStateFile)) {
      throw new IllegalArgumentException(
          "the command wrote WAYLINE_NEW_STATE_FILE, but the message has no key; enqueue it with --key");
    }
    Completion completion = new Completion();
    getNewState().ifPresent(completion::setState);
    if (wasCreated(followUpsFile)) {
      MessageFile.readFollowUps(followUpsFile).forEach(completion::addFollowUp);
    }
    return completion;
  }

  @Override
  public void close() {
    guard.close();
  }

  /** An output that cannot be read, such as a dangling link, must fail the job. */
  private static boolean wasCreated(Path outputFile) {
    return !Files.notExists(outputFile, LinkOption.NOFOLLOW_LINKS);
  }

  private void setVariable(String name, Object value) {
    environment.put(name, value.toString());
  }
}
