package dev.wayline.core.queue.scaling;

import dev.wayline.core.proto.Command;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The dequeues that servers hold back for one partition, as each of their loops last reported. */
public final class HeldPollCounts {
  public static final long REPORT_INTERVAL_MILLIS = 1000;

  private static final long EXPIRY_MILLIS = 3 * REPORT_INTERVAL_MILLIS;

  /** The oldest first. */
  private final SequencedMap<Long, Report> reportsBySender = new LinkedHashMap<>(0);

  private record Report(int pollCount, long clockMillis) {}

  public void recordReport(Command.HeldPolls report, long clockMillis) {
    removeExpired(clockMillis);
    reportsBySender.putLast(report.getSenderId(), new Report(report.getPollCount(), clockMillis));
  }

  public long countPolls(long clockMillis) {
    removeExpired(clockMillis);
    return reportsBySender.values().stream().mapToLong(Report::pollCount).sum();
  }

  private void removeExpired(long clockMillis) {
    Iterator<Report> reports = reportsBySender.values().iterator();
    while (reports.hasNext() && reports.next().clockMillis + EXPIRY_MILLIS < clockMillis) {
      reports.remove();
    }
  }
}
