package dev.wayline.client;

import static dev.wayline.api.v1.Request.OperationCase.ACQUIRE;
import static dev.wayline.api.v1.Request.OperationCase.COMPLETE;
import static dev.wayline.api.v1.Request.OperationCase.DEQUEUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.CompleteResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.State;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StateTransferTest extends ClientTestBase {
  private static final ByteString VALUE = createRandomBytes(3_000_001);

  @TempDir Path directory;
  private final List<PutStateRequest> uploads = new CopyOnWriteArrayList<>();

  @Test
  void largeCheckpointIsStagedWithRetryAndThenCompleted() throws Exception {
    server.setHandler(DEQUEUE, request -> createDelivery("key", 1, 60_000));
    server.setHandler(
        COMPLETE,
        request -> Response.newBuilder().setComplete(CompleteResponse.getDefaultInstance()));
    server.putHandler = this::receiveUpload;
    ReceivedMessage task =
        createClient().getQueue("queue").dequeue(1, MINUTE, MINUTE).getOrThrow().get(0);

    task.complete(new Completion().setState(StateSource.of(VALUE))).getOrThrow();

    assertThat(uploads)
        .hasSize(2)
        .allMatch(
            upload ->
                upload.getStage()
                    && upload.getData().equals(VALUE)
                    && upload.getSha256().equals(StateTransfers.computeSha256(VALUE))
                    && upload.getRequestId().equals(uploads.get(0).getRequestId()));
    assertThat(server.getRequests(COMPLETE).get(0).getComplete().getStagedState())
        .isEqualTo("staged");
  }

  @Test
  void unknownStagingEndsTheRenewalOfItsTask() throws Exception {
    server.setHandler(DEQUEUE, request -> createDelivery("key", 1, 60_000));
    server.putHandler =
        stream -> {
          stream.onError(Status.UNAVAILABLE.asException());
          return receiveUpload(stream);
        };
    ClientOptions.Builder options =
        createOptions().setCallTimeout(Duration.ofSeconds(5)).setResumeTimeout(Duration.ZERO);
    ReceivedMessage task =
        createClient(options).getQueue("queue").dequeue(1, MINUTE, MINUTE).getOrThrow().get(0);

    assertThat(task.complete(new Completion().setState(StateSource.of(VALUE))))
        .isInstanceOf(Outcome.Unknown.class);
    assertThat(task.isValid()).isFalse();
  }

  @Test
  void checkpointReadsAWriteOfAnotherProgram() throws Exception {
    Checkpoint checkpoint = acquireCheckpoint(createState("old"));
    server.getHandler =
        stream -> {
          stream.onNext(createState("new").build());
          stream.onCompleted();
        };

    assertThat(checkpoint.getState().getOrThrow()).contains(createState("new").build());
    assertThat(checkpoint.getGrantedState()).contains(createState("old").build());
  }

  @Test
  void grantedStateOmitsDataThatArrivedDamaged() throws Exception {
    Checkpoint checkpoint =
        acquireCheckpoint(createState("100").setData(ByteString.copyFromUtf8("300")));

    assertThat(checkpoint.getGrantedState()).contains(createState("100").clearData().build());
  }

  @Test
  void transferOnAnOpenConnectionSendsTheRotatedToken() throws Exception {
    Path tokenFile = Files.writeString(directory.resolve("token"), "old");
    server.expectedAuthorization = "Bearer old";
    server.getHandler =
        stream -> {
          stream.onNext(createState("value").build());
          stream.onCompleted();
        };
    WaylineClient client = createClient(createOptions().setBearerTokenFile(tokenFile));
    client.getState("key").getOrThrow();

    Files.writeString(tokenFile, "rotated");
    server.expectedAuthorization = "Bearer rotated";
    // The file is checked at most once a second.
    Thread.sleep(1_100);

    assertThat(client.getState("key")).isInstanceOf(Outcome.Applied.class);
  }

  @Test
  void failingSourceThrowsAndPublishesNothing() {
    server.putHandler = this::receiveUpload;
    InputStream failing =
        new FilterInputStream(VALUE.newInput()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            if (available() < VALUE.size() / 2) {
              throw new IOException("disk failure");
            }
            return super.read(buffer, offset, length);
          }
        };
    PutStateRequest header = PutStateRequest.newBuilder().setSha256("precomputed").build();
    server.isBehindProxy = true;

    assertThatThrownBy(() -> createClient().getExchangeClient().putState(header, () -> failing))
        .hasMessage("disk failure");
    assertThat(uploads).isEmpty();
  }

  @Test
  void downloadRestartsAfterFailureInMidStream() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    server.getHandler =
        stream -> {
          stream.onNext(createHeader().setData(VALUE.substring(0, 1_000)).build());
          if (attemptCount.incrementAndGet() % 2 == 1) {
            stream.onError(Status.UNAVAILABLE.asException());
          } else {
            stream.onNext(State.newBuilder().setData(VALUE.substring(1_000)).build());
            stream.onCompleted();
          }
        };
    WaylineClient client = createClient();
    var permissions = PosixFilePermissions.fromString("rw-------");
    Path file =
        Files.setPosixFilePermissions(Files.createFile(directory.resolve("state")), permissions);

    assertThat(client.downloadState("key", file).getOrThrow()).isEqualTo(createHeader().build());
    assertThat(file).hasBinaryContent(VALUE.toByteArray());
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(permissions);
    assertThat(client.getState("key").getOrThrow().getData().toByteArray())
        .isEqualTo(VALUE.toByteArray());
  }

  @Test
  void downloadReplacesAReadOnlyFile() throws Exception {
    CompletableFuture<StreamObserver<State>> opened = new CompletableFuture<>();
    server.getHandler = opened::complete;
    var readOnly = PosixFilePermissions.fromString("r--r--r--");
    Path file =
        Files.setPosixFilePermissions(Files.createFile(directory.resolve("state")), readOnly);
    WaylineClient client = createClient();
    Future<Outcome<State>> download = startThread(() -> client.downloadState("key", file));
    StreamObserver<State> stream = opened.get();

    // The superuser can write any file, so success alone would prove nothing.
    try (Stream<Path> files = Files.list(directory)) {
      Path temporary = files.filter(path -> !path.equals(file)).findAny().orElseThrow();
      assertThat(Files.getPosixFilePermissions(temporary))
          .contains(PosixFilePermission.OWNER_WRITE);
    }
    stream.onNext(createState("new").build());
    stream.onCompleted();

    download.get().getOrThrow();
    assertThat(file).hasContent("new");
    assertThat(Files.getPosixFilePermissions(file)).isEqualTo(readOnly);
  }

  @Test
  void digestMismatchIsRefusedAndLeavesFileUnchanged() throws Exception {
    server.getHandler =
        stream -> {
          stream.onNext(createHeader().setData(VALUE.substring(1)).build());
          stream.onCompleted();
        };
    Path file = Files.writeString(directory.resolve("state"), "old");

    Outcome<State> outcome = createClient().downloadState("key", file);

    assertThat(outcome.isRefusedWith(FailureCode.DATA_CORRUPTED)).isTrue();
    assertThat(file).hasContent("old");
    assertThat(directory.toFile().list()).containsExactly("state");
  }

  @Test
  void failureTrailerBecomesRefusal() throws Exception {
    Metadata trailers = new Metadata();
    trailers.put(Failures.TRAILER, Failures.create(FailureCode.NOT_FOUND, "no state"));
    server.getHandler = stream -> stream.onError(Status.NOT_FOUND.asException(trailers));

    assertThat(createClient().getState("key").isRefusedWith(FailureCode.NOT_FOUND)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"403,false,OUTCOME_UNKNOWN", "413,false,OUTCOME_UNKNOWN", "413,true,TOO_LARGE"})
  void proxysHttpRefusalIsNotRetriedAndSettlesNoWrite(
      int httpStatus, boolean isStaged, FailureCode expectedCode) throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    server.putHandler =
        stream -> {
          attemptCount.incrementAndGet();
          stream.onError(createProxyError(httpStatus));
          return receiveUpload(stream);
        };

    Reply reply =
        createClient(createOptions().setCallTimeout(Duration.ofSeconds(10)))
            .getExchangeClient()
            .putState(
                PutStateRequest.newBuilder().setStage(isStaged).build(), StateSource.of(VALUE));

    assertThat(reply.response().getFailure().getCode()).isEqualTo(expectedCode);
    assertThat(reply.response().getFailure().getMessage()).contains("status code " + httpStatus);
    assertThat(attemptCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 404, 408, 429})
  void proxysTransientAnswerIsRetried(int httpStatus) throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    server.putHandler =
        stream -> {
          if (attemptCount.incrementAndGet() == 1) {
            stream.onError(createProxyError(httpStatus));
          } else {
            Metadata trailers = new Metadata();
            trailers.put(
                Failures.TRAILER, Failures.create(FailureCode.PERMISSION_DENIED, "denied"));
            stream.onError(Status.PERMISSION_DENIED.asException(trailers));
          }
          return receiveUpload(stream);
        };

    Reply reply =
        createClient()
            .getExchangeClient()
            .putState(PutStateRequest.getDefaultInstance(), StateSource.of(VALUE));

    assertThat(reply.toOutcome()).isInstanceOf(Outcome.Unknown.class);
    assertThat(attemptCount).hasValue(2);
  }

  @Test
  void slowDownloadSurvivesUnansweredPings() throws Exception {
    CompletableFuture<StreamObserver<State>> opened = new CompletableFuture<>();
    server.getHandler = opened::complete;
    WaylineClient client = createClient();
    Future<Outcome<State>> reader = startThread(() -> client.getState("key"));
    StreamObserver<State> stream = opened.get();
    server.answersPings = false;

    stream.onNext(createHeader().build());
    for (int offset = 0; offset < 30; offset++) {
      Thread.sleep(100);
      stream.onNext(State.newBuilder().setData(VALUE.substring(offset, offset + 1)).build());
    }
    stream.onNext(State.newBuilder().setData(VALUE.substring(30)).build());
    stream.onCompleted();

    assertThat(reader.get().getOrThrow().getVersion()).isEqualTo(3);
  }

  /** Records each complete upload, and fails the first. */
  private StreamObserver<PutStateRequest> receiveUpload(StreamObserver<PutStateResponse> stream) {
    PutStateRequest.Builder upload = PutStateRequest.newBuilder();
    return new StreamObserver<>() {
      @Override
      public void onNext(PutStateRequest message) {
        ByteString data = upload.getData().concat(message.getData());
        upload.mergeFrom(message).setData(data);
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {
        uploads.add(upload.build());
        if (uploads.size() == 1) {
          stream.onError(Status.UNAVAILABLE.asException());
        } else {
          stream.onNext(PutStateResponse.newBuilder().setStagedState("staged").build());
          stream.onCompleted();
        }
      }
    };
  }

  /** Returns the status that grpc-java gives to an HTTP error page. */
  private static Exception createProxyError(int httpStatus) {
    return Status.UNKNOWN
        .withDescription("HTTP status code " + httpStatus + "\ninvalid content-type: text/html")
        .asException();
  }

  private Checkpoint acquireCheckpoint(State.Builder grantedState) throws InterruptedException {
    Response.Builder grant = createGrant(60_000);
    grant.getAcquireBuilder().setState(grantedState);
    server.setHandler(ACQUIRE, request -> grant);
    return createClient().tryAcquireLease("key", MINUTE).getOrThrow().getCheckpoint();
  }

  private static State.Builder createState(String text) {
    ByteString data = ByteString.copyFromUtf8(text);
    return State.newBuilder().setData(data).setSha256(StateTransfers.computeSha256(data));
  }

  private static State.Builder createHeader() {
    return State.newBuilder()
        .setVersion(3)
        .setSize(VALUE.size())
        .setSha256(StateTransfers.computeSha256(VALUE));
  }

  private static ByteString createRandomBytes(int size) {
    byte[] bytes = new byte[size];
    new Random(1).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
