package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.api.v1.Request;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.proto.RecordLog;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The retry of a dequeue returns the first attempt's receipt, also across an upgrade. */
final class ReplayedReceiptTest {
  @Test
  void receiptOfLevel2NeverGetsAQueueDigest() throws Exception {
    OldBucket bucket = new OldBucket("dequeue-record", Layout.OBJECTS);
    Receipt first = parseReceipt(bucket.getReceipt());
    ScriptedCluster script = bucket.openBucket();

    assertThat(first.hasQueueDigest()).isFalse();
    assertThat(dequeueReceipt(script, "first")).isEqualTo(first);
    assertThat(dequeueReceipt(script, "second").hasQueueDigest()).isTrue();
  }

  @Test
  void receiptOfAFormat1RecordHasOnlyTheFieldsOfFormat1() throws Exception {
    // At level 4, the delivery would have a nonce, which none of format 1 has.
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS, Cluster::useRelease04);
    script.enqueueMessage("");
    Receipt first = dequeueReceipt(script, "first");
    List<Long> values = List.of(first.getSequence(), 1L);
    ByteString stored =
        encodeDelimited(Outcome.newBuilder().addAllDeliveries(values).setHasQueueDigests(true));
    ByteString format1 = encodeDelimited(Outcome.newBuilder().addAllV1Values(values));
    script.rewriteRoots(
        root -> {
          for (RecordLog.Builder log : root.getRecordLogsBuilderList()) {
            ByteString tail = log.getTail();
            if (tail.endsWith(stored)) {
              log.setTail(tail.substring(0, tail.size() - stored.size()).concat(format1));
            }
          }
        });

    assertThat(dequeueReceipt(script, "first"))
        .isEqualTo(first.toBuilder().clearGeneration().clearQueueDigest().build());
  }

  @Test
  void receiptKeepsSkipsNext() throws Exception {
    ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);
    script.configureQueue(QueueSettings.newBuilder().setPartitions(2));
    Map<String, String> receiptsByRequestId = new HashMap<>();
    // One of several partitions sets skips_next while it has spare consumers.
    for (int index = 0; index < 8; index++) {
      String requestId = "consumer" + index;
      script.startUnrecorded(
          Request.newBuilder().setDequeue(newDequeue(QUEUE).setRequestId(requestId)),
          response ->
              response
                  .getDequeue()
                  .getMessagesList()
                  .forEach(delivery -> receiptsByRequestId.put(requestId, delivery.getReceipt())));
    }
    script.scheduler.runForMillis(2_000);
    script.enqueueMessage("key");
    script.measureMillisUntil(() -> !receiptsByRequestId.isEmpty());
    var delivered = Iterables.getOnlyElement(receiptsByRequestId.entrySet());
    Receipt first = parseReceipt(delivered.getValue());

    assertThat(first.getSkipsNext()).isTrue();
    assertThat(dequeueReceipt(script, delivered.getKey())).isEqualTo(first);
  }

  private static ByteString encodeDelimited(Outcome.Builder outcome) {
    ByteString bytes = outcome.build().toByteString();
    return ByteString.copyFrom(new byte[] {(byte) bytes.size()}).concat(bytes);
  }

  private static Receipt dequeueReceipt(ScriptedCluster script, String requestId)
      throws InvalidProtocolBufferException {
    var dequeue = Request.newBuilder().setDequeue(newDequeue(QUEUE).setRequestId(requestId));
    return parseReceipt(script.sendUnrecorded(dequeue).getDequeue().getMessages(0).getReceipt());
  }

  private static Receipt parseReceipt(String text) throws InvalidProtocolBufferException {
    // The checksum comes first.
    return Receipt.parseFrom(HexFormat.of().parseHex(text.substring(2 * Integer.BYTES)));
  }
}
