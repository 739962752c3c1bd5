package dev.wayline.cli;

import static picocli.CommandLine.ScopeType.INHERIT;

import dev.wayline.client.ClientOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which cluster to call, and as whom. */
final class ConnectionOptions {
  private static final String DEV_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402";

  @Option(
      names = "--endpoints",
      scope = INHERIT,
      paramLabel = "LIST",
      defaultValue = "${env:WAYLINE_ENDPOINTS:-" + DEV_ENDPOINTS + "}",
      description = "The servers: host:port,... Default: WAYLINE_ENDPOINTS, or the dev cluster.")
  String endpoints = DEV_ENDPOINTS;

  @Option(
      names = "--timeout",
      scope = INHERIT,
      paramLabel = "DURATION",
      defaultValue = "${env:WAYLINE_TIMEOUT}",
      converter = DurationConverter.PositiveConverter.class,
      description = "How long a call and its retries may take, beyond --wait. Default: 30s.")
  @Nullable Duration timeout;

  @Option(
      names = "--owner",
      scope = INHERIT,
      paramLabel = "LABEL",
      defaultValue = "${env:WAYLINE_OWNER:-${sys:wayline.owner}}",
      description = "Shown as the holder of a lease. Default: the host name and process ID.")
  @Nullable String owner;

  // There is no option for the token itself, because other users can read a process's arguments.
  @Option(
      names = "--bearer-token-file",
      scope = INHERIT,
      paramLabel = "FILE",
      defaultValue = "${env:WAYLINE_BEARER_TOKEN_FILE}",
      description = "Holds the bearer token. Default: the token in WAYLINE_BEARER_TOKEN.")
  @Nullable Path bearerTokenFile;

  @Option(
      names = "--tls",
      scope = INHERIT,
      description = "Use TLS with the JVM's trusted certificates. Implied by the --tls-* options.")
  boolean usesTls;

  @Option(
      names = "--tls-ca",
      scope = INHERIT,
      paramLabel = "FILE",
      defaultValue = "${env:WAYLINE_TLS_CA}",
      description = "The certificates to trust (PEM).")
  @Nullable Path trustedCertificates;

  @Option(
      names = "--tls-cert",
      scope = INHERIT,
      paramLabel = "FILE",
      defaultValue = "${env:WAYLINE_TLS_CERT}",
      description = "The client's certificate chain for mutual TLS (PEM).")
  @Nullable Path certificateChain;

  @Option(
      names = "--tls-key",
      scope = INHERIT,
      paramLabel = "FILE",
      defaultValue = "${env:WAYLINE_TLS_KEY}",
      description = "The private key of --tls-cert (PKCS #8 PEM).")
  @Nullable Path privateKey;

  @Option(
      names = "--assume-proxy",
      scope = INHERIT,
      description = "Report outcomes as through a proxy that may repeat requests.")
  boolean assumesProxy;

  /** Set by the commands that have {@link Job.Options}. */
  Duration resumeTimeout = Duration.ZERO;

  ClientOptions createClientOptions() throws IOException {
    ClientOptions.Builder builder =
        ClientOptions.newBuilder(endpoints).setResumeTimeout(resumeTimeout);
    if (timeout != null) {
      builder.setCallTimeout(timeout);
    }
    if (owner != null) {
      builder.setOwner(owner);
    }
    if (bearerTokenFile != null && Files.isRegularFile(bearerTokenFile)) {
      builder.setBearerTokenFile(bearerTokenFile);
    } else if (bearerTokenFile != null) {
      builder.setBearerToken(Input.readText(bearerTokenFile));
    } else if (!System.getenv().getOrDefault("WAYLINE_BEARER_TOKEN", "").isEmpty()) {
      builder.setBearerToken(System.getenv("WAYLINE_BEARER_TOKEN"));
    }
    // Any other value enables TLS, so that a spelling such as "1" never sends a token in plain
    // text.
    if (usesTls || readFlag("WAYLINE_TLS")) {
      builder.enableTls();
    }
    if (trustedCertificates != null) {
      builder.setTrustedCertificates(trustedCertificates);
    }
    if (certificateChain != null && privateKey != null) {
      builder.setClientCertificate(certificateChain, privateKey);
    } else if (certificateChain != null || privateKey != null) {
      throw new IllegalArgumentException("--tls-cert and --tls-key must be given together");
    }
    if (assumesProxy || readFlag("WAYLINE_ASSUME_PROXY")) {
      builder.assumeProxy();
    }
    return builder.build();
  }

  private static boolean readFlag(String variable) {
    return !System.getenv().getOrDefault(variable, "").matches("(?i)|false|0");
  }

  /** Returns the variables that make a nested {@code wayline} command call the same cluster. */
  Map<String, String> toEnvironment() {
    Map<String, String> environment = new HashMap<>(Map.of("WAYLINE_ENDPOINTS", endpoints));
    if (usesTls) {
      environment.put("WAYLINE_TLS", "true");
    }
    if (assumesProxy) {
      environment.put("WAYLINE_ASSUME_PROXY", "true");
    }
    putPath(environment, "WAYLINE_BEARER_TOKEN_FILE", bearerTokenFile);
    putPath(environment, "WAYLINE_TLS_CA", trustedCertificates);
    putPath(environment, "WAYLINE_TLS_CERT", certificateChain);
    putPath(environment, "WAYLINE_TLS_KEY", privateKey);
    return environment;
  }

  private static void putPath(Map<String, String> environment, String name, @Nullable Path path) {
    if (path != null) {
      environment.put(name, path.toAbsolutePath().toString());
    }
  }
}
