package dev.wayline.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.store.FakeStore.Defect;
import dev.wayline.store.FakeStore.Version;
import dev.wayline.store.ProbeResult.Safe;
import dev.wayline.store.ProbeResult.Unreachable;
import dev.wayline.store.ProbeResult.Unsafe;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(600)
final class StoreProbeTest {
  @Test
  void acceptsACorrectStoreUnderFaults() throws Exception {
    List<StoreProbe> probes = new ArrayList<>();
    for (int seed = 0; seed < 100; seed++) {
      FakeStore store = new FakeStore(Defect.NONE, seed);
      store.unknownFraction = 0.2;
      store.throttledFraction = seed % 3 * 0.25;
      store.reportsConflicts = seed % 2 == 0;
      probes.add(StoreProbe.start(store, Runnable::run));
    }
    for (int seed = 0; seed < probes.size(); seed++) {
      assertThat(probes.get(seed).awaitResult()).as("seed %d", seed).isEqualTo(new Safe(false));
    }
  }

  @Test
  void acceptsAStoreBehindAGatewayThatRepeatsWrites() throws Exception {
    FakeStore store = new FakeStore(Defect.NONE, 0);
    store.repeatedFraction = 0.3;

    assertThat(runProbe(store)).isEqualTo(new Safe(false));
  }

  @Test
  void acceptsAStoreThatAnswersEveryCollisionWith409() throws Exception {
    FakeStore store = new FakeStore(Defect.NONE, 0);
    store.reportsConflicts = true;

    assertThat(runProbe(store)).isEqualTo(new Safe(false));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void rejectsEachDefectAndCleansUp(Defect defect) throws Exception {
    FakeStore store = new FakeStore(defect, 0);

    assertThat(StoreProbe.start(store, Runnable::run).awaitResult()).isInstanceOf(Unsafe.class);
    assertThat(store.objects).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void unknownOutcomesDoNotHideADefect(Defect defect) throws Exception {
    FakeStore store = new FakeStore(defect, 0);
    store.unknownFraction = 0.2;

    assertThat(runProbe(store)).isInstanceOf(Unsafe.class);
  }

  @Test
  void storeThatOnlyFailsIsUnreachable() throws Exception {
    FakeStore store = new FakeStore(Defect.NONE, 0);
    store.throttledFraction = 1;

    assertThat(runProbe(store)).isEqualTo(new Unreachable("HTTP 503 SlowDown"));
  }

  @Test
  void deletesOldOrphansButNotTheObjectsOfARunningProbe() throws Exception {
    FakeStore store = new FakeStore(Defect.NONE, 0);
    store.objects.put("3/probe/orphan", new Version("1", 0));
    store.objects.put("3/probe/running", new Version("2", FakeStore.NOW_MILLIS - 60_000));
    store.objects.put("3/key/old", new Version("3", 0));

    assertThat(runProbe(store)).isEqualTo(new Safe(false));
    assertThat(store.objects).containsOnlyKeys("3/probe/running", "3/key/old");
  }

  private static ProbeResult runProbe(FakeStore store) throws InterruptedException {
    StoreProbe probe = StoreProbe.start(store, Runnable::run);
    probe.awaitCleanup();
    return probe.awaitResult();
  }
}
