package dev.wayline.core.frontend;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.DeleteStateRequest;
import dev.wayline.api.v1.DeleteStateResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.ListStateVersionsRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.core.admission.AdmissionQueue;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.port.TransferMemory;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Empty;
import dev.wayline.core.proto.NewState;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Outcomes;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The public operations on state. The server that receives a value stages it; its owner does not.
 */
final class StateOperations {
  private static final Pattern SHA256_PATTERN = Pattern.compile("([0-9a-fA-F]{64})?");

  private final Storage storage;
  private final CommandSender sender;
  private final TransferMemory memory;
  private final ChunkLoader chunkLoader;
  private final AdmissionQueue waitingReads;

  StateOperations(Storage storage, CommandSender sender, TransferMemory memory, ChunkCache chunks) {
    this.storage = storage;
    this.sender = sender;
    this.memory = memory;
    this.chunkLoader =
        new ChunkLoader(storage, chunks, new AdmissionQueue(storage.loop(), storage.counters()));
    this.waitingReads = new AdmissionQueue(storage.loop(), storage.counters());
  }

  void putState(ClientRequest clientRequest, PutStateRequest request) {
    stageValue(
        clientRequest,
        request.getKey(),
        request.getToken(),
        getWriteSequence(request),
        request.getData(),
        preparePut(clientRequest, request));
  }

  Service.Upload openUpload(ClientRequest clientRequest, PutStateRequest header) {
    ValueWriter writer =
        createWriter(
            clientRequest,
            header.getKey(),
            header.getToken(),
            getWriteSequence(header),
            preparePut(clientRequest, header));
    writer.setInputEndListener(clientRequest::setArrivalMillis);
    writer.write(header.getData(), () -> {});
    return writer;
  }

  /** Stages a value that has arrived whole. See {@code Blob} for {@code writeSequence}. */
  void stageValue(
      ClientRequest clientRequest,
      String key,
      long token,
      long writeSequence,
      ByteString data,
      Consumer<NewState> onStaged) {
    ValueWriter writer = createWriter(clientRequest, key, token, writeSequence, onStaged);
    Validation.checkSize(
        "byte count of a state that is not streamed",
        data.size(),
        Limits.MAX_UNSTREAMED_STATE_BYTES);

    writer.writeWhole(data);
    if (!writer.isInline()) {
      clientRequest.startTimer(writer::abort);
    }
    writer.finish();
  }

  static String checkStagedState(String text) {
    if (text.isEmpty() || !SHA256_PATTERN.matcher(text).matches()) {
      throw Validation.createInvalid("staged_state must come from a state write with stage=true");
    }
    return text;
  }

