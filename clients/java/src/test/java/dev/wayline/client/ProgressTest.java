package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.DEQUEUE;
import static dev.wayline.api.v1.Request.OperationCase.NACK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import io.grpc.Metadata;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a task reads of its key's state. */
final class ProgressTest extends ClientTestBase {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void progressIsRefusedAfterALossDuringItsRead(boolean isDownload) throws Exception {
    try (ReceivedMessage task = receiveTask()) {
      server.getHandler =
          stream -> {
            task.renewer.reportLoss();
            stream.onNext(createState(2, "of another task").build());
            stream.onCompleted();
          };
      Checkpoint checkpoint = task.getCheckpoint();

      Outcome<?> outcome =
          isDownload
              ? checkpoint.downloadProgress(directory.resolve("state"))
              : checkpoint.getProgress();

      assertThat(outcome.isRefusedWith(FailureCode.FENCED)).as("%s", outcome).isTrue();
    }
  }

  @Test
  void tokenForTheQueueAloneDownloadsTheGrantedState() throws Exception {
    Metadata trailers = new Metadata();
    trailers.put(Failures.TRAILER, Failures.create(FailureCode.PERMISSION_DENIED, "denied"));
    server.getHandler = stream -> stream.onError(Status.PERMISSION_DENIED.asException(trailers));
    Path file = directory.resolve("state");

    try (ReceivedMessage task = receiveTask()) {
      assertThat(task.getCheckpoint().downloadState(file).getOrThrow().getVersion()).isEqualTo(1);
    }

    assertThat(file).hasContent("granted");
  }

  private ReceivedMessage receiveTask() throws InterruptedException {
    Response.Builder delivery = createDelivery("key", 1, 600_000);
    delivery
        .getDequeueBuilder()
        .getMessagesBuilder(0)
        .setState(createState(1, "granted").setIsProgress(true));
    server.setHandler(DEQUEUE, request -> delivery);
    server.setHandler(NACK, request -> Response.newBuilder().setNack(createReceiptsResponse(0)));
    WorkQueue queue = createClient().getQueue("queue");
    return queue.dequeue(1, Duration.ofMinutes(10), Duration.ZERO).getOrThrow().get(0);
  }

  private static State.Builder createState(long version, String text) {
    ByteString data = ByteString.copyFromUtf8(text);
    return State.newBuilder()
        .setVersion(version)
        .setSize(data.size())
        .setSha256(StateTransfers.computeSha256(data))
        .setData(data);
  }
}
