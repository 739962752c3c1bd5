package dev.wayline.client;

import dev.wayline.api.Limits;
import dev.wayline.api.ProxyDetection;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.ResponseBatch;
import dev.wayline.api.v1.WaylineGrpc;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One transport connection with its Exchange stream and open attempts. It never reconnects, and is
 * confined to the event loop.
 *
 * <p>No call is sent before the server has answered a ping (an empty batch), so a server that is
 * down never makes an outcome unknown.
 */
final class Connection {
  private enum Phase {
    CONNECTING,
    READY,
    DRAINING,
    CLOSED
  }

  /** By default every connection goes to a name's first address, also if that server is frozen. */
  private static final Map<String, ?> SHUFFLED_ADDRESSES =
      Map.of(
          "loadBalancingConfig", List.of(Map.of("pick_first", Map.of("shuffleAddressList", true))));

  private static final int TARGET_BATCH_BYTES = 1 << 20;
  private static final int SILENT_TICKS_BEFORE_PING = 2;
  private static final int MAX_SILENT_TICKS = 6;
  private static final int MAX_FAILOVER_HANDSHAKE_TICKS = 12;
  private static final int MAX_MOVED_REQUEST_BYTES = 256 << 10;
  private static final int HANDSHAKE_TIMEOUT_TICKS = 60;
  private static final int MAX_PING_DEFERRAL_MILLIS = 3000;

  /** Per connection, because an endpoint may be a load balancer. 0 until the server reports it. */
  long serverId;

  /** Whether the server has confirmed that no proxy precedes it. See {@link ProxyDetection}. */
  volatile boolean isDirect;

  boolean hasRequestedTable;
  final long openedNanos = System.nanoTime();
  final LinkMonitor link = new LinkMonitor();
  final SilenceMonitor silence;
  private final Dispatcher dispatcher;
  private final String authority;
  private final int overdueTickCount;
  final Endpoint endpoint;
  private final EventLoop loop;
  private final ManagedChannel channel;
  private final ClientCall<RequestBatch, ResponseBatch> stream;
  private final Map<Long, RetryingCall> openCalls = new HashMap<>();

  /** A backlog stays here instead of in gRPC's buffer, so that pings and renewals overtake it. */
  private final Queue<RequestBatch> unsentBatches = new ArrayDeque<>();

  private Phase phase = Phase.CONNECTING;
  private RequestBatch.@Nullable Builder batch;
  private int batchBytes;

  /** Counts ticks instead of time, so that a pause of this process does not fail the server. */
  private int silentTickCount;

  private int pingDeferralMillis;

  /** The connection that this one's present silence has caused. */
  private @Nullable Connection substitute;

  /** Whether the open calls stay here for the rest of the present silence. */
  private boolean keepsCalls;

  Connection(Dispatcher dispatcher, Endpoint endpoint) {
    this.dispatcher = dispatcher;
    this.endpoint = endpoint;
    loop = dispatcher.loop;
    silence = new SilenceMonitor(loop, this::sendPing, this::handleSilence);
    Endpoint abandoned = dispatcher.findAbandonedEndpoint(endpoint);
    authority = abandoned == null ? endpoint.address : abandoned.takeAuthority(endpoint);
    // All of a lost server's clients connect at once, so a slow handshake is then to be expected.
    overdueTickCount = abandoned == null ? MAX_SILENT_TICKS : MAX_FAILOVER_HANDSHAKE_TICKS;
    NettyChannelBuilder builder =
        createChannelBuilder(endpoint, dispatcher.options.credentials.get())
            .overrideAuthority(authority)
            .eventLoopGroup(loop)
            .channelType(NioSocketChannel.class)
            .directExecutor()
            .disableRetry()
            .disableServiceConfigLookUp()
            .flowControlWindow(4 << 20)
            .maxInboundMetadataSize(ProxyDetection.MAX_HEADER_LIST_BYTES)
            .maxInboundMessageSize(Limits.MAX_FRAME_BYTES);
    if (dispatcher.options.bearerToken != null) {
      builder.intercept(new BearerTokenInterceptor(dispatcher.options.bearerToken));
    }
    var factory = dispatcher.options.channelFactory;
    channel = factory == null ? builder.build() : factory.apply(endpoint.address, loop);
    stream = channel.newCall(WaylineGrpc.getExchangeMethod(), CallOptions.DEFAULT);
    stream.start(new StreamListener(), new Metadata());
    stream.request(Integer.MAX_VALUE);
    stream.sendMessage(RequestBatch.getDefaultInstance());
  }

