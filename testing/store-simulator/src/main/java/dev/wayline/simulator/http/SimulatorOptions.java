package dev.wayline.simulator.http;

import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.TagKind;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link SimulatorServer}.
 *
 * @param prefix {@code bucket/prefix/}; the character after it selects a rate limit partition
 * @param dataDirectory the directory of the log, or null to keep objects in memory
 * @param processCount the number of processes that share a rate limit for the whole bucket
 * @param tls what S3 requests must use, or null for plain HTTP
 * @param closesConnections whether a connection ends after 100 requests and after a 503
 * @param responseHeaders what every response has, to imitate another store or a bucket setting
 */
public record SimulatorOptions(
    InetSocketAddress address,
    Profile profile,
    TagKind tagKind,
    Faults faults,
    long seed,
    String prefix,
    @Nullable Path dataDirectory,
    int threadCount,
    boolean allowsRemoteControl,
    int processCount,
    @Nullable SslContext tls,
    boolean closesConnections,
    Map<String, String> responseHeaders) {

  /** Returns the settings of an instant store in memory, on a free loopback port. */
  public static SimulatorOptions createEphemeral(TagKind tagKind) {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    return new SimulatorOptions(
        address,
        Profile.INSTANT,
        tagKind,
        Faults.NONE,
        1,
        "",
        null,
        1,
        false,
        1,
        null,
        false,
        Map.of());
  }

  /** Returns these settings with connections like S3's: TLS, and closed by the server. */
  public SimulatorOptions withS3Connections(SslContext serverTls) {
    return new SimulatorOptions(
        address,
        profile,
        tagKind,
        faults,
        seed,
        prefix,
        dataDirectory,
        threadCount,
        allowsRemoteControl,
        processCount,
        serverTls,
        true,
        responseHeaders);
  }
}
