package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.table.RequestRecords;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge makes groups fail whose failure follow-ups go to the purged queue. */
@ParameterizedClass
@EnumSource(Layout.class)
final class PurgedGroupTest {
  private static final int PARTITION_COUNT = 8;
  private static final List<String> GROUPS =
      IntStream.range(0, PARTITION_COUNT).mapToObj(index -> "run" + index).toList();
  private static final Request.Builder PURGE =
      Request.newBuilder()
          .setPurgeQueue(PurgeQueueRequest.newBuilder().setQueue(QUEUE).setRequestId("purge"));

  private final ScriptedCluster script;
  private final GroupScript groups;
  private boolean failsForwardedPurges;

  PurgedGroupTest(Layout layout) {
    script =
        new ScriptedCluster(
            layout,
            cluster ->
                cluster.setNodeFactory(
                    (config, resources) ->
                        new WaylineNode(
                            config, resources.stream().map(this::addPurgeFailures).toList())));
    groups = new GroupScript(script);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(PARTITION_COUNT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowPurgeKeepsTheFollowUpsThatItCauses(boolean deletesQueue) {
    createGroups(QUEUE, 1);
    failsForwardedPurges = true;
    script.scheduler.scheduleMillis(3_000, () -> failsForwardedPurges = false);

    Response response =
        script.sendUnrecorded(
            deletesQueue
                ? Request.newBuilder()
                    .setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue(QUEUE))
                : PURGE.clone());

    assertThat(
            (deletesQueue ? response.getDeleteQueue() : response.getPurgeQueue()).getMessageCount())
        .isEqualTo(PARTITION_COUNT);
    assertFollowUpsOfAllGroups();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void retryAfterARestartKeepsTheFollowUps(int stageCount) {
    createGroups(QUEUE, stageCount);
    interruptPurge();
    script.scheduler.runForMillis(60_000);

    assertThat(script.sendUnrecorded(PURGE.clone()).hasPurgeQueue()).isTrue();

    assertFollowUpsOfAllGroups();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupsFailAlthoughThePurgeIsNeverRetried(boolean convertsLayout) {
    createGroups(QUEUE, 1);
    interruptPurge();
    if (convertsLayout) {
      groups.convertLayout();
    }

    script.scheduler.runForMillis(RequestRecords.RETENTION_MILLIS + 30_000);

    // Each group has either its message or its follow-up.
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(PARTITION_COUNT);
    assertThat(GROUPS).anyMatch(group -> groups.getStatus(group).getState().equals("failed"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void interruptedPurgeDelaysNoGroupWhoseFollowUpsGoToAnotherQueue(int stageCount) {
    createGroups(GroupScript.ALERTS, stageCount);
    interruptPurge();

    script.scheduler.runForMillis(30_000);

    long purgedCount = PARTITION_COUNT - script.getStatistics().getReadyCount();
    assertThat(purgedCount).isPositive();
    assertThat(GROUPS.stream().filter(group -> groups.getStatus(group).getState().equals("failed")))
        .hasSize((int) purgedCount);
  }

  /**
   * Creates a pipeline for each partition. Its first stage has a message there, and its last stage
   * is one of {@code GROUPS}, with a failure follow-up to {@code failureQueue}.
   */
  private void createGroups(String failureQueue, int stageCount) {
    for (int index = 0; index < PARTITION_COUNT; index++) {
      String group = GROUPS.get(index);
      groups.sendCall(
          CreateGroupRequest.newBuilder()
              .setGroup(group)
              .addFailureFollowUps(groups.newFollowUp(failureQueue)));
      for (int stage = 1; stage < stageCount; stage++) {
        String earlierGroup = "before-" + group;
        groups.sendCall(
            CreateGroupRequest.newBuilder()
                .setGroup(earlierGroup)
                .addFollowUps(groups.newFollowUp(GroupScript.REPORTS).setGroup(group)));
        groups.closeGroup(group);
        group = earlierGroup;
      }
      groups.sendCall(
          EnqueueRequest.newBuilder()
              .setQueue(QUEUE)
              .setPartition(index)
              .addMessages(script.createMessage("").toBuilder().setGroup(group)));
      groups.closeGroup(group);
    }
    script.cluster.restrictClientsTo(script.cluster.getScenario().getAddresses().getFirst());
  }

  /** The purge reaches every partition but the first, and its server then stops. */
  private void interruptPurge() {
    String rootName =
        ObjectNames.getRootName(
            QueueRoutes.of(
                    script.cluster.getFormat(), QueueEntry.newBuilder().setName(QUEUE).build())
                .getRoot(0));
    script.cluster.setStoreRequestFilter((_, request) -> !request.names().contains(rootName));
    assertThat(script.sendUnrecorded(PURGE.clone()).hasFailure()).isTrue();
    groups.restartServers();
    script.cluster.setStoreRequestFilter((_, _) -> true);
  }

  private void assertFollowUpsOfAllGroups() {
    script.scheduler.runForMillis(3_000);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(PARTITION_COUNT);
    assertThat(GROUPS).allMatch(group -> groups.getStatus(group).getState().equals("failed"));
  }

  private LoopResources addPurgeFailures(LoopResources resources) {
    PeerTransport transport =
        (address, request, callback) -> {
          Command command = request.getForward().getCommand();
          return failsForwardedPurges && command.hasPurge()
              ? resources.loop().schedule(500, () -> callback.onConnectionFailure(true))
              : resources.peers().call(address, request, callback);
        };
    return new LoopResources(resources.loop(), resources.store(), transport);
  }
}
