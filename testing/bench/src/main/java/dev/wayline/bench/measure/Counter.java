package dev.wayline.bench.measure;

import java.util.Locale;

/** What the clients count. Each is a column of the timeline. */
public enum Counter {
  CYCLES,
  MESSAGES_ENQUEUED,
  MESSAGES_ACKNOWLEDGED,
  ATTEMPTS_STARTED,
  ATTEMPTS_ENDED,
  /** Attempts that did not finish although they were neither crashed nor paused on purpose. */
  MISSED_ATTEMPTS,
  /** Leases of healthy workers that were fenced, or that expired by the worker's own clock. */
  LOST_LEASES,
  /** Calls of paused workers that were refused for their old token or receipt. */
  FENCED_PAUSED_CALLS,
  HOT_GRANTS,
  CALLS,
  RETRIED_CALLS,
  /** Calls that had no definite answer after the client library's retries. */
  FAILED_CALLS,
  /** Messages whose scheduled enqueue was started. */
  MESSAGES_OFFERED,
  /** Messages whose scheduled enqueue has ended, with any result. */
  MESSAGES_ANSWERED,
  /**
   * Calls of {@code ack} and {@code complete}, whose duration is compared with the servers' own.
   */
  ACK_CALLS,
  ACK_CALL_MICROS;

  String getColumnName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
