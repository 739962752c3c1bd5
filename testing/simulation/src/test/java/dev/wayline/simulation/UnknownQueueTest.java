package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.Receipt;
import dev.wayline.core.queue.partition.Receipts;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An owner that another server has replaced can get a receipt of a queue that it never saw. */
final class UnknownQueueTest {
  @ParameterizedTest
  @EnumSource(Layout.class)
  void nextIsEmptyOnAPartitionWithoutACatalogEntry(Layout layout) {
    ScriptedCluster script = new ScriptedCluster(layout);
    Receipt receipt =
        Receipt.newBuilder().setSequence(1).setInShard(layout == Layout.PACKED).build();
    var ack =
        AckRequest.newBuilder()
            .setQueue("unknown")
            .addReceipts(Receipts.encodeReceipt("unknown", receipt))
            .setNext(NextMessages.getDefaultInstance());
    Delivery delivery = Delivery.newBuilder().setBody(script.clients.createPayload(100)).build();

    ReceiptsResponse response =
        script.clients.createCall(ack).withDeliveries(List.of(delivery)).awaitSuccess().getAck();

    assertThat(response.getResults(0).getError().getCode()).isEqualTo(FailureCode.FENCED);
    assertThat(response.getNext().getMessagesList()).isEmpty();
  }
}
