package dev.wayline.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.InetAddresses;
import com.google.protobuf.ByteString;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.State;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Handler} in a unit test, on the calling thread and with a real {@link
 * ReceivedMessage}. It needs no cluster: it keeps the keys' states in memory, behind a loopback
 * port. A handler's exception is thrown again, after {@link #getLastAttempt} has recorded its
 * effect.
 */
public final class HandlerTester implements AutoCloseable {
  public enum Ending {
    COMPLETED,
    RETRIED,
    DEAD
  }

  /** What a server would have stored for one call of the handler. */
  public record Attempt(Ending ending, List<FollowUp> followUps, String error) {}

  private static final Duration VISIBILITY = Duration.ofHours(1);

  private final Handler handler;
  private final MemoryService service = new MemoryService();
  private final Server server;
  private final WaylineClient client;
  private volatile @Nullable ReceivedMessage runningMessage;

  public HandlerTester(Handler handler) throws IOException {
    this.handler = handler;
    server =
        NettyServerBuilder.forAddress(
                new InetSocketAddress(InetAddresses.forString("127.0.0.1"), 0))
            .addService(service)
            .maxInboundMessageSize(Limits.MAX_FRAME_BYTES)
            .directExecutor()
            .build()
            .start();
    client = new WaylineClient("127.0.0.1:" + server.getPort());
  }

  public void setState(String key, ByteString data) {
    service.storeState(key, data, "");
  }

  public Optional<ByteString> getState(String key) {
    return service.findState(key).map(State::getData);
  }

  public Attempt getLastAttempt() {
    return service.getAttempt();
  }

  /** Runs the first attempt of a new task. */
  public Attempt runTask(String key, ByteString body) throws Exception {
    return runMessage(
        NewMessage.newBuilder().setKey(WorkQueue.checkTaskKey(key)).setBody(body).build());
  }

  /** Runs the first attempt of {@code message}. */
  public Attempt runMessage(NewMessage message) throws Exception {
    service.replaceMessage(message);
    return retryMessage();
  }

  /** Runs the next attempt of the last message, which gets that one's progress and error. */
  public Attempt retryMessage() throws Exception {
    checkState(
        getLastAttempt().ending == Ending.RETRIED, "the last message has no further attempt");
    try (ReceivedMessage message =
        client.getQueue("test").dequeue(1, VISIBILITY, Duration.ZERO).getOrThrow().get(0)) {
      runningMessage = message;
      try {
        Completion completion = handler.handleMessage(message);
        if (message.peekRemainingTime().isPresent()) {
          message.complete(completion).getOrThrow();
        } else {
          message.reportDroppedResult(completion);
        }
      } catch (Exception | Error e) {
        message.failAttempt(e, Duration.ZERO);
        throw e;
      }
    } finally {
      runningMessage = null;
    }
    return getLastAttempt();
  }

  /** Ends the running attempt's lease. Call it from a mock that the handler uses. */
  public void revokeLease() {
    ReceivedMessage message = runningMessage;
    if (message == null) {
      throw new IllegalStateException("no attempt is running");
    }
    service.endLease();
    message.renewer.reportLoss();
  }

  @Override
  public void close() {
    client.close();
    server.shutdownNow();
  }
}
