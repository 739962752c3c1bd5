package dev.wayline.simulation;

import static dev.wayline.simulation.OperatorScript.ALERTS;
import static dev.wayline.simulation.OperatorScript.REPORTS;
import static dev.wayline.simulation.OperatorScript.createFollowUp;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.DeleteMessagesRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GetQueueRequest;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.LimitNames;
import dev.wayline.api.v1.ListKeyPoliciesRequest;
import dev.wayline.api.v1.ListLimitsRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListSchedulesRequest;
import dev.wayline.api.v1.ListStateVersionsRequest;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PauseQueueRequest;
import dev.wayline.api.v1.PutKeyPolicyRequest;
import dev.wayline.api.v1.PutLimitRequest;
import dev.wayline.api.v1.PutScheduleRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResumeQueueRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs of a pipeline that uses every stored feature, and the record by which their ends are judged.
 * A run has two groups. Each task of the first passes from {@code extract} through {@code load} to
 * {@code archive}, and the first group's end adds a task to the second, which sends the report.
 */
final class AuditedPipeline {
  private static final String EXTRACT = "extract";
  private static final String LOAD = "load";
  private static final String ARCHIVE = "archive";
  private static final String PUBLISH = "publish";
  private static final String PAUSED = "paused";
  private static final ImmutableList<String> WORK_QUEUES =
      ImmutableList.of(EXTRACT, LOAD, ARCHIVE, PUBLISH);
  private static final int TASK_COUNT = 6;
  private static final int VISIBILITY_MILLIS = 20_000;
  private static final int MAX_DRAIN_ROUND_COUNT = 12;
  private static final ByteString LARGE_STATE = ByteString.copyFromUtf8("state".repeat(40_000));

  private final OperatorScript operator;
  private final RandomSource random;
  private final List<Run> runs = new ArrayList<>();

  /** Each element is a queue and the name of a message that a completion there has confirmed. */
  private final Multiset<String> completions = HashMultiset.create();

  private final Map<String, ByteString> progressByTask = new HashMap<>();
  private List<Message> expectedResources = List.of();
  private boolean hasLoss;

  private static final class Run {
    final String name;
    boolean hasLoss;
    boolean wasRecovered;

    /** It had work left at a recovery. */
    boolean mustFail;

    Run(String name) {
      this.name = name;
    }

    String getSecondGroup() {
      return name + "-publish";
    }
  }

  AuditedPipeline(OperatorScript operator, RandomSource random) {
    this.operator = operator;
    this.random = random;
  }

  void createResources() {
    configureLimit();
    configureQueue(EXTRACT, QueueSettings.newBuilder().setPartitions(6));
    configureQueue(PUBLISH, QueueSettings.newBuilder().setOrderedByKey(true));
    operator.sendCall(
        PutScheduleRequest.newBuilder()
            .setSchedule("yearly")
            .setCron("0 0 1 7 *")
            .setTimeZone("UTC")
            .setQueue(PAUSED)
            .setKey("yearly"));
    operator.sendCall(PutKeyPolicyRequest.newBuilder().setPrefix("large").setHistoryCount(2));
    configureQueue(PAUSED, QueueSettings.newBuilder().setMaxAttempts(1));
    operator.enqueueTask(PAUSED, "dead", "");
    String receipt = operator.dequeueMessages(PAUSED, 1).getFirst().getReceipt();
    operator.sendCall(NackRequest.newBuilder().setQueue(PAUSED).addReceipts(receipt));
    operator.sendCall(
        EnqueueRequest.newBuilder()
            .setQueue(PAUSED)
            .addMessages(NewMessage.newBuilder().setDelayMs(86_400_000).setUniqueId("once")));
    operator.sendCall(PauseQueueRequest.newBuilder().setQueue(PAUSED).setReason("maintenance"));
    for (int version = 0; version < 2; version++) {
      var put = PutStateRequest.newBuilder().setKey("large").setToken(acquireKey("large"));
      operator.sendCall(put.setData(LARGE_STATE).setRelease(true));
    }
    expectedResources = readResources();
  }

  void recordRecovery() {
    for (Run run : runs) {
      run.wasRecovered = true;
      run.mustFail |= !completions.contains(PUBLISH + " " + run.name);
    }
  }

  void recordLoss() {
    FaultInjector.expectCorruptionReports(operator.script.scheduler);
    hasLoss = true;
    runs.forEach(run -> run.hasLoss = true);
  }

