package dev.wayline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class BenchCommandTest {
  @ParameterizedTest
  @CsvSource({
    "--scale=0, --scale is 0.0",
    "--servers=-1, --servers is -1",
    "--overload-duration=1, --overload-duration is 1",
    "--find-max --overload=0.5, --overload has 0.5",
    "--duration=0, duration_seconds is 0",
    "--generator-index=1, --generator-addresses has 0 entries",
    "--endpoints=no-port, is not host:port",
    "--endpoints=no-port --layout=packed, excludes [--layout]"
  })
  void refusesInvalidFlags(String flags, String expectedMessage) {
    StringWriter errors = new StringWriter();
    int status =
        new CommandLine(new BenchCommand())
            .setErr(new PrintWriter(errors))
            .execute(("--workload=../../workloads/smoke.json " + flags).split(" "));
    assertThat(errors.toString()).contains(expectedMessage);
    assertThat(status).isEqualTo(2);
  }
}
