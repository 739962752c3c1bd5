package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ReleaseRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.UpdateQueueSettingsRequest;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Tasks whose keys' roots have uncorrectable damage wait as blocked, and delay no other task. */
final class CorruptedKeyTaskTest {
  private static final String QUEUE = "jobs";

  private ScriptedCluster script;
  private OperatorScript operator;

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void intactTasksRunAndDamagedOnesFollowAfterARepair(Layout layout, boolean isOrdered) {
    List<String> damagedKeys = startWithDamagedKeys(layout, 40);
    List<String> damagedRoots = damagedKeys.stream().map(this::getRootName).distinct().toList();
    var update = UpdateQueueSettingsRequest.newBuilder().setQueue(QUEUE);
    update.getSettingsBuilder().setOrderedByKey(isOrdered);
    operator.sendCall(update);
    List<String> intactKeys = selectKeys("intact", 20, root -> !damagedRoots.contains(root));
    damagedKeys.forEach(key -> operator.enqueueTask(QUEUE, key, ""));
    intactKeys.forEach(key -> operator.enqueueTask(QUEUE, key, ""));

    LimitedQueues workers = new LimitedQueues(script.simulation);
    workers.startWorkers(QUEUE, 1, 1, () -> 10);
    script.scheduler.runForMillis(60_000);

    assertThat(workers.countMessages(QUEUE)).isEqualTo(intactKeys.size());
    assertThat(listBlockedIds()).hasSameSizeAs(damagedKeys);

    damagedRoots.forEach(script.cluster.getStore()::repairObject);
    script.scheduler.runForMillis(30_000);

    assertThat(workers.countMessages(QUEUE)).isEqualTo(intactKeys.size() + damagedKeys.size());
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void onlyTaskIsReportedAndCanBeDeletedAfterARestart(Layout layout) {
    String key = startWithDamagedKeys(layout, 1).getFirst();
    operator.enqueueTask(QUEUE, key, "");

    Response response = operator.sendUnchecked(ScriptedCluster.newDequeue(QUEUE));
    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
    assertThat(response.getFailure().getMessage()).contains(getRootName(key));
    restartServers(() -> {});

    List<String> ids = listBlockedIds();
    assertThat(ids).hasSize(1);
    operator.sendCall(DeleteMessagesRequest.newBuilder().setQueue(QUEUE).addAllMessageIds(ids));
    assertThat(listBlockedIds()).isEmpty();
  }

  private List<String> startWithDamagedKeys(Layout layout, int keyCount) {
    script = new ScriptedCluster(layout, 1, _ -> {});
    operator = new OperatorScript(script);
    FaultInjector.expectCorruptionReports(script.scheduler);
    String queueRoot = operator.getPartitionName(QUEUE, 0);
    List<String> keys = selectKeys("damaged", keyCount, root -> !root.equals(queueRoot));
    for (String key : keys) {
      var grant = operator.sendCall(AcquireRequest.newBuilder().setKey(key)).getAcquire();
      operator.sendCall(ReleaseRequest.newBuilder().setKey(key).setToken(grant.getToken()));
    }
    restartServers(() -> keys.stream().map(this::getRootName).distinct().forEach(this::damageRoot));
    return keys;
  }

  /** Damages two bytes, because servers correct one. */
  private void damageRoot(String name) {
    script.cluster.getStore().corruptObject(name, 20);
    script.cluster.getStore().corruptObject(name, 22);
  }

  private void restartServers(Runnable whileStopped) {
    script.scheduler.runForMillis(5_000);
    script.cluster.killAllServers();
    whileStopped.run();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
  }

  private List<String> selectKeys(String prefix, int count, Predicate<String> acceptsRoot) {
    List<String> keys =
        IntStream.range(0, 1000)
            .mapToObj(index -> prefix + index)
            .filter(key -> acceptsRoot.test(getRootName(key)))
            .limit(count)
            .toList();
    assertThat(keys).hasSize(count);
    return keys;
  }

  private String getRootName(String key) {
    return ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), key));
  }

  private List<String> listBlockedIds() {
    return operator
        .sendCall(ListMessagesRequest.newBuilder().setQueue(QUEUE).setState("blocked"))
        .getListMessages()
        .getMessagesList()
        .stream()
        .map(message -> message.getMessageId())
        .toList();
  }
}
