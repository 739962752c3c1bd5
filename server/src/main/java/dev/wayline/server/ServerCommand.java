package dev.wayline.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.base.CaseFormat;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.proto.Format;
import dev.wayline.server.connection.ConnectionLimit;
import dev.wayline.server.security.SecurityOptions;
import dev.wayline.store.StoreConfig;
import dev.wayline.store.StoreOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code wayline server} command. */
@Command(
    name = "server",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Run one server until SIGTERM or SIGINT, which shut it down gracefully.",
    footer = "%nEach option has an environment variable: --token-file is WAYLINE_TOKEN_FILE.",
    defaultValueProvider = ServerCommand.OptionRules.class,
    modelTransformer = ServerCommand.OptionRules.class)
public final class ServerCommand implements Callable<Integer> {

  private final ServerHooks hooks;

  @Spec private @Nullable CommandSpec command;
  @Mixin private StoreOptions storeOptions = new StoreOptions();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address for gRPC, HTTP and other servers. Default: ${DEFAULT-VALUE}.")
  private String listenAddress = "127.0.0.1:7400";

  @Mixin private NodeOptions nodeOptions = new NodeOptions();
  @Mixin private FormatOptions formatOptions = new FormatOptions();
  @Mixin private SecurityOptions securityOptions = new SecurityOptions();

  @Option(
      names = "--allow-unauthenticated",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description =
          "Listen beyond loopback without authentication. Anyone who can connect can then read and change everything.")
  private boolean allowsUnauthenticated;

  @Option(
      names = "--state-directory",
      paramLabel = "DIR",
      description =
          "Holds a small file, by which the next server detects that the store has gone back. Default: $XDG_STATE_HOME/wayline or ~/.local/state/wayline.")
  private Path stateDirectory = StateDirectory.getDefaultPath(System::getenv);

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "The number of event loops. Default: one for each core.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-connections",
      paramLabel = "COUNT",
      description =
          "The most client connections. Default: what the open file limit and the heap allow.")
  private @Nullable Integer maxConnectionCount;

  @Option(
      names = "--drain-delay",
      paramLabel = "DURATION",
      description =
          "After SIGTERM, keep serving for this long while /readyz fails, so that a load balancer notices first. Default: 5s.")
  private Duration drainDelay = Duration.ofSeconds(5);

  @Option(
      names = "--warm-up-timeout",
      paramLabel = "DURATION",
      description =
          "Before joining a busy cluster, compile the server's code on synthetic load for at most this long. Default: 15s.")
  private Duration warmUpTimeout = Duration.ofSeconds(15);

  @Option(
      names = "--log-format",
      paramLabel = "text|json",
      description = "The format of the log on standard error. Default: text.")
  private Logging.Format logFormat = Logging.Format.TEXT;

  @Option(
      names = "--log-level",
      paramLabel = "LEVEL",
      description = "error, warn, info or debug. Default: info.")
  private Level logLevel = Level.INFO;

  public ServerCommand() {
    this(ServerHooks.NONE);
  }

  public ServerCommand(ServerHooks hooks) {
    this.hooks = hooks;
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new ServerCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    ServerConfig config = validateOptions();
    StoreConfig storeConfig = storeOptions.toConfig();
    Logging.configureServer(logFormat, logLevel);
    return new ServerRunner(
            config,
            storeConfig,
            stateDirectory,
            formatOptions,
            (format, hasMd5Tags) -> nodeOptions.toConfig(listenAddress, format, hasMd5Tags),
            listenAddress,
            threadCount,
            warmUpTimeout,
            hooks)
        .runServer();
  }

  private ServerConfig validateOptions() {
    try {
      HostAndPort address = NodeOptions.parseAddress("--listen", listenAddress);
      @SuppressWarnings("AddressSelection") // A server has one listening address.
      InetSocketAddress socketAddress = new InetSocketAddress(address.getHost(), address.getPort());
      checkArgument(
          !socketAddress.isUnresolved(), "Cannot resolve the host of --listen %s.", address);
      int connectionCount =
          requireNonNullElseGet(maxConnectionCount, ConnectionLimit::computeDefault);
      checkArgument(
          connectionCount > 0, "--max-connections must be positive, not %s.", connectionCount);
      checkArgument(!stateDirectory.toString().isEmpty(), "--state-directory must not be empty.");
      checkArgument(threadCount > 0, "--threads must be positive, not %s.", threadCount);
      checkArgument(!warmUpTimeout.isNegative(), "--warm-up-timeout must not be negative.");
      ServerConfig config =
          new ServerConfig(
              socketAddress,
              securityOptions.toConfig(),
              allowsUnauthenticated,
              connectionCount,
              ServerConfig.DEFAULT_MEAN_CONNECTION_AGE_MILLIS,
              TransferMemory.createForHeap(Runtime.getRuntime().maxMemory()),
              ServerConfig.DEFAULT_STALL_TIMEOUT_MILLIS,
              drainDelay);
      // Reports an invalid flag before the probe, which may wait long for the store.
      formatOptions.validateFlags();
      Format anyFormat = Format.newBuilder().setLayout(Layout.OBJECTS.toString()).build();
      var _ = nodeOptions.toConfig(listenAddress, anyFormat, false);
      return config;
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(
          requireNonNull(command).commandLine(), exception.getMessage(), exception);
    }
  }

  /** Gives every option an environment variable, and accepts enum values in lower case. */
  static final class OptionRules implements IDefaultValueProvider, IModelTransformer {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
        return null;
      }
      String name =
          CaseFormat.LOWER_HYPHEN.to(
              CaseFormat.UPPER_UNDERSCORE, option.longestName().substring(2));
      return Strings.emptyToNull(System.getenv("WAYLINE_" + name));
    }

    @Override
    public CommandSpec transform(CommandSpec specification) {
      specification.parser().caseInsensitiveEnumValuesAllowed(true);
      return specification;
    }
  }
}
