package competitors;

import io.nats.client.Connection;
import io.nats.client.ConsumeOptions;
import io.nats.client.JetStream;
import io.nats.client.JetStreamManagement;
import io.nats.client.JetStreamOptions;
import io.nats.client.Message;
import io.nats.client.Nats;
import io.nats.client.Options;
import io.nats.client.api.AckPolicy;
import io.nats.client.api.ConsumerConfiguration;
import io.nats.client.api.RetentionPolicy;
import io.nats.client.api.StorageType;
import io.nats.client.api.StreamConfiguration;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The queue half on replicated work-queue streams. A cycle publishes five messages, pipelined, and
 * ends when the server has confirmed all five publishes and all five consumer acks.
 */
final class NatsQueue implements Workload {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final byte[] ACK = "+ACK".getBytes(StandardCharsets.US_ASCII);
  private static final int PULL_BATCH = 2_000;

  private final JetStreamManagement admin;
  private final List<JetStream> publishers = new ArrayList<>();
  private final AtomicLong enqueued = new AtomicLong();
  private final Map<Long, CompletableFuture<Void>> undelivered = new ConcurrentHashMap<>();

  NatsQueue(List<Integer> ports, int streams) throws Exception {
    admin = Support.retryUntilSuccess(() -> connect(ports.getFirst())).jetStreamManagement();
    for (int i = 0; i < streams; i++) {
      String stream = formatStreamName(i);
      var streamConfig =
          StreamConfiguration.builder()
              .name(stream)
              .subjects(stream)
              .retentionPolicy(RetentionPolicy.WorkQueue)
              .storageType(StorageType.File)
              .replicas(ports.size())
              .build();
      var consumerConfig =
          ConsumerConfiguration.builder()
              .durable("consumer")
              .ackPolicy(AckPolicy.Explicit)
              .ackWait(TIMEOUT)
              .maxAckPending(1_000_000)
              .build();
      // run.sh names each server after its client port.
      int leader =
          Support.retryUntilSuccess(
              () -> Integer.parseInt(admin.addStream(streamConfig).getClusterInfo().getLeader()));
      publishers.add(
          connect(leader).jetStream(JetStreamOptions.builder().requestTimeout(TIMEOUT).build()));
      Connection consumer = connect(leader);
      Support.retryUntilSuccess(
              () -> consumer.getStreamContext(stream).createOrUpdateConsumer(consumerConfig))
          .consume(ConsumeOptions.builder().batchSize(PULL_BATCH).build(), m -> ack(consumer, m));
    }
  }

  @Override
  public Worker newWorker(int index) {
    JetStream publisher = publishers.get(index % publishers.size());
    String subject = formatStreamName(index % publishers.size());
    return () -> {
      var confirmations = new ArrayList<CompletableFuture<?>>();
      for (int i = 0; i < MESSAGES_PER_CYCLE; i++) {
        long number = enqueued.incrementAndGet();
        var acked = new CompletableFuture<Void>();
        undelivered.put(number, acked);
        confirmations.add(
            publisher.publishAsync(subject, Support.createPayload(MESSAGE_BYTES, number)));
        confirmations.add(acked);
      }
      CompletableFuture.allOf(confirmations.toArray(CompletableFuture[]::new)).get();
      return 1;
    };
  }

  /** Like Message.ackSync, but pipelined. */
  private void ack(Connection connection, Message message) {
    var acked = undelivered.remove(Support.readNumber(message.getData()));
    if (acked == null) {
      Main.abort(new IllegalStateException("duplicate delivery"));
    }
    connection
        .requestWithTimeout(message.getReplyTo(), ACK, TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                acked.complete(null);
              } else {
                acked.completeExceptionally(failure);
              }
            });
  }

  @Override
  public String verify(long cycles) throws Exception {
    return Support.retryUntilSuccess(
        () -> {
          long stored = 0;
          for (int i = 0; i < publishers.size(); i++) {
            var state = admin.getStreamInfo(formatStreamName(i)).getStreamState();
            Support.checkEqual(0, state.getMsgCount(), "messages left");
            stored += state.getLastSequence();
          }
          Support.checkEqual(MESSAGES_PER_CYCLE * cycles, stored, "messages stored");
          return "%d messages stored, delivered once and acked; streams empty".formatted(stored);
        });
  }

  private static String formatStreamName(int index) {
    return "queue" + index;
  }

  private static Connection connect(int port) throws Exception {
    return Nats.connect(
        Options.builder()
            .server("nats://" + HOST + ":" + port)
            .noReconnect()
            .maxMessagesInOutgoingQueue(0)
            .build());
  }
}
