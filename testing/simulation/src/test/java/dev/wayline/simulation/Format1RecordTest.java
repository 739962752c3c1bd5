package dev.wayline.simulation;

import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.AckRequest;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.RecordLog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Requests whose IDs have a record from release 0.1.0. */
final class Format1RecordTest {
  private static final String KEY = "key";

  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void otherEnqueueWithTheIdOfAFormat1RecordConflicts() throws CorruptObjectException {
    assertThat(enqueueWithFixedId().hasEnqueue()).isTrue();
    assertThat(enqueueWithFixedId().getFailure().getCode())
        .isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    markRecordsAsFormat1();

    assertThat(enqueueWithFixedId().getFailure().getCode())
        .isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
  }

  @Test
  void otherAckWithTheIdOfAFormat1RecordIsNotReportedAsApplied() throws CorruptObjectException {
    script.enqueueMessages(List.of("", ""));
    assertThat(ackWithFixedId().hasAck()).isTrue();
    markRecordsAsFormat1();

    FailureCode code = ackWithFixedId().getFailure().getCode();

    assertThat(code).isEqualTo(FailureCode.OUTCOME_UNKNOWN);
    assertThat(script.getStatistics().getInFlightCount()).isOne();
  }

  /** Each call has another receipt. */
  private Response ackWithFixedId() {
    String receipt =
        script.dequeueMessages(ScriptedCluster.newDequeue(QUEUE)).getFirst().getReceipt();
    var ack = AckRequest.newBuilder().setQueue(QUEUE).setRequestId("fixed").addReceipts(receipt);
    return script.sendUnrecorded(Request.newBuilder().setAck(ack));
  }

  @ParameterizedTest
  @EnumSource(names = {"FENCED", "SUPERSEDED"})
  void otherWriteWithTheIdOfAFormat1RefusalConflicts(FailureCode refusal)
      throws CorruptObjectException {
    script.acquireKeys(List.of(KEY));
    assertThat(writeState("applied", 1, 1)).isEqualTo(FailureCode.FAILURE_CODE_UNSPECIFIED);
    assertThat(writeState("refused", refusal == FailureCode.FENCED ? 2 : 1, 1)).isEqualTo(refusal);
    assertThat(writeState("refused", 1, 2)).isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    markRecordsAsFormat1();
    assertThat(writeState("applied", 1, 2)).isEqualTo(FailureCode.REQUEST_ID_CONFLICT);

    assertThat(writeState("refused", 1, 2)).isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
  }

  private void markRecordsAsFormat1() throws CorruptObjectException {
    script.rewriteRoots(
        root ->
            root.getRecordLogsBuilderList().forEach(RecordLog.Builder::clearHasPublicFingerprints));
  }

  /** Each call has other data. */
  private FailureCode writeState(String requestId, long token, long sequence) {
    var write =
        PutStateRequest.newBuilder()
            .setKey(KEY)
            .setRequestId(requestId)
            .setToken(token)
            .setSequence(sequence)
            .setData(script.clients.createPayload(100));
    return script.sendUnrecorded(Request.newBuilder().setPutState(write)).getFailure().getCode();
  }

  /** Each call has another body. */
  private Response enqueueWithFixedId() {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setRequestId("fixed");
    return script.sendUnrecorded(
        Request.newBuilder().setEnqueue(enqueue.addMessages(script.createMessage(""))));
  }
}
