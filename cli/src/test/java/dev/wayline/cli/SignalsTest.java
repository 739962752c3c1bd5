package dev.wayline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class SignalsTest {
  @Test
  void exitDoesNotInterruptAThreadWhoseActionHasEnded() throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "--class-path",
                System.getProperty("java.class.path"),
                ExitingProgram.class.getName())
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).isEqualTo("cleanup\n");
  }

  static final class ExitingProgram {
    private ExitingProgram() {}

    static void main() {
      FutureTask<Integer> action =
          new FutureTask<>(() -> Signals.runInterruptibly(() -> 0, () -> IO.println("cleanup")));
      new Thread(action) {
        @Override
        public void interrupt() {
          IO.println("interrupt");
        }
      }.start();
    }
  }
}
