package dev.wayline.checker;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Records and checks a correct history of the peak workload on one thread, in virtual time: 8,000
 * tasks a second with 4 follow-ups each, on 2 million keys. The argument is the number of seconds.
 */
final class CheckerBenchmark {
  private static final int CYCLES_PER_SECOND = 8_000;
  private static final long WATERMARK_LAG_MICROS = 30_000_000;
  private static final ByteString CHECKPOINT = ByteString.copyFrom(new byte[1024]);
  private static final String CHECKPOINT_SHA256 = Digests.computeSha256(CHECKPOINT);

  private final int[] versionsByKey = new int[2_000_000];
  private final SplittableRandom random = new SplittableRandom(1);
  private final HistoryChecker checker = new HistoryChecker();
  private long nowMicros;
  private long lastBodyId;
  private final HistoryRecorder recorder =
      new HistoryRecorder(() -> nowMicros++, 0, List.of(checker));

  void main(String[] arguments) {
    long startNanos = System.nanoTime();
    for (int second = 1; second <= Integer.parseInt(arguments[0]); second++) {
      nowMicros = second * 1_000_000L;
      for (int index = 0; index < CYCLES_PER_SECOND; index++) {
        recordCycle(random.nextInt(versionsByKey.length));
      }
      checker.advance(nowMicros - WATERMARK_LAG_MICROS);
      if (second % 300 == 0) {
        System.out.printf(
            "%d s: %.0f events/s, %d MiB of events retained, %d violations%n",
            second,
            checker.getReport().getEventCount() * 1e9 / (System.nanoTime() - startNanos),
            checker.getRetainedBytes() >> 20,
            checker.getViolationCount());
      }
    }
  }

  private void recordCycle(int keyIndex) {
    int version = versionsByKey[keyIndex]++;
    Delivery.Builder task = createDelivery().setKey("job-" + keyIndex).setToken(version + 1L);
    task.getStateBuilder().setVersion(version).setSha256(CHECKPOINT_SHA256);
    Request.Builder request = Request.newBuilder();
    Response.Builder response = Response.newBuilder();

    request.getEnqueueBuilder().addMessagesBuilder().setKey(task.getKey()).setBody(task.getBody());
    response.getEnqueueBuilder().addMessageIds(task.getMessageId());
    recorder.begin(request.build()).end(response.build());
    recordDequeue(List.of(task.build()));

    List<Delivery> followUps = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      followUps.add(createDelivery().build());
      request.getCompleteBuilder().addFollowUpsBuilder().setBody(followUps.getLast().getBody());
    }
    request.getCompleteBuilder().setState(CHECKPOINT);
    response.getCompleteBuilder().setVersion(version + 1L);
    recorder.begin(request.build(), List.of(task.build())).end(response.build());
    recordDequeue(followUps);

    request.getAckBuilder().setQueue("");
    followUps.forEach(_ -> response.getAckBuilder().addResultsBuilder().setOk(true));
    recorder.begin(request.build(), followUps).end(response.build());
  }

  private void recordDequeue(List<Delivery> deliveries) {
    Request.Builder request = Request.newBuilder();
    Response.Builder response = Response.newBuilder();
    request.getDequeueBuilder().setMaxMessages(deliveries.size());
    response.getDequeueBuilder().addAllMessages(deliveries);
    recorder.begin(request.build()).end(response.build());
  }

  private Delivery.Builder createDelivery() {
    return Delivery.newBuilder()
        .setBody(ByteString.copyFrom(ByteBuffer.allocate(500).putLong(++lastBodyId).array()))
        .setMessageId(Long.toString(lastBodyId))
        .setAttempt(1)
        .setValidForMs(15_000);
  }
}
