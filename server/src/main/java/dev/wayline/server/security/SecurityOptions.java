package dev.wayline.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import dev.wayline.api.ReloadingValue;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The security flags of {@code wayline server}. Secrets come only from files. */
public final class SecurityOptions {
  private static final int MIN_SECRET_LENGTH = 16;

  /** What editors add around a file's text: white space and a byte order mark. */
  private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Require one of the bearer tokens in this JSON file.")
  private @Nullable File tokenFile;

  @Option(
      names = "--peer-secret-file",
      paramLabel = "FILE",
      description = "The secret that the cluster's servers share. Required with authentication.")
  private @Nullable File peerSecretFile;

  @Option(
      names = "--tls-cert",
      paramLabel = "FILE",
      description = "Use TLS, with this PEM certificate chain.")
  private @Nullable File certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "The certificate's private key, as PKCS #8 PEM.")
  private @Nullable File keyFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      description = "The PEM certificates of the issuers of peers' and clients' certificates.")
  private @Nullable File authorityFile;

  // Without fallbackValue, picocli would negate a default of true from the environment.
  @Option(
      names = "--tls-require-client-cert",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description = "Require a client certificate that --tls-ca has issued.")
  private boolean requiresClientCertificate;

  @Option(
      names = "--tls-peer-name",
      paramLabel = "NAME",
      description = "The name in other servers' certificates. Default: their advertised host.")
  private @Nullable String peerName;

  /**
   * Reads the files.
   *
   * @throws IllegalArgumentException if a flag or a file is invalid
   */
  public SecurityConfig toConfig() {
    Authenticator authenticator = new Authenticator(loadTokens(), requiresClientCertificate);
    checkArgument(
        peerSecretFile != null || !authenticator.isEnabled(),
        "Authentication requires --peer-secret-file: without it, any client could act as a server.");
    String peerSecret = "";
    if (peerSecretFile != null) {
      peerSecret = readFile("--peer-secret-file", peerSecretFile);
      checkArgument(
          peerSecret.length() >= MIN_SECRET_LENGTH,
          "--peer-secret-file %s must have at least %s characters.",
          peerSecretFile,
          MIN_SECRET_LENGTH);
    }
    return new SecurityConfig(authenticator, SecurityConfig.derivePeerKey(peerSecret), loadTls());
  }

  private @Nullable Supplier<TokenFile> loadTokens() {
    File file = tokenFile;
    if (file == null) {
      return null;
    }
    try {
      return new ReloadingValue<>(
          List.of(file.toPath()),
          () -> parseTokens(file),
          failure ->
              LoggerFactory.getLogger(TokenFile.class)
                  .error("Keeping the previous tokens: {}", failure.getMessage()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static TokenFile parseTokens(File tokenFile) {
    String text = readFile("--token-file", tokenFile);
    try {
      return new TokenFile(text);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(
          "--token-file " + tokenFile + ": " + exception.getMessage(), exception);
    }
  }

  private @Nullable Tls loadTls() {
    if (certificateFile == null || keyFile == null) {
      checkArgument(
          certificateFile == null
              && keyFile == null
              && authorityFile == null
              && peerName == null
              && !requiresClientCertificate,
          "TLS requires both --tls-cert and --tls-key.");
      return null;
    }
    checkArgument(
        authorityFile != null || !requiresClientCertificate,
        "--tls-require-client-cert requires --tls-ca.");
    try {
      return new Tls(certificateFile, keyFile, authorityFile, requiresClientCertificate, peerName);
    } catch (IOException | IllegalArgumentException exception) {
      // These errors also name the flag.
      var _ = readFile("--tls-cert", certificateFile);
      var _ = readFile("--tls-key", keyFile);
      if (authorityFile != null) {
        var _ = readFile("--tls-ca", authorityFile);
      }
      throw new IllegalArgumentException(
          "Cannot load the TLS files: "
              + exception.getMessage()
              + ". They must be PEM, and the key must be the certificate's, as unencrypted PKCS #8 (openssl pkcs8 -topk8 -nocrypt).",
          exception);
    }
  }

  private static String readFile(String flag, File file) {
    try {
      String text = Files.readString(file.toPath());
      // UTF-16 without a byte order mark is valid UTF-8, with a NUL in each ASCII character.
      // A peer secret of random bytes may have one.
      checkArgument(
          flag.equals("--peer-secret-file") || text.indexOf('\0') < 0,
          "%s %s is not UTF-8 text.",
          flag,
          file);
      return PADDING.trimFrom(text);
    } catch (CharacterCodingException exception) {
      throw new IllegalArgumentException(flag + " " + file + " is not UTF-8 text.", exception);
    } catch (IOException exception) {
      String cause =
          switch (exception) {
            case NoSuchFileException _ -> "no such file";
            case AccessDeniedException _ -> "permission denied";
            case FileSystemException failure -> failure.getReason();
            default -> exception.getMessage();
          };
      throw new IllegalArgumentException(
          "Cannot read %s %s: %s.".formatted(flag, describeFile(file), cause), exception);
    }
  }

  /** Withholds a value that may be the secret itself, passed instead of its file. */
  private static String describeFile(File file) {
    Path path = file.toPath();
    while (path.getNameCount() > 1) {
      path = requireNonNull(path.getParent());
    }
    return Files.exists(path) || file.getName().matches("[^\\s\"]+\\.[a-z]{3,4}")
        ? file.toString()
        : "(not shown, because it may be a secret)";
  }
}
