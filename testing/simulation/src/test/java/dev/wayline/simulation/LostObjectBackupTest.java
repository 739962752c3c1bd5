package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ConfigureQueueRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.backup.ReferenceCheck;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Format;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** Backs up and converts a bucket in which {@code wayline recover} has marked lost objects. */
@Isolated("It reads the events of a logger that other tests also use")
final class LostObjectBackupTest {
  private static final int LOST_BYTES = 200_000;

  @ParameterizedTest
  @CsvSource({"0, 8", "8, 0", "8, 16"})
  void lostMessagesAreListedAsDamagedAndCanBeDeleted(int sourceShardCount, int shardCount) {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    List<NewMessage> lost =
        Stream.generate(() -> script.clients.createPayload(LOST_BYTES))
            .limit(3)
            .map(body -> NewMessage.newBuilder().setBody(body).build())
            .toList();
    script.createEnqueue(QUEUE, lost).awaitSuccess();
    script.dequeueMessages(newDequeue(QUEUE).setVisibilityMs(1_000));
    script.scheduler.runForMillis(10_000);
    ByteString intact = script.enqueueMessage("");
    script.scheduler.runForMillis(10_000);
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    if (sourceShardCount > 0) {
      stopped = convertToPacked(stopped, sourceShardCount);
    }
    loseLargeObjects(script, stopped);

    List<String> warnings = backUpAndListWarnings(stopped);
    stopped.startServers(script, stopped.restore(shardCount));

    assertThat(warnings).anyMatch(text -> text.contains("3 messages of the queue \"queue\""));
    Request.Builder list = Request.newBuilder();
    list.getListMessagesBuilder().setQueue(QUEUE);
    List<ListedMessage> damaged =
        script.sendUnrecorded(list).getListMessages().getMessagesList().stream()
            .filter(message -> message.getError().getCode() == FailureCode.DATA_CORRUPTED)
            .toList();
    assertThat(damaged).hasSize(3);
    Request.Builder delete = Request.newBuilder();
    delete
        .getDeleteMessagesBuilder()
        .setQueue(QUEUE)
        .addAllMessageIds(Lists.transform(damaged, ListedMessage::getMessageId));
    assertThat(script.sendUnrecorded(delete).hasDeleteMessages()).isTrue();
    assertThat(dequeueBodies(script, QUEUE)).containsExactly(intact);
    script.scheduler.runForMillis(10_000);
    assertThat(backUpAndListWarnings(StoppedBucket.stopServers(script))).isEmpty();
  }

