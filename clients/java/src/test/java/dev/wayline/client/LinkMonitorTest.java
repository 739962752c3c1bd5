package dev.wayline.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LinkMonitorTest {
  @Test
  void probesBackOffWhileEveryCallIsSlow() {
    LinkMonitor link = new LinkMonitor();
    int probeCount = 0;
    for (int tick = 0; tick < 35_000 / Dispatcher.TICK_MILLIS; tick++) {
      for (int index = 0; index < 10; index++) {
        link.recordAttempt(System.nanoTime() - SECONDS.toNanos(1));
      }
      probeCount += link.runTick(List.of(link)) ? 1 : 0;
    }

    assertThat(probeCount).isEqualTo(5);
  }

  @Test
  void onlyASingleOutlierIsAvoided() {
    assertThat(judgeLinks(1, 2, 250)).containsExactly(false, false, true);
    assertThat(judgeLinks(20, 300, 450, 700)).containsOnly(false);
  }

  private static List<Boolean> judgeLinks(int... roundTripMillis) {
    List<LinkMonitor> links = new ArrayList<>();
    for (int millis : roundTripMillis) {
      LinkMonitor link = new LinkMonitor();
      Response response = Response.getDefaultInstance();
      for (int index = 0; index < 2; index++) {
        link.recordProbe(
            new Reply(response, "", System.nanoTime() - MILLISECONDS.toNanos(millis), 0, 1));
      }
      links.add(link);
    }
    links.forEach(link -> link.runTick(links));
    return links.stream().map(link -> link.isSlow).toList();
  }
}
