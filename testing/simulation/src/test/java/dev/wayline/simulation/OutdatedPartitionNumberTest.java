package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.GrownCounts;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.ShardMap;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.ShardState.Phase;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Clients keep their numbers for partitions from a bucket that had more shards than its restore.
 */
final class OutdatedPartitionNumberTest {
  private static final int BASE_COUNT = 2;
  private static final int GROWN_COUNT = 8;
  private static final int REQUEST_COUNT = 8;
  private static final String NEW_BUCKET = "new-bucket";

  private final ScriptedCluster script =
      new ScriptedCluster(Simulations.createSimulation(Layout.PACKED, 3, BASE_COUNT, _ -> {}));

  @BeforeEach
  void restoreBucket(TestInfo test) {
    if (!test.getTags().contains(NEW_BUCKET)) {
      StoppedBucket.convertBucket(script, BASE_COUNT);
    }
  }

  @Test
  @Tag(NEW_BUCKET)
  void madeUpNumbersReserveNoShardInABucketThatWasNeverRestored() {
    sendEnqueues(
        index ->
            index % 2 == 0
                ? newEnqueueWithGrownCount()
                : EnqueueRequest.newBuilder().setPartition(getShardNumber(index)));
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(REQUEST_COUNT);
    IntStream.range(0, GROWN_COUNT).forEach(this::dequeueFromShard);

    assertThat(script.cluster.getBucket().getShards().getCounts().getIndexLimit())
        .isEqualTo(BASE_COUNT);
  }

  @Test
  @Tag(NEW_BUCKET)
  void enqueueWithAMadeUpCountIsAppliedOnceAcrossDoublings() {
    sendEnqueues(_ -> newEnqueueWithGrownCount());
    script.cluster.awaitShardCount(GROWN_COUNT);
    sendEnqueues(_ -> newEnqueueWithGrownCount());
    long readyCount = script.getStatistics().getReadyCount();

    KnownIssue.expectFailure(() -> assertThat(readyCount).isEqualTo(REQUEST_COUNT));
  }

  @Test
  void numbersBeyondWhatTheClusterCanUseReserveNoShard() {
    script.enqueueMessage("");
    int shardCount = ShardMap.MAX_SHARD_COUNT;
    for (EnqueueRequest.Builder enqueue :
        List.of(
            EnqueueRequest.newBuilder().setPartitionCount(GrownCounts.encodeCount(shardCount)),
            EnqueueRequest.newBuilder().setPartition(getShardNumber(shardCount - 1)))) {
      enqueue.setQueue(QUEUE).addMessagesBuilder();
      Failure failure =
          script.sendUnrecorded(Request.newBuilder().setEnqueue(enqueue)).getFailure();
      assertThat(failure.getOutcome()).isEqualTo("not_applied");
      assertThat(failure.getPartitionCount()).isOne();
    }

    assertThat(dequeueFromShard(shardCount - 1)).containsExactly(0, true);

    assertThat(script.getStatistics().getReadyCount()).isOne();
    assertThat(script.cluster.getBucket().getShards().getCounts().getIndexLimit())
        .isEqualTo(BASE_COUNT);
  }

  @Test
  void enqueueWithAPartitionCountIsAppliedOnceAcrossDoublings() {
    assertAppliedOnce(_ -> newEnqueueWithGrownCount());
  }

  @Test
  void enqueueWithAPartitionIsAppliedOnceAcrossDoublings() {
    assertAppliedOnce(index -> EnqueueRequest.newBuilder().setPartition(getShardNumber(index)));
  }

  @Test
  void enqueueWithACountAboveEveryShardCountIsAppliedOnceAndReservesNoShard() {
    assertAppliedOnce(
        _ -> EnqueueRequest.newBuilder().setPartitionCount(GrownCounts.encodeCount(5000)));

    assertThat(script.cluster.getBucket().getShards().getCounts().getIndexLimit())
        .isEqualTo(GROWN_COUNT);
  }

