package dev.wayline.cli;

import dev.wayline.client.Lease;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** The {@code wayline lease run} command. */
@Command(
    name = "run",
    showEndOfOptionsDelimiterInUsageHelp = true,
    description = {
      "Runs a command under a lease. Stops it while the lease is suspended, and kills it if the lease is lost.",
      "The command gets WAYLINE_KEY, WAYLINE_FENCING_TOKEN, WAYLINE_STATE_VERSION and"
          + " WAYLINE_STATE_FILE. If it writes WAYLINE_NEW_STATE_FILE and exits with 0, that file"
          + " becomes the key's state. Its exit status is passed on."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class LeaseRunCommand implements Callable<Integer> {
  @ParentCommand LeaseCommand parent;
  @Mixin Job.Options options;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      description = "How long to wait for the key; 0 does not wait. Default: no limit.")
  Duration wait = DurationConverter.UNLIMITED;

  @Parameters(index = "0", paramLabel = "KEY")
  String key;

  @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND")
  List<String> command;

  @Override
  public Integer call() throws Exception {
    GuardedCommand.prepareProcess();
    parent.connection.resumeTimeout = options.resumeTimeout;
    return parent.runInterruptibly(this::runJob);
  }

  private int runJob() throws IOException, InterruptedException, TimeoutException {
    WaylineClient client = parent.getClient();
    try (Lease lease = client.acquireLease(key, options.ttl, wait).getOrThrow();
        Job job = new Job(lease, options, command, parent.connection.toEnvironment())) {
      job.provideKey(key, lease.getToken(), lease.getCheckpoint());
      int status = job.runCommand(DurationConverter.UNLIMITED);
      Optional<StateSource> newState = job.getNewState();
      if (status == 0 && newState.isPresent()) {
        lease.releaseWithState(newState.get()).getOrThrow();
      }
      return status;
    }
  }
}
