package dev.wayline.server.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.CodedInputStream;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.server.gateway.DrainListener;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.Tls;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Serves the calls of one loop of another server. */
public final class InboundConnection extends FramedConnection implements DrainListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(InboundConnection.class);

  private final SecurityConfig security;
  private final ImmutableMap<EventLoop, Gateway> gateways;
  private final Map<Long, Cancellable> openCalls = new HashMap<>();
  private byte @Nullable [] expectedProof;
  private @Nullable Gateway gateway;

  /** {@code gateways} is in the order of the loop indexes. */
  public InboundConnection(SecurityConfig security, ImmutableMap<EventLoop, Gateway> gateways) {
    this.security = security;
    this.gateways = gateways;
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
    if (expectedProof == null && input.readableBytes() >= Handshake.HELLO_BYTES) {
      readHello(context, input);
    } else if (expectedProof != null && input.readableBytes() >= Handshake.PROOF_BYTES) {
      Handshake.verifyProof(input, expectedProof);
      gateway = requireNonNull(gateways.get(context.channel().eventLoop()));
      gateway.addDrainListener(this);
      finishHandshake();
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
    EventLoop eventLoop =
        gateways.keySet().asList().get(Math.floorMod(input.readInt(), gateways.size()));
    byte[] callerNonce = Handshake.readBytes(input, Handshake.NONCE_BYTES);
    byte[] nonce = Handshake.createNonce();
    byte[] proof =
        Handshake.computeProof(security.peerKey(), Handshake.Role.CALLEE, callerNonce, nonce);
    expectedProof =
        Handshake.computeProof(security.peerKey(), Handshake.Role.CALLER, callerNonce, nonce);
    moveToLoop(context, eventLoop, Unpooled.wrappedBuffer(nonce, proof));
  }

  /**
   * A few peer connections carry most of a server's calls, so each is served by the loop that has
   * its caller's index, not by the loop that happened to accept it.
   */
  private void moveToLoop(ChannelHandlerContext context, EventLoop eventLoop, ByteBuf reply) {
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
        .addListener(_ -> eventLoop.register(context.channel()).addListener(onRegistered));
  }

  @Override
  void onFrame(byte type, long callId, CodedInputStream payload) throws IOException {
    if (type == REQUEST) {
      startCall(callId, PeerRequest.parseFrom(payload));
    } else if (type == CANCEL) {
      Cancellable call = openCalls.get(callId);
      if (call != null) {
        call.cancel();
      }
    }
  }

  private void startCall(long callId, PeerRequest request) {
    openCalls.put(callId, Cancellable.NONE);
    Cancellable call =
        requireNonNull(gateway)
            .callFromPeer(
                request,
                response -> {
                  openCalls.remove(callId);
                  if (getChannel().isActive()) {
                    sendFrame(RESPONSE, callId, response);
                  }
                });
    openCalls.replace(callId, call);
  }

  @Override
  public void onDrainStarted() {
    cancelCalls();
  }

  private void cancelCalls() {
    List.copyOf(openCalls.values()).forEach(Cancellable::cancel);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    if (gateway != null) {
      gateway.removeDrainListener(this);
    }
    cancelCalls();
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
}
