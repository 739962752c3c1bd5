package dev.wayline.bench.load;

import dev.wayline.api.v1.Delivery;
import dev.wayline.bench.measure.Measurements;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * A consumer of a follow-up queue. Its next dequeue overlaps its acknowledgement; in sequence, the
 * two would limit the consumers' rate before the cluster does.
 */
record QueueConsumer(
    Generator generator, Measurements measurements, Session session, long coldStartMicros) {
  void consumeQueue(Topology.QueueSpec queue, int readerIndex, StopSignal stop) {
    int batchSize = generator.workload.queues().dequeueBatch();
    QueueReader reader = new QueueReader(generator, session, queue, readerIndex, batchSize, stop);
    Semaphore ackPermit = new Semaphore(1);
    while (!stop.isRaised()) {
      List<Delivery> messages =
          QueueReader.getMessages(reader.dequeueMessages(Requests.LONG_POLL_MILLIS));
      if (!messages.isEmpty()) {
        recordDeliveries(messages);
        ackPermit.acquireUninterruptibly();
        session.startCall(
            Requests.createAck(queue.name(), messages), messages, _ -> ackPermit.release());
      }
    }
    ackPermit.acquireUninterruptibly();
  }

  /** A redelivery counts too: the first delivery may never have reached a consumer. */
  private void recordDeliveries(List<Delivery> messages) {
    long nowMicros = generator.clock.getMicros();
    for (Delivery message : messages) {
      long scheduledMicros = Payloads.parseHeader(message.getBody()).scheduledMicros();
      if (scheduledMicros == Payloads.UNSCHEDULED) {
        measurements.recordBacklogDelivery(nowMicros - coldStartMicros);
      } else {
        measurements.recordDelivery(scheduledMicros, nowMicros, nowMicros - scheduledMicros);
      }
    }
  }
}
