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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The history of all generators. Each checks some shards of the keys and messages, and sends the
 * others their events in rounds, together with its watermark.
 */
public final class SharedHistory {
  private static final int ROUND_MILLIS = 50;

  /** One thread can check only about 30,000 cycles a second. */
  private static final int SHARDS_PER_GENERATOR = 8;

  /** Most messages are acknowledged within this time, and then need only one pass. */
  private static final long CHECK_DELAY_MICROS = 2 * RunClock.MICROS_PER_SECOND;

  private final GeneratorGroup group;
  private final List<HistoryChecker> checkers =
      Stream.generate(() -> new HistoryChecker(CHECK_DELAY_MICROS))
          .limit(SHARDS_PER_GENERATOR)
          .toList();

  /** Local events are queued too, so that no client waits for a checker's lock. */
  private final List<Queue<Event>> outboxes = new ArrayList<>();

  private final HistoryRecorder recorder;
  private final Thread exchanger;
  private volatile boolean isFinishing;

  public SharedHistory(
      GeneratorGroup group, RunClock clock, long maxDriftMicros, Supervisor supervisor) {
    this.group = group;
    List<Consumer<Event>> shards = new ArrayList<>();
    for (int index = 0; index < group.getSize() * SHARDS_PER_GENERATOR; index++) {
      Queue<Event> outbox = new ConcurrentLinkedQueue<>();
      outboxes.add(outbox);
      shards.add(outbox::add);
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
    checkers
        .getFirst()
        .accept(
            Event.newBuilder()
                .setKind(Event.Kind.VIOLATION)
                .setViolation(Violation.newBuilder().setCheck(check).setDescription(description))
                .build());
  }

  /** Returns the number of violations found so far in this generator's shards. */
  public long getViolationCount() {
    return checkers.stream().mapToLong(HistoryChecker::getViolationCount).sum();
  }

  /** Waits until every generator has called this, and returns the report on the whole history. */
  public Report finishChecks(boolean isDrained) {
    isFinishing = true;
    Uninterruptibles.joinUninterruptibly(exchanger);
    List<Report> reports =
        checkers.parallelStream().map(checker -> checker.finish(isDrained)).toList();
    return HistoryChecker.merge(
        reports.stream()
            .flatMap(report -> group.gatherFrames(report.toByteArray()).stream())
            .map(frame -> parseFrame(Report.parser(), frame))
            .toList());
  }

  /** Returns false once every generator has sent its last event. */
  private boolean runRound() {
    // Read first: every event that precedes the watermark is then already in an outbox.
    long watermarkMicros = isFinishing ? Long.MAX_VALUE : recorder.getWatermarkMicros();
    List<List<Event>> events = outboxes.parallelStream().map(SharedHistory::drainOutbox).toList();
    List<List<Event>> ownEvents =
        events.subList(group.getIndex() * SHARDS_PER_GENERATOR, events.size());
    for (int index = 0; index < outboxes.size(); index++) {
      int receiverIndex = index / SHARDS_PER_GENERATOR;
      EventBatch.Builder batch = EventBatch.newBuilder().setWatermarkMicros(watermarkMicros);
      if (receiverIndex != group.getIndex()) {
        batch.addAllEvents(events.get(index));
      }
      group.sendFrame(receiverIndex, Topic.HISTORY, batch.build().toByteArray());
    }
    for (int shard = 0; shard < SHARDS_PER_GENERATOR; shard++) {
      for (byte[] frame : group.receiveFromAll(Topic.HISTORY)) {
        EventBatch batch = parseFrame(EventBatch.parser(), frame);
        ownEvents.get(shard).addAll(batch.getEventsList());
        watermarkMicros = Math.min(watermarkMicros, batch.getWatermarkMicros());
      }
    }
    checkEvents(ownEvents, watermarkMicros);
    return watermarkMicros != Long.MAX_VALUE;
  }

  private void checkEvents(List<List<Event>> eventsByShard, long watermarkMicros) {
    IntStream.range(0, SHARDS_PER_GENERATOR)
        .parallel()
        .forEach(
            shard -> {
              eventsByShard.get(shard).forEach(checkers.get(shard));
              checkers.get(shard).advance(watermarkMicros);
            });
  }

  private static List<Event> drainOutbox(Queue<Event> outbox) {
    List<Event> events = new ArrayList<>();
    for (Event event; (event = outbox.poll()) != null; ) {
      events.add(event);
    }
    return events;
  }

  private static <T> T parseFrame(Parser<T> parser, byte[] frame) {
    try {
      return parser.parseFrom(frame);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