  /** An IP address skips the name resolver, which would wake a thread for every connection. */
  private static NettyChannelBuilder createChannelBuilder(
      Endpoint endpoint, ChannelCredentials credentials) {
    String host = endpoint.getHost();
    int port = Integer.parseInt(endpoint.address.substring(host.length() + 1));
    InetAddress ipAddress = endpoint.selectIpAddress();
    return ipAddress == null
        ? NettyChannelBuilder.forAddress(host, port, credentials)
            .defaultServiceConfig(SHUFFLED_ADDRESSES)
        : NettyChannelBuilder.forAddress(new InetSocketAddress(ipAddress, port), credentials);
  }

  String getAddress() {
    return endpoint.address;
  }

  boolean isReplaced() {
    return endpoint.isReplaced();
  }

  boolean isConnecting() {
    return phase == Phase.CONNECTING;
  }

  boolean isReady() {
    return phase == Phase.READY;
  }

  /** An overdue handshake continues: restarting it would add to the load of a busy server. */
  boolean isHandshakeOverdue() {
    return phase == Phase.CONNECTING && silentTickCount >= overdueTickCount;
  }

  /** Returns null without TLS, and behind a proxy, which may route by the authority. */
  @Nullable ResumableSession findSession() {
    return isDirect ? ResumableSession.findSession(authority, stream.getAttributes()) : null;
  }

  int getOpenCallCount() {
    return openCalls.size();
  }

  void sendAttempt(RetryingCall call, long callId) {
    Request request = call.beginAttempt(this, callId);
    openCalls.put(callId, call);
    if (call.transfer != null) {
      call.transfer.startAttempt(
          ClientInterceptors.intercept(
              channel, new ProgressInterceptor(() -> loop.execute(this::recordActivity))),
          request,
          response -> loop.execute(() -> endAttempt(callId, response)));
      return;
    }
    // An oversized frame would fail the stream, and every other call with it.
    int framedBytes = request.getSerializedSize() + 8;
    if (framedBytes > Limits.MAX_FRAME_BYTES) {
      String message =
          "the request has %d bytes; the limit is %d"
              .formatted(framedBytes, Limits.MAX_FRAME_BYTES);
      endAttempt(callId, Responses.createFailure(FailureCode.TOO_LARGE, message));
      return;
    }
    if (!unsentBatches.isEmpty() && (request.hasRenew() || request.hasExtend())) {
      stream.sendMessage(RequestBatch.newBuilder().addRequests(request).build());
    } else {
      reserveBatch(framedBytes).addRequests(request);
    }
    if (!call.mayWait()) {
      silence.expectResponse();
    }
  }

  void cancelWait(long callId) {
    reserveBatch(16).addCancelledCallIds(callId);
  }

  /** Returns the batch that is sent after the event loop's queued tasks have added to it. */
  private RequestBatch.Builder reserveBatch(int byteCount) {
    if (batchBytes + byteCount > TARGET_BATCH_BYTES) {
      flushBatch();
    }
    batchBytes += byteCount;
    if (batch == null) {
      batch = RequestBatch.newBuilder();
      loop.execute(this::flushBatch);
    }
    return batch;
  }

  private void flushBatch() {
    if (batch != null) {
      unsentBatches.add(batch.build());
      batch = null;
      batchBytes = 0;
    }
    while (!unsentBatches.isEmpty() && phase != Phase.CLOSED && stream.isReady()) {
      stream.sendMessage(unsentBatches.remove());
    }
  }

