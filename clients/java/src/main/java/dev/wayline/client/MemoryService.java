package dev.wayline.client;

import static com.google.common.base.Utf8.encodedLength;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.NackRequest;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.ReceiptsResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.client.HandlerTester.Attempt;
import dev.wayline.client.HandlerTester.Ending;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** The server's side of one message at a time, for {@link HandlerTester}. */
final class MemoryService extends WaylineGrpc.WaylineImplBase {
  private record StoredState(State state, String writerId) {}

  private record MessageObserver<T>(Consumer<T> messageAction, Runnable endAction)
      implements StreamObserver<T> {
    @Override
    public void onNext(T message) {
      messageAction.accept(message);
    }

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {
      endAction.run();
    }
  }

  private static final int CHUNK_BYTES = 1 << 20;
  private static final Set<String> PRIORITIES = Set.of("", "low", "normal", "high");

  private final Map<String, StoredState> statesByKey = new HashMap<>();
  private Delivery.Builder delivery = Delivery.newBuilder();
  private Attempt attempt = new Attempt(Ending.COMPLETED, List.of(), "");
  private ByteString stagedData = ByteString.EMPTY;
  private long lastNumber;
  private boolean isHeld;

  synchronized Attempt getAttempt() {
    return attempt;
  }

  synchronized void replaceMessage(NewMessage message) {
    delivery =
        Delivery.newBuilder()
            .setMessageId("0-" + ++lastNumber)
            .setKey(message.getKey())
            .setBody(message.getBody())
            .putAllAttributes(message.getAttributesMap());
    if (!message.getGroup().isEmpty()) {
      delivery.setGroup(message.getGroup());
    }
    attempt = new Attempt(Ending.RETRIED, List.of(), "");
  }

  synchronized void endLease() {
    isHeld = false;
  }

  synchronized Optional<State> findState(String key) {
    return Optional.ofNullable(statesByKey.get(key)).map(StoredState::state).filter(State::hasData);
  }

  synchronized State storeState(String key, ByteString data, String writerId) {
    State state =
        State.newBuilder()
            .setVersion(getVersion(key) + 1)
            .setSize(data.size())
            .setSha256(StateTransfers.computeSha256(data))
            .setData(data)
            .build();
    statesByKey.put(key, new StoredState(state, writerId));
    return state;
  }

  @Override
  public StreamObserver<RequestBatch> exchange(StreamObserver<ResponseBatch> stream) {
    return new MessageObserver<>(
        batch -> {
          ResponseBatch.Builder responses = ResponseBatch.newBuilder();
          for (Request request : batch.getRequestsList()) {
            responses.addResponses(answerRequest(request).setCallId(request.getCallId()));
          }
          stream.onNext(responses.build());
        },
        stream::onCompleted);
  }

  @Override
  public StreamObserver<PutStateRequest> putState(StreamObserver<PutStateResponse> stream) {
    List<PutStateRequest> chunks = new ArrayList<>();
    return new MessageObserver<>(
        chunks::add,
        () -> {
          ByteString data =
              ByteString.copyFrom(chunks.stream().map(PutStateRequest::getData).toList());
          Request.Builder request =
              Request.newBuilder().setPutState(chunks.get(0).toBuilder().setData(data));
          Response.Builder response = answerRequest(request.build());
          if (response.hasPutState()) {
            stream.onNext(response.getPutState());
          }
          endStream(stream, response);
        });
  }

  @Override
  public void getState(GetStateRequest request, StreamObserver<State> stream) {
    Response.Builder response = answerRequest(Request.newBuilder().setGetState(request).build());
    ByteString data = response.getGetState().getData();
    for (int offset = 0; response.hasGetState() && offset <= data.size(); offset += CHUNK_BYTES) {
      ByteString chunk = data.substring(offset, Math.min(offset + CHUNK_BYTES, data.size()));
      stream.onNext(response.getGetState().toBuilder().setData(chunk).build());
    }
    endStream(stream, response);
  }

  private static void endStream(StreamObserver<?> stream, Response.Builder response) {
    if (response.hasFailure()) {
      Metadata trailers = new Metadata();
      trailers.put(Failures.TRAILER, response.getFailure());
      stream.onError(Status.FAILED_PRECONDITION.asException(trailers));
    } else {
      stream.onCompleted();
    }
  }

