package dev.wayline.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.slf4j.event.KeyValuePair;

class JsonLogEncoderTest {
  @Test
  void writesOneLineWithTopLevelFields() {
    LoggingEvent event =
        new LoggingEvent(
            "",
            new LoggerContext().getLogger("test"),
            Level.WARN,
            "key {}",
            new IOException("cause"),
            new Object[] {"a\nb"});
    event.addKeyValuePair(new KeyValuePair("peer", "127.0.0.1:1"));
    String line = new String(new JsonLogEncoder().encode(event), UTF_8);
    assertThat(line)
        .hasLineCount(1)
        .endsWith("}\n")
        .contains(
            "\"message\":\"key a\\nb\",\"peer\":\"127.0.0.1:1\",\"exception\":\"java.io.IOException: cause");
  }
}
