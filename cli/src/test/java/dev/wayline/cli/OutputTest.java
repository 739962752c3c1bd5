package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.GetQueueResponse;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.api.v1.State;
import org.junit.jupiter.api.Test;

class OutputTest {
  @Test
  void keepsUsersTextOnOneLineAndEncodesBinaryData() {
    Delivery delivery =
        Delivery.newBuilder()
            .setBody(ByteString.copyFromUtf8("a\nreceipt: b\033[2J"))
            .setState(State.newBuilder().setData(ByteString.fromHex("ff")))
            .build();
    assertThat(Output.formatFields(delivery).lines())
        .contains("body: a\\x0areceipt: b\\x1b[2J", "state:", "  data: base64:/w==");
  }

  @Test
  void addsAQueuesCountsOverTheServers() {
    GetQueueResponse.Builder queue =
        GetQueueResponse.newBuilder().setQueue("load").setReadyCount(2);
    ClusterStatus status =
        ClusterStatus.newBuilder()
            .addServers(ServerStatus.newBuilder().addQueues(queue.setOldestAgeMs(61_000)))
            .addServers(ServerStatus.newBuilder().addQueues(queue.setOldestAgeMs(5_000)))
            .build();
    assertThat(ClusterCommand.formatStatus(status))
        .endsWith(
            """
            QUEUE  READY  IN_FLIGHT  DELAYED  DEAD  OLDEST
            load   4      0          0        0     1m1s
            """);
  }
}
