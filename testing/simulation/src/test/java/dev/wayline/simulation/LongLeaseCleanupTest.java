package dev.wayline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.port.Layout;
import dev.wayline.core.port.Service;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sweep of chunks whose lease has not ended. */
@ParameterizedClass
@EnumSource(Layout.class)
final class LongLeaseCleanupTest {
  private final ScriptedCluster script;
  private final int chunkBytes;
  private final List<Response> uploadResponses = new ArrayList<>();

  LongLeaseCleanupTest(Layout layout) {
    script = new ScriptedCluster(layout);
    chunkBytes = script.cluster.getScenario().chunkBytes();
    var acquire = AcquireRequest.newBuilder().setKey("key").setTtlMs(86_400_000);
    script.clients.createCall(acquire).awaitSuccess();
  }

  @Test
  void blobWhoseDeletionWasLostIsCollectedUnderItsLease() {
    writeValue(createPut(1, chunkBytes));
    writeValue(createPut(2, 100));
    // The replaced version leaves the key, and its chunk is deleted 30 s later.
    script.scheduler.runForMillis(5_000);
    restartServers();

    assertThat(countChunksAfterSweeps()).isZero();
  }

  @Test
  void interruptedUploadIsCollectedAfterItsRetry() {
    openUpload(createPut(1, chunkBytes));
    restartServers();
    writeValue(createPut(1, chunkBytes));

    assertThat(countChunksAfterSweeps()).isOne();
    readValue();
  }

  @Test
  void interruptedUploadWithoutARetryIsCollectedUnderItsLease() {
    openUpload(createPut(1, chunkBytes));
    restartServers();

    long heldCount = countChunksAfterSweeps();
    script.createRelease("key", 1).awaitSuccess();

    assertThat(countChunksAfterSweeps()).isZero();
    KnownIssue.expectFailure(() -> assertThat(heldCount).isZero());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedUploadWithoutASequenceIsCollectedAfterTheNextWrite(boolean isStaged) {
    openUpload(createPut(0, chunkBytes).setStage(isStaged));
    restartServers();
    writeValue(createPut(2, 100));

    long heldCount = countChunksAfterSweeps();
    script.createRelease("key", 1).awaitSuccess();

    assertThat(countChunksAfterSweeps()).isZero();
    KnownIssue.expectFailure(() -> assertThat(heldCount).isZero());
  }

  @Test
  void uploadThatOutlastsSweepsIsPublishedIntact() {
    writeValue(createPut(1, 100));
    Runnable finishUpload = openUpload(createPut(2, chunkBytes));
    assertThat(countChunksAfterSweeps()).isOne();

    finishUpload.run();

    assertThat(countChunksAfterSweeps()).isOne();
    assertThat(uploadResponses.getFirst().getPutState().getVersion()).isEqualTo(2);
  }

  @Test
  void stagedValueSurvivesAWriteWithAHigherSequence() {
    openUpload(createPut(1, chunkBytes).setStage(true)).run();
    writeValue(createPut(2, 100));

    assertThat(countChunksAfterSweeps()).isOne();
  }

  private PutStateRequest.Builder createPut(long sequence, int byteCount) {
    return PutStateRequest.newBuilder()
        .setKey("key")
        .setToken(1)
        .setSequence(sequence)
        .setData(script.clients.createPayload(byteCount));
  }

  private void writeValue(PutStateRequest.Builder put) {
    script.clients.createCall(put).withStreaming(true).awaitSuccess();
  }

  private void readValue() {
    var get = GetStateRequest.newBuilder().setKey("key");
    script.clients.createCall(get).withStreaming(true).awaitSuccess();
  }

  /** Stores the chunks of {@code put}, and returns the action that ends its stream. */
  @CanIgnoreReturnValue
  private Runnable openUpload(PutStateRequest.Builder put) {
    VirtualLoop loop = script.cluster.drawProcess().drawLoop();
    Service service = loop.getProcess().getNode().getService(loop.getIndex());
    List<Service.Upload> uploads = new ArrayList<>();
    loop.execute(() -> uploads.add(service.openUpload(put.build(), uploadResponses::add)));
    script.scheduler.runForMillis(5_000);
    return () -> loop.execute(uploads.getFirst()::finish);
  }

  private void restartServers() {
    script.cluster.killAllServers();
    script.cluster.startAllServers();
  }

  private long countChunksAfterSweeps() {
    script.scheduler.runForMillis(3L * script.cluster.getScenario().cleanupIntervalMillis());
    return script.cluster.getStore().listObjects("").stream()
        .filter(object -> object.size() >= chunkBytes)
        .count();
  }
}
