package dev.wayline.checker;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.checker.proto.Violation;
import dev.wayline.checker.proto.Violation.Check;
import java.util.List;

/** Records calls that are written in protobuf's text format, on a manual clock, for two shards. */
final class Calls {
  final List<HistoryChecker> checkers = List.of(new HistoryChecker(), new HistoryChecker());
  final HistoryRecorder recorder;
  private final boolean isOnline;
  private long nowMicros;

  /** With {@code isOnline}, the checks run, and old events are dropped, after every call. */
  Calls(boolean isOnline, long maxClockOffsetMicros) {
    this.isOnline = isOnline;
    this.recorder = new HistoryRecorder(() -> nowMicros, maxClockOffsetMicros, checkers);
  }

  void advanceMillis(long millis) {
    nowMicros += millis * 1000;
    if (isOnline) {
      checkers.forEach(checker -> checker.advance(recorder.getWatermarkMicros()));
    }
  }

  HistoryRecorder.Attempt beginCall(String request, Delivery... deliveries) {
    return recorder.begin(parseRequest(request), List.of(deliveries));
  }

  Response endCall(HistoryRecorder.Attempt attempt, String responseText) {
    try {
      Response response = TextFormat.parse(responseText, Response.class);
      advanceMillis(1);
      attempt.end(response);
      advanceMillis(1);
      return response;
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(responseText, e);
    }
  }

  Response recordCall(String request, String response, Delivery... deliveries) {
    return endCall(beginCall(request, deliveries), response);
  }

  /** Records a call that gets no response, and whose deadline passes before the next call. */
  void recordExpiredCall(String request) {
    Failure failure = Failures.create(FailureCode.OUTCOME_UNKNOWN, "");
    beginCall(request).end(Response.newBuilder().setFailure(failure).build(), nowMicros + 1);
    advanceMillis(1);
  }

  /** Records one request with an attempt for each of {@code responses}. */
  void recordAttempts(String request, String... responses) {
    HistoryRecorder.Attempt attempt = null;
    for (String response : responses) {
      attempt = attempt == null ? beginCall(request) : attempt.retry(parseRequest(request));
      endCall(attempt, response);
    }
  }

  List<Check> findViolations() {
    return HistoryChecker.merge(checkers.stream().map(checker -> checker.finish(true)).toList())
        .getViolationsList()
        .stream()
        .map(Violation::getCheck)
        .toList();
  }

  static String formatBody(long bodyId) {
    return "body: '" + TextFormat.escapeBytes(Longs.toByteArray(bodyId)) + "'";
  }

  static String formatSha256(String data) {
    return "sha256: '" + Digests.computeSha256(ByteString.copyFromUtf8(data)) + "'";
  }

  static Request parseRequest(String text) {
    try {
      return TextFormat.parse(text, Request.class);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(text, e);
    }
  }
}
