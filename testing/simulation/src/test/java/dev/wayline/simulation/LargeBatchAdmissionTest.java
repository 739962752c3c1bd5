package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Service;
import dev.wayline.simulator.model.StoreRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In {@code packed}, a batch travels in its shard's commit, which renewals wait for. */
final class LargeBatchAdmissionTest {
  private static final int QUEUE_COUNT = 12;
  private static final NewMessage MESSAGE =
      NewMessage.newBuilder().setBody(ByteString.copyFrom(new byte[200_000])).build();

  private final ScriptedCluster script = new ScriptedCluster(Layout.PACKED, 1, _ -> {});

  @Test
  void largeBatchIsRefusedWhileOthersWaitForTheLink() {
    script.cluster.getBucket().disableChecks();
    for (int index = 0; index < QUEUE_COUNT; index++) {
      assertThat(script.sendUnrecorded(createEnqueue(index, 1)).hasEnqueue()).isTrue();
    }
    script.cluster.setStoreRequestFilter(
        (_, request) ->
            !(request instanceof StoreRequest.Put put && put.body().getSize() > 1 << 20));
    VirtualLoop loop = script.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    List<Response> responses = new ArrayList<>();

    for (int index = 0; index < QUEUE_COUNT; index++) {
      Request enqueue = createEnqueue(index, 20).build();
      loop.execute(() -> service.call(enqueue, responses::add));
      script.scheduler.runForMillis(150);
    }

    assertThat(responses)
        .map(Response::getFailure)
        .anyMatch(
            failure ->
                failure.getCode() == FailureCode.OVERLOADED
                    && failure.getMessage().contains("link is full"));
    script.cluster.setStoreRequestFilter((_, _) -> true);
    script.scheduler.runForMillis(15_000);
    assertThat(script.sendUnrecorded(createEnqueue(0, 20)).hasEnqueue()).isTrue();
  }

  private static Request.Builder createEnqueue(int queueIndex, int messageCount) {
    return Request.newBuilder()
        .setEnqueue(
            EnqueueRequest.newBuilder()
                .setQueue("queue" + queueIndex)
                .addAllMessages(Collections.nCopies(messageCount, MESSAGE)));
  }
}
