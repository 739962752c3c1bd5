package dev.wayline.simulation;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static dev.wayline.simulation.ScriptedCluster.LONG_TTL_MILLIS;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.wayline.api.v1.*;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Wrote the buckets in this directory, for {@code OldBucket}. It compiles only among the
 * simulation's tests of commit 2999cb35, the last whose servers store feature levels 1 and 2. Run
 * it there with the seed 2 in {@code Simulations}, so that process IDs do not repeat, and with the
 * members of {@code DamagedObjectTest} package-private.
 */
final class OldBucketWriter {
  private static final int DELAY_MILLIS = 400_000;
  private static final List<String> ORDER_CASES =
      List.of("blocked", "in-flight", "retried", "delayed", "dead", "converted");

  private final Map<String, ByteString> notes = new TreeMap<>();
  private ScriptedCluster script;

  /** Each case is a queue and its key, whose first task is in that state. */
  @ParameterizedTest
  @EnumSource
  void writeOrderedTasks(Layout layout) throws IOException {
    script = new ScriptedCluster(layout, Cluster::useRelease03);
    ORDER_CASES.forEach(queue -> enableOrder(queue, 2));
    send(AcquireRequest.newBuilder().setKey("blocked").setTtlMs(LONG_TTL_MILLIS));
    for (String queue : ORDER_CASES) {
      enqueue(queue, createTask(queue, "first").setDelayMs(queue.equals("delayed") ? DELAY_MILLIS : 0));
    }
    assertThat(dequeue("blocked")).isEmpty();
    notes.put("receipt", copyFromUtf8(dequeue("in-flight").getFirst().getReceipt()));
    nackNextTask("retried", DELAY_MILLIS);
    assertThat(dequeue("delayed")).isEmpty();
    nackNextTask("dead", 0);
    nackNextTask("dead", 0);
    nackNextTask("converted", DELAY_MILLIS);
    enqueue("converted", createTask("converted", "second").setPriority("low"));
    enableOrder(QUEUE, 5);
    enqueue(QUEUE, createTask("key", "first"), createTask("key", "second"));
    saveBucket("ordered-level2-" + layout);

    for (String address : script.cluster.getScenario().getAddresses()) {
      script.cluster.setMaxFeatureLevel(address, FeatureLevel.LATEST);
    }
    script.cluster.startAllServers();
    script.scheduler.runForMillis(75_000);
    for (String queue : ORDER_CASES) {
      enqueue(queue, createTask(queue, "head").setPriority("high"));
      assertThat(dequeue(queue)).isEmpty();
    }
    saveBucket("ordered-level3-" + layout);
  }

  @ParameterizedTest
  @EnumSource
  void writeLargeOrderedRun(Layout layout) throws IOException {
    script = new ScriptedCluster(layout, Cluster::useRelease03);
    enableOrder(QUEUE, 5);
    enqueue(QUEUE, createTask("key", ".".repeat(400_000)), createTask("second", "second"));
    script.scheduler.runForMillis(5_000);
    enqueue(QUEUE, createTask("key", "successor"));
    enqueue(QUEUE, createTask("other", "unrelated"));
    saveBucket("large-ordered-run-" + layout);
  }

  /** The budget allows 125 key locks. */
  @ParameterizedTest
  @EnumSource
  void writeQueueAtItsLockLimit(Layout layout) throws IOException {
    script =
        new ScriptedCluster(
            layout,
            cluster -> {
              cluster.setScenario(cluster.getScenario().withStateBytes(1_000_000));
              cluster.useRelease03();
            });
    enqueue(QUEUE, createTask("unordered", "unordered").setDelayMs(600_000));
    enableOrder(QUEUE, 5);
    for (int index = 0; index < 125; index++) {
      enqueue(QUEUE, createTask("key" + index, "delayed").setDelayMs(86_400_000));
      assertThat(dequeue(QUEUE)).isEmpty();
    }
    enqueue(QUEUE, createTask("key0", "successor"));
    enqueue(QUEUE, createTask("", "plain"));
    enqueue(QUEUE, createTask("other", "other"));
    saveBucket("lock-limit-" + layout);
  }