  /** A value of 200,000 bytes is a payload of its shard, and one of 1 MiB has chunks. */
  @ParameterizedTest
  @CsvSource({
    "PACKED, 0, 200000",
    "PACKED, 8, 200000",
    "PACKED, 0, 1048576",
    "OBJECTS, 8, 1048576"
  })
  void lostValueIsDamagedUntilItIsReplaced(Layout layout, int shardCount, int valueBytes) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of("lost", "intact"));
    putAndRelease(script, "lost", valueBytes);
    script.scheduler.runForMillis(10_000);
    ByteString intact = putAndRelease(script, "intact", 1_000);
    StoppedBucket stopped = StoppedBucket.stopServers(script);
    loseLargeObjects(script, stopped);

    List<String> warnings = backUpAndListWarnings(stopped);
    stopped.startServers(script, stopped.restore(shardCount));

    assertThat(warnings).filteredOn(text -> text.contains("of the key \"lost\"")).hasSize(1);
    assertThat(warnings).noneMatch(text -> text.contains("intact"));
    assertThat(readState(script, "intact").getGetState().getData()).isEqualTo(intact);
    assertThat(readState(script, "lost").getFailure().getCode())
        .isEqualTo(FailureCode.DATA_CORRUPTED);
    Request.Builder acquire = Request.newBuilder();
    acquire.getAcquireBuilder().setKey("lost");
    long token = script.sendUnrecorded(acquire).getAcquire().getToken();
    Request.Builder put = Request.newBuilder();
    put.getPutStateBuilder().setKey("lost").setToken(token).setData(intact);
    assertThat(script.sendUnrecorded(put).hasPutState()).isTrue();
    assertThat(readState(script, "lost").getGetState().getData()).isEqualTo(intact);
  }

  @Test
  void lostFollowUpInTransitWithholdsNoOther() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    ByteString intact = createFollowUpsInTransit(script);
    StoppedBucket stopped = convertToPacked(StoppedBucket.stopServers(script), 8);
    loseLargeObjects(script, stopped);
    script.cluster.setStoreRequestFilter((_, _) -> true);

    List<String> warnings = backUpAndListWarnings(stopped);
    stopped.startServers(script, stopped.restore(0));

    assertThat(warnings).anyMatch(text -> text.contains("1 follow-ups to the queue \"next\""));
    assertThat(dequeueBodies(script, "next")).containsExactly(intact);
  }

  @Test
  void lostFollowUpInTransitAllowsAChangeOfLayoutBelowFeatureLevel3() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease04);
    ByteString intact = createFollowUpsInTransit(script);
    StoppedBucket stopped = convertToPacked(StoppedBucket.stopServers(script), 8);
    // The conversion has raised the level of a bucket that has only data of level 2.
    Format format = stopped.getFormat().toBuilder().setFeatureLevel(2).build();
    stopped.bucket.objects.put(
        ObjectNames.FORMAT, Envelope.encodeObject(Envelope.Kind.FORMAT, format));
    loseLargeObjects(script, stopped);
    stopped.backUp();
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.cluster.useLatestRelease();

    Format restored = stopped.restore(0);
    stopped.startServers(script, restored);

    assertThat(restored.getFeatureLevel()).isEqualTo(FeatureLevel.RELEASE_0_4);
    assertThat(dequeueBodies(script, "next")).containsExactly(intact);
  }

  /** Leaves one follow-up of {@link #LOST_BYTES} and a small one in transit. Returns the latter. */
  private static ByteString createFollowUpsInTransit(ScriptedCluster script) {
    script.clients.createCall(ConfigureQueueRequest.newBuilder().setQueue("next")).awaitSuccess();
    script.enqueueMessages(List.of("first", "second"));
    Delivery first = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    Delivery second = script.dequeueMessages(newDequeue(QUEUE)).getFirst();
    String digest = Long.toHexString(Digests.hashText("next").high());
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            !request.isWrite()
                || request.names().stream().noneMatch(name -> name.contains(digest)));
    script.createComplete(first, "next", script.clients.createPayload(LOST_BYTES)).awaitSuccess();
    script.scheduler.runForMillis(3_000);
    ByteString intact = script.clients.createPayload(50);
    script.createComplete(second, "next", intact).awaitSuccess();
    script.scheduler.runForMillis(3_000);
    return intact;
  }

  /** A conversion stores the payloads apart from the rows, whose loss makes a root unusable. */
  private static StoppedBucket convertToPacked(StoppedBucket source, int shardCount) {
    source.backUp();
    source.restore(shardCount);
    StoppedBucket converted = new StoppedBucket();
    converted.bucket.objects.putAll(source.restored.objects);
    return converted;
  }

  private static void loseLargeObjects(ScriptedCluster script, StoppedBucket stopped) {
    assertThat(
            stopped
                .bucket
                .objects
                .entrySet()
                .removeIf(
                    object ->
                        object.getKey().contains("/data/")
                            && object.getValue().size() >= LOST_BYTES))
        .isTrue();
    new ReferenceCheck(stopped.bucket.toFutureStore(), stopped.getFormat()).checkRoots();
    FaultInjector.expectCorruptionReports(script.scheduler);
  }

  /** Returns only the warnings about lost objects. */
  private static List<String> backUpAndListWarnings(StoppedBucket stopped) {
    Logger logger = (Logger) LoggerFactory.getLogger("dev.wayline.backup.LostData");
    ListAppender<ILoggingEvent> appender = new ListAppender<>();
    appender.start();
    logger.addAppender(appender);
    try {
      stopped.backUp();
    } finally {
      logger.detachAppender(appender);
    }
    return Lists.transform(appender.list, ILoggingEvent::getFormattedMessage);
  }

  private static ByteString putAndRelease(ScriptedCluster script, String key, int valueBytes) {
    ByteString data = script.clients.createPayload(valueBytes);
    var put = PutStateRequest.newBuilder().setKey(key).setToken(1).setRelease(true).setData(data);
    script.clients.createCall(put).awaitSuccess();
    return data;
  }

  private static Response readState(ScriptedCluster script, String key) {
    Request.Builder read = Request.newBuilder();
    read.getGetStateBuilder().setKey(key);
    return script.sendUnrecorded(read);
  }

  private static List<ByteString> dequeueBodies(ScriptedCluster script, String queue) {
    Request.Builder dequeue = Request.newBuilder().setDequeue(newDequeue(queue).setMaxMessages(10));
    return Lists.transform(
        script.sendUnrecorded(dequeue).getDequeue().getMessagesList(), Delivery::getBody);
  }
}
