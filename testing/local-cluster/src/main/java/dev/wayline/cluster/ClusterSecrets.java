package dev.wayline.cluster;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * The files of a cluster with TLS and bearer tokens. The servers and the store share one
 * self-signed certificate for the loopback address.
 */
public final class ClusterSecrets implements AutoCloseable {
  private static final String ALIAS = "wayline";

  /** PKCS #12 requires one. The directory's permissions are what protects the key. */
  private static final String KEY_STORE_PASSWORD = "wayline-local";

  private final Path directory = Files.createTempDirectory("wayline-secrets-");
  private final Path keyStoreFile = directory.resolve("keys.p12");
  private final Path certificateFile = directory.resolve("certificate.pem");
  private final Path keyFile = directory.resolve("key.pem");
  private final Path bearerTokenFile = directory.resolve("bearer-token");
  private final Path tokenFile = directory.resolve("tokens.json");
  private final Path peerSecretFile = directory.resolve("peer-secret");
  private final SSLContext clientContext;

  /** Generates new secrets, which {@link #close} deletes. */
  public ClusterSecrets() throws IOException {
    generateKeyStore();
    try {
      char[] password = KEY_STORE_PASSWORD.toCharArray();
      KeyStore keys = KeyStore.getInstance(keyStoreFile.toFile(), password);
      writePem(certificateFile, "CERTIFICATE", keys.getCertificate(ALIAS).getEncoded());
      writePem(keyFile, "PRIVATE KEY", keys.getKey(ALIAS, password).getEncoded());
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(keys);
      clientContext = SSLContext.getInstance("TLS");
      clientContext.init(null, trust.getTrustManagers(), null);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read " + keyStoreFile, e);
    }
    String token = UUID.randomUUID().toString();
    Files.writeString(bearerTokenFile, token);
    Files.writeString(
        tokenFile,
        """
        {"tokens": [{"name": "local", "token": "%s", "rights": "admin",
                     "key_prefixes": [""], "queue_prefixes": [""]}]}
        """
            .formatted(token));
    Files.writeString(peerSecretFile, UUID.randomUUID().toString());
  }

  public Path getCertificateFile() {
    return certificateFile;
  }

  public Path getBearerTokenFile() {
    return bearerTokenFile;
  }

  SSLContext getClientContext() {
    return clientContext;
  }

  List<String> getStoreFlags() {
    return List.of("--tls-cert=" + certificateFile, "--tls-key=" + keyFile, "--close-connections");
  }

  List<String> getServerFlags() {
    return List.of(
        "--tls-cert=" + certificateFile,
        "--tls-key=" + keyFile,
        "--tls-ca=" + certificateFile,
        "--token-file=" + tokenFile,
        "--peer-secret-file=" + peerSecretFile);
  }

  /** A server verifies the store with the JVM's trust store. */
  List<String> getServerJvmFlags() {
    return List.of(
        "-Djavax.net.ssl.trustStore=" + keyStoreFile,
        "-Djavax.net.ssl.trustStorePassword=" + KEY_STORE_PASSWORD);
  }

  @Override
  public void close() throws IOException {
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void generateKeyStore() throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    String flags =
        "-genkeypair -keyalg RSA -keysize 2048 -dname CN=%s -ext san=ip:%s -alias %s -storepass %s -keystore"
            .formatted(Ports.HOST, Ports.HOST, ALIAS, KEY_STORE_PASSWORD);
    builder.command().addAll(Splitter.on(' ').splitToList(flags));
    builder.command().add(keyStoreFile.toString());
    Process keytool = builder.redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
    checkState(keytool.onExit().join().exitValue() == 0, "keytool failed: %s", output);
  }

  private static void writePem(Path file, String label, byte[] content) throws IOException {
    String text = Base64.getMimeEncoder().encodeToString(content);
    Files.writeString(
        file, "-----BEGIN %s-----%n%s%n-----END %s-----%n".formatted(label, text, label));
  }
}
