package dev.wayline.server.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Throwables;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Empty;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.PeerTransport;
import dev.wayline.core.proto.PeerRequest;
import dev.wayline.core.proto.PeerResponse;
import dev.wayline.server.security.SecurityConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.crypto.SecretKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection attempt to a peer, and the calls that depend on it. It is never reused. */
final class OutboundConnection extends FramedConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundConnection.class);

  private final EventLoop eventLoop;
  private final SecretKey peerKey;
  private final Consumer<String> onFailure;
  private final byte[] nonce;
  private final Map<Long, PeerTransport.Callback> openCalls = new HashMap<>();
  private final Map<Long, PeerRequest> unsentRequests = new LinkedHashMap<>();
  private long lastCallId;
  private boolean failed;

  /** {@code onFailure} runs once, with the reason, before the open calls fail. */
  OutboundConnection(EventLoop eventLoop, SecurityConfig security, Consumer<String> onFailure) {
    this.eventLoop = eventLoop;
    this.peerKey = security.peerKey();
    this.nonce = Handshake.createNonce(security.tls() == null);
    this.onFailure = onFailure;
  }

  Cancellable startCall(PeerRequest request, PeerTransport.Callback callback) {
    long callId = ++lastCallId;
    openCalls.put(callId, callback);
    if (failed || (isAuthenticated() && !getChannel().isWritable())) {
      failCall(callId, false);
    } else if (isAuthenticated()) {
      sendFrame(REQUEST, callId, request);
    } else {
      unsentRequests.put(callId, request);
    }
    return () -> cancelCall(callId);
  }

  private void cancelCall(long callId) {
    if (openCalls.remove(callId) != null && unsentRequests.remove(callId) == null && !failed) {
      sendFrame(CANCEL, callId, Empty.getDefaultInstance());
    }
  }

  void failCalls(String reason) {
    if (failed) {
      return;
    }
    failed = true;
    onFailure.accept(reason);
    unsentRequests.clear();
    for (Long callId : List.copyOf(openCalls.keySet())) {
      failCall(callId, isAuthenticated());
    }
  }

  /** Each callback is a task of its own, so it can cancel other calls, or throw. */
  private void failCall(long callId, boolean mayBeDelivered) {
    eventLoop.execute(
        () -> {
          PeerTransport.Callback callback = openCalls.remove(callId);
          if (callback != null) {
            callback.onConnectionFailure(mayBeDelivered);
          }
        });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    startIdleTimers(context);
    ByteBuf hello = context.alloc().buffer(Handshake.HELLO_BYTES);
    hello.writeBytes(Handshake.PREFACE.getBytes(ISO_8859_1)).writeInt(0).writeBytes(nonce);
    var _ = context.writeAndFlush(hello);
  }

  @Override
  void readHandshake(ChannelHandlerContext context, ByteBuf input) throws IOException {
    if (input.readableBytes() < Handshake.NONCE_BYTES + Handshake.PROOF_BYTES) {
      return;
    }
    byte[] calleeNonce = Handshake.readBytes(input, Handshake.NONCE_BYTES);
    Handshake.verifyProof(
        input, Handshake.computeProof(peerKey, Handshake.Role.CALLEE, nonce, calleeNonce));
    byte[] proof = Handshake.computeProof(peerKey, Handshake.Role.CALLER, nonce, calleeNonce);
    var _ = context.writeAndFlush(Unpooled.wrappedBuffer(proof));
    finishHandshake(peerKey, Handshake.Role.CALLER, nonce, calleeNonce);
    unsentRequests.forEach((callId, request) -> sendFrame(REQUEST, callId, request));
    unsentRequests.clear();
  }

  @Override
  void onFrame(byte type, long callId, CodedInputStream payload) throws IOException {
    if (type == RESPONSE) {
      PeerResponse response = PeerResponse.parseFrom(payload);
      PeerTransport.Callback callback = openCalls.remove(callId);
      if (callback != null) {
        callback.onResponse(response);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    failCalls("the peer closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Throwable rootCause = Throwables.getRootCause(cause);
    if (isAuthenticated() && !(rootCause instanceof IOException)) {
      LOGGER.error("Handling a peer's response failed", cause);
    }
    failCalls(rootCause.toString());
    var _ = context.close();
  }
}
