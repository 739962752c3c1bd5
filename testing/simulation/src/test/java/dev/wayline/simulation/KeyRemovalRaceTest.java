package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In {@code objects}, a key and its name are in different roots, whose messages can overtake. */
final class KeyRemovalRaceTest {
  private final ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
  private final ScriptedKeys keys = new ScriptedKeys(scripted);
  private final Cluster cluster = scripted.cluster;

  /** The acquisitions are closer together than a write, so some share the time of a removal. */
  @Test
  void keyThatIsAcquiredDuringItsRemovalStaysListed() {
    List<String> names = IntStream.range(100, 400).mapToObj(index -> "k" + index).toList();
    names.forEach(name -> keys.writeState(name, 100));
    keys.putPolicy("k", 0, 5_000);
    cluster.setWriteDelayMillis(400);
    cluster.getNetwork().setFaults(0, /* delayFraction= */ 0.2, 0);

    for (String name : names) {
      var acquire =
          AcquireRequest.newBuilder().setKey(name).setTtlMs(ScriptedCluster.LONG_TTL_MILLIS);
      scripted.clients.createCall(acquire).start(_ -> {});
      scripted.scheduler.runForMillis(150);
    }
    cluster.setWriteDelayMillis(0);
    cluster.getNetwork().setFaults(0, 0, 0);
    scripted.scheduler.runForMillis(60_000);

    assertThat(keys.listKeys()).isEqualTo(names).anyMatch(name -> !keys.hasState(name));
  }
}
