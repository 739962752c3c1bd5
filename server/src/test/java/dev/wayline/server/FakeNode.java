package dev.wayline.server;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.PutStateResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.api.v1.State;
import dev.wayline.api.v1.StatusSample;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.Service;
import dev.wayline.core.port.Service.DownloadSink;
import dev.wayline.core.port.Service.Upload;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.server.gateway.Gateway;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** A node that records what reaches it. A call with a wait is answered only when cancelled. */
final class FakeNode implements Node, Service {
  static final int CHUNK_BYTES = 4 << 20;

  /** A peer call with this payload waits. */
  static final ByteString WAITING_PAYLOAD = ByteString.copyFromUtf8("wait");

  /** A peer call with this payload is a heartbeat. */
  static final ByteString HEARTBEAT_PAYLOAD = ByteString.copyFromUtf8("heartbeat");

  /** The transport treats peer messages as opaque, so payloads travel in an undeclared field. */
  private static final int PAYLOAD_FIELD = 1000;

  final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
  final BlockingQueue<OptionalInt> fingerprints = new LinkedBlockingQueue<>();
  final Map<String, ByteString> states = new ConcurrentHashMap<>();
  final Set<Thread> peerCallThreads = ConcurrentHashMap.newKeySet();
  final AtomicInteger waitCount = new AtomicInteger();
  final AtomicInteger abortCount = new AtomicInteger();
  final AtomicLong transferredBytes = new AtomicLong();
  volatile Function<Request, Response> responder = FakeNode::createEmptyResult;
  volatile CompletableFuture<?> uploadCapacity = CompletableFuture.completedFuture(null);
  volatile boolean ready = true;
  volatile boolean handedOver;
  volatile float shedFraction;

  /** When positive, calls take this long, and are not recorded. */
  volatile int benchmarkDelayMillis;

  private final List<NettyLoop> loops;

  FakeNode(List<NettyLoop> loops) {
    this.loops = loops;
  }

  static Response createFailure(FailureCode code) {
    return Response.newBuilder().setFailure(Failures.create(code, "the fake's failure")).build();
  }

  static PeerRequest createPeerRequest(ByteString payload) {
    UnknownFieldSet fields =
        UnknownFieldSet.newBuilder().mergeLengthDelimitedField(PAYLOAD_FIELD, payload).build();
    return PeerRequest.newBuilder().setUnknownFields(fields).build();
  }

  static ByteString getPayload(Message message) {
    return message.getUnknownFields().getField(PAYLOAD_FIELD).getLengthDelimitedList().getFirst();
  }

  private static Response createEmptyResult(Request request) {
    FieldDescriptor field =
        Response.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    return Response.newBuilder()
        .setField(field, Response.getDefaultInstance().getField(field))
        .build();
  }

  @Override
  public void start(Runnable onReady, Consumer<String> onRefused) {
    onReady.run();
  }

  @Override
  public Service getService(int loopIndex) {
    return this;
  }

  @Override
  public int selectLoop(PeerRequest request) {
    return getPayload(request).equals(HEARTBEAT_PAYLOAD)
        ? loops.size()
        : getPayload(request).size() % loops.size();
  }

  @Override
  public void prepareToLeave(long delayMillis) {
    shedFraction = 1;
  }

  @Override
  public float getShedFraction() {
    return shedFraction;
  }

