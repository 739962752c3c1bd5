package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.table.RowKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follow-ups whose destinations do not answer wait in the store, not in memory. */
final class RelayMemoryTest {
  private final Set<String> stalledRoots = new HashSet<>();
  private final Set<String> requestedRoots = new HashSet<>();

  /** The server has 8 MiB for relays, and each destination gets 1 MiB. */
  @Test
  void openRelaysAreLimitedInBytes() {
    ScriptedCluster script = startCluster(/* budgetBytes= */ 64 << 20);
    for (Delivery task : receiveTasks(script, 3)) {
      createComplete(script, task, task.getKey(), 8, Limits.MAX_MESSAGE_BYTES).awaitSuccess();
    }
    script.scheduler.runForMillis(1_000);

    assertThat(requestedRoots).hasSize(8);
    assertThat(script.getStatistics().getOutgoingCount()).isEqualTo(24);
    stalledRoots.clear();
    script.scheduler.runForMillis(30_000);
    assertThat(script.getStatistics().getOutgoingCount()).isZero();
  }

  @Test
  void fullServerSlowsFanOutsToManyQueues() {
    ScriptedCluster script = startCluster(/* budgetBytes= */ 1 << 20);
    for (Delivery task : receiveTasks(script, 16)) {
      createComplete(script, task, "shared", 300, 8).start(_ -> {});
      script.scheduler.runForMillis(500);
    }

    assertThat(script.getStatistics().getOutgoingCount()).isBetween(600L, 3000L);
  }

  /** The follow-ups of all these tasks would take three times the budget. */
  @Test
  void stalledDestinationsStopTheDeliveriesOfTheirSource() {
    ScriptedCluster script = startCluster(/* budgetBytes= */ 2 << 20);
    int taskCount = 100;
    // This setting keeps the queue in one partition.
    script.configureQueue(QueueSettings.newBuilder().setMaxInFlight(taskCount));
    script.enqueueMessages(IntStream.range(0, taskCount).mapToObj(index -> "key" + index).toList());
    int doneCount = 0;
    for (; doneCount < taskCount; doneCount++) {
      Response response =
          script.clients.createCall(newDequeue(QUEUE)).withRetries(false).awaitResponse();
      if (response.getFailure().getCode() == FailureCode.OVERLOADED) {
        break;
      }
      assertThat(response.getDequeue().getMessagesList())
          .as("task %s: %s", doneCount, response)
          .hasSize(1);
      createComplete(script, response.getDequeue().getMessages(0), "target", 80, 8).awaitSuccess();
    }

    assertThat(doneCount).isBetween(10, 30);
    stalledRoots.clear();
    script.scheduler.runForMillis(30_000);
    assertThat(script.getStatistics().getOutgoingCount()).isZero();
    assertThat(script.dequeueMessages(newDequeue(QUEUE))).hasSize(1);
  }

  /** A restart at once finds the follow-ups in one row, inline or flushed; a later one does not. */
  @ParameterizedTest
  @CsvSource({"0, 8, 2", "0, 120000, 2", "5000, 8, 1", "5000, 120000, 1"})
  void stalledDestinationSoonKeepsOnlyItsOwnFollowUps(
      int delayMillis, int bodyBytes, long storedCount) {
    ScriptedCluster script = startCluster(/* budgetBytes= */ 64 << 20);
    ClientCall complete =
        createComplete(script, receiveTasks(script, 1).getFirst(), "target", 2, bodyBytes);
    Set<String> targetRoots = Set.copyOf(stalledRoots);
    stalledRoots.remove(getRootName(script, "target0"));
    complete.awaitSuccess();
    script.scheduler.runForMillis(1000 + delayMillis);
    assertThat(script.getStatistics().getOutgoingCount()).isEqualTo(1);

    stalledRoots.addAll(targetRoots);
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
    assertThat(script.getStatistics().getOutgoingCount()).isEqualTo(storedCount);

    stalledRoots.clear();
    script.scheduler.runForMillis(30_000);
    assertThat(script.getStatistics().getOutgoingCount()).isZero();
    for (String queue : List.of("target0", "target1")) {
      assertThat(script.dequeueMessages(newDequeue(queue).setMaxMessages(10)))
          .singleElement()
          .satisfies(message -> assertThat(message.getBody().size()).isEqualTo(bodyBytes));
    }
  }

  @Test
  void followUpsKeepTheirRowUntilHalfOfThemAreConfirmed() throws CorruptObjectException {
    ScriptedCluster script = startCluster(/* budgetBytes= */ 64 << 20);
    createComplete(script, receiveTasks(script, 1).getFirst(), "target", 4, 8).awaitSuccess();
    assertThat(countOutgoingRowsLater(script)).isOne();
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    stalledRoots.remove(getRootName(script, "target0"));
    assertThat(countOutgoingRowsLater(script)).isOne();
    stalledRoots.remove(getRootName(script, "target1"));
    assertThat(countOutgoingRowsLater(script)).isEqualTo(2);
  }

  /** The rows are too small for a flush. */
  private static long countOutgoingRowsLater(ScriptedCluster script) throws CorruptObjectException {
    for (int index = 0; index < 4; index++) {
      script.scheduler.runForMillis(5_000);
      // This commits the partition.
      assertThat(script.getStatistics().getOutgoingCount()).isPositive();
    }
    byte[] body = script.cluster.getStore().readObject(getRootName(script, QUEUE));
    ByteString prefix = RowKind.OUTGOING.toKey().toByteString();
    return Envelope.decodeObject(
            ByteString.copyFrom(body), Envelope.Kind.ROOT, RootVersion.parser())
        .getResident()
        .getRowsList()
        .stream()
        .filter(row -> row.substring(Short.BYTES).startsWith(prefix))
        .count();
  }

  private static String getRootName(ScriptedCluster script, String queue) {
    QueueEntry entry = QueueEntry.newBuilder().setName(queue).setPartitionCount(1).build();
    return ObjectNames.getRootName(QueueRoutes.of(script.cluster.getFormat(), entry).getRoot(0));
  }

  private ScriptedCluster startCluster(long budgetBytes) {
    var script =
        new ScriptedCluster(
            Layout.OBJECTS,
            cluster -> cluster.setScenario(cluster.getScenario().withStateBytes(budgetBytes)));
    script.cluster.setStoreRequestFilter(
        (_, request) -> {
          List<String> names = request.names().stream().filter(stalledRoots::contains).toList();
          requestedRoots.addAll(names);
          return names.isEmpty();
        });
    return script;
  }

  private static List<Delivery> receiveTasks(ScriptedCluster script, int count) {
    script.enqueueMessages(IntStream.range(0, count).mapToObj(index -> "key" + index).toList());
    List<Delivery> tasks = script.dequeueMessages(newDequeue(QUEUE).setMaxMessages(count));
    assertThat(tasks).hasSize(count);
    return tasks;
  }

  /** Sends one follow-up to each of {@code queueCount} queues, and stalls their roots. */
  private ClientCall createComplete(
      ScriptedCluster script, Delivery task, String queuePrefix, int queueCount, int bodyBytes) {
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(task.getReceipt());
    for (int index = 0; index < queueCount; index++) {
      stalledRoots.add(getRootName(script, queuePrefix + index));
      complete
          .addFollowUpsBuilder()
          .setQueue(queuePrefix + index)
          .setBody(script.clients.createPayload(bodyBytes));
    }
    return script.clients.createCall(complete).withDeliveries(List.of(task));
  }
}
