package dev.wayline.simulation;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import dev.wayline.checker.Digests;
import java.util.function.Consumer;

/** Writes state under one token, for a lease holder or a task's consumer. */
final class StateWriter {
  private final Workload workload;
  private final RandomSource random;
  private final String key;
  private final long token;
  private final boolean hasSequence;
  private long lastSequence;
  private long knownVersion;

  StateWriter(Workload workload, String key, long token, State state) {
    this.workload = workload;
    this.random = workload.getRandom();
    this.key = key;
    this.token = token;
    this.hasSequence = random.drawBoolean(0.8);
    this.knownVersion = state.getVersion();
  }

  void putState(boolean isRelease, Consumer<Response> callback) {
    PutStateRequest.Builder request = createPut().setRelease(isRelease).setSequence(drawSequence());
    if (random.drawBoolean(hasSequence ? 0.2 : 0.6)) {
      request.setExpectedVersion(knownVersion + (random.drawBoolean(0.2) ? 1 : 0));
    }
    sendPut(
        request,
        response -> {
          knownVersion = Math.max(knownVersion, response.getPutState().getVersion());
          callback.accept(response);
        });
  }

  void stageState(Consumer<Response> callback) {
    sendPut(createPut().setStage(true), callback);
  }

  void deleteState(Consumer<Response> callback) {
    knownVersion = 0;
    workload
        .createCall(
            DeleteStateRequest.newBuilder().setKey(key).setToken(token).setSequence(drawSequence()))
        .start(callback);
  }

  private long drawSequence() {
    return random.drawBoolean(hasSequence ? 0.95 : 0.1) ? ++lastSequence : 0;
  }

  private PutStateRequest.Builder createPut() {
    ByteString data = workload.drawStateValue();
    return PutStateRequest.newBuilder()
        .setKey(key)
        .setToken(token)
        .setData(data)
        .setSha256(random.nextBoolean() ? Digests.computeSha256(data) : "");
  }

  private void sendPut(PutStateRequest.Builder request, Consumer<Response> callback) {
    workload.createCall(request).withStreaming(random.drawBoolean(0.3)).start(callback);
  }
}
