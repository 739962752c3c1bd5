package dev.wayline.bench.group;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.wayline.checker.HistoryChecker;
import dev.wayline.checker.HistoryRecorder;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.EventBatch;
import dev.wayline.checker.proto.Report;
import dev.wayline.checker.proto.Violation;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * The history of all generators. Each checks one shard of the keys and messages, and sends the
 * others their events in rounds, together with its watermark.
 */
public final class SharedHistory {
  private static final int ROUND_MILLIS = 200;

  /** Most messages are acknowledged within this time, and then need only one pass. */
  private static final long CHECK_DELAY_MICROS = 2 * RunClock.MICROS_PER_SECOND;

  private final GeneratorGroup group;
  private final HistoryChecker checker = new HistoryChecker(CHECK_DELAY_MICROS);
  private final List<Queue<Event>> outboxes = new ArrayList<>();
  private final HistoryRecorder recorder;
  private final Thread exchanger;
  private volatile boolean isFinishing;

  public SharedHistory(
      GeneratorGroup group, RunClock clock, long maxDriftMicros, Supervisor supervisor) {
    this.group = group;
    List<Consumer<Event>> shards = new ArrayList<>();
    for (int index = 0; index < group.getSize(); index++) {
      Queue<Event> outbox = new ConcurrentLinkedQueue<>();
      outboxes.add(outbox);
      shards.add(index == group.getIndex() ? checker : outbox::add);
    }
    long errorMicros = group.isCoordinator() ? 0 : clock.errorMicros() + maxDriftMicros;
    recorder = new HistoryRecorder(clock::getMicros, errorMicros, shards);
    exchanger =
        supervisor.startPlatformThread(
            "history-checker",
            () -> {
              while (runRound()) {
                clock.sleepMillis(ROUND_MILLIS);
              }
            });
  }

  public HistoryRecorder getRecorder() {
    return recorder;
  }

  public void reportViolation(Violation.Check check, String description) {
    checker.accept(
        Event.newBuilder()
            .setKind(Event.Kind.VIOLATION)
            .setViolation(Violation.newBuilder().setCheck(check).setDescription(description))
            .build());
  }

  /** Returns the number of violations found so far in this generator's shard. */
  public long getViolationCount() {
    return checker.getViolationCount();
  }

  /** Waits until every generator has called this, and returns the report on the whole history. */
  public Report finishChecks(boolean isDrained) {
    isFinishing = true;
    Uninterruptibles.joinUninterruptibly(exchanger);
    return HistoryChecker.merge(
        group.gatherFrames(checker.finish(isDrained).toByteArray()).stream()
            .map(frame -> parseFrame(Report.parser(), frame))
            .toList());
  }

  /** Returns false once every generator has sent its last event. */
  private boolean runRound() {
    // Read first: every event that precedes the watermark is then already in an outbox.
    long watermarkMicros = isFinishing ? Long.MAX_VALUE : recorder.getWatermarkMicros();
    for (int index = 0; index < group.getSize(); index++) {
      EventBatch.Builder batch = EventBatch.newBuilder().setWatermarkMicros(watermarkMicros);
      for (Event event; (event = outboxes.get(index).poll()) != null; ) {
        batch.addEvents(event);
      }
      group.sendFrame(index, Topic.HISTORY, batch.build().toByteArray());
    }
    for (byte[] frame : group.receiveFromAll(Topic.HISTORY)) {
      EventBatch batch = parseFrame(EventBatch.parser(), frame);
      batch.getEventsList().forEach(checker);
      watermarkMicros = Math.min(watermarkMicros, batch.getWatermarkMicros());
    }
    checker.advance(watermarkMicros);
    return watermarkMicros != Long.MAX_VALUE;
  }

  private static <T> T parseFrame(Parser<T> parser, byte[] frame) {
    try {
      return parser.parseFrom(frame);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
