package dev.wayline.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.group.GroupIds;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.StoreRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs in which one damaged object stops work on intact data. */
final class KnownDamageIssuesTest {
  private static final String MARKER = "MARKER";
  private static final String SOURCE = "extract";
  private static final String DESTINATION = "load";

  /** A task whose key fails returns to the head of its queue, and uses no attempt. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void tasksOfUnreadableKeysLetOtherTasksRun(Layout layout, boolean doReadsFail) {
    ScriptedCluster script = new ScriptedCluster(layout, 1, _ -> {});
    OperatorScript operator = new OperatorScript(script);
    Format format = script.cluster.getFormat();
    String queueRoot = operator.getPartitionName(SOURCE, 0);
    List<String> damagedKeys =
        IntStream.range(0, 100)
            .mapToObj(index -> MARKER + index)
            .filter(key -> !ObjectNames.getRootName(RootId.forKey(format, key)).equals(queueRoot))
            .limit(12)
            .toList();
    List<RootId> damagedRoots =
        damagedKeys.stream().map(key -> RootId.forKey(format, key)).toList();
    List<String> intactKeys =
        IntStream.range(0, 100)
            .mapToObj(index -> "intact" + index)
            .filter(key -> !damagedRoots.contains(RootId.forKey(format, key)))
            .limit(20)
            .toList();
    damagedKeys.forEach(key -> writeState(operator, key));
    List<String> rootNames = damagedRoots.stream().map(ObjectNames::getRootName).toList();
    restartServers(script, () -> failReads(script, doReadsFail ? rootNames : List.of()));
    damagedKeys.forEach(key -> operator.enqueueTask(SOURCE, key, ""));
    intactKeys.forEach(key -> operator.enqueueTask(SOURCE, key, ""));

    LimitedQueues workers = new LimitedQueues(script.simulation);
    workers.startWorkers(SOURCE, 2, 1, () -> 10);
    script.scheduler.runForMillis(60_000);

    long deliveredCount = workers.countMessages(SOURCE);
    KnownIssue.expectFailureIf(
        doReadsFail, () -> assertThat(deliveredCount).isGreaterThanOrEqualTo(intactKeys.size()));
  }

  /** Each attempt of the relay starts with the part that cannot be read. */
  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void damagedFollowUpLetsLaterFollowUpsArrive(Layout layout, boolean isDamaged) {
    ScriptedCluster script = new ScriptedCluster(layout, 1, _ -> {});
    OperatorScript operator = new OperatorScript(script);
    relayFollowUp(operator, "first");
    assertThat(operator.drainQueue(DESTINATION)).containsExactly("first");
    // The follow-up is flushed to a segment while its destination cannot commit.
    String destinationRoot = operator.getPartitionName(DESTINATION, 0);
    script.cluster.setStoreRequestFilter(
        (_, request) -> !request.names().contains(destinationRoot));
    relayFollowUp(operator, Strings.padEnd(MARKER, 300_000, ' '));
    IntStream.range(0, 8).forEach(index -> relayFollowUp(operator, "filler" + index));
    script.scheduler.runForMillis(5_000);
    restartServers(
        script,
        () -> {
          script.cluster.setStoreRequestFilter((_, _) -> true);
          List<String> segments = listMarkedDataObjects(script);
          if (isDamaged) {
            segments.forEach(name -> damageMarker(script, name));
          }
        });

    relayFollowUp(operator, "intact");
    script.scheduler.runForMillis(60_000);

    boolean hasArrived = operator.drainQueue(DESTINATION).contains("intact");
    KnownIssue.expectFailureIf(isDamaged, () -> assertThat(hasArrived).isTrue());
  }

