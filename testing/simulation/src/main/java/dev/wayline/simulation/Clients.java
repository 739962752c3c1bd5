package dev.wayline.simulation;

import com.google.common.base.VerifyException;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import dev.wayline.checker.HistoryChecker;
import dev.wayline.checker.HistoryRecorder;
import dev.wayline.checker.PipelineChecker;
import dev.wayline.checker.proto.Report;
import dev.wayline.checker.proto.Violation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** What all clients of a run share: the checked history, and unique IDs and payloads. */
final class Clients {
  private final VirtualScheduler scheduler;
  private final Cluster cluster;
  // The first drops old events, as under load. The second sees the whole history at once.
  private final HistoryChecker onlineChecker = new HistoryChecker();
  private final HistoryChecker finalChecker = new HistoryChecker();
  private final PipelineChecker pipelineChecker = new PipelineChecker();
  private final HistoryRecorder recorder;
  private final RequestIdGenerator idGenerator;
  private long lastId;
  private int openAttemptCount;
  private double earlyRetryFraction;
  private double replayFraction;
  private double cancelFraction;
  private double firstAttemptFlagFraction = 0.8;

  Clients(VirtualScheduler scheduler, Cluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.idGenerator = new RequestIdGenerator(scheduler, this);
    this.recorder =
        new HistoryRecorder(scheduler::getMicros, 0, List.of(onlineChecker.andThen(finalChecker)));
  }

  /** Returns a call of {@code operation}, which is one of the request messages. */
  ClientCall createCall(Message.Builder operation) {
    return new ClientCall(scheduler, cluster, this, operation, "r" + ++lastId);
  }

  /** Returns a state value or message body of {@code size} bytes that starts with a unique ID. */
  ByteString createPayload(int size) {
    byte[] payload = new byte[size];
    Arrays.fill(payload, (byte) '.');
    ByteBuffer.wrap(payload).put(("#" + ++lastId).getBytes(StandardCharsets.US_ASCII));
    return UnsafeByteOperations.unsafeWrap(payload);
  }

  /** Sets how often clients retry before a response, repeat a settled request, and cancel. */
  void setFaults(double earlyRetryFraction, double replayFraction, double cancelFraction) {
    this.earlyRetryFraction = earlyRetryFraction;
    this.replayFraction = replayFraction;
    this.cancelFraction = cancelFraction;
  }

  /** Sets {@code first_attempt} on every first attempt, as the client libraries do. */
  void flagAllFirstAttempts() {
    firstAttemptFlagFraction = 1;
  }

  boolean drawFirstAttemptFlag() {
    return scheduler.getRandom().drawBoolean(firstAttemptFlagFraction);
  }

  boolean drawEarlyRetry() {
    return scheduler.getRandom().drawBoolean(earlyRetryFraction);
  }

  boolean drawReplay() {
    return scheduler.getRandom().drawBoolean(replayFraction);
  }

  boolean drawCancellation() {
    return scheduler.getRandom().drawBoolean(cancelFraction);
  }

  RequestIdGenerator getIdGenerator() {
    return idGenerator;
  }

  PipelineChecker getPipelineChecker() {
    return pipelineChecker;
  }

  HistoryRecorder getRecorder() {
    return recorder;
  }

  /** Counts attempts that are scheduled or in flight. */
  void addOpenAttempts(int count) {
    openAttemptCount += count;
  }

  boolean isIdle() {
    return openAttemptCount == 0;
  }

  void checkHistory() {
    onlineChecker.advance(recorder.getWatermarkMicros());
    verifyReport(onlineChecker.getReport());
  }

  void checkFinalHistory() {
    verifyReport(pipelineChecker.checkDrainedHistory());
    verifyReport(HistoryChecker.merge(List.of(finalChecker.finish(true))));
    verifyReport(HistoryChecker.merge(List.of(onlineChecker.finish(true))));
  }

  private static void verifyReport(Report report) {
    if (report.getViolationCount() > 0) {
      Violation violation = report.getViolations(0);
      throw new VerifyException(
          violation.getCheck() + ": " + TraceFormat.decodeBodyIds(violation.getDescription()));
    }
  }
}
