package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class InspectCommandTest {
  @Test
  void refusesAnEmptyObjectName() {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    String[] arguments = {
      "inspect",
      "object",
      "--store=s3://wayline/local",
      "--store-endpoint=http://127.0.0.1:23650",
      ""
    };

    assertThat(Main.runCommand(writer, writer, arguments)).isEqualTo(2);
    assertThat(output.toString()).isEqualToIgnoringNewLines("wayline: NAME is empty");
  }
}
