package dev.wayline.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import dev.wayline.server.security.Principal;
import dev.wayline.server.security.Rights;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.SecurityOptions;
import dev.wayline.server.security.TokenFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ServerCommandTest {
  private static final String SECRET = "s3cr3t-0123456789";

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "--listen=0.0.0.0:7400 --advertise=127.0.0.1:7400, no authentication is configured",
    "--listen=0.0.0.0:7400 --allow-unauthenticated, Set --advertise",
    "--listen=7400, --listen must be HOST:PORT",
    "--seeds=127.0.0.1, --seeds must be HOST:PORT",
    "--log-format=json --log-level=debug --layout=packed --threads=0, --threads must be positive",
    "--warm-up-timeout=-PT1S, --warm-up-timeout must not be negative",
    "--tls-require-client-cert, requires --peer-secret-file",
    "--tls-ca=ca.pem, both --tls-cert and --tls-key",
    "--tls-cert=missing.pem --tls-key=missing.pem, Cannot read --tls-cert missing.pem: no such file",
    "--token-file=/dev/missing/tokens, Cannot read --token-file /dev/missing/tokens: no such file",
    "--peer-secret-file=/dev, Cannot read --peer-secret-file /dev: Is a directory",
    "--peer-secret-file=" + SECRET + ", Cannot read --peer-secret-file"
  })
  @Timeout(TestServer.TIMEOUT_SECONDS)
  void refusesInvalidFlags(String flags, String expectedMessage) throws IOException {
    StringWriter errors = new StringWriter();
    // A store that never answers: a command that wrongly accepts its flags never starts to listen.
    try (ServerSocket store = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      String arguments =
          flags + " --store=s3://bucket --store-endpoint=http://127.0.0.1:" + store.getLocalPort();
      int exitCode =
          new CommandLine(new ServerCommand())
              .setErr(new PrintWriter(errors))
              .execute(arguments.split(" ", -1));
      assertThat(exitCode).isEqualTo(2);
    }
    assertThat(errors.toString().lines().findFirst().orElseThrow()).contains(expectedMessage);
    assertThat(errors.toString()).doesNotContain(SECRET);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SECRET                                                      | at least one entry
          {"SECRET": }                                                | invalid JSON at line 1
          {"tokens": [{"SECRET": "admin"}]}                           | no fields other than
          {"tokens": [{"token": "SECRET é"}]}                         | visible ASCII
          {"tokens": [{"token": "SECRET", "rights": "SECRET"}]}       | read, write or admin
          {"tokens": [{ENTRY, "key_prefixes": "SECRET"}]}             | must be an array
          {"tokens": [{ENTRY}, {ENTRY}]}                              | tokens[1]: token equals
          """)
  void tokenFileErrorNamesTheCauseAndNoSecret(String template, String expectedMessage) {
    String text =
        template
            .replace("ENTRY", "\"name\": \"a\", \"token\": \"SECRET\", \"rights\": \"read\"")
            .replace("SECRET", SECRET);
    Throwable error = catchThrowable(() -> new TokenFile(text));
    assertThat(error).hasMessageContaining(expectedMessage);
    assertThat(Throwables.getStackTraceAsString(error)).doesNotContain(SECRET);
  }

  @ParameterizedTest
  @CsvSource({
    "UTF-16,--token-file",
    "UTF-16LE,--token-file",
    "UTF-16,--tls-cert",
    "UTF-16LE,--tls-cert"
  })
  void errorNamesAFileInAnotherEncoding(Charset charset, String flag) throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "text\r\n", charset);
    SecurityOptions options =
        CommandLine.populateCommand(new SecurityOptions(), flag + "=" + file, "--tls-key=" + file);

    assertThat(catchThrowable(options::toConfig))
        .hasMessage(flag + " " + file + " is not UTF-8 text.");
  }

  @Test
  void filesMayHaveAByteOrderMarkAndCrlf() throws Exception {
    String tokens =
        "{\"tokens\": [\r\n{\"name\": \"a\", \"token\": \""
            + SECRET
            + "\", \"rights\": \"read\"}]}";
    SecurityConfig security =
        CommandLine.populateCommand(
                new SecurityOptions(),
                "--token-file="
                    + Files.writeString(directory.resolve("tokens"), "\uFEFF" + tokens + "\r\n"),
                "--peer-secret-file="
                    + Files.writeString(directory.resolve("secret"), "\uFEFF" + SECRET + "\r\n"))
            .toConfig();
    assertThat(security.peerKey()).isEqualTo(SecurityConfig.derivePeerKey(SECRET));
    assertThat(security.authenticator().authenticateCaller("bearer " + SECRET, false))
        .isEqualTo(new Principal("a", Rights.READ, List.of(), List.of()));
  }
}