  @ParameterizedTest
  @EnumSource(names = {"STAGING", "CLOSING", "FROZEN", "OPENING", "CLEANING"})
  void enqueueDuringADoublingIsAppliedOnceAndKeepsEachKey(Phase phase) {
    ScriptedKeys keys = new ScriptedKeys(script);
    List<String> names = IntStream.range(0, 16).mapToObj(index -> "key" + index).toList();
    names.forEach(name -> keys.writeState(name, 20_000));
    script.cluster.requestShardCount(2 * BASE_COUNT);
    ShardInvariants shards = script.cluster.getBucket().getShards();
    script.measureMillisUntil(
        () ->
            IntStream.range(0, 2 * BASE_COUNT).anyMatch(index -> shards.getPhase(index) == phase));

    assertAppliedOnce(_ -> newEnqueueWithGrownCount());

    assertThat(keys.listKeys()).containsExactlyInAnyOrderElementsOf(names);
    script.clients.checkHistory();
  }

  @Test
  void dequeueWithAPartitionHasOneResultAcrossDoublings() {
    IntStream.range(0, REQUEST_COUNT).forEach(_ -> script.enqueueMessage(""));
    Supplier<List<List<Object>>> sendDequeues =
        () -> IntStream.range(0, GROWN_COUNT).mapToObj(this::dequeueFromShard).toList();
    List<List<Object>> expected = sendDequeues.get();

    script.cluster.awaitShardCount(GROWN_COUNT);

    assertThat(sendDequeues.get()).isEqualTo(expected);
  }

  @Test
  void bucketWithReservedShardsIsRestoredWhole() {
    sendEnqueues(_ -> newEnqueueWithGrownCount());

    StoppedBucket.convertBucket(script, BASE_COUNT);

    assertThat(script.getStatistics().getReadyCount()).isEqualTo(REQUEST_COUNT);
  }

  private void assertAppliedOnce(IntFunction<EnqueueRequest.Builder> newEnqueue) {
    List<String> expectedIds = sendEnqueues(newEnqueue);

    script.cluster.awaitShardCount(GROWN_COUNT);

    assertThat(sendEnqueues(newEnqueue)).isEqualTo(expectedIds);
    assertThat(script.getStatistics().getReadyCount()).isEqualTo(REQUEST_COUNT);
  }

  private List<String> sendEnqueues(IntFunction<EnqueueRequest.Builder> newEnqueue) {
    return IntStream.range(0, REQUEST_COUNT)
        .mapToObj(
            index -> {
              EnqueueRequest.Builder enqueue = newEnqueue.apply(index);
              enqueue.setQueue(QUEUE).setRequestId("enqueue" + index).addMessagesBuilder();
              return sendRequest(Request.newBuilder().setEnqueue(enqueue))
                  .getEnqueue()
                  .getMessageIds(0);
            })
        .toList();
  }

  /** Returns the number of messages, and whether the reply has a hint. */
  private List<Object> dequeueFromShard(int index) {
    var dequeue =
        newDequeue(QUEUE)
            .setPartition(getShardNumber(index))
            .setMaxMessages(1)
            .setVisibilityMs(ScriptedCluster.LONG_TTL_MILLIS)
            .setRequestId("dequeue" + index);
    DequeueResponse response = sendRequest(Request.newBuilder().setDequeue(dequeue)).getDequeue();
    return List.of(response.getMessagesCount(), response.hasHintPartition());
  }

  private Response sendRequest(Request.Builder request) {
    Response response = script.sendUnrecorded(request);
    assertThat(response.hasFailure()).as("%s", response.getFailure()).isFalse();
    return response;
  }

  private static EnqueueRequest.Builder newEnqueueWithGrownCount() {
    return EnqueueRequest.newBuilder().setPartitionCount(GrownCounts.encodeCount(GROWN_COUNT));
  }

  /** Returns the {@code partition} of a hint for the shard with {@code shardIndex}. */
  private static int getShardNumber(int shardIndex) {
    int modulus = ShardMap.MAX_SHARD_COUNT;
    return (1 << 30) + Math.floorMod(shardIndex - Digests.hashText(QUEUE).high(), modulus);
  }
}
