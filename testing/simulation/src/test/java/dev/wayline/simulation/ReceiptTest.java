package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static dev.wayline.simulation.ScriptedCluster.newDequeue;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.CloseGroupRequest;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.CreateGroupRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ReceiptResult;
import dev.wayline.api.v1.Request;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.queue.partition.Receipts;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Receipts that are sent to the wrong queue, were edited, or come from an earlier release. */
@ParameterizedClass
@EnumSource(Layout.class)
final class ReceiptTest {
  private final ScriptedCluster script;

  ReceiptTest(Layout layout) {
    script = new ScriptedCluster(layout);
  }

  @Test
  void receiptIsRefusedByAQueueWithTheSameHashCode() {
    assertThat("jobs-c0").hasSameHashCodeAs("jobs-an");
    String otherReceipt = receiveMessage("jobs-c0", "");
    String receipt = receiveMessage("jobs-an", "");

    assertThat(ackMessage("jobs-an", otherReceipt).getError().getCode())
        .isEqualTo(FailureCode.INVALID_ARGUMENT);
    assertThat(ackMessage("jobs-an", receipt).getOk()).isTrue();
  }

  @Test
  void receiptsOfEarlierReleasesStayValid() {
    assertThat(ackMessage(QUEUE, editReceipt(receiveMessage(QUEUE, ""), _ -> {})).getOk()).isTrue();
    assertThat(
            ackMessage(
                    QUEUE, editReceipt(receiveMessage(QUEUE, ""), Receipt.Builder::clearGeneration))
                .getOk())
        .isTrue();
  }

  @Test
  void editedGroupAddsNoFollowUpToAClosedGroup() {
    script.clients.createCall(CreateGroupRequest.newBuilder().setGroup("closed")).awaitSuccess();
    script.clients.createCall(CloseGroupRequest.newBuilder().setGroup("closed")).awaitSuccess();
    String receipt = editReceipt(receiveMessage(QUEUE, "key"), edited -> edited.setGroup("closed"));
    var complete = CompleteRequest.newBuilder().setQueue(QUEUE).setReceipt(receipt);
    complete.addFollowUpsBuilder().setQueue(QUEUE).setGroup("closed");

    assertThat(
            script
                .sendUnrecorded(Request.newBuilder().setComplete(complete))
                .getFailure()
                .getCode())
        .isEqualTo(FailureCode.INVALID_ARGUMENT);
    assertThat(script.getStatistics().getInFlightCount()).isEqualTo(1);
  }

  @Test
  void editedKeyRevealsNoTokenOfThatKey() {
    script.acquireKeys(List.of("foreign"));
    String receipt =
        editReceipt(receiveMessage(QUEUE, "key"), edited -> edited.setKey("foreign").setToken(9));

    ReceiptResult result = ackMessage(QUEUE, receipt);

    assertThat(result.getError().getCode()).isEqualTo(FailureCode.FENCED);
    assertThat(result.getError().getMessage()).doesNotContain("1");
  }

  @Test
  void receiptFromTheOtherLayoutIsFencedAndCreatesNoRoot() {
    String receipt =
        editReceipt(
            receiveMessage(QUEUE, ""),
            edited -> edited.setInShard(!edited.getInShard()).setGeneration(1));
    // The new servers have not cached the queue's entry.
    script.cluster.killAllServers();
    script.cluster.startAllServers();
    script.scheduler.runForMillis(10_000);
    List<String> rootNames = List.copyOf(script.cluster.getBucket().listRootNames());

    assertThat(ackMessage(QUEUE, receipt).getError().getCode()).isEqualTo(FailureCode.FENCED);
    assertThat(script.cluster.getBucket().listRootNames()).hasSameElementsAs(rootNames);
  }

  /** Changes a receipt of {@code QUEUE}, and encodes it as release 0.3.0 does. */
  private static String editReceipt(String text, Consumer<Receipt.Builder> edit) {
    Receipt.Builder receipt = requireNonNull(Receipts.decodeReceipt(QUEUE, text)).toBuilder();
    edit.accept(receipt);
    ByteString data = receipt.build().toByteString();
    return HexFormat.of().toHexDigits(Digests.computeCrc32c(data) ^ QUEUE.hashCode())
        + Digests.formatHex(data);
  }

  private String receiveMessage(String queue, String key) {
    script.createEnqueue(queue, List.of(script.createMessage(key))).awaitSuccess();
    return script.dequeueMessages(newDequeue(queue)).getFirst().getReceipt();
  }

  private ReceiptResult ackMessage(String queue, String receipt) {
    var ack = AckRequest.newBuilder().setQueue(queue).addReceipts(receipt);
    return script.sendUnrecorded(Request.newBuilder().setAck(ack)).getAck().getResults(0);
  }
}
