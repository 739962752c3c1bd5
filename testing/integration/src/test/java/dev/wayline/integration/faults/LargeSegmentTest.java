package dev.wayline.integration.faults;

import static dev.wayline.integration.support.Requests.LONG_TTL_MILLIS;
import static dev.wayline.integration.support.Requests.createAck;
import static dev.wayline.integration.support.Requests.createDequeue;
import static dev.wayline.integration.support.Requests.createEnqueue;
import static dev.wayline.integration.support.Requests.createGetClusterStatus;
import static dev.wayline.integration.support.Requests.createGetQueue;
import static dev.wayline.integration.support.Requests.createRelease;
import static dev.wayline.integration.support.Requests.setRequestIdIfAbsent;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.DeleteQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PurgeQueueRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Digests.Digest;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Payloads;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.DataObject;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.core.proto.V1Segment;
import dev.wayline.integration.support.Waits;
import dev.wayline.simulator.model.ObjectSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Format 1 stored all blocked tasks of a partition as one segment, which could exceed a read. */
class LargeSegmentTest extends ClusterFixture {
  /** The stored buckets have this queue, with one task. */
  private static final String QUEUE = "queued";

  private static final List<String> HELD_KEYS = List.of("a".repeat(1000), "b".repeat(1000));
  private static final int TASK_COUNT = 80_000;
  private static final int FORMAT_1_TASK_COUNT = 270_000;
  private static final int BATCH_SIZE = 2000;

  /** A flush holds 16 MiB of rows, and these tests leave few request records. */
  private static final int MAX_OBJECT_BYTES = 24 << 20;

  private static final int PROGRESS_BYTES = 16 << 20;

  /** The conversion of format 1 writes about 0.6 GB, and blocking its tasks 1 to 1.5 GB. */
  private static final long MAX_REWRITE_BYTES = 3L << 30;

  @ParameterizedTest
  @EnumSource
  void blockedTasksAreStoredInBoundedObjects(Layout layout) {
    startCluster(createOptions(layout).setServerCount(1));
    HELD_KEYS.forEach(client::acquireToken);
    // Alternating keys make each blocked task a row of its own.
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setPartition(0);
    for (int index = 0; index < BATCH_SIZE; index++) {
      enqueue.addMessagesBuilder().setKey(HELD_KEYS.get(index % 2));
    }
    for (int batch = 0; batch < TASK_COUNT / BATCH_SIZE; batch++) {
      client.runRequest(Request.newBuilder().setEnqueue(enqueue).build());
    }
    client.runRequest(createEnqueue(QUEUE, NewMessage.newBuilder().setKey(QUEUE)));

    acknowledgeFreeTask();
    assertThat(getMaxObjectBytes()).isLessThanOrEqualTo(MAX_OBJECT_BYTES);
    verifyQueue(TASK_COUNT);
  }

  @ParameterizedTest
  @EnumSource
  @Tag("slow")
  void largeSegmentOfFormat1IsReplacedByBoundedObjects(Layout layout) throws Exception {
    startCluster(createOptions(layout).setServerCount(0));
    BucketArchive.restoreBucket(
        Path.of("src/test/buckets", layout + "-0.1.0.zip"), cluster.getStoreAccess());
    addFormat1Segment();
    cluster.addServer();
    client = TestClient.connectTo(cluster.getEndpoints());
    HELD_KEYS.forEach(client::acquireToken);

    acknowledgeFreeTask();
    verifyQueue(FORMAT_1_TASK_COUNT);
  }

  private void addFormat1Segment() throws IOException, InterruptedException {
    V1Segment.Builder segment = V1Segment.newBuilder();
    for (int index = 0; index < FORMAT_1_TASK_COUNT; index++) {
      segment.addEntries(
          Entry.newBuilder()
              .setV1Kind(Entry.MESSAGE_FIELD_NUMBER)
              .setV1Low(2 + index)
              .setMessage(QueuedMessage.newBuilder().setKey(HELD_KEYS.get(index % 2))));
    }
    ByteString body = Envelope.encodeObject(Envelope.Kind.SEGMENT, segment.build());
    assertThat(body.size()).isGreaterThan(ObjectStore.MAX_OBJECT_BYTES);
    DataObject object = DataObject.newBuilder().setNonce(1).setSize(body.size()).build();
    Digest digest = Digests.hashText(QUEUE);
    RootId root = new RootId(RootRef.Kind.QUEUE, digest.high(), digest.low(), 0);
    RootVersion.Builder version = new BucketReader(cluster.getStore()).readRoot(root).toBuilder();
    version.addV1Segments(
        Payloads.createReference(
            object, Envelope.HEADER_BYTES, body.substring(Envelope.HEADER_BYTES)));
    Iterables.find(version.getV1EntriesBuilderList(), Entry.Builder::hasPartition)
        .getPartitionBuilder()
        .setLastSequence(1 + FORMAT_1_TASK_COUNT);
    BucketArchive.putObjects(
        Map.of(
            ObjectNames.getDataName(root, object),
            convertToFormat1(body),
            ObjectNames.getRootName(root),
            convertToFormat1(Envelope.encodeObject(Envelope.Kind.ROOT, version.build()))),
        cluster.getStoreAccess());
  }

