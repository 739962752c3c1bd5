package dev.wayline.simulator;

import com.google.common.net.HostAndPort;
import dev.wayline.simulator.control.ControlProtocol;
import dev.wayline.simulator.http.SimulatorOptions;
import dev.wayline.simulator.http.SimulatorServer;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.ResourceLeakDetector;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code wayline store-simulator} command. */
@Command(
    name = "store-simulator",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs a fault-injecting object store that speaks S3. It authenticates nothing.")
public final class SimulatorCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 7390;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "The address to listen on.")
  private String listenAddress = "127.0.0.1:" + DEFAULT_PORT;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keeps objects there, with fsync before each reply, instead of in memory.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--profile",
      paramLabel = "PROFILE",
      description = "Latency and rate limits: ${COMPLETION-CANDIDATES}.")
  private Profile profile = Profile.INSTANT;

  @Option(
      names = "--prefix",
      paramLabel = "BUCKET/PREFIX",
      description =
          "The servers' --store. The hexadecimal digit after it selects an object's rate limit"
              + " partition; all other names share partition 0.")
  private String prefix = "wayline/local";

  @Option(
      names = "--tags",
      paramLabel = "KIND",
      description = "${COMPLETION-CANDIDATES}; by default the profile's kind.")
  private @Nullable TagKind tagKind;

  @Option(
      names = "--faults",
      paramLabel = "JSON",
      description = "The initial faults, such as '{\"error_fraction\": 0.01}'.")
  private String faultsJson = "{}";

  @Option(names = "--seed", paramLabel = "N", description = "The seed of latency and faults.")
  private long seed = 1;

  @Option(names = "--threads", paramLabel = "N", description = "The number of event loops.")
  private int threadCount = Math.min(4, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--allow-remote-control",
      description = "Accepts control requests from other hosts than this one.")
  private boolean allowsRemoteControl;

  @Option(
      names = "--process-count",
      paramLabel = "N",
      description = "The number of processes that share a rate limit for the whole bucket.")
  private int processCount = 1;

  @Option(
      names = "--close-connections",
      description = "Closes a connection after 100 requests and after a 503, as S3 does.")
  private boolean closesConnections;

  @Option(
      names = "--response-header",
      paramLabel = "NAME=VALUE",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description =
          "Adds a header to each response, such as Server=SeaweedFS or x-amz-version-id=1.")
  private Map<String, String> responseHeaders = new LinkedHashMap<>();

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "Serves S3 over TLS only, with this PEM certificate chain.")
  private @Nullable File certificateFile;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "The certificate's PKCS #8 key.")
  private @Nullable File keyFile;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulatorCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    // The detector would keep a stack trace for one in 128 of the stored bodies.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    try (SimulatorServer server = new SimulatorServer(createOptions())) {
      spec.commandLine().getOut().println("The store is ready at " + server.getEndpoint());
      server.awaitTermination();
      return 0;
    } catch (IOException e) {
      spec.commandLine().getErr().println("wayline store-simulator: " + e);
      return 1;
    }
  }

  private SimulatorOptions createOptions() {
    if (threadCount < 1) {
      throw createUsageError("--threads", threadCount, "expected at least 1");
    }
    if (processCount < 1 || processCount > 16) {
      throw createUsageError("--process-count", processCount, "expected 1 to 16");
    }
    return new SimulatorOptions(
        parseAddress(),
        profile,
        tagKind == null ? profile.getTagKind() : tagKind,
        parseFaults(),
        seed,
        prefix.replaceAll("^s3://|/+$", "") + "/",
        dataDirectory,
        threadCount,
        allowsRemoteControl,
        processCount,
        createTlsContext(),
        closesConnections,
        responseHeaders);
  }

  private @Nullable SslContext createTlsContext() {
    if (certificateFile == null && keyFile == null) {
      return null;
    }
    if (certificateFile == null || keyFile == null) {
      throw new ParameterException(spec.commandLine(), "--tls-cert and --tls-key need each other");
    }
    try {
      return SslContextBuilder.forServer(certificateFile, keyFile).build();
    } catch (IllegalArgumentException | SSLException e) {
      throw createUsageError("--tls-cert", certificateFile, e.getMessage());
    }
  }

  private InetSocketAddress parseAddress() {
    try {
      HostAndPort address = HostAndPort.fromString(listenAddress).withDefaultPort(DEFAULT_PORT);
      return new InetSocketAddress(
          InetAddress.getAllByName(address.getHost())[0], address.getPort());
    } catch (IllegalArgumentException | UnknownHostException e) {
      throw createUsageError("--listen", listenAddress, e.getMessage());
    }
  }

  private Faults parseFaults() {
    try {
      Faults faults = ControlProtocol.parseJson(faultsJson, Faults.class);
      faults.validateRanges();
      return faults;
    } catch (IllegalArgumentException e) {
      throw createUsageError("--faults", faultsJson, e.getMessage());
    }
  }

  private ParameterException createUsageError(String flag, Object value, @Nullable String reason) {
    return new ParameterException(
        spec.commandLine(), "Invalid value '%s' for %s: %s".formatted(value, flag, reason));
  }
}
