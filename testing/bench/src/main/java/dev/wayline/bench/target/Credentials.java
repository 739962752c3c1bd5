package dev.wayline.bench.target;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.client.ClientOptions;
import dev.wayline.cluster.ClusterSecrets;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How clients authenticate. The flags and variables are those of the other commands. */
public final class Credentials {
  private static final String TOKEN_VARIABLE = "WAYLINE_BEARER_TOKEN";

  @Option(
      names = "--bearer-token-file",
      paramLabel = "FILE",
      defaultValue = "${env:WAYLINE_BEARER_TOKEN_FILE}",
      description = "For --endpoints. Default: the token in " + TOKEN_VARIABLE + ".")
  private @Nullable Path bearerTokenFile;

  @Option(names = "--tls", description = "TLS to --endpoints. Implied by the --tls-* flags.")
  private boolean requiresTls;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      defaultValue = "${env:WAYLINE_TLS_CA}",
      description = "The PEM certificates with which to verify --endpoints.")
  private @Nullable Path authorityFile;

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      defaultValue = "${env:WAYLINE_TLS_CERT}",
      description = "A PEM certificate chain, for mutual TLS.")
  private @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      defaultValue = "${env:WAYLINE_TLS_KEY}",
      description = "The PKCS #8 key of --tls-cert.")
  private @Nullable Path keyFile;

  private final Map<String, String> environment;

  public Credentials(Map<String, String> environment) {
    this.environment = environment;
  }

  /** Ignores the environment, whose credentials belong to another cluster. */
  static Credentials createLocal(@Nullable ClusterSecrets secrets) {
    Credentials credentials = new Credentials(Map.of());
    if (secrets != null) {
      credentials.bearerTokenFile = secrets.getBearerTokenFile();
      credentials.authorityFile = secrets.getCertificateFile();
    }
    return credentials;
  }

  public ClientOptions.Builder createClientOptions(List<String> endpoints) {
    ClientOptions.Builder options = ClientOptions.newBuilder(endpoints);
    readBearerToken().ifPresent(options::setBearerToken);
    try {
      if (authorityFile != null) {
        options.setTrustedCertificates(authorityFile);
      }
      if (certificateFile != null && keyFile != null) {
        options.setClientCertificate(certificateFile, keyFile);
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read a TLS file: " + e, e);
    }
    return usesTls() ? options.enableTls() : options;
  }

  public Optional<String> readBearerToken() {
    try {
      String token =
          bearerTokenFile == null
              ? environment.getOrDefault(TOKEN_VARIABLE, "")
              : Files.readString(bearerTokenFile);
      return Optional.of(token.replace("\uFEFF", "").strip()).filter(text -> !text.isEmpty());
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read --bearer-token-file: " + e, e);
    }
  }

  /** Returns the context for HTTP connections, or nothing for plain text. */
  public Optional<SslContext> createTlsContext(SslProvider provider) {
    if (!usesTls()) {
      return Optional.empty();
    }
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(provider);
    if (authorityFile != null) {
      builder.trustManager(authorityFile.toFile());
    }
    if (certificateFile != null && keyFile != null) {
      builder.keyManager(certificateFile.toFile(), keyFile.toFile());
    }
    try {
      SslContext context = builder.endpointIdentificationAlgorithm("HTTPS").build();
      // The sockets stand for separate processes, which cannot resume each other's sessions.
      if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
        sessions.setSessionCacheEnabled(false);
      }
      return Optional.of(context);
    } catch (SSLException e) {
      throw new IllegalArgumentException("The TLS files are invalid: " + e.getMessage(), e);
    }
  }

  /** Replaces the credentials in the {@code variables} of another generator process with these. */
  public void exportVariables(Map<String, String> variables) {
    variables.keySet().removeIf(name -> name.matches("WAYLINE_(BEARER_TOKEN|TLS).*"));
    readBearerToken().ifPresent(token -> variables.put(TOKEN_VARIABLE, token));
    variables.put("WAYLINE_TLS", Boolean.toString(usesTls()));
    variables.compute("WAYLINE_TLS_CA", (_, _) -> Objects.toString(authorityFile, null));
    variables.compute("WAYLINE_TLS_CERT", (_, _) -> Objects.toString(certificateFile, null));
    variables.compute("WAYLINE_TLS_KEY", (_, _) -> Objects.toString(keyFile, null));
  }

  boolean usesTls() {
    checkArgument(
        (certificateFile == null) == (keyFile == null), "--tls-cert and --tls-key need each other");
    return requiresTls
        || authorityFile != null
        || certificateFile != null
        || !environment.getOrDefault("WAYLINE_TLS", "").matches("(?i)|false|0");
  }
}
