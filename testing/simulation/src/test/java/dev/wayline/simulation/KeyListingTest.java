package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.GetLeaseRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.simulator.model.Faults;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A listing has every acknowledged key, and costs the cycles of new keys almost nothing. */
final class KeyListingTest {
  private static final List<String> OLD_KEYS =
      Stream.concat(Stream.of("MARKER"), IntStream.range(0, 120).mapToObj("held/%04d"::formatted))
          .toList();

  @ParameterizedTest
  @EnumSource
  void crashLosesNoNameAlthoughTheStoreCannotList(Layout layout) {
    ScriptedCluster scripted = new ScriptedCluster(layout);
    ScriptedKeys keys = new ScriptedKeys(scripted);
    scripted.cluster.getStore().setFaults(Faults.NONE.withListingsDisabled(true));
    List<String> expected = new ArrayList<>(createNames("lease/", 150));
    scripted.acquireKeys(expected);
    expected.addAll(deliverTasks(scripted, "task/", 30));
    keys.restartServers();

    keys.awaitSuccess(GetLeaseRequest.newBuilder().setKey("only-read"));
    assertThat(keys.hasState("only-read")).isFalse();
    scripted.enqueueMessage("only-enqueued");
    assertThat(keys.listKeys()).isEqualTo(expected);
  }

  @Test
  void tasksOfNewKeysDoNotWaitForTheIndex() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    List<String> expected = new ArrayList<>(deliverTasks(scripted, "first/", 10));
    scripted.cluster.setStoreRequestFilter(
        (_, request) -> !request.names().getFirst().contains("/index/"));

    expected.addAll(deliverTasks(scripted, "second/", 30));

    assertThat(scripted.listFailures()).isEmpty();
    scripted.cluster.setStoreRequestFilter((_, _) -> true);
    assertThat(new ScriptedKeys(scripted).listKeys()).isEqualTo(expected);
  }

  @Test
  void firstAcquisitionWritesItsKeyAndTheIndexInParallel() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    scripted.acquireKeys(createNames("warm/", 30));
    scripted.cluster.setWriteDelayMillis(400);

    long startMillis = scripted.scheduler.getMillis();
    new ScriptedKeys(scripted).acquireKey("new");

    assertThat(scripted.scheduler.getMillis() - startMillis).isBetween(400L, 800L);
  }

  @Test
  void oneUnwritableIndexRootBlocksNoKey() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    scripted.cluster.setStoreRequestFilter(
        (_, request) -> !request.names().getFirst().endsWith("/index/0"));
    scripted.acquireKeys(createNames("key/", 30));
    assertThat(scripted.listFailures()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void scanFindsTheKeysFromBeforeTheMigration(Layout layout) {
    ScriptedCluster scripted = new OldBucket("keys-level1", layout).openBucket();
    ScriptedKeys keys = new ScriptedKeys(scripted);
    List<String> expected = new ArrayList<>(OLD_KEYS);
    expected.add("written");
    keys.writeState(expected.getLast(), 100);
    scripted.scheduler.runForMillis(150_000);

    assertThat(keys.awaitSuccess(ListKeysRequest.newBuilder()).getListKeys().getIncomplete())
        .isFalse();
    assertThat(keys.listKeys()).isEqualTo(expected);
  }

  @Test
  void scanIsIncompleteWhileTheStoresListingLags() {
    ScriptedCluster scripted =
        new OldBucket("keys-level1", Layout.OBJECTS)
            .openBucket(old -> old.cluster.getStore().setFaults(Faults.NONE.withListLag(400_000)));
    scripted.scheduler.runForMillis(160_000);
    scripted.cluster.getStore().setFaults(Faults.NONE);

    assertCompletesLater(scripted, OLD_KEYS);
  }

  @Test
  void scanIsIncompleteWhileAKeysRootIsDamaged() {
    OldBucket bucket = new OldBucket("keys-level1", Layout.OBJECTS);
    String rootName =
        ObjectNames.getRootName(RootId.forKey(bucket.getFormat(), OLD_KEYS.getFirst()));
    ScriptedCluster scripted =
        bucket.openBucket(
            old -> {
              FaultInjector.expectCorruptionReports(old.scheduler);
              old.cluster.getStore().corruptObject(rootName, 20);
              old.cluster.getStore().corruptObject(rootName, 21);
            });
    scripted.scheduler.runForMillis(160_000);
    assertThat(new ScriptedKeys(scripted).listKeys())
        .isEqualTo(OLD_KEYS.subList(1, OLD_KEYS.size()));
    scripted.cluster.getStore().repairObject(rootName);

    assertCompletesLater(scripted, OLD_KEYS);
  }

  private static void assertCompletesLater(ScriptedCluster scripted, List<String> expected) {
    ScriptedKeys keys = new ScriptedKeys(scripted);
    assertThat(keys.awaitSuccess(ListKeysRequest.newBuilder()).getListKeys().getIncomplete())
        .isTrue();
    scripted.scheduler.runForMillis(700_000);
    assertThat(keys.awaitSuccess(ListKeysRequest.newBuilder()).getListKeys().getIncomplete())
        .isFalse();
    assertThat(keys.listKeys()).isEqualTo(expected);
  }

  private static List<String> deliverTasks(ScriptedCluster scripted, String prefix, int count) {
    List<String> names = createNames(prefix, count);
    scripted.enqueueMessages(names);
    names.forEach(
        _ ->
            assertThat(scripted.dequeueMessages(ScriptedCluster.newDequeue(ScriptedCluster.QUEUE)))
                .hasSize(1));
    return names;
  }

  private static List<String> createNames(String prefix, int count) {
    return IntStream.range(100, 100 + count).mapToObj(number -> prefix + number).toList();
  }
}
