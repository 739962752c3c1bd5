package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.wayline.bench.BenchCommand;
import dev.wayline.bench.ProveCommand;
import dev.wayline.bench.capacity.CapacityCommand;
import dev.wayline.cluster.DevCommand;
import dev.wayline.server.BackupCommand;
import dev.wayline.server.InitCommand;
import dev.wayline.server.RecoverCommand;
import dev.wayline.server.RestoreCommand;
import dev.wayline.server.ServerCommand;
import dev.wayline.simulator.SimulatorCommand;
import dev.wayline.store.DoctorCommand;
import io.netty.util.internal.logging.InternalLoggerFactory;
import io.netty.util.internal.logging.JdkLoggerFactory;
import java.io.PrintWriter;
import java.lang.reflect.Method;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point of the {@code wayline} command. */
@Command(
    name = "wayline",
    mixinStandardHelpOptions = true,
    description = "Leases, versioned state and work queues on an object store.",
    // The launcher implements this command.
    footer = "  record-cache     Records the cache that shortens a server's start.")
public final class Main {
  private static final List<String> COMMAND_NAMES =
      List.of(
          "lease",
          "state",
          "key",
          "key-policy",
          "queue",
          "group",
          "schedule",
          "limit",
          "work",
          "cluster",
          "dev",
          "init",
          "recover",
          "backup",
          "restore",
          "server",
          "doctor",
          "prove",
          "inspect",
          "bench",
          "bench-capacity",
          "store-simulator");

  private Main() {}

  public static void main(String[] arguments) {
    // By default a moved server stays unreachable for 30 s, which outlasts a lease.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    OptionalInt undecodable = Arguments.findUndecodable(arguments);
    if (undecodable.isPresent()) {
      System.err.println(
          "wayline: argument %d is not UTF-8 text; pass other bytes in a file"
              .formatted(undecodable.getAsInt() + 1));
      System.exit(ExitCode.USAGE);
    }
    System.exit(
        runCommand(
            new PrintWriter(System.out, /* autoFlush= */ true, UTF_8),
            new PrintWriter(System.err, /* autoFlush= */ true, UTF_8),
            arguments));
  }

  /** Runs one command and returns its exit status. */
  static int runCommand(PrintWriter output, PrintWriter errors, String... arguments) {
    // Loading a command takes time, so the others are loaded only for help and completion.
    String name = arguments.length > 0 ? arguments[0] : "";
    boolean isKnown = COMMAND_NAMES.contains(name);
    LibraryWarmup warmup = new LibraryWarmup();
    if (isKnown && isClientCommand(name)) {
      // Netty would otherwise initialize the servers' logging library.
      InternalLoggerFactory.setDefaultFactory(JdkLoggerFactory.INSTANCE);
      warmup.start();
    }
    CommandLine root =
        createCommandLine(
            isKnown ? List.of(name) : COMMAND_NAMES, arguments.length > 1 ? arguments[1] : "");
    root.setOut(output).setErr(errors).registerConverter(Duration.class, new DurationConverter());
    CommandLine selected = root.getSubcommands().get(name);
    if (selected == null || !(selected.getCommand() instanceof ClientCommand command)) {
      return root.execute(arguments);
    }
    for (CommandLine operation : selected.getSubcommands().values()) {
      // Lists an operation's own options before the inherited ones.
      operation.getCommandSpec().usageMessage().sortOptions(false).abbreviateSynopsis(true);
    }
    root.setExecutionStrategy(
        parsed -> {
          warmup.awaitEnd();
          Arguments.checkHelpRequest(parsed);
          return new CommandLine.RunLast().execute(parsed);
        });
    try {
      return root.execute(arguments);
    } finally {
      command.closeClient();
    }
  }

  @Command(name = "completion", description = "Prints the completion script for bash and zsh.")
  void printCompletion() {
    System.out.print(AutoComplete.bash("wayline", createCommandLine(COMMAND_NAMES, "")));
  }

  private static CommandLine createCommandLine(List<String> names, String operation) {
    // Reading this class's annotations takes time, and a client command needs none of them.
    CommandLine root =
        new CommandLine(
            names.size() == 1 && isClientCommand(names.getFirst())
                ? CommandSpec.create().name("wayline")
                : new Main());
    root.getCommandSpec().version("wayline " + Main.class.getPackage().getImplementationVersion());
    for (String name : names) {
      root.addSubcommand(name, createCommand(getCommandClass(name), operation));
    }
    // A key, a body or an argument of the user's command may start with "@".
    return root.setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(28)
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
        .setExecutionExceptionHandler(
            (exception, commandLine, _) ->
                ExitStatus.reportException(exception, commandLine.getErr()));
  }

  /** Of a command that defers its operations, adds only {@code operation} if it exists. */
  private static CommandLine createCommand(Class<?> type, String operation) {
    CommandLine command = new CommandLine(type);
    if (!command.getCommandSpec().isAddMethodSubcommands()) {
      List<Method> methods = CommandLine.getCommandMethods(type, null);
      methods.stream()
          .filter(method -> method.getAnnotation(Command.class).name().equals(operation))
          .findAny()
          .map(List::of)
          .orElse(methods)
          .forEach(command::addSubcommand);
    }
    return command;
  }

  private static boolean isClientCommand(String name) {
    return ClientCommand.class.isAssignableFrom(getCommandClass(name));
  }

  private static Class<?> getCommandClass(String name) {
    return switch (name) {
      case "lease" -> LeaseCommand.class;
      case "state" -> StateCommand.class;
      case "key" -> KeyCommand.class;
      case "key-policy" -> KeyPolicyCommand.class;
      case "queue" -> QueueCommand.class;
      case "group" -> GroupCommand.class;
      case "schedule" -> ScheduleCommand.class;
      case "limit" -> LimitCommand.class;
      case "work" -> WorkCommand.class;
      case "cluster" -> ClusterCommand.class;
      case "dev" -> DevCommand.class;
      case "init" -> InitCommand.class;
      case "recover" -> RecoverCommand.class;
      case "backup" -> BackupCommand.class;
      case "restore" -> RestoreCommand.class;
      case "server" -> ServerCommand.class;
      case "doctor" -> DoctorCommand.class;
      case "prove" -> ProveCommand.class;
      case "inspect" -> InspectCommand.class;
      case "bench" -> BenchCommand.class;
      case "bench-capacity" -> CapacityCommand.class;
      case "store-simulator" -> SimulatorCommand.class;
      default -> throw new IllegalArgumentException("unknown command " + name);
    };
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine commandLine = exception.getCommandLine();
    PrintWriter errors = commandLine.getErr();
    errors.println("wayline: " + exception.getMessage());
    boolean hasSuggestions = UnmatchedArgumentException.printSuggestions(exception, errors);
    if (hasSuggestions || commandLine.getSubcommands().isEmpty()) {
      errors.println("See `" + commandLine.getCommandSpec().qualifiedName() + " --help`.");
    } else {
      commandLine.usage(errors);
    }
    return ExitCode.USAGE;
  }
}
