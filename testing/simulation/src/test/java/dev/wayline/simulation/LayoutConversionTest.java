package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static dev.wayline.simulation.UnrecordedCalls.sendUnrecorded;
import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.QueueDescription;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.StoredTree;
import dev.wayline.core.queue.partition.Receipts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores that move rows to other roots. */
final class LayoutConversionTest {
  @Test
  void conversionKeepsTheRestOfAPartlyConsumedBatch() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.OBJECTS);
    List<ByteString> bodies = scripted.enqueueMessages(nCopies(10, ""));
    consumeMessages(scripted, 1);

    StoppedBucket.convertBucket(scripted, 2);

    assertThat(consumeMessages(scripted, 9)).isEqualTo(bodies.subList(1, 10));
  }

  /** The restore of release 0.3.0 wrote such runs. */
  @Test
  void smallInlineRunWithAnOffsetIsDeliveredWhole() throws CorruptObjectException {
    ScriptedCluster scripted = new ScriptedCluster(Layout.PACKED);
    List<ByteString> bodies = scripted.enqueueMessages(nCopies(10, ""));

    rewriteRuns(
        scripted,
        run -> {
          ByteString data = run.getPayload().getData();
          ByteString consumed = data.substring(0, data.size() / bodies.size());
          return run.toBuilder()
              .setPayload(Payloads.createInline(consumed.concat(data)))
              .setEnqueuedBatch(run.getEnqueuedBatch().toBuilder().setOffset(consumed.size()))
              .build();
        });

    assertThat(consumeMessages(scripted, 10)).isEqualTo(bodies);
  }

  @Test
  void consumerReachesAPartitionAboveTheLimitOfObjects() {
    int shardCount = Limits.MAX_PARTITION_COUNT + 8;
    ScriptedCluster scripted = new ScriptedCluster(Layout.PACKED);
    StoppedBucket.convertBucket(scripted, shardCount);
    scripted.enqueueMessages(IntStream.range(0, 10_000).mapToObj(index -> "k" + index).toList());
    scripted.scheduler.runForMillis(20_000);
    assertThat(scripted.getStatistics().getPartitionCount()).isEqualTo(shardCount);

    StoppedBucket.convertBucket(scripted, 0);

    assertThat(scripted.dequeueMessages(newDequeue(QUEUE).setPartition(shardCount - 1)))
        .extracting(
            delivery ->
                requireNonNull(Receipts.decodeReceipt(QUEUE, delivery.getReceipt())).getPartition())
        .containsExactly(shardCount - 1);
  }

  @Test
  void followUpsInTransitReachADeletedQueue() {
    ScriptedCluster scripted = new ScriptedCluster(Layout.PACKED);
    scripted.clients.createCall(ConfigureQueueRequest.newBuilder().setQueue("new")).awaitSuccess();
    scripted.clients.createCall(DeleteQueueRequest.newBuilder().setQueue("new")).awaitSuccess();
    scripted.scheduler.runForMillis(30_000);
    scripted.enqueueMessage("key");
    Delivery task = scripted.dequeueMessages(newDequeue(QUEUE)).getFirst();
    String catalogName = ObjectNames.getRootName(RootId.CATALOG);
    scripted.cluster.setStoreRequestFilter(
        (_, request) -> !request.isWrite() || !request.names().contains(catalogName));
    ByteString body = scripted.clients.createPayload(100);
    scripted.createComplete(task, "new", body).awaitSuccess();
    scripted.scheduler.runForMillis(2_000);
    scripted.cluster.killAllServers();
    scripted.cluster.setStoreRequestFilter((_, _) -> true);

    StoppedBucket.convertBucket(scripted, 0);

    Response listing = scripted.clients.createCall(ListQueuesRequest.newBuilder()).awaitSuccess();
    assertThat(listing.getListQueues().getQueuesList())
        .extracting(QueueDescription::getQueue)
        .contains("new");
    assertThat(scripted.dequeueMessages(newDequeue("new")))
        .extracting(Delivery::getBody)
        .containsExactly(body);
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, 8", "PACKED, 0", "PACKED, 8"})
  void retryAtAClosedPartitionIsNotAppliedAgain(Layout layout, int shardCount) {
    ScriptedCluster scripted = new ScriptedCluster(layout);
    scripted.configureQueue(QueueSettings.newBuilder().setPartitions(4));
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(3);
    enqueue.addMessages(scripted.createMessage(""));
    enqueue.setRequestId(generateRequestId(scripted));
    assertThat(sendUnrecorded(scripted, enqueue).hasEnqueue()).isTrue();
    var delete = DeleteQueueRequest.newBuilder().setQueue(QUEUE);
    Response deletion = sendUnrecorded(scripted, delete);
    assertThat(deletion.getDeleteQueue().getMessageCount()).isOne();
    scripted.scheduler.runForMillis(30_000);

    StoppedBucket.convertBucket(scripted, shardCount);

    assertThat(sendUnrecorded(scripted, enqueue).getFailure().getCode())
        .isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }

  @Test
  void retryOnAnExpiredKeyIsNotAppliedAgain() {
    assertThat(retryOnExpiredKey(FeatureLevel.LATEST)).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }

  @Test
  void retryOnAnExpiredKeyOfRelease03IsNotAppliedAgain() {
    assertThat(retryOnExpiredKey(2)).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
  }

  /** Repeats an acquisition after a conversion to {@code objects}, and a restore of that. */
  private static FailureCode retryOnExpiredKey(int backupFeatureLevel) {
    ScriptedCluster scripted = new ScriptedCluster(Layout.PACKED);
    ScriptedKeys keys = new ScriptedKeys(scripted);
    keys.putPolicy("key", 0, 5_000);
    var acquire = AcquireRequest.newBuilder().setKey("key").setTtlMs(1_000);
    acquire.setRequestId(generateRequestId(scripted));
    assertThat(sendUnrecorded(scripted, acquire).hasAcquire()).isTrue();
    scripted.scheduler.runForMillis(60_000);
    assertThat(keys.listKeys()).isEmpty();

    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    Format format = stopped.getFormat().toBuilder().setFeatureLevel(backupFeatureLevel).build();
    stopped.bucket.objects.put(
        ObjectNames.FORMAT, Envelope.encodeObject(Envelope.Kind.FORMAT, format));
    stopped.backUp();
    stopped.startServers(scripted, stopped.restore(0));
    StoppedBucket.convertBucket(scripted, 0);

    return sendUnrecorded(scripted, acquire).getFailure().getCode();
  }

  private static String generateRequestId(ScriptedCluster scripted) {
    List<String> requestIds = new ArrayList<>();
    scripted.clients.getIdGenerator().generateId(requestIds::add, _ -> {});
    scripted.measureMillisUntil(() -> !requestIds.isEmpty());
    return requestIds.getFirst();
  }

  /** Release 0.3.0 created such a root for a receipt from before a change of layout. */
  @ParameterizedTest
  @ValueSource(ints = {0, 16})
  void rootOutsideTheQueuesRoutesIsIgnored(int shardCount) {
    ScriptedCluster objects = new ScriptedCluster(Layout.OBJECTS);
    objects.dequeueMessages(newDequeue(QUEUE).setWaitMs(0));
    objects.getStatistics();
    Map<String, ByteString> strayRoots =
        Maps.filterKeys(
            StoppedBucket.stopServers(objects).bucket.objects, name -> name.contains("/queue/"));
    assertThat(strayRoots).hasSize(1);
    ScriptedCluster scripted = new ScriptedCluster(Layout.PACKED);
    List<ByteString> bodies = scripted.enqueueMessages(nCopies(5, ""));
    StoppedBucket stopped = StoppedBucket.stopServers(scripted);
    stopped.bucket.objects.putAll(strayRoots);

    stopped.backUp();
    stopped.startServers(scripted, stopped.restore(shardCount));

    // Which of two rows with one key a server reads depends on the order of threads.
    AtomicInteger partitionCount = new AtomicInteger();
    stopped.restored.objects.forEach(
        (name, body) -> {
          if (ObjectNames.parseRootName(name) != null) {
            partitionCount.addAndGet(countPartitionRows(body));
          }
        });
    assertThat(partitionCount).hasValue(1);
    assertThat(consumeMessages(scripted, 5)).isEqualTo(bodies);
  }

  private static int countPartitionRows(ByteString root) {
    RootVersion version =
        assertDoesNotThrow(
            () -> Envelope.decodeObject(root, Envelope.Kind.ROOT, RootVersion.parser()));
    return (int)
        Stream.of(version.getResident(), version.getPaged())
            .flatMap(tree -> tree.getRowsList().stream())
            .filter(row -> decodeEntry(row).hasPartition())
            .count();
  }

  private static int getKeyEnd(ByteString row) {
    return Character.BYTES + row.asReadOnlyByteBuffer().getChar();
  }

  private static Entry decodeEntry(ByteString row) {
    return Envelope.parseVerified(row.substring(getKeyEnd(row)), Entry.parser());
  }

  /** Changes the bucket's only run, which must be inline. */
  private static void rewriteRuns(ScriptedCluster scripted, UnaryOperator<Entry> change)
      throws CorruptObjectException {
    AtomicInteger runCount = new AtomicInteger();
    scripted.rewriteRoots(
        version -> {
          StoredTree.Builder tree = version.getPagedBuilder();
          for (int index = 0; index < tree.getRowsCount(); index++) {
            ByteString row = tree.getRows(index);
            Entry entry = decodeEntry(row);
            if (entry.hasEnqueuedBatch()) {
              runCount.incrementAndGet();
              tree.setRows(
                  index,
                  row.substring(0, getKeyEnd(row)).concat(change.apply(entry).toByteString()));
            }
          }
        });
    assertThat(runCount).hasValue(1);
  }

  /** Takes one message in each call, and returns the bodies. */
  private static List<ByteString> consumeMessages(ScriptedCluster scripted, int count) {
    List<ByteString> bodies = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      List<Delivery> deliveries = scripted.dequeueMessages(newDequeue(QUEUE));
      bodies.addAll(Lists.transform(deliveries, Delivery::getBody));
      scripted.createAck(QUEUE, deliveries).awaitSuccess();
    }
    return bodies;
  }
}
