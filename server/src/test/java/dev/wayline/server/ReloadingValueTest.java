package dev.wayline.server;

import static dev.wayline.server.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.ReloadingValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadingValueTest {
  @Test
  void failedReadIsRepeatedAndReportedOnce(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("token"), "old");
    AtomicInteger remainingFailureCount = new AtomicInteger();
    List<Exception> failures = new ArrayList<>();
    var value =
        new ReloadingValue<>(
            List.of(file),
            () -> {
              if (remainingFailureCount.getAndDecrement() > 0) {
                throw new IOException("Too many open files");
              }
              return Files.readString(file);
            },
            failures::add);

    remainingFailureCount.set(2);
    Files.writeString(file, "changed");

    waitUntil(() -> value.get().equals("changed"));
    assertThat(failures).hasSize(1);
  }
}
