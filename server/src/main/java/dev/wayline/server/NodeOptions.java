package dev.wayline.server;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.wayline.core.port.CommitLogMode;
import dev.wayline.core.port.CoreLimits;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.proto.Format;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of {@code wayline server} that configure its {@link Node}. */
final class NodeOptions {
  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address at which other servers reach this one. Default: --listen.")
  private @Nullable String advertisedAddress;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Servers to contact, in addition to those that the bucket names.")
  private List<String> seedAddresses = new ArrayList<>();

  @Option(
      names = "--cache-bytes",
      paramLabel = "BYTES",
      description = "The memory for cached objects. Default: a quarter of the heap.")
  private long cacheBytes = Runtime.getRuntime().maxMemory() / 4;

  @Option(
      names = "--cleanup-interval-ms",
      paramLabel = "MILLIS",
      description = "The time between searches for orphaned objects. Default: ${DEFAULT-VALUE}.")
  private long cleanupIntervalMillis = NodeConfig.DEFAULT_CLEANUP_INTERVAL_MILLIS;

  /** Parses the value of {@code flag}, and throws {@link IllegalArgumentException} if invalid. */
  static HostAndPort parseAddress(String flag, String value) {
    // A template such as "[$(POD_IP)]:7400" has brackets around an IPv4 address too.
    HostAndPort address = HostAndPort.fromString(value.strip().replaceFirst("^\\[([^:]*)]", "$1"));
    checkArgument(
        !address.getHost().isEmpty() && address.getPortOrDefault(0) > 0,
        "%s must be HOST:PORT with a port above 0, not '%s'.",
        flag,
        value);
    return address;
  }

  /** Validates the flags, and throws {@link IllegalArgumentException} if one is invalid. */
  NodeConfig toConfig(String listenAddress, Format format, boolean hasMd5Tags) {
    HostAndPort address =
        parseAddress("--advertise", requireNonNullElse(advertisedAddress, listenAddress));
    checkArgument(
        !InetAddresses.isInetAddress(address.getHost())
            || !InetAddresses.forString(address.getHost()).isAnyLocalAddress(),
        "Other servers cannot connect to %s. Set --advertise to this server's own address.",
        address);
    checkArgument(cacheBytes > 0, "--cache-bytes must be positive, not %s.", cacheBytes);
    checkArgument(
        cleanupIntervalMillis > 0,
        "--cleanup-interval-ms must be positive, not %s.",
        cleanupIntervalMillis);
    List<String> seeds =
        seedAddresses.stream()
            .filter(seed -> !seed.isBlank())
            .map(seed -> parseAddress("--seeds", seed).toString())
            .toList();
    return new NodeConfig(
        address.toString(),
        seeds,
        Layout.parseName(format.getLayout()),
        format.getShardCount(),
        hasMd5Tags,
        cacheBytes,
        cleanupIntervalMillis,
        NodeConfig.DEFAULT_ROOT_FLUSH_BYTES,
        NodeConfig.DEFAULT_CHUNK_BYTES,
        CoreLimits.forHeap(Runtime.getRuntime().maxMemory()),
        CommitLogMode.UNDER_LOAD);
  }
}