  /** The relay fails as a whole while one of its parts cannot join its group. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedGroupLetsFollowUpsWithoutAGroupArrive(boolean isDamaged) {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED, 1, _ -> {});
    OperatorScript operator = new OperatorScript(script);
    String groupRoot =
        ObjectNames.getRootName(GroupIds.getGroupRoot(script.cluster.getFormat(), MARKER));
    assertThat(groupRoot)
        .isNotIn(operator.getPartitionName(SOURCE, 0), operator.getPartitionName(DESTINATION, 0));
    operator.createGroup(MARKER);
    operator.enqueueTask(SOURCE, "grouped", MARKER);
    restartServers(
        script,
        () -> {
          if (isDamaged) {
            damageMarker(script, groupRoot);
          }
        });

    operator.completeTask(SOURCE, DESTINATION);
    relayFollowUp(operator, "intact");
    operator.enqueueTask(DESTINATION, "direct", "");
    script.scheduler.runForMillis(60_000);

    List<String> bodies = operator.drainQueue(DESTINATION);
    assertThat(bodies).contains("direct");
    KnownIssue.expectFailureIf(isDamaged, () -> assertThat(bodies).contains("intact"));
  }

  /** MinIO verifies checksums and fails the read. In the control, the damaged bytes arrive. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyListingSurvivesADamagedRoot(boolean doReadsFail) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, 1, _ -> {});
    OperatorScript operator = new OperatorScript(script);
    List.of("first", MARKER, "last").forEach(key -> writeState(operator, key));
    String root = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), MARKER));
    restartServers(script, () -> damageObjects(script, List.of(root), doReadsFail));

    Response response = operator.sendUnchecked(ListKeysRequest.newBuilder());

    KnownIssue.expectFailureIf(
        doReadsFail,
        () ->
            assertThat(response.getListKeys().getKeysCount())
                .as("%s", response)
                .isGreaterThanOrEqualTo(2));
  }

  /** As for keys. The operator needs the listing to find the damaged message's ID. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageListingSurvivesADamagedItem(boolean doReadsFail) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, 1, _ -> {});
    OperatorScript operator = new OperatorScript(script);
    for (String prefix : List.of("first", MARKER, "last")) {
      var enqueue = EnqueueRequest.newBuilder().setQueue(SOURCE);
      enqueue
          .addMessagesBuilder()
          .setBody(ByteString.copyFromUtf8(Strings.padEnd(prefix, 100_000, ' ')));
      operator.sendCall(enqueue);
    }
    restartServers(script, () -> damageObjects(script, listMarkedDataObjects(script), doReadsFail));

    Response response =
        operator.sendUnchecked(ListMessagesRequest.newBuilder().setQueue(SOURCE).setState("ready"));

    KnownIssue.expectFailureIf(
        doReadsFail,
        () ->
            assertThat(response.getListMessages().getMessagesCount())
                .as("%s", response.getFailure())
                .isEqualTo(3));
  }

  private static void writeState(OperatorScript operator, String key) {
    long token = operator.sendCall(AcquireRequest.newBuilder().setKey(key)).getAcquire().getToken();
    var put = PutStateRequest.newBuilder().setKey(key).setToken(token).setRelease(true);
    operator.sendCall(put.setData(ByteString.copyFromUtf8("value")));
  }

  /** Completes a new task of the source queue with a follow-up to the destination queue. */
  private static void relayFollowUp(OperatorScript operator, String body) {
    operator.enqueueTask(SOURCE, "key", "");
    operator.sendCall(
        CompleteRequest.newBuilder()
            .setQueue(SOURCE)
            .setReceipt(operator.dequeueMessages(SOURCE, 1).getFirst().getReceipt())
            .addFollowUps(OperatorScript.createFollowUp(DESTINATION, body)));
  }

  private static void restartServers(ScriptedCluster script, Runnable whileStopped) {
    FaultInjector.expectCorruptionReports(script.scheduler);
    script.scheduler.runForMillis(5_000);
    script.cluster.killAllServers();
    script.scheduler.runForMillis(5_000);
    whileStopped.run();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
  }

  private static List<String> listMarkedDataObjects(ScriptedCluster script) {
    List<String> names =
        script.cluster.getStore().listObjects("").stream()
            .map(ObjectSummary::name)
            .filter(name -> name.contains("/data/") && findMarker(script, name) >= 0)
            .toList();
    assertThat(names).isNotEmpty();
    return names;
  }

  private static void damageObjects(
      ScriptedCluster script, List<String> names, boolean doReadsFail) {
    names.forEach(name -> damageMarker(script, name));
    failReads(script, doReadsFail ? names : List.of());
  }

  private static void failReads(ScriptedCluster script, List<String> names) {
    script.cluster.setStoreRequestFilter(
        (_, request) -> !(request instanceof StoreRequest.Get get && names.contains(get.name())));
  }

  /** Damages two bytes, because servers correct one. */
  private static void damageMarker(ScriptedCluster script, String name) {
    int offset = findMarker(script, name);
    assertThat(offset).as("the marker's offset in %s", name).isNotNegative();
    script.cluster.getStore().corruptObject(name, offset);
    script.cluster.getStore().corruptObject(name, offset + 1);
  }

  private static int findMarker(ScriptedCluster script, String name) {
    return Bytes.indexOf(script.cluster.getStore().readObject(name), MARKER.getBytes(UTF_8));
  }
}