  private synchronized Response.Builder answerRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    ReceiptsResponse.Builder receipts = ReceiptsResponse.newBuilder();
    receipts.addResultsBuilder().setOk(true).setValidForMs(delivery.getValidForMs());
    try {
      switch (request.getOperationCase()) {
        case GET_CLUSTER_TIME ->
            response.getGetClusterTimeBuilder().setTimeMs(System.currentTimeMillis());
        case DEQUEUE -> response.getDequeueBuilder().addMessages(deliverMessage(request));
        case GET_STATE -> response.setGetState(readState(request.getGetState().getKey()));
        case PUT_STATE -> response.setPutState(writeState(request.getPutState()));
        case DELETE_STATE -> response.getDeleteStateBuilder().setVersion(deleteState());
        case COMPLETE -> response.getCompleteBuilder().setVersion(completeTask(request));
        case EXTEND -> response.setExtend(receipts);
        case ACK -> {
          endAttempt(new Attempt(Ending.COMPLETED, List.of(), ""));
          response.setAck(receipts);
        }
        case NACK -> {
          returnMessage(request.getNack());
          response.setNack(receipts);
        }
        default ->
            check(
                false,
                FailureCode.INVALID_ARGUMENT,
                request.getOperationCase() + " needs a cluster");
      }
      return response;
    } catch (WaylineException e) {
      return response.setFailure(e.getFailure());
    }
  }

  private Delivery deliverMessage(Request request) {
    isHeld = true;
    delivery
        .setAttempt(delivery.getAttempt() + 1)
        .setReceipt("receipt")
        .setValidForMs(request.getDequeue().getVisibilityMs())
        .setToken(delivery.getKey().isEmpty() ? 0 : ++lastNumber)
        .clearState();
    StoredState stored = statesByKey.get(delivery.getKey());
    if (stored != null && stored.state.hasData()) {
      delivery.setState(stored.state);
      delivery.getStateBuilder().setIsProgress(stored.writerId.equals(delivery.getMessageId()));
      if (stored.state.getSize() > Limits.MAX_INLINE_STATE_BYTES) {
        delivery.getStateBuilder().clearData();
      }
    }
    return delivery.build();
  }

  private State readState(String key) {
    check(findState(key).isPresent(), FailureCode.NOT_FOUND, "the key has no state");
    return findState(key).orElseThrow();
  }

  private PutStateResponse.Builder writeState(PutStateRequest request) {
    checkLease();
    if (request.getStage()) {
      stagedData = request.getData();
      return PutStateResponse.newBuilder().setStagedState("staged");
    }
    long version = findState(request.getKey()).map(State::getVersion).orElse(0L);
    check(
        !request.hasExpectedVersion() || request.getExpectedVersion() == version,
        FailureCode.VERSION_MISMATCH,
        "the state has version " + version);
    State state = storeState(request.getKey(), request.getData(), delivery.getMessageId());
    return PutStateResponse.newBuilder()
        .setVersion(state.getVersion())
        .setSha256(state.getSha256());
  }

  private long deleteState() {
    checkLease();
    long version = getVersion(delivery.getKey()) + 1;
    State removal = State.newBuilder().setVersion(version).build();
    statesByKey.put(delivery.getKey(), new StoredState(removal, ""));
    return version;
  }

  private long completeTask(Request request) {
    CompleteRequest complete = request.getComplete();
    check(!delivery.getKey().isEmpty(), FailureCode.INVALID_ARGUMENT, "the message has no key");
    checkFollowUps(complete.getFollowUpsList());
    endAttempt(new Attempt(Ending.COMPLETED, complete.getFollowUpsList(), ""));
    if (complete.hasState() || complete.hasStagedState()) {
      storeState(delivery.getKey(), complete.hasState() ? complete.getState() : stagedData, "");
    }
    return getVersion(delivery.getKey());
  }

  private void returnMessage(NackRequest nack) {
    Ending ending = nack.getDeadLetter() ? Ending.DEAD : Ending.RETRIED;
    endAttempt(new Attempt(ending, List.of(), nack.getError()));
    if (!nack.getError().isEmpty()) {
      delivery.setLastError(nack.getError());
    }
    if (nack.getRefundAttempt()) {
      delivery.setUncountedAttempts(delivery.getUncountedAttempts() + 1);
    }
  }

  private void endAttempt(Attempt result) {
    checkLease();
    isHeld = false;
    attempt = result;
  }

  private long getVersion(String key) {
    StoredState stored = statesByKey.get(key);
    return stored == null ? 0 : stored.state.getVersion();
  }

  private void checkLease() {
    check(isHeld, FailureCode.FENCED, "the delivery has ended");
  }

  /** Refuses what a server refuses, whatever its data. */
  private static void checkFollowUps(List<FollowUp> followUps) {
    checkSize("number of follow-ups", followUps.size(), Limits.MAX_BATCH_COUNT);
    long byteCount = 0;
    for (FollowUp followUp : followUps) {
      checkName("queue", followUp.getQueue());
      checkSize("byte count of group", encodedLength(followUp.getGroup()), Limits.MAX_NAME_BYTES);
      checkSize("number of attributes", followUp.getAttributesCount(), Limits.MAX_ATTRIBUTE_COUNT);
      check(
          followUp.getDelayMs() >= 0
              && followUp.getDelayMs() <= Limits.MAX_DELAY_MILLIS
              && PRIORITIES.contains(followUp.getPriority())
              && (followUp.getGroup().isEmpty() || !followUp.getNoGroup()),
          FailureCode.INVALID_ARGUMENT,
          "a follow-up has an invalid delay_ms or priority, or both group and no_group");
      long attributeByteCount = 0;
      for (Map.Entry<String, String> attribute : followUp.getAttributesMap().entrySet()) {
        checkName("an attribute's name", attribute.getKey());
        attributeByteCount += encodedLength(attribute.getKey() + attribute.getValue());
      }
      byteCount +=
          checkSize("byte count of the attributes", attributeByteCount, Limits.MAX_ATTRIBUTE_BYTES)
              + checkSize(
                  "byte count of a body", followUp.getBody().size(), Limits.MAX_MESSAGE_BYTES)
              + checkSize(
                  "byte count of key", encodedLength(followUp.getKey()), Limits.MAX_KEY_BYTES);
    }
    checkSize("byte count of the follow-ups", byteCount, Limits.MAX_BATCH_BYTES);
  }

  private static void checkName(String field, String name) {
    check(!name.isEmpty(), FailureCode.INVALID_ARGUMENT, field + " is empty; it is required");
    checkSize("byte count of " + field, encodedLength(name), Limits.MAX_NAME_BYTES);
  }

  private static long checkSize(String description, long size, long limit) {
    String message = "the %s is %d; the limit is %d".formatted(description, size, limit);
    check(size <= limit, FailureCode.TOO_LARGE, message);
    return size;
  }

  private static void check(boolean condition, FailureCode code, String message) {
    if (!condition) {
      throw new WaylineException(Failures.create(code, message));
    }
  }
}
