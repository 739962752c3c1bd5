package dev.wayline.bench.group;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.wayline.checker.EventRouter;
import dev.wayline.checker.HistoryChecker;
import dev.wayline.checker.HistoryRecorder;
import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.EventBatch;
import dev.wayline.checker.proto.Report;
import dev.wayline.checker.proto.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The history of all generators. During the run each only writes its events to a file, in rounds
 * with a watermark. Afterwards each checks some shards of the keys and messages, and sends the
 * others their events, round by round.
 */
public final class SharedHistory {
  private static final long ROUND_MICROS = RunClock.MICROS_PER_SECOND / 2;

  /** One thread can check only about 30,000 cycles a second. */
  private static final int SHARDS_PER_GENERATOR = 16;

  /** Most messages are acknowledged within this time, and then need only one pass. */
  private static final long CHECK_DELAY_MICROS = 2 * RunClock.MICROS_PER_SECOND;

  private final GeneratorGroup group;
  private final List<HistoryChecker> checkers =
      Stream.generate(() -> new HistoryChecker(CHECK_DELAY_MICROS))
          .limit(SHARDS_PER_GENERATOR)
          .toList();

  private final HistoryFile file;
  private final HistoryRecorder recorder;
  private final Thread writer;
  private volatile boolean isFinishing;

  /**
   * The file is in {@code directory}, and is deleted when it has been checked or the process ends.
   */
  public SharedHistory(
      GeneratorGroup group,
      RunClock clock,
      long maxDriftMicros,
      Supervisor supervisor,
      Path directory)
      throws IOException {
    this.group = group;
    file = new HistoryFile(directory);
    long errorMicros = group.isCoordinator() ? 0 : clock.errorMicros() + maxDriftMicros;
    recorder =
        new HistoryRecorder(
            clock::getMicros, errorMicros, List.<Consumer<Event>>of(file::addEvent));
    writer = supervisor.startPlatformThread("history-writer", () -> writeRounds(clock));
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

  /**
   * Call this after the last call has ended. Waits until every generator has called it, and returns
   * the report on the whole history.
   */
  public Report checkHistory(boolean isDrained) throws IOException {
    isFinishing = true;
    Uninterruptibles.joinUninterruptibly(writer);
    try (file) {
      file.writeRound(Long.MAX_VALUE);
      file.rewindFile();
      while (checkRound(file.readRound())) {}
    }
    List<Report> reports =
        checkers.parallelStream().map(checker -> checker.finish(isDrained)).toList();
    return HistoryChecker.merge(
        reports.stream()
            .flatMap(report -> group.gatherFrames(report.toByteArray()).stream())
            .map(frame -> parseFrame(Report.parser(), frame))
            .toList());
  }

  /** Every generator's n-th round has the same time, so that the check needs little memory. */
  private void writeRounds(RunClock clock) {
    try {
      for (long round = 1; !isFinishing; round++) {
        clock.sleepUntil(round * ROUND_MICROS);
        // Every event that precedes the watermark has been added when the watermark is read.
        file.writeRound(recorder.getWatermarkMicros());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the history: " + e.getMessage(), e);
    }
  }

  /** Returns false once every generator has sent its last event. */
  private boolean checkRound(HistoryFile.Round round) {
    List<List<List<Event>>> routedBatches =
        round.batches().parallelStream().map(this::routeBatch).toList();
    List<EventBatch> batchesByShard =
        IntStream.range(0, group.getSize() * SHARDS_PER_GENERATOR)
            .mapToObj(
                shard -> {
                  var batch = EventBatch.newBuilder().setWatermarkMicros(round.watermarkMicros());
                  routedBatches.forEach(
                      eventsByShard -> batch.addAllEvents(eventsByShard.get(shard)));
                  return batch.build();
                })
            .toList();
    List<byte[]> frames = batchesByShard.parallelStream().map(EventBatch::toByteArray).toList();
    for (int shard = 0; shard < frames.size(); shard++) {
      group.sendFrame(shard / SHARDS_PER_GENERATOR, Topic.HISTORY, frames.get(shard));
    }
    List<List<byte[]>> framesByShard =
        Stream.generate(() -> group.receiveFromAll(Topic.HISTORY))
            .limit(SHARDS_PER_GENERATOR)
            .toList();
    long watermarkMicros =
        IntStream.range(0, SHARDS_PER_GENERATOR)
            .parallel()
            .mapToLong(shard -> checkFrames(checkers.get(shard), framesByShard.get(shard)))
            .min()
            .orElseThrow();
    return watermarkMicros != Long.MAX_VALUE;
  }

  /** Returns the events of {@code batch} for each shard of each generator. */
  private List<List<Event>> routeBatch(byte[] batch) {
    List<List<Event>> eventsByShard =
        Stream.<List<Event>>generate(ArrayList::new)
            .limit((long) group.getSize() * SHARDS_PER_GENERATOR)
            .toList();
    var router =
        new EventRouter(
            eventsByShard.stream().<Consumer<Event>>map(events -> events::add).toList());
    parseFrame(EventBatch.parser(), batch).getEventsList().forEach(router);
    return eventsByShard;
  }

  /** Checks one frame of every generator, and returns their lowest watermark. */
  private static long checkFrames(HistoryChecker checker, List<byte[]> frames) {
    long watermarkMicros = Long.MAX_VALUE;
    for (byte[] frame : frames) {
      EventBatch batch = parseFrame(EventBatch.parser(), frame);
      batch.getEventsList().forEach(checker);
      watermarkMicros = Math.min(watermarkMicros, batch.getWatermarkMicros());
    }
    checker.advance(watermarkMicros);
    return watermarkMicros;
  }

  private static <T> T parseFrame(Parser<T> parser, byte[] frame) {
    try {
      return parser.parseFrom(frame);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