  /** Runs once in each tick. */
  void checkTimeouts(long nowNanos) {
    if (openCalls.isEmpty() && phase != Phase.CONNECTING && !silence.isSilent()) {
      return;
    }
    if (canDeferPing()) {
      pingDeferralMillis += Dispatcher.TICK_MILLIS;
    } else {
      silentTickCount++;
    }
    if (silentTickCount == SILENT_TICKS_BEFORE_PING && phase != Phase.CONNECTING) {
      // Waits are never moved early, so they are no reason to suspect the server.
      if (openCalls.values().stream().allMatch(RetryingCall::mayWait)) {
        sendPing();
      } else {
        silence.startPing();
      }
    } else if (isUnresponsive(nowNanos)) {
      openCalls.values().forEach(RetryingCall::recordPingTimeout);
      close("no response for " + silentTickCount * Dispatcher.TICK_MILLIS + " ms");
      return;
    }
    // A process may have thousands of clients, so their ticks avoid streams.
    List<Long> expiredCallIds = new ArrayList<>();
    for (Map.Entry<Long, RetryingCall> entry : openCalls.entrySet()) {
      if (entry.getValue().isAttemptExpired(nowNanos)) {
        expiredCallIds.add(entry.getKey());
      }
    }
    for (long callId : expiredCallIds) {
      cancelWait(callId);
      endAttempt(callId, createUnknownOutcome("no response before the attempt's deadline"));
    }
  }

  void sendPing() {
    stream.sendMessage(RequestBatch.getDefaultInstance());
  }

  private void handleSilence() {
    // A large message delays the ping on a slow link, and a copy of it would only compete.
    long nowNanos = System.nanoTime();
    keepsCalls =
        openCalls.values().stream()
            .anyMatch(
                call ->
                    call.transfer != null
                        || call.isInGracePeriod(nowNanos)
                        || call.getRequest().getSerializedSize() > MAX_MOVED_REQUEST_BYTES);
    if (!keepsCalls) {
      substitute = dispatcher.probeOtherServers();
    }
  }

  /**
   * Retries the calls without a wait elsewhere, now that another server has answered and this one
   * has not. The connection stays open, in case its server has only paused briefly.
   */
  void moveCallsIfSilent() {
    if (!silence.isSilent() || keepsCalls) {
      return;
    }
    keepsCalls = true;
    Response unknown = createUnknownOutcome("no response to a ping");
    for (Map.Entry<Long, RetryingCall> entry : Map.copyOf(openCalls).entrySet()) {
      RetryingCall call = entry.getValue();
      if (!call.mayWait() && call.transfer == null && openCalls.remove(entry.getKey(), call)) {
        call.recordPingTimeout();
        call.endAttempt(unknown, /* isFailover= */ true);
      }
    }
    closeIfDrained();
  }

  /**
   * Silence is normal for idle consumers, and their pings would outnumber a fleet's calls. A
   * message that a frozen server withholds loses at most a fifth of its visibility timeout to the
   * deferral.
   */
  private boolean canDeferPing() {
    if (phase != Phase.READY
        || silence.isSilent()
        || silentTickCount >= SILENT_TICKS_BEFORE_PING
        || pingDeferralMillis >= MAX_PING_DEFERRAL_MILLIS) {
      return false;
    }
    for (RetryingCall call : openCalls.values()) {
      if (call.getRequest().getDequeue().getWaitMs() <= pingDeferralMillis
          || call.getMaxIdleMillis() < pingDeferralMillis + Dispatcher.TICK_MILLIS) {
        return false;
      }
    }
    return true;
  }

  private boolean isUnresponsive(long nowNanos) {
    if (phase == Phase.CONNECTING) {
      return silentTickCount >= HANDSHAKE_TIMEOUT_TICKS;
    }
    return silentTickCount >= MAX_SILENT_TICKS
        && openCalls.values().stream().noneMatch(call -> call.isInGracePeriod(nowNanos));
  }

