package dev.wayline.simulation;

import com.google.protobuf.ByteString;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Servers start after a recovery, while only the reads of the format and the alarm are stale. The
 * steps of {@link RecoveryRun} throw if a token repeats or an earlier holder is accepted.
 */
final class StaleFormatAfterRecoveryTest {
  private final Simulation simulation = Simulations.createSimulation(1);
  private final Cluster cluster = simulation.cluster;
  private final Map<String, ObjectStore.GetResult> staleResultsByName = new HashMap<>();

  @Test
  void startingServerRepeatsNoToken() {
    RecoveryRun run = new RecoveryRun(simulation);
    run.restoreOldDisk();
    recordStaleResults();
    run.recoverBucket(RollbackRun.HEALTHY);
    cluster.setNodeFactory(
        (config, resources) ->
            new WaylineNode(config, resources.stream().map(this::addStaleReads).toList()));

    run.verifyNewTokens();

    staleResultsByName.clear();
    run.verifyRestoredLeaseIsFenced();
  }

  private void recordStaleResults() {
    LoopResources operator = cluster.createOperatorResources();
    for (String name : List.of(ObjectNames.FORMAT, ObjectNames.ALARM)) {
      Consumer<ObjectStore.GetResult> onResult = result -> staleResultsByName.put(name, result);
      operator.loop().execute(() -> operator.store().get(name, null, onResult));
    }
    simulation.scheduler.runForMillis(5_000);
  }

  private LoopResources addStaleReads(LoopResources resources) {
    ObjectStore store = resources.store();
    ObjectStore staleStore =
        new ObjectStore() {
          @Override
          public void get(String name, @Nullable Range range, Consumer<GetResult> callback) {
            store.get(
                name,
                range,
                result -> callback.accept(staleResultsByName.getOrDefault(name, result)));
          }

          @Override
          public void put(
              String name,
              ByteString body,
              Precondition precondition,
              Consumer<PutResult> callback) {
            store.put(name, body, precondition, callback);
          }

          @Override
          public void delete(List<String> names, Consumer<DeleteResult> callback) {
            store.delete(names, callback);
          }

          @Override
          public void list(
              String prefix, @Nullable String pageToken, Consumer<ListResult> callback) {
            store.list(prefix, pageToken, callback);
          }

          @Override
          public long getMinRestartMillis() {
            return store.getMinRestartMillis();
          }
        };
    return new LoopResources(resources.loop(), staleStore, resources.peers());
  }
}