  @Override
  public long getStoreLatencyMicros() {
    return 0;
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public void addStatusSample(Function<ServerStatus, StatusSample> sampler) {}

  @Override
  public void leaveCluster(Runnable onDone) {
    handedOver = true;
    onDone.run();
  }

  @Override
  public Cancellable call(
      Request request,
      OptionalInt fingerprint,
      CallerScope scope,
      long arrivalMillis,
      Consumer<Response> callback) {
    if (benchmarkDelayMillis > 0) {
      findCurrentLoop()
          .schedule(benchmarkDelayMillis, () -> callback.accept(responder.apply(request)));
      return Cancellable.NONE;
    }
    fingerprints.add(fingerprint);
    requests.add(request);
    if (Gateway.getWaitMillis(request) > 0) {
      return startWait(() -> callback.accept(createFailure(FailureCode.LEASE_HELD)));
    }
    callback.accept(responder.apply(request));
    return Cancellable.NONE;
  }

  @Override
  public Cancellable callFromPeer(PeerRequest request, Consumer<PeerResponse> callback) {
    peerCallThreads.add(Thread.currentThread());
    PeerResponse echo =
        PeerResponse.newBuilder().setUnknownFields(request.getUnknownFields()).build();
    if (getPayload(request).equals(WAITING_PAYLOAD)) {
      return startWait(() -> callback.accept(echo));
    }
    callback.accept(echo);
    return Cancellable.NONE;
  }

  /** A write with token 0 fails early. */
  @Override
  public Upload openUpload(PutStateRequest header, Consumer<Response> callback) {
    requests.add(Request.newBuilder().setPutState(header).build());
    if (header.getToken() == 0) {
      callback.accept(createFailure(FailureCode.FENCED));
    }
    return new Upload() {
      private ByteString value = header.getData();

      @Override
      public void write(ByteString data, Runnable onReady) {
        value = value.concat(data);
        transferredBytes.addAndGet(data.size());
        if (uploadCapacity.isDone()) {
          onReady.run();
        } else {
          var _ = uploadCapacity.thenRunAsync(onReady, getCurrentLoop());
        }
      }

      @Override
      public void finish(long arrivalMillis) {
        states.put(header.getKey(), value);
        callback.accept(
            Response.newBuilder().setPutState(PutStateResponse.newBuilder().setVersion(1)).build());
      }

      @Override
      public void abort() {
        abortCount.incrementAndGet();
        callback.accept(createFailure(FailureCode.UNAVAILABLE));
      }
    };
  }

  /** A read of the key "corrupted" fails after one chunk, and "oversized" exceeds its header. */
  @Override
  public Cancellable openDownload(GetStateRequest request, DownloadSink sink) {
    requests.add(Request.newBuilder().setGetState(request).build());
    if (request.getWaitMs() > 0) {
      return startWait(() -> {});
    }
    ByteString value = states.get(request.getKey());
    if (value == null) {
      sink.onFailure(createFailure(FailureCode.NOT_FOUND).getFailure());
      return Cancellable.NONE;
    }
    int size = request.getKey().equals("oversized") ? 1 : value.size();
    sink.onHeader(State.newBuilder().setVersion(1).setSize(size).setSha256("ab").build());
    if (request.getKey().equals("corrupted")) {
      sink.onData(
          value.substring(0, CHUNK_BYTES),
          () -> sink.onFailure(createFailure(FailureCode.DATA_CORRUPTED).getFailure()));
    } else {
      sendChunks(value, sink);
    }
    return abortCount::incrementAndGet;
  }

  private void sendChunks(ByteString value, DownloadSink sink) {
    if (value.isEmpty()) {
      sink.onComplete();
      return;
    }
    int length = Math.min(value.size(), sink.getMaxDataBytes());
    transferredBytes.addAndGet(length);
    sink.onData(value.substring(0, length), () -> sendChunks(value.substring(length), sink));
  }

  private Cancellable startWait(Runnable onCancel) {
    EventLoop loop = getCurrentLoop();
    AtomicBoolean cancelled = new AtomicBoolean();
    waitCount.incrementAndGet();
    return () -> {
      checkState(loop.inEventLoop(), "cancelled on another thread");
      if (!cancelled.getAndSet(true)) {
        waitCount.decrementAndGet();
        onCancel.run();
      }
    };
  }

  private EventLoop getCurrentLoop() {
    return findCurrentLoop().getEventLoop();
  }

  private NettyLoop findCurrentLoop() {
    return Iterables.find(loops, loop -> loop.getEventLoop().inEventLoop());
  }
}
