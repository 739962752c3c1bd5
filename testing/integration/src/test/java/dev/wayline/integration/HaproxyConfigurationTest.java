package dev.wayline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Checks only the text of {@code deploy/haproxy.cfg}, because conda-forge has no HAProxy. */
class HaproxyConfigurationTest {
  @Test
  void usesRunningServersWhileNoneIsReady() throws IOException {
    assertThat(Files.readString(Shell.REPOSITORY.resolve("deploy/haproxy.cfg")))
        .containsSubsequence(
            "use_backend wayline-unready if { nbsrv(wayline) eq 0 }",
            "\nbackend wayline-unready",
            "option httpchk GET /healthz");
  }
}