  /** Starts a run, and leaves tasks queued, in flight, with progress, and in transit. */
  void runSomeWork() {
    replaceLostLimit();
    startRun();
    if (random.nextBoolean()) {
      configureQueue(EXTRACT, QueueSettings.newBuilder().setPartitions(random.nextInt(1, 7)));
    }
    for (int count = random.nextInt(4, 30); count > 0; count--) {
      String queue = WORK_QUEUES.get(random.nextInt(WORK_QUEUES.size()));
      for (Delivery delivery : dequeueMessages(queue, random.nextInt(1, 4))) {
        switch (random.nextInt(8)) {
          case 0 -> saveProgress(queue, delivery);
          case 1 -> {}
          default -> completeMessage(queue, delivery);
        }
      }
    }
  }

  void finishAndVerify() {
    replaceLostLimit();
    startRun();
    for (int round = 0; round < MAX_DRAIN_ROUND_COUNT; round++) {
      WORK_QUEUES.forEach(this::completeAll);
      if (hasLoss) {
        WORK_QUEUES.forEach(this::deleteDamagedMessages);
      }
      operator.script.scheduler.runForMillis(VISIBILITY_MILLIS / 2);
    }
    if (hasLoss) {
      List.of(REPORTS, ALERTS).forEach(this::deleteDamagedMessages);
    }
    List<String> reports = operator.drainQueue(REPORTS);
    List<String> alerts = operator.drainQueue(ALERTS);
    runs.forEach(run -> verifyRun(run, reports, alerts));
    if (!hasLoss) {
      assertThat(readResources()).isEqualTo(expectedResources);
    }
  }

  private void verifyRun(Run run, List<String> reports, List<String> alerts) {
    Response response =
        operator.sendUnchecked(GetGroupRequest.newBuilder().setGroup(run.getSecondGroup()));
    Response first = operator.sendUnchecked(GetGroupRequest.newBuilder().setGroup(run.name));
    String state =
        response.hasFailure()
            ? response.getFailure().getCode().name()
            : response.getGetGroup().getState();
    List<String> states = new ArrayList<>(List.of(run.mustFail ? "failed" : "finished"));
    if (run.wasRecovered) {
      // Its last task was done, but it may not have ended yet.
      states.add("failed");
    }
    if (run.hasLoss) {
      states.add("NOT_FOUND");
    }
    assertThat(state).as("%s %s", response, first).isIn(states);
    assertThat(first.getGetGroup().getState()).as("%s", first).isNotIn("open", "closed");
    int reportCount = Collections.frequency(reports, run.name);
    if (run.hasLoss) {
      assertThat(reportCount).as("reports of %s", run.name).isBetween(0, run.mustFail ? 0 : 1);
      return;
    }
    assertThat(reportCount).as("reports of %s", run.name).isEqualTo(state.equals("failed") ? 0 : 1);
    assertThat(Collections.frequency(alerts, run.name))
        .as("alerts of %s", run.name)
        .isEqualTo(1 - reportCount);
    for (int index = 0; index < TASK_COUNT; index++) {
      for (String queue : List.of(EXTRACT, LOAD, ARCHIVE)) {
        String name = queue + " " + run.name + "/" + index;
        assertThat(completions.count(name)).as("completions of %s", name).isOne();
      }
    }
  }

  private void configureLimit() {
    operator.sendCall(PutLimitRequest.newBuilder().setLimit("database").setMaxConcurrent(4));
    configureQueue(
        LOAD, QueueSettings.newBuilder().setLimits(LimitNames.newBuilder().addNames("database")));
  }

  /** The operator sets a limit again only if its queue says that it was lost. */
  private void replaceLostLimit() {
    Response queue = operator.sendUnchecked(GetQueueRequest.newBuilder().setQueue(LOAD));
    if (hasLoss && queue.getGetQueue().getPauseReason().contains("database")) {
      configureLimit();
      operator.sendCall(ResumeQueueRequest.newBuilder().setQueue(LOAD));
    }
  }

