package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class PipeReadersTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "true, exec <&-, true",
    "true, exec </dev/null, false",
    "mkfifo fifo; exec 6<>fifo 5<fifo 6<&-; rm fifo, exec </dev/null 5<&-, true"
  })
  void remembersAReaderThatHasClosedItsPipe(String open, String close, boolean isExpected)
      throws Exception {
    String script = "%s; echo; read; %s; echo; exec sleep 600".formatted(open, close);
    Process process =
        new ProcessBuilder("bash", "-c", script).directory(directory.toFile()).start();
    int processId = Math.toIntExact(process.pid());
    PipeReaders readers = new PipeReaders();
    try (BufferedReader output = process.inputReader()) {
      assertThat(output.readLine()).isEmpty();
      readers.recordReaders(List.of(processId));
      process.getOutputStream().close();
      assertThat(output.readLine()).isEmpty();

      assertThat(PipeReaders.isReader(processId)).isFalse();
      assertThat(readers.hasClosedPipe(processId)).isEqualTo(isExpected);
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
