package dev.wayline.bench.load;

import dev.wayline.api.v1.Delivery;
import dev.wayline.bench.measure.Measurements;
import java.util.List;

/** A consumer of a follow-up queue, which acknowledges each batch at once. */
record QueueConsumer(
    Generator generator, Measurements measurements, Session session, long coldStartMicros) {
  void consumeQueue(Topology.QueueSpec queue, int readerIndex, StopSignal stop, Runnable onEnd) {
    int batchSize = generator.workload.queues().dequeueBatch();
    QueueReader reader =
        new QueueReader(
            generator, session, queue, readerIndex, batchSize, /* isWorker= */ false, stop);
    reader.consumeBatches(
        (batch, onHandled) -> {
          recordDeliveries(batch.messages());
          reader.acknowledgeBatch(batch, onHandled);
        },
        onEnd);
  }

  /** A redelivery counts too: the first delivery may never have reached a consumer. */
  private void recordDeliveries(List<Delivery> messages) {
    long nowMicros = generator.clock.getMicros();
    for (Delivery message : messages) {
      long scheduledMicros = Payloads.parseHeader(message.getBody()).scheduledMicros();
      if (scheduledMicros == Payloads.UNSCHEDULED) {
        measurements.recordBacklogDelivery(nowMicros - coldStartMicros);
      } else {
        measurements.recordFollowUpDelivery(scheduledMicros, nowMicros);
      }
    }
  }
}