  private void startRun() {
    Run run = new Run("run" + runs.size());
    runs.add(run);
    operator.sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup(run.getSecondGroup())
            .addFollowUps(createFollowUp(REPORTS, run.name))
            .addFailureFollowUps(createFollowUp(ALERTS, run.name)));
    operator.sendCall(
        CreateGroupRequest.newBuilder()
            .setGroup(run.name)
            .addFollowUps(
                createFollowUp(PUBLISH, run.name).setKey(PUBLISH).setGroup(run.getSecondGroup())));
    for (int index = 0; index < TASK_COUNT; index++) {
      String name = run.name + "/" + index;
      NewMessage.Builder task =
          NewMessage.newBuilder()
              .setKey(name)
              .setGroup(run.name)
              .setBody(createBody(name))
              .putAttributes("index", Integer.toString(index))
              .setPriority(index == 0 ? "high" : "")
              .setDelayMs(index == 1 ? 5_000 : 0)
              .setUniqueId(index == 2 ? name : "");
      operator.sendCall(EnqueueRequest.newBuilder().setQueue(EXTRACT).addMessages(task));
    }
    operator.closeGroup(run.name);
    operator.closeGroup(run.getSecondGroup());
  }

  private List<Delivery> dequeueMessages(String queue, int maxCount) {
    var dequeue =
        ScriptedCluster.newDequeue(queue)
            .setMaxMessages(maxCount)
            .setVisibilityMs(VISIBILITY_MILLIS)
            .setWaitMs(500);
    Response response = operator.sendUnchecked(dequeue);
    if (hasLoss && response.getFailure().getCode() == FailureCode.DATA_CORRUPTED) {
      deleteDamagedMessages(queue);
      return List.of();
    }
    assertThat(response.hasFailure()).as("%s: %s", dequeue, response).isFalse();
    List<Delivery> deliveries = response.getDequeue().getMessagesList();
    for (Delivery delivery : deliveries) {
      ByteString progress = progressByTask.get(queue + " " + getName(delivery));
      if (progress != null && !hasLoss) {
        assertThat(delivery.getState().getIsProgress()).as("progress of %s", delivery).isTrue();
        assertThat(delivery.getState().getData()).isEqualTo(progress);
      }
    }
    return deliveries;
  }

  /** The runbook's remedy. */
  private void deleteDamagedMessages(String queue) {
    for (String state : List.of("ready", "delayed", "blocked", "dead")) {
      var list = ListMessagesRequest.newBuilder().setQueue(queue).setState(state);
      for (ListedMessage message :
          operator.sendUnchecked(list).getListMessages().getMessagesList()) {
        if (message.hasError()) {
          operator.sendCall(
              DeleteMessagesRequest.newBuilder()
                  .setQueue(queue)
                  .addMessageIds(message.getMessageId()));
        }
      }
    }
  }

  private void saveProgress(String queue, Delivery delivery) {
    if (!delivery.getKey().isEmpty() && !queue.equals(PUBLISH)) {
      ByteString progress = ByteString.copyFromUtf8("attempt " + delivery.getAttempt());
      var put = PutStateRequest.newBuilder().setKey(delivery.getKey()).setData(progress);
      operator.sendCall(put.setToken(delivery.getToken()));
      progressByTask.put(queue + " " + getName(delivery), progress);
    }
    operator.sendCall(NackRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt()));
  }

  private void completeAll(String queue) {
    List<Delivery> batch = dequeueMessages(queue, 10);
    if (!batch.isEmpty()) {
      batch.forEach(delivery -> completeMessage(queue, delivery));
      completeAll(queue);
    }
  }

  private void completeMessage(String queue, Delivery delivery) {
    String name = getName(delivery);
    if (queue.equals(ARCHIVE)) {
      var ack = AckRequest.newBuilder().setQueue(queue).addReceipts(delivery.getReceipt());
      assertThat(operator.sendCall(ack).getAck().getResults(0).getOk()).isTrue();
    } else {
      var complete = CompleteRequest.newBuilder().setQueue(queue).setReceipt(delivery.getReceipt());
      if (queue.equals(EXTRACT)) {
        complete.addFollowUpsBuilder().setQueue(LOAD).setKey(name).setBody(createBody(name));
      } else if (queue.equals(LOAD)) {
        complete.addFollowUpsBuilder().setQueue(ARCHIVE).setBody(createBody(name));
      }
      operator.sendCall(complete.setState(ByteString.copyFromUtf8(queue)));
    }
    completions.add(queue + " " + name);
  }

  /** A large body is stored in an object of its own, which a loss can take without its root. */
  private ByteString createBody(String name) {
    return ByteString.copyFromUtf8(name + " ".repeat(random.drawBoolean(0.3) ? 40_000 : 0));
  }

  private static String getName(Delivery delivery) {
    return delivery.getBody().toStringUtf8().strip();
  }

  private long acquireKey(String key) {
    return operator.sendCall(AcquireRequest.newBuilder().setKey(key)).getAcquire().getToken();
  }

  private void configureQueue(String queue, QueueSettings.Builder settings) {
    operator.sendCall(ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings));
  }

  /** Returns what no run changes. */
  private List<Message> readResources() {
    GetQueueResponse paused =
        operator.sendCall(GetQueueRequest.newBuilder().setQueue(PAUSED)).getGetQueue();
    return List.of(
        operator.sendCall(ListSchedulesRequest.newBuilder()).getListSchedules(),
        operator.sendCall(ListKeyPoliciesRequest.newBuilder()).getListKeyPolicies(),
        operator.sendCall(ListLimitsRequest.newBuilder()).getListLimits(),
        operator.sendCall(GetStateRequest.newBuilder().setKey("large")).getGetState(),
        operator
            .sendCall(ListStateVersionsRequest.newBuilder().setKey("large"))
            .getListStateVersions(),
        paused.toBuilder().clearRecentFailedAttempts().clearOldestAgeMs().build());
  }
}