  private void recordActivity() {
    // The tick in progress is not a silent one.
    silentTickCount = -1;
    pingDeferralMillis = 0;
    boolean wasSilent = silence.isSilent();
    silence.recordActivity();
    if (wasSilent) {
      // A busy server starts handshakes late, so this often saves it one.
      if (substitute != null && substitute.isConnecting()) {
        substitute.endpoint.cancelConnection(substitute);
      }
      substitute = null;
      loop.execute(dispatcher::dispatchWaiting);
    }
  }

  private void receiveBatch(ResponseBatch responses) {
    if (phase == Phase.CLOSED) {
      return;
    }
    recordActivity();
    endpoint.recordShedFraction(this, responses.getShedFraction());
    if (responses.getDraining() && phase != Phase.DRAINING) {
      phase = Phase.DRAINING;
      endpoint.recordDisconnection(this, "the server is shutting down");
      dispatcher.dispatchWaiting();
    } else if (phase == Phase.CONNECTING) {
      phase = Phase.READY;
      endpoint.recordHandshake(this, responses.getShedFraction());
      dispatcher.dispatchWaiting();
    }
    for (Response response : responses.getResponsesList()) {
      endAttempt(response.getCallId(), response);
    }
    if (isReady() && !endpoint.isShed()) {
      dispatcher.leaveSilentServers();
    }
    closeIfDrained();
  }

  private void endAttempt(long callId, Response response) {
    RetryingCall call = openCalls.remove(callId);
    if (call != null) {
      endpoint.recordResponse(this, response);
      link.recordAttempt(call.getSentNanos());
      if (!call.mayWait() && call.transfer == null) {
        silence.recordLatency(System.nanoTime() - call.getSentNanos());
      }
      call.endAttempt(response, phase == Phase.DRAINING);
      closeIfDrained();
    }
  }

  /** Closes the connection once its open calls have ended. */
  void startDrain() {
    phase = Phase.DRAINING;
    closeIfDrained();
  }

  private void closeIfDrained() {
    if (phase == Phase.DRAINING && openCalls.isEmpty()) {
      close("the connection was drained");
    }
  }

  void close(String reason) {
    if (phase == Phase.CLOSED) {
      return;
    }
    phase = Phase.CLOSED;
    silence.cancelTimer();
    channel.shutdownNow();
    endpoint.recordDisconnection(this, reason);
    dispatcher.removeConnection(this);
    List<RetryingCall> calls = List.copyOf(openCalls.values());
    openCalls.clear();
    Response unknown = createUnknownOutcome(reason);
    calls.forEach(call -> call.endAttempt(unknown, /* isFailover= */ true));
    dispatcher.dispatchWaiting();
  }

  private Response createUnknownOutcome(String reason) {
    return Responses.createFailure(FailureCode.OUTCOME_UNKNOWN, endpoint.address + ": " + reason);
  }

  private void handleStreamEnd(Status status) {
    String reason = Responses.describeStatus(status);
    if (status.getCode() == Status.Code.UNAUTHENTICATED) {
      dispatcher.failWaiting(Responses.createFailure(FailureCode.UNAUTHENTICATED, reason));
    } else if (status.getCode() == Status.Code.PERMISSION_DENIED) {
      dispatcher.failWaiting(Responses.createFailure(FailureCode.PERMISSION_DENIED, reason));
    }
    close(reason);
  }

  /** While the channel connects, gRPC may call this on its name resolver's thread. */
  private final class StreamListener extends ClientCall.Listener<ResponseBatch> {
    @Override
    public void onHeaders(Metadata headers) {
      isDirect = headers.containsKey(ProxyDetection.DIRECT_HEADER);
    }

    @Override
    public void onMessage(ResponseBatch responses) {
      if (loop.inEventLoop()) {
        receiveBatch(responses);
      } else {
        loop.execute(() -> receiveBatch(responses));
      }
    }

    @Override
    public void onReady() {
      loop.execute(Connection.this::flushBatch);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (!loop.isShuttingDown()) {
        loop.execute(() -> handleStreamEnd(status));
      }
    }
  }
}
