package dev.wayline.checker;

import dev.wayline.checker.proto.Event;
import dev.wayline.checker.proto.Report;
import dev.wayline.checker.proto.Violation;
import dev.wayline.checker.proto.Violation.Check;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Checks the events of one or more {@link HistoryRecorder}s, in any order. Thread-safe.
 *
 * <p>It holds the events since the watermark, and a few for each key and each unfinished message.
 */
public final class HistoryChecker implements Consumer<Event> {
  private static final int SHARD_COUNT = 64;

  private final Findings findings = new Findings();
  private final Collection<Event> purges = new CopyOnWriteArrayList<>();
  private final LongAdder eventCount = new LongAdder();
  private final List<HistoryShard> shards;
  private volatile long watermarkMicros = Long.MIN_VALUE;

  /** Creates a checker that checks each event as soon as the watermark has passed it. */
  public HistoryChecker() {
    this(0);
  }

  /**
   * Creates a checker that waits {@code checkDelayMicros} longer, so that one pass checks several
   * events of a key or message.
   */
  public HistoryChecker(long checkDelayMicros) {
    shards =
        Stream.generate(() -> new HistoryShard(purges, findings, checkDelayMicros))
            .limit(SHARD_COUNT)
            .toList();
  }

  @Override
  public void accept(Event event) {
    eventCount.increment();
    switch (event.getKind()) {
      case VIOLATION -> findings.addViolation(event.getViolation());
      case PURGE -> {
        purges.add(event);
        if (Events.isFinal(event)) {
          // The request is settled, so its other attempts must remove nothing more.
          purges.removeIf(
              other ->
                  Events.isUnknown(other) && other.getRequestNumber() == event.getRequestNumber());
        }
      }
      default -> {
        if (event.getSendMicros() < watermarkMicros) {
          throw new IllegalStateException(
              "An event arrived behind the watermark " + watermarkMicros + ": " + event);
        }
        // Other bits than those by which the recorder chose this checker.
        shards.get(Math.floorMod(Events.hashSubject(event) >>> 26, SHARD_COUNT)).addEvent(event);
      }
    }
  }

  /**
   * Checks what was received before {@code watermarkMicros}, on the calling thread.
   *
   * @param watermarkMicros the minimum of all recorders' watermarks
   */
  public synchronized void advance(long watermarkMicros) {
    if (watermarkMicros <= this.watermarkMicros) {
      return;
    }
    this.watermarkMicros = watermarkMicros;
    for (HistoryShard shard : shards) {
      // One subject at a time, so that recording threads never wait long for the shard's lock.
      while (shard.checkNext(watermarkMicros)) {}
    }
  }

  public long getViolationCount() {
    return findings.getReport().getViolationCount();
  }

  /** Returns what has been found so far. */
  public Report getReport() {
    return findings.getReport().toBuilder().setEventCount(eventCount.sum()).build();
  }

  /** Returns the size of the stored events. */
  public long getRetainedBytes() {
    return shards.stream().mapToLong(HistoryShard::getRetainedBytes).sum();
  }

  /**
   * Checks the rest, once every attempt has ended. Pass the result to {@link #merge}.
   *
   * @param isDrained whether every queue is empty, so that an unacknowledged message is lost
   */
  public Report finish(boolean isDrained) {
    advance(Long.MAX_VALUE);
    if (isDrained) {
      shards.forEach(HistoryShard::checkAfterDrain);
    }
    return getReport();
  }

  /** Combines the reports of all checkers, and checks that each complete was all or nothing. */
  public static Report merge(List<Report> reports) {
    Report.Builder merged = Report.newBuilder();
    reports.forEach(merged::mergeFrom);
    merged.setEventCount(reports.stream().mapToLong(Report::getEventCount).sum());
    long violationCount = reports.stream().mapToLong(Report::getViolationCount).sum();
    for (var applied : merged.getAppliedCompletionsMap().entrySet()) {
      String unapplied = merged.getUnappliedCompletionsMap().get(applied.getKey());
      if (unapplied != null) {
        violationCount++;
        merged.addViolations(
            Violation.newBuilder()
                .setCheck(Check.PARTIAL_COMPLETION)
                .setDescription(applied.getValue() + "\nbut " + unapplied));
      }
    }
    return merged
        .setViolationCount(violationCount)
        .clearAppliedCompletions()
        .clearUnappliedCompletions()
        .build();
  }
}
