package dev.wayline.server.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.protobuf.CodedInputStream;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Node;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.server.connection.ExactCumulator;
import dev.wayline.server.gateway.DrainListener;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Serves the calls of another server, each on the loop that its root lives on. */
public final class InboundConnection extends FramedConnection implements DrainListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

  /** Reading stops while the loops have this much to start, and the peer's buffer fills instead. */
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  private static final long READ_RETRY_MILLIS = 10;
  private static final int CALL_OVERHEAD_BYTES = 512;

  private final PeerNetwork network;
  private final SecurityConfig security;
  private final Node node;
  private final List<Gateway> gateways;
  private final Map<Long, InboundCall> openCalls = new HashMap<>();
  private final byte[] nonce;
  private byte @Nullable [] callerNonce;
  private @Nullable LinkLoop linkLoop;

  /** {@code gateways} is in the order of the loop indexes. */
  public InboundConnection(PeerNetwork network, Node node, List<Gateway> gateways) {
    this.network = network;
    this.security = network.security;
    this.nonce = Handshake.createNonce(security.tls() == null);
    this.node = node;
    this.gateways = gateways;
    setCumulator(ExactCumulator.INSTANCE);
  }

  /** Returns whether a connection that starts with {@code firstBytes} comes from a server. */
  public static boolean matchesPreface(String firstBytes) {
    return Handshake.PREFACE.startsWith(firstBytes);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    super.handlerAdded(context);
    startIdleTimers(context);
  }

  @Override
  void readHandshake(ChannelHandlerContext context, ByteBuf input) throws IOException {
    if (callerNonce == null && input.readableBytes() >= Handshake.HELLO_BYTES) {
      readHello(context, input);
    } else if (callerNonce != null && input.readableBytes() >= Handshake.PROOF_BYTES) {
      Handshake.verifyProof(
          input,
          Handshake.computeProof(security.peerKey(), Handshake.Role.CALLER, callerNonce, nonce));
      setCumulator(MERGE_CUMULATOR);
      finishHandshake(security.peerKey(), Handshake.Role.CALLEE, callerNonce, nonce);
      Gateway gateway = gateways.getFirst();
      gateway.getLoop().execute(() -> gateway.addDrainListener(this));
    }
  }

  private void readHello(ChannelHandlerContext context, ByteBuf input) throws IOException {
    if (!Handshake.PREFACE.equals(input.readString(Handshake.PREFACE.length(), ISO_8859_1))) {
      throw new IOException("the peer uses another protocol version");
    }
    if (security.authenticator().requiresCertificate()
        && !Tls.hasVerifiedCertificate(context.channel())) {
      throw new IOException("the peer has no TLS client certificate");
    }
    input.skipBytes(Integer.BYTES);
    callerNonce = Handshake.readBytes(input, Handshake.NONCE_BYTES);
    byte[] proof =
        Handshake.computeProof(security.peerKey(), Handshake.Role.CALLEE, callerNonce, nonce);
    moveToLinkLoop(context, Unpooled.wrappedBuffer(nonce, proof));
  }

  private void moveToLinkLoop(ChannelHandlerContext context, ByteBuf reply) {
    LinkLoop target = network.allocator.addConnection();
    linkLoop = target;
    context.channel().closeFuture().addListener(_ -> network.allocator.removeConnection(target));
    context.pipeline().remove(IdleStateHandler.class);
    ChannelFutureListener onRegistered =
        registration -> {
          if (registration.isSuccess()) {
            startIdleTimers(context);
            var _ = context.writeAndFlush(reply);
          }
        };
    context
        .deregister()
        .addListener(_ -> target.eventLoop().register(context.channel()).addListener(onRegistered));
  }

  @Override
  void onFrame(byte type, long callId, CodedInputStream payload) throws IOException {
    if (type == REQUEST) {
      startCall(callId, PeerRequest.parseFrom(payload), payload.getTotalBytesRead());
    } else if (type == CANCEL) {
      InboundCall call = openCalls.get(callId);
      if (call != null) {
        call.cancel();
      }
    }
  }

  private void startCall(long callId, PeerRequest request, int byteCount) {
    Executor nextTick = requireNonNull(linkLoop).nextTick();
    Consumer<PeerResponse> onResponse =
        response -> nextTick.execute(() -> sendResponse(callId, response));
    int loopIndex = node.selectLoop(request);
    if (loopIndex == gateways.size()) {
      network.controlLoop.execute(
          () -> node.getService(loopIndex).callFromPeer(request, onResponse));
      return;
    }
    InboundCall call = new InboundCall(gateways.get(loopIndex));
    openCalls.put(callId, call);
    long chargedBytes = (long) byteCount + CALL_OVERHEAD_BYTES;
    if (network.queuedBytes.addAndGet(chargedBytes) > MAX_QUEUED_BYTES) {
      pauseReading();
    }
    call.gateway
        .getLoop()
        .execute(
            () -> {
              network.queuedBytes.addAndGet(-chargedBytes);
              call.handle = call.gateway.callFromPeer(request, onResponse);
            });
  }

  private void sendResponse(long callId, PeerResponse response) {
    openCalls.remove(callId);
    if (getChannel().isActive()) {
      sendFrame(RESPONSE, callId, response);
    }
  }

  private void pauseReading() {
    if (getChannel().config().isAutoRead()) {
      getChannel().config().setAutoRead(false);
      resumeReadingWhenReady();
    }
  }

  private void resumeReadingWhenReady() {
    if (getChannel().isWritable() && network.queuedBytes.get() <= MAX_QUEUED_BYTES) {
      getChannel().config().setAutoRead(true);
    } else if (getChannel().isActive()) {
      var _ =
          getChannel()
              .eventLoop()
              .schedule(this::resumeReadingWhenReady, READ_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void onDrainStarted() {
    getChannel().eventLoop().execute(this::cancelCalls);
  }

  private void cancelCalls() {
    openCalls.values().forEach(InboundCall::cancel);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (!context.channel().isWritable()) {
      pauseReading();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    if (isAuthenticated() && !getChannel().eventLoop().isShuttingDown()) {
      Gateway gateway = gateways.getFirst();
      gateway.getLoop().execute(() -> gateway.removeDrainListener(this));
      cancelCalls();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The calling side reports connection failures, once for each outage.
    boolean isDefect =
        !(Throwables.getRootCause(cause) instanceof IOException) && isAuthenticated();
    LOGGER
        .atLevel(isDefect ? Level.ERROR : Level.DEBUG)
        .setCause(cause)
        .addKeyValue("remote", context.channel().remoteAddress())
        .log("Closing a peer's connection");
    var _ = context.close();
  }

  private static final class InboundCall implements Cancellable {
    final Gateway gateway;

    /** Belongs to the gateway's loop. */
    Cancellable handle = Cancellable.NONE;

    InboundCall(Gateway gateway) {
      this.gateway = gateway;
    }

    @Override
    public void cancel() {
      gateway.getLoop().execute(() -> handle.cancel());
    }
  }
}