  void deleteState(ClientRequest clientRequest, DeleteStateRequest request) {
    LeaseOperations.identifyRequest(
        clientRequest, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    Command.WriteState.Builder write = createWrite(request.getToken(), request.getSequence());
    if (request.hasExpectedVersion()) {
      write.setExpectedVersion(request.getExpectedVersion());
    }
    if (request.hasMaxVersion()) {
      write.setMaxVersion(request.getMaxVersion());
    }
    clientRequest.sendToKey(
        request.getKey(),
        Command.newBuilder().setWriteState(write),
        clientRequest.respondWith(
            (response, reply) ->
                response.setDeleteState(
                    DeleteStateResponse.newBuilder().setVersion(reply.getOutcome().getVersion()))));
  }

  void getState(ClientRequest clientRequest, GetStateRequest request) {
    String key = Validation.checkKey(request.getKey());
    clientRequest.sendToKey(
        key,
        prepareRead(clientRequest, request),
        clientRequest.onSuccess(
            reply -> {
              if (!reply.hasBlob()
                  || reply.getState().getSize() > Limits.MAX_UNSTREAMED_STATE_BYTES) {
                clientRequest.sendResponse(Response.newBuilder().setGetState(reply.getState()));
              } else {
                new WholeValueRead(
                        clientRequest,
                        memory.responses(),
                        sink -> new ValueReader(chunkLoader, sender, key, sink))
                    .start(reply, waitingReads);
              }
            }));
  }

  Cancellable openDownload(
      ClientRequest clientRequest, GetStateRequest request, DownloadSink sink) {
    RootId root = sender.getKeyRoot(Validation.checkKey(request.getKey()));
    ValueReader reader = new ValueReader(chunkLoader, sender, request.getKey(), sink);

    clientRequest.sendCommand(
        root, prepareRead(clientRequest, request).setKey(request.getKey()), reader::start);
    return () -> {
      reader.cancel();
      clientRequest.cancel();
    };
  }

  static void listVersions(ClientRequest clientRequest, ListStateVersionsRequest request) {
    Validation.checkKey(request.getKey());
    clientRequest.sendToKey(
        request.getKey(),
        Command.newBuilder().setListStateVersions(Empty.getDefaultInstance()),
        clientRequest.respondWith(
            (response, reply) -> response.setListStateVersions(reply.getStateVersions())));
  }

  /** Validates the request, and returns what to do with its value once that is staged. */
  private Consumer<NewState> preparePut(ClientRequest clientRequest, PutStateRequest request) {
    LeaseOperations.identifyRequest(
        clientRequest, request.getKey(), request.getRequestId(), request.getFirstAttempt());
    if (!SHA256_PATTERN.matcher(request.getSha256()).matches()) {
      throw Validation.createInvalid("sha256 must be 64 hexadecimal digits");
    }
    if (request.getStage() && (request.getRelease() || request.hasExpectedVersion())) {
      throw Validation.createInvalid(
          "stage publishes nothing, so it excludes release and expected_version");
    }
    Command.WriteState.Builder write =
        createWrite(request.getToken(), request.getSequence()).setRelease(request.getRelease());
    if (request.hasExpectedVersion()) {
      write.setExpectedVersion(request.getExpectedVersion());
    }
    if (request.hasMaxVersion()) {
      write.setMaxVersion(request.getMaxVersion());
    }
    return state -> publishValue(clientRequest, request, write.build(), state);
  }

  private void publishValue(
      ClientRequest clientRequest,
      PutStateRequest request,
      Command.WriteState write,
      NewState state) {
    String key = request.getKey();
    String sha256 = Digests.formatHex(state.getValue().getSha256());
    PutStateResponse.Builder result = PutStateResponse.newBuilder().setSha256(sha256);
    Consumer<Reply> respond =
        clientRequest.respondWith(
            (response, reply) ->
                response.setPutState(result.setVersion(reply.getOutcome().getVersion())));
    Consumer<Reply> onReply = respond.andThen(reply -> deleteIfRefused(key, state, reply));
    if (!request.getSha256().isEmpty() && !Ascii.equalsIgnoreCase(request.getSha256(), sha256)) {
      String message =
          "sha256 is %s, but the data for key \"%s\" has %s; send it again"
              .formatted(request.getSha256(), key, sha256);
      onReply.accept(Outcomes.createFailureReply(FailureCode.INVALID_ARGUMENT, message));
    } else if (request.hasSize() && request.getSize() != state.getValue().getSize()) {
      String message =
          "size is %s, but the data for key \"%s\" has %d bytes; send it again"
              .formatted(Long.toUnsignedString(request.getSize()), key, state.getValue().getSize());
      onReply.accept(Outcomes.createFailureReply(FailureCode.INVALID_ARGUMENT, message));
    } else if (request.getStage()) {
      result.setStagedState(sha256);
      clientRequest.sendToKey(
          key, Command.newBuilder().setStageState(write.getHolder()).setNewState(state), onReply);
    } else {
      clientRequest.sendToKey(
          key, Command.newBuilder().setWriteState(write).setNewState(state), onReply);
    }
  }

  /** The sweep cannot collect a blob whose token has not been issued yet. */
  private void deleteIfRefused(String key, NewState state, Reply reply) {
    if (state.getValue().hasBlob()
        && reply.hasFailure()
        && !Failures.isRetryable(reply.getFailure().getCode())) {
      storage.deleter().deleteBlob(sender.getChunkRoot(key), key, state.getValue().getBlob());
    }
  }

  /** A completion can publish a staged value whatever sequence the lease has accepted. */
  private static long getWriteSequence(PutStateRequest request) {
    return request.getStage() ? 0 : request.getSequence();
  }

  private ValueWriter createWriter(
      ClientRequest clientRequest,
      String key,
      long token,
      long writeSequence,
      Consumer<NewState> onStaged) {
    return new ValueWriter(
        storage,
        memory.requests(),
        sender.getChunkRoot(key),
        key,
        token,
        writeSequence,
        onStaged,
        clientRequest::sendFailure);
  }

  private static Command.WriteState.Builder createWrite(long token, long sequence) {
    if (sequence < 0) {
      throw Validation.createInvalid(
          "sequence is " + Long.toUnsignedString(sequence) + "; it must be below 2^63");
    }
    return Command.WriteState.newBuilder()
        .setHolder(Validation.checkToken(token))
        .setSequence(sequence);
  }

  /** Validates the request, sets the attempt's wait, and returns the command. */
  private static Command.Builder prepareRead(ClientRequest clientRequest, GetStateRequest request) {
    if (request.hasVersion() && request.hasAfterVersion()) {
      throw Validation.createInvalid("version excludes after_version");
    }
    if (request.getWaitMs() != 0 && !request.hasAfterVersion()) {
      throw Validation.createInvalid("wait_ms needs after_version; 0 waits for any state");
    }
    clientRequest.setWait(request.getWaitMs());
    Command.ReadState.Builder read = Command.ReadState.newBuilder();
    if (request.hasVersion()) {
      read.setVersion(request.getVersion());
    } else if (request.hasAfterVersion()) {
      read.setAfterVersion(request.getAfterVersion());
    }
    return Command.newBuilder().setGetState(read);
  }
}
