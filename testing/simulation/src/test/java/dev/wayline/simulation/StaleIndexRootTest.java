package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An index root that was loaded from a stale read does not stay in use. */
final class StaleIndexRootTest {
  private static final int LAG_MILLIS = 30_000;

  private final ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
  private final ScriptedKeys keys = new ScriptedKeys(scripted);

  StaleIndexRootTest() {
    scripted.cluster.getStore().setFaults(Faults.NONE.withHistory(2 * LAG_MILLIS));
  }

  @Test
  void listingRecoversFromAVersionWhoseSegmentsAreDeleted() {
    createKeys("a", 600);
    scripted.scheduler.runForMillis(LAG_MILLIS);
    createKeys("b", 1_800);
    scripted.scheduler.runForMillis(LAG_MILLIS / 2);

    restartWithStaleIndexRoots();

    assertThat(scripted.measureMillisUntil(this::tryListKeys)).isLessThan(30_000);
    assertThat(keys.listKeys()).hasSize(2_400);
  }

  @Test
  void expiryPassFindsTheNamesThatTheStaleVersionLacks() {
    keys.putPolicy("k", 0, 20_000);
    scripted.scheduler.runForMillis(2 * LAG_MILLIS);
    keys.writeState("k", 100);

    restartWithStaleIndexRoots();

    scripted.scheduler.runForMillis(90_000);
    assertThat(keys.hasState("k")).isFalse();
  }

  private void createKeys(String prefix, int count) {
    List<String> names =
        IntStream.range(0, count).mapToObj(index -> prefix + index + "x".repeat(900)).toList();
    scripted.acquireKeys(names);
  }

  private boolean tryListKeys() {
    ClientCall listing = scripted.clients.createCall(ListKeysRequest.newBuilder());
    return listing.withRetries(false).awaitResponse().hasListKeys();
  }

  /** The first expiry pass, which any retention causes, loads each index root without a commit. */
  private void restartWithStaleIndexRoots() {
    keys.putPolicy("unused", 0, 20_000);
    scripted.cluster.setStoreRequestFilter(
        (_, request) -> {
          Faults faults = Faults.NONE.withHistory(2 * LAG_MILLIS);
          boolean isStale = !request.isWrite() && request.names().getFirst().contains("/index/");
          scripted
              .cluster
              .getStore()
              .setFaults(isStale ? faults.withFixedReadLag(LAG_MILLIS) : faults);
          return true;
        });
    keys.restartServers();
    scripted.scheduler.runForMillis(6_000);
    scripted.cluster.setStoreRequestFilter((_, _) -> true);
    scripted.cluster.getStore().setFaults(Faults.NONE);
  }
}