  private static byte[] convertToFormat1(ByteString envelope) {
    return Envelope.withFormatVersion(envelope, 1).toByteArray();
  }

  private void acknowledgeFreeTask() {
    List<Delivery> deliveries = new ArrayList<>();
    waitForRewrite(
        "the free task",
        () ->
            deliveries.addAll(
                dequeueDuringRewrite(createDequeue(QUEUE, 1, LONG_TTL_MILLIS, 1000))));
    Delivery freeTask = Iterables.getOnlyElement(deliveries);
    assertThat(freeTask.getKey()).isEqualTo(QUEUE);
    client.runRequest(createAck(QUEUE, freeTask));
  }

  /** Retries {@code dequeue}, which has no result while the server may still find a task. */
  private List<Delivery> dequeueDuringRewrite(Request dequeue) {
    Request attempt = setRequestIdIfAbsent(dequeue);
    AtomicReference<Response> response = new AtomicReference<>(Response.getDefaultInstance());
    waitForRewrite(
        "a dequeue's result",
        () -> {
          response.set(client.sendAttempt(attempt));
          return !TestClient.isRetryable(response.get());
        });
    assertThat(response.get().hasDequeue()).as("%s", response).isTrue();
    return response.get().getDequeue().getMessagesList();
  }

  /**
   * Waits for {@code condition} while the server rewrites the tasks. The duration depends on the
   * machine, so the timeout applies to each {@link #PROGRESS_BYTES}, and the total work is bounded.
   */
  private void waitForRewrite(String description, BooleanSupplier condition) {
    long startBytes = getWrittenBytes();
    AtomicBoolean isMet = new AtomicBoolean();
    while (!isMet.get()) {
      long nextBytes = getWrittenBytes() + PROGRESS_BYTES;
      Waits.waitUntil(
          description,
          () -> {
            isMet.set(condition.getAsBoolean());
            return isMet.get() || getWrittenBytes() >= nextBytes;
          });
      assertThat(getWrittenBytes() - startBytes)
          .as("bytes written during the wait for %s", description)
          .isLessThan(MAX_REWRITE_BYTES);
    }
  }

  private long getWrittenBytes() {
    return client
        .runRequest(createGetClusterStatus())
        .getGetClusterStatus()
        .getServers(0)
        .getCountersOrThrow("store_written_bytes");
  }

  private void verifyQueue(int taskCount) {
    waitForRewrite(
        "every task to be blocked",
        () -> {
          assertThat(dequeueDuringRewrite(createDequeue(QUEUE, 1, Limits.DEFAULT_TTL_MILLIS, 500)))
              .isEmpty();
          return getQueue().getBlockedCount() == taskCount;
        });
    Waits.pollUntil(this::getMaxObjectBytes, byteCount -> byteCount <= MAX_OBJECT_BYTES);

    cluster.restartServer(0);
    client.runRequest(createRelease(HELD_KEYS.getFirst(), client.readToken(HELD_KEYS.getFirst())));
    Delivery task = client.receiveMessage(QUEUE, LONG_TTL_MILLIS);
    assertThat(task.getKey()).isEqualTo(HELD_KEYS.getFirst());
    client.runRequest(createAck(QUEUE, task));
    Waits.pollUntil(this::getQueue, queue -> queue.getInFlightCount() == 0);
    var purge = Request.newBuilder().setPurgeQueue(PurgeQueueRequest.newBuilder().setQueue(QUEUE));
    assertThat(client.runRequest(purge.build()).getPurgeQueue().getMessageCount())
        .isEqualTo(taskCount - 1);
    client.runRequest(
        Request.newBuilder()
            .setDeleteQueue(DeleteQueueRequest.newBuilder().setQueue(QUEUE))
            .build());
    client.assertRefused(createGetQueue(QUEUE), FailureCode.NOT_FOUND);
  }

  private long getMaxObjectBytes() {
    return cluster.getStore().listObjects("").stream()
        .mapToLong(ObjectSummary::size)
        .max()
        .orElseThrow();
  }

  private GetQueueResponse getQueue() {
    return client.runRequest(createGetQueue(QUEUE)).getGetQueue();
  }
}
