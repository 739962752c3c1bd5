package dev.wayline.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.CancelGroupRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetGroupRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Payload;
import dev.wayline.core.proto.RootVersion;
import dev.wayline.simulator.model.Body;
import dev.wayline.simulator.model.ObjectSummary;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in the store is reported, and affects only the data that it has hit. */
final class DamagedObjectTest {
  private static final String MARKER = "MARKER";

  @Test
  void damagedBlockLeavesTheSegmentsOtherKeysUsable() {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);

    // A block of 32 KiB has fewer than 250 of these keys.
    assertThat(readKeysOfDamagedBlock(script, writeKeysOfFirstShard(script), 2))
        .hasSizeBetween(1, 250)
        .containsOnly(FailureCode.DATA_CORRUPTED);
  }

  @Test
  void oneDamagedByteOfABlockIsCorrected() {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);

    assertThat(readKeysOfDamagedBlock(script, writeKeysOfFirstShard(script), 1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void keysOfABlockWithUncorrectableDamageCanBeRead(boolean isRelease03, int damagedByteCount) {
    ScriptedCluster script = createCluster(Layout.PACKED, isRelease03);
    List<String> keys = isRelease03 ? listKeysOfFirstShard(script) : writeKeysOfFirstShard(script);
    List<FailureCode> codes = readKeysOfDamagedBlock(script, keys, damagedByteCount);

    assertThat(codes).isSubsetOf(FailureCode.DATA_CORRUPTED);
    KnownIssue.expectFailure(() -> assertThat(codes).isEmpty());
  }

  /** A move copies every block of its shard, and the next change waits for all moves. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shardCountChangesDespiteADamagedBlock(int damagedByteCount) {
    var script = new ScriptedCluster(Simulations.createSimulation(Layout.PACKED, 3, 2, _ -> {}));
    writeKeysOfFirstShard(script);
    damageObjects(
        script, (object, offset) -> damageBytes(script, object, offset, damagedByteCount));

    script.cluster.requestShardCount(8);
    ShardInvariants shards = script.cluster.getBucket().getShards();
    boolean hasChanged =
        script.scheduler.runUntil(() -> shards.getCounts().getCount() == 8, 600_000);

    KnownIssue.expectFailureIf(damagedByteCount > 1, () -> assertThat(hasChanged).isTrue());
  }

  @ParameterizedTest
  @EnumSource
  void oneDamagedByteOfARootIsCorrected(Layout layout) {
    assertThat(acquireKeyOfDamagedRoot(new ScriptedCluster(layout), 1).getAcquire().getToken())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void oneDamagedByteOfARootWithoutAFingerprintIsCorrected(Layout layout) {
    OldBucket bucket = new OldBucket("keys-level1", layout);
    String name = ObjectNames.getRootName(RootId.forKey(bucket.getFormat(), MARKER));
    ScriptedCluster script =
        bucket.openBucket(
            old -> {
              Cluster cluster = old.cluster;
              byte[] body = cluster.getStore().readObject(name);
              String tag = Digests.computeMd5Hex(ByteString.copyFrom(body));
              cluster
                  .getStore()
                  .restoreObject(new ObjectSummary(name, body.length, tag, 0), Body.of(body), 0);
              cluster.getStore().corruptObject(name, Bytes.indexOf(body, MARKER.getBytes(UTF_8)));
            });

    var acquire = AcquireRequest.newBuilder().setKey(MARKER).setWaitMs(5_000);
    assertThat(
            script.sendUnrecorded(Request.newBuilder().setAcquire(acquire)).getAcquire().getToken())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @EnumSource
  void keyWithTwoDamagedBytesInItsRootCanBeAcquired(Layout layout) {
    Response response = acquireKeyOfDamagedRoot(new ScriptedCluster(layout), 2);

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
    KnownIssue.expectFailure(() -> assertThat(response.hasAcquire()).isTrue());
  }

  @Test
  void oneDamagedByteOfASegmentIndexDoesNotFailABackup() throws CorruptObjectException {
    ScriptedCluster script = new ScriptedCluster(Layout.PACKED);
    List<String> keys = writeKeysOfFirstShard(script);
    RootId shard = RootId.forShard(0);
    byte[] body = script.cluster.getStore().readObject(ObjectNames.getRootName(shard));
    Payload index =
        Envelope.decodeObject(ByteString.copyFrom(body), Envelope.Kind.ROOT, RootVersion.parser())
            .getPaged()
            .getLayers(0)
            .getSegments(0)
            .getIndex();
    script
        .cluster
        .getStore()
        .corruptObject(ObjectNames.getDataName(shard, index.getObject()), index.getOffset());

    StoppedBucket.convertBucket(script, script.cluster.getFormat().getShardCount());

    assertThat(listReadFailures(script, keys)).isEmpty();
  }

  @Test
  void oneDamagedByteOfTheFormatIsCorrected() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.cluster.killAllServers();
    script.cluster.getStore().corruptObject(ObjectNames.FORMAT, 16);
    script.cluster.startAllServers();

    assertThat(new ScriptedKeys(script).acquireKey("key")).isOne();
  }

  @ParameterizedTest
  @EnumSource
  void oneDamagedByteOfRequestRecordsIsCorrected(Layout layout) throws CorruptObjectException {
    ScriptedCluster script = new ScriptedCluster(layout);
    writeRecords(script);
    Response response = writeKeyOfDamagedRecords(script, 1);

    assertThat(response.getPutState().getVersion()).as("%s", response).isEqualTo(6_001);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void keyWithUncorrectableRequestRecordsCanBeWritten(boolean isRelease03, int damagedByteCount)
      throws CorruptObjectException {
    ScriptedCluster script = createCluster(Layout.OBJECTS, isRelease03);
    if (!isRelease03) {
      writeRecords(script);
    }
    Response response = writeKeyOfDamagedRecords(script, damagedByteCount);

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
    KnownIssue.expectFailure(() -> assertThat(response.hasPutState()).isTrue());
  }

  private static void writeRecords(ScriptedCluster script) {
    var acquire = AcquireRequest.newBuilder().setKey("key").setTtlMs(600_000);
    var _ = script.sendUnrecorded(Request.newBuilder().setAcquire(acquire));
    var write = PutStateRequest.newBuilder().setKey("key").setToken(1);
    // A shard that commits through a log flushes its records only from 96 KiB.
    for (int index = 0; index < 6_000; index++) {
      var _ = script.sendUnrecorded(Request.newBuilder().setPutState(write.setSequence(index + 1)));
    }
  }

  private static Response writeKeyOfDamagedRecords(ScriptedCluster script, int damagedByteCount)
      throws CorruptObjectException {
    script.cluster.killAllServers();
    script.scheduler.runForMillis(5_000);
    RootId root = RootId.forKey(script.cluster.getFormat(), "key");
    byte[] body = script.cluster.getStore().readObject(ObjectNames.getRootName(root));
    List<Payload> parts =
        Envelope.decodeObject(ByteString.copyFrom(body), Envelope.Kind.ROOT, RootVersion.parser())
            .getRecordLogsList()
            .stream()
            .flatMap(log -> log.getPartsList().stream())
            .toList();
    assertThat(parts).isNotEmpty();

    for (Payload part : parts) {
      String name = ObjectNames.getDataName(root, part.getObject());
      for (int index = 0; index < damagedByteCount; index++) {
        script.cluster.getStore().corruptObject(name, part.getOffset() + index);
      }
    }
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);

    var write = PutStateRequest.newBuilder().setKey("key").setToken(1).setSequence(6_001);
    return script.sendUnrecorded(Request.newBuilder().setPutState(write));
  }

  @ParameterizedTest
  @CsvSource({"OBJECTS, false", "OBJECTS, true", "PACKED, false", "PACKED, true"})
  void oneDamagedByteOfARunIsCorrected(Layout layout, boolean isRestored) {
    ScriptedCluster script = new ScriptedCluster(layout);
    List<ByteString> bodies = List.of(createValue(MARKER, 200_000), createValue("", 200_000));
    var enqueue = EnqueueRequest.newBuilder().setQueue(ScriptedCluster.QUEUE);
    bodies.forEach(body -> enqueue.addMessagesBuilder().setBody(body));
    var _ = script.sendUnrecorded(Request.newBuilder().setEnqueue(enqueue));
    script.scheduler.runForMillis(10_000);

    damageObjects(
        script,
        (object, offset) -> {
          assertThat(object.name()).contains("/data/");
          damageBytes(script, object, offset, 1);
        });
    if (isRestored) {
      StoppedBucket.convertBucket(script, 0);
    }

    var dequeue =
        ScriptedCluster.newDequeue(ScriptedCluster.QUEUE).setMaxMessages(2).setWaitMs(5_000);
    Response response = script.sendUnrecorded(Request.newBuilder().setDequeue(dequeue));
    assertThat(response.getDequeue().getMessagesList())
        .hasSize(2)
        .map(Delivery::getBody)
        .isEqualTo(bodies);
  }

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void messagesOfARunWithUncorrectableDamageAreDelivered(
      boolean isRelease03, int damagedByteCount) {
    ScriptedCluster script = createCluster(Layout.OBJECTS, isRelease03);
    if (!isRelease03) {
      var enqueue = EnqueueRequest.newBuilder().setQueue(ScriptedCluster.QUEUE);
      enqueue.addMessagesBuilder().setBody(createValue(MARKER, 200_000));
      enqueue.addMessagesBuilder().setBody(createValue("", 200_000));
      var _ = script.sendUnrecorded(Request.newBuilder().setEnqueue(enqueue));
      script.scheduler.runForMillis(10_000);
    }
    damageObjects(
        script, (object, offset) -> damageBytes(script, object, offset, damagedByteCount));

    var dequeue = ScriptedCluster.newDequeue(ScriptedCluster.QUEUE).setWaitMs(5_000);
    Response response = script.sendUnrecorded(Request.newBuilder().setDequeue(dequeue));

    assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.DATA_CORRUPTED);
    KnownIssue.expectFailure(() -> assertThat(response.getDequeue().getMessagesCount()).isOne());
  }

  /** Its corruption reports do not fail the test. The old bucket has the test's data already. */
  private static ScriptedCluster createCluster(Layout layout, boolean isRelease03) {
    ScriptedCluster script =
        isRelease03
            ? new OldBucket("no-fingerprints", layout).openBucket()
            : new ScriptedCluster(layout);
    FaultInjector.expectCorruptionReports(script.scheduler);
    return script;
  }

  private static Response acquireKeyOfDamagedRoot(ScriptedCluster script, int damagedByteCount) {
    var acquire = AcquireRequest.newBuilder().setKey(MARKER).setTtlMs(100).setWaitMs(5_000);
    assertThat(script.sendUnrecorded(Request.newBuilder().setAcquire(acquire)).hasAcquire())
        .isTrue();
    String rootName = ObjectNames.getRootName(RootId.forKey(script.cluster.getFormat(), MARKER));
    damageObjects(
        script,
        (object, offset) -> {
          if (object.name().equals(rootName)) {
            damageBytes(script, object, offset, damagedByteCount);
          }
        });
    return script.sendUnrecorded(Request.newBuilder().setAcquire(acquire));
  }

  /** Returns the codes of the reads that fail. */
  private static List<FailureCode> readKeysOfDamagedBlock(
      ScriptedCluster script, List<String> keys, int damagedByteCount) {
    damageObjects(
        script, (object, offset) -> damageBytes(script, object, offset, damagedByteCount));
    return listReadFailures(script, keys);
  }

  private static List<String> listKeysOfFirstShard(ScriptedCluster script) {
    RootId shard = RootId.forShard(0);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key" + index)
        .filter(key -> RootId.forKey(script.cluster.getFormat(), key).equals(shard))
        .limit(1_500)
        .toList();
  }

  private static List<String> writeKeysOfFirstShard(ScriptedCluster script) {
    List<String> keys = listKeysOfFirstShard(script);
    script.acquireKeys(keys);
    for (String key : keys) {
      ByteString value = createValue(key.equals(keys.getFirst()) ? MARKER : "", 100);
      var write = PutStateRequest.newBuilder().setKey(key).setToken(1).setRelease(true);
      var _ = script.sendUnrecorded(Request.newBuilder().setPutState(write.setData(value)));
    }
    script.scheduler.runForMillis(10_000);
    return keys;
  }

  private static List<FailureCode> listReadFailures(ScriptedCluster script, List<String> keys) {
    return keys.stream()
        .map(key -> GetStateRequest.newBuilder().setKey(key))
        .map(read -> script.sendUnrecorded(Request.newBuilder().setGetState(read)))
        .filter(Response::hasFailure)
        .map(response -> response.getFailure().getCode())
        .toList();
  }

  @ParameterizedTest
  @EnumSource
  void damagedStagedValueLeavesItsKeyUsable(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    script.acquireKeys(List.of("key"));
    var write = PutStateRequest.newBuilder().setKey("key").setToken(1);
    ByteString published = createValue("published", 2_000);
    var _ = script.sendUnrecorded(Request.newBuilder().setPutState(write.setData(published)));
    write.setStage(true).setData(createValue(MARKER, 2_000));
    var _ = script.sendUnrecorded(Request.newBuilder().setPutState(write));

    damageObjects(script, (object, offset) -> damageBytes(script, object, offset, 2));

    var read = Request.newBuilder().setGetState(GetStateRequest.newBuilder().setKey("key"));
    assertThat(script.sendUnrecorded(read).getGetState().getData()).isEqualTo(published);
    var acquire = Request.newBuilder().setAcquire(AcquireRequest.newBuilder().setKey("key"));
    assertThat(script.sendUnrecorded(acquire).getFailure().getCode())
        .isEqualTo(FailureCode.LEASE_HELD);
  }

  @Test
  void truncatedItemIsListedWithItsError() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    NewMessage message = NewMessage.newBuilder().setBody(createValue(MARKER, 100_000)).build();
    script.createEnqueue(ScriptedCluster.QUEUE, List.of(message)).awaitSuccess();
    script.enqueueMessage("");

    damageObjects(script, (object, _) -> replaceObject(script, object, new byte[0]));

    var listing =
        ListMessagesRequest.newBuilder().setQueue(ScriptedCluster.QUEUE).setState("ready");
    Response response = script.sendUnrecorded(Request.newBuilder().setListMessages(listing));
    assertThat(response.getListMessages().getMessagesCount()).as("%s", response).isEqualTo(2);
    assertThat(response.toString()).contains("cannot be used");
  }

  @Test
  void groupWithDamagedFollowUpsReportsThemAndCanBeCancelled() {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    var followUp = FollowUp.newBuilder().setQueue("next").setBody(createValue(MARKER, 600_000));
    var create = CreateGroupRequest.newBuilder().setGroup("group").addFollowUps(followUp);
    var read = Request.newBuilder().setGetGroup(GetGroupRequest.newBuilder().setGroup("group"));
    var _ = script.sendUnrecorded(Request.newBuilder().setCreateGroup(create));
    script.scheduler.runForMillis(2_000);
    var _ = script.sendUnrecorded(read);

    damageObjects(script, (object, offset) -> damageBytes(script, object, offset, 2));

    var close = CloseGroupRequest.newBuilder().setGroup("group");
    assertThat(script.sendUnrecorded(Request.newBuilder().setCloseGroup(close)).hasFailure())
        .isFalse();
    assertThat(script.sendUnrecorded(read).getFailure().getCode())
        .isEqualTo(FailureCode.DATA_CORRUPTED);
    var cancel = CancelGroupRequest.newBuilder().setGroup("group");
    var _ = script.sendUnrecorded(Request.newBuilder().setCancelGroup(cancel));
    assertThat(script.sendUnrecorded(read).getGetGroup().getState()).isEqualTo("cancelled");
  }

  /** Restarts the servers, and passes each object that has the marker, and the marker's offset. */
  private static void damageObjects(ScriptedCluster script, ObjIntConsumer<ObjectSummary> damage) {
    FaultInjector.expectCorruptionReports(script.scheduler);
    script.cluster.killAllServers();
    script.scheduler.runForMillis(5_000);
    int damagedCount = 0;
    for (ObjectSummary object : script.cluster.getStore().listObjects("")) {
      byte[] body = script.cluster.getStore().readObject(object.name());
      int offset = Bytes.indexOf(body, MARKER.getBytes(UTF_8));
      if (offset >= 0) {
        damage.accept(object, offset);
        damagedCount++;
      }
    }
    assertThat(damagedCount).isPositive();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
  }

  private static void damageBytes(
      ScriptedCluster script, ObjectSummary object, int offset, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      script.cluster.getStore().corruptObject(object.name(), offset + index);
    }
  }

  private static void replaceObject(ScriptedCluster script, ObjectSummary object, byte[] body) {
    var summary = new ObjectSummary(object.name(), body.length, object.tag(), 0);
    script.cluster.getStore().restoreObject(summary, Body.of(body), 0);
  }

  private static ByteString createValue(String prefix, int size) {
    return ByteString.copyFromUtf8(Strings.padEnd(prefix, size, ' '));
  }
}
