package dev.wayline.simulation;

import static dev.wayline.simulation.KnownIssue.expectFailure;
import static dev.wayline.simulation.ScriptedCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.port.Layout;
import dev.wayline.core.proto.RecordLog;
import org.junit.jupiter.api.Test;

/** Open bugs with what an earlier release has stored. */
final class KnownUpgradeIssuesTest {
  private final ScriptedCluster script = new ScriptedCluster(Layout.OBJECTS);

  @Test
  void otherRequestWithTheIdOfAFormat1RecordConflicts() throws CorruptObjectException {
    assertThat(enqueueWithFixedId().hasEnqueue()).isTrue();
    assertThat(enqueueWithFixedId().getFailure().getCode())
        .isEqualTo(FailureCode.REQUEST_ID_CONFLICT);
    script.rewriteRoots(
        root ->
            root.getRecordLogsBuilderList().forEach(RecordLog.Builder::clearHasPublicFingerprints));

    FailureCode code = enqueueWithFixedId().getFailure().getCode();

    expectFailure(() -> assertThat(code).isEqualTo(FailureCode.REQUEST_ID_CONFLICT));
  }

  /** Each call has another body. */
  private Response enqueueWithFixedId() {
    var enqueue = EnqueueRequest.newBuilder().setQueue(QUEUE).setRequestId("fixed");
    return script.sendUnrecorded(
        Request.newBuilder().setEnqueue(enqueue.addMessages(script.createMessage(""))));
  }
}