  @ParameterizedTest
  @EnumSource(names = "OBJECTS")
  void writeOrderThatOnlyTheCatalogHasDisabled(Layout layout) throws IOException {
    script = new ScriptedCluster(layout, Cluster::useRelease03);
    enableOrder(QUEUE, 1);
    enqueue(QUEUE, createTask("key", "first"), createTask("key", "second"));
    nackNextTask(QUEUE, 0);
    assertThat(dequeue(QUEUE)).isEmpty();
    script.cluster.setStoreRequestFilter((_, request) -> !request.toString().contains("/queue/"));
    var configure = ConfigureQueueRequest.newBuilder().setQueue(QUEUE);
    configure.getSettingsBuilder().setMaxAttempts(1);
    assertThat(UnrecordedCalls.sendUnrecorded(script, configure).hasFailure()).isTrue();
    saveBucket("disabled-order-" + layout);
  }

  @ParameterizedTest
  @EnumSource
  void writeUnindexedKeys(Layout layout) throws IOException {
    script = new ScriptedCluster(layout, Cluster::usePreviousRelease);
    script.acquireKeys(IntStream.range(0, 120).mapToObj("held/%04d"::formatted).toList());
    send(AcquireRequest.newBuilder().setKey(DamagedObjectTest.MARKER).setTtlMs(100));
    saveBucket("keys-level1-" + layout);
  }

  /** A block in {@code packed}; request records and a run in {@code objects}. */
  @ParameterizedTest
  @EnumSource
  void writeDataWithoutFingerprints(Layout layout) throws IOException {
    script = new ScriptedCluster(layout, Cluster::useRelease03);
    if (layout == Layout.PACKED) {
      DamagedObjectTest.writeKeysOfFirstShard(script);
    } else {
      enqueue(
          QUEUE,
          createTask("", DamagedObjectTest.MARKER + ".".repeat(200_000)),
          createTask("", ".".repeat(200_000)));
      send(AcquireRequest.newBuilder().setKey("key").setTtlMs(LONG_TTL_MILLIS));
      for (int index = 0; index < 4_000; index++) {
        send(PutStateRequest.newBuilder().setKey("key").setToken(1).setSequence(index + 1));
      }
    }
    saveBucket("no-fingerprints-" + layout);
  }

  @ParameterizedTest
  @EnumSource(names = "OBJECTS")
  void writeDequeueRecord(Layout layout) throws IOException {
    script = new ScriptedCluster(layout, Cluster::useRelease03);
    enqueue(QUEUE, createTask("", "first"), createTask("", "second"));
    Response response = send(newDequeue(QUEUE).setRequestId("first"));
    notes.put("receipt", copyFromUtf8(response.getDequeue().getMessages(0).getReceipt()));
    saveBucket("dequeue-record-" + layout);
  }

  private static NewMessage.Builder createTask(String key, String body) {
    return NewMessage.newBuilder().setKey(key).setBody(copyFromUtf8(body));
  }

  private void enableOrder(String queue, int maxAttempts) {
    var settings = QueueSettings.newBuilder().setOrderedByKey(true).setMaxAttempts(maxAttempts);
    send(ConfigureQueueRequest.newBuilder().setQueue(queue).setSettings(settings));
  }

  private void enqueue(String queue, NewMessage.Builder... messages) {
    var enqueue = EnqueueRequest.newBuilder().setQueue(queue);
    List.of(messages).forEach(enqueue::addMessages);
    send(enqueue);
  }

  private List<Delivery> dequeue(String queue) {
    return send(newDequeue(queue).setWaitMs(500)).getDequeue().getMessagesList();
  }

  private void nackNextTask(String queue, int delayMillis) {
    String receipt = dequeue(queue).getFirst().getReceipt();
    send(NackRequest.newBuilder().setQueue(queue).addReceipts(receipt).setDelayMs(delayMillis));
  }

  private Response send(Message.Builder operation) {
    Response response = UnrecordedCalls.sendUnrecorded(script, operation);
    assertThat(response.hasFailure()).as("%s", response).isFalse();
    return response;
  }

  private void saveBucket(String name) throws IOException {
    script.scheduler.runForMillis(2_000);
    Map<String, ByteString> entries = new TreeMap<>(StoppedBucket.stopServers(script).bucket.objects);
    notes.put("time", copyFromUtf8(Long.toString(script.scheduler.getMillis())));
    notes.forEach((key, value) -> entries.put("notes/" + key, value));
    try (var output = new ZipOutputStream(Files.newOutputStream(Path.of("target", name + ".zip")))) {
      for (Map.Entry<String, ByteString> entry : entries.entrySet()) {
        output.putNextEntry(new ZipEntry(entry.getKey()));
        entry.getValue().writeTo(output);
      }
    }
  }
}
