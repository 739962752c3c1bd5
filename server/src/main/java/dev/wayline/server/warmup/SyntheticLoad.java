package dev.wayline.server.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.DequeueResponse;
import dev.wayline.api.v1.EnqueueRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NextMessages;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.server.security.Tls;
import dev.wayline.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs job cycles until its event loop shuts down. The open tasks are limited, so the rate follows
 * the machine's speed. Sizes and timings vary, because a branch that the compiler has never seen
 * taken makes it discard the method later.
 */
public final class SyntheticLoad {
  private static final String TASK_QUEUE = "tasks";
  private static final int FOLLOW_UP_QUEUE_COUNT = 4;
  private static final int KEY_COUNT = 4000;
  private static final int MAX_WORK_MILLIS = 60;
  private static final int VISIBILITY_MILLIS = 3000;
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int RETRY_DELAY_MILLIS = 100;
  private static final int MEAN_CALLS_PER_CONNECTION = 50;
  private static final ByteString ZEROS = ByteString.copyFrom(new byte[80_000]);

  private final EventLoop loop;
  private final List<HostAndPort> servers;
  private final @Nullable Tls tls;
  private final String authorization;
  private final int workerCount;
  private final SplittableRandom random = new SplittableRandom();
  private final AtomicLong cycleCount = new AtomicLong();
  private final AtomicLong httpCycleCount = new AtomicLong();
  private long enqueuedCount;

  /** It opens about {@code 1.3 * workerCount} connections. */
  public SyntheticLoad(
      EventLoop loop, List<HostAndPort> servers, @Nullable Tls tls, String token, int workerCount) {
    this.loop = loop;
    this.servers = servers;
    this.tls = tls;
    this.authorization = "Bearer " + token;
    this.workerCount = workerCount;
  }

  /** Must run on the event loop. */
  public void startClients() {
    for (int index = 0; index < workerCount; index++) {
      boolean usesHttp = index % 4 == 3;
      new QueueConsumer(TASK_QUEUE, usesHttp).openConnection();
      if (index < workerCount / 4) {
        new QueueConsumer("queue" + index / 4 % FOLLOW_UP_QUEUE_COUNT, usesHttp).openConnection();
      }
    }
    for (int index = 0; index < 4; index++) {
      new Producer().openConnection();
      new LeaseHolder().openConnection();
    }
  }

  public long getCycleCount() {
    return cycleCount.get();
  }

  public long getHttpCycleCount() {
    return httpCycleCount.get();
  }

  private void scheduleTask(int delayMillis, Runnable task) {
    if (!loop.isShuttingDown()) {
      var _ = loop.schedule(task, delayMillis, MILLISECONDS);
    }
  }

  private String generateId() {
    return RequestIds.generateId(System.currentTimeMillis() - 1000, random);
  }

  private String drawKey() {
    return "job/" + random.nextInt(KEY_COUNT);
  }

  private ByteString drawBytes(int usualMaxCount) {
    int draw = random.nextInt(200);
    int maxCount = usualMaxCount * (draw == 0 ? 40 : draw < 20 ? 8 : 1);
    return ZEROS.substring(0, random.nextInt(50, maxCount));
  }

  /** Repeats {@link #startCalls} on a new connection whenever the previous one has closed. */
  private abstract class Client {
    private @Nullable Channel channel;
    private @Nullable SyntheticConnection connection;

    abstract void startCalls();

    SyntheticConnection createConnection(Channel connected) {
      return new ExchangeConnection(connected, authorization);
    }

    void openConnection() {
      HostAndPort server = servers.get(random.nextInt(servers.size()));
      ChannelFuture attempt =
          new Bootstrap()
              .group(loop)
              .channel(NettyTransport.getSocketChannelClass())
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getHost(), server.getPort());
      Channel opened = attempt.channel();
      var _ =
          opened
              .closeFuture()
              .addListener(_ -> scheduleTask(RETRY_DELAY_MILLIS, this::openConnection));
      var _ =
          attempt.addListener(
              result -> {
                if (result.isSuccess()) {
                  if (tls != null) {
                    opened.pipeline().addLast(tls.createPeerHandler(opened, server));
                  }
                  channel = opened;
                  connection = createConnection(opened);
                  opened.pipeline().addLast(connection);
                  startCalls();
                }
              });
    }

    void handleFailure(Failure failure) {
      closeConnection();
    }

    void sendCall(Request.Builder request, Consumer<Response> onSuccess) {
      if (connection != null) {
        connection.sendCall(
            request.setTimeoutMs(TIMEOUT_MILLIS),
            response -> {
              if (response.hasFailure()
                  && response.getFailure().getCode() != FailureCode.NOT_FOUND) {
                handleFailure(response.getFailure());
              } else {
                onSuccess.accept(response);
              }
            });
      }
    }

    /** Runs {@code step} later, unless the present connection has closed. */
    void scheduleStep(int maxDelayMillis, Runnable step) {
      Channel present = channel;
      scheduleTask(
          random.nextInt(maxDelayMillis),
          () -> {
            if (present != null && present.isActive()) {
              step.run();
            }
          });
    }

    void closeConnection() {
      if (channel != null) {
        var _ = channel.close();
      }
    }
  }

  private final class Producer extends Client {
    private int partitionCount = 1;
    private int unansweredTaskCount;

    @Override
    void handleFailure(Failure failure) {
      partitionCount = Math.max(partitionCount, failure.getPartitionCount());
      closeConnection();
    }

    @Override
    void startCalls() {
      unansweredTaskCount = 0;
      enqueuePeriodically();
    }

    private void enqueuePeriodically() {
      // Workers are idle at some times, and have a backlog at others.
      boolean isBurst = System.currentTimeMillis() % 2000 < 500;
      long maxOpenCount = isBurst ? 3L * workerCount : workerCount;
      long openCount = enqueuedCount + unansweredTaskCount - getCycleCount();
      for (int count = random.nextInt(5); count > 0 && openCount < maxOpenCount; count--) {
        enqueueTasks(isBurst && random.nextInt(50) == 0 ? 150 : 1);
      }
      scheduleStep(8, this::enqueuePeriodically);
    }

    private void enqueueTasks(int taskCount) {
      Request.Builder request = Request.newBuilder();
      EnqueueRequest.Builder enqueue = request.getEnqueueBuilder().setQueue(TASK_QUEUE);
      enqueue.setPartitionCount(partitionCount).setRequestId(generateId()).setFirstAttempt(true);
      for (int index = 0; index < taskCount; index++) {
        enqueue.addMessagesBuilder().setKey(drawKey()).setBody(drawBytes(100));
      }
      unansweredTaskCount += taskCount;
      sendCall(
          request,
          response -> {
            unansweredTaskCount -= taskCount;
            enqueuedCount += taskCount;
            partitionCount = response.getEnqueue().getPartitionCount();
          });
    }
  }

  private final class LeaseHolder extends Client {
    @Override
    void startCalls() {
      Request.Builder read = Request.newBuilder();
      read.getGetStateBuilder().setKey(drawKey());
      sendCall(read, _ -> {});
      Request.Builder acquire = Request.newBuilder();
      acquire
          .getAcquireBuilder()
          .setKey("lease")
          .setTtlMs(VISIBILITY_MILLIS)
          .setWaitMs(1000)
          .setRequestId(generateId());
      sendCall(acquire, response -> releaseLease(response.getAcquire().getToken()));
    }

    private void releaseLease(long token) {
      Request.Builder release = Request.newBuilder();
      release.getReleaseBuilder().setKey("lease").setToken(token).setRequestId(generateId());
      sendCall(release, _ -> startCalls());
    }
  }

  private final class QueueConsumer extends Client {
    private final String queue;
    private final boolean usesHttp;
    private final NextMessages next;
    private int partition;

    QueueConsumer(String queue, boolean usesHttp) {
      this.queue = queue;
      this.usesHttp = usesHttp;
      this.next =
          NextMessages.newBuilder()
              .setMaxMessages(queue.equals(TASK_QUEUE) ? 1 : 10)
              .setVisibilityMs(VISIBILITY_MILLIS)
              .build();
    }

    @Override
    SyntheticConnection createConnection(Channel connected) {
      return usesHttp
          ? new JsonConnection(connected, authorization, queue)
          : super.createConnection(connected);
    }

    @Override
    void startCalls() {
      Request.Builder request = Request.newBuilder();
      request
          .getDequeueBuilder()
          .setQueue(queue)
          .setPartition(partition)
          .setMaxMessages(next.getMaxMessages())
          .setVisibilityMs(VISIBILITY_MILLIS)
          .setWaitMs(1000)
          .setRequestId(generateId())
          .setFirstAttempt(true);
      sendCall(request, this::handleResponse);
    }

    private void handleResponse(Response response) {
      DequeueResponse result =
          switch (response.getResultCase()) {
            case COMPLETE -> response.getComplete().getNext();
            case ACK -> response.getAck().getNext();
            default -> response.getDequeue();
          };
      List<String> receipts = Lists.transform(result.getMessagesList(), Delivery::getReceipt);
      if (receipts.isEmpty()) {
        partition = result.hasHintPartition() ? result.getHintPartition() : partition;
        if (random.nextInt(MEAN_CALLS_PER_CONNECTION) == 0) {
          closeConnection();
        } else {
          startCalls();
        }
      } else if (!queue.equals(TASK_QUEUE)) {
        acknowledgeMessages(receipts);
      } else if (random.nextInt(6) == 0) {
        extendTask(receipts.getFirst());
      } else {
        scheduleStep(MAX_WORK_MILLIS, () -> completeTask(receipts.getFirst()));
      }
    }

    private void acknowledgeMessages(List<String> receipts) {
      Request.Builder request = Request.newBuilder();
      request
          .getAckBuilder()
          .setQueue(queue)
          .addAllReceipts(receipts)
          .setNext(next)
          .setRequestId(generateId())
          .setFirstAttempt(true);
      sendCall(request, this::handleResponse);
    }

    private void extendTask(String receipt) {
      Request.Builder request = Request.newBuilder();
      request
          .getExtendBuilder()
          .setQueue(queue)
          .addReceipts(receipt)
          .setVisibilityMs(VISIBILITY_MILLIS)
          .setRequestId(generateId())
          .setFirstAttempt(true);
      sendCall(request, _ -> completeTask(receipt));
    }

    private void completeTask(String receipt) {
      Request.Builder request = Request.newBuilder();
      CompleteRequest.Builder complete = request.getCompleteBuilder().setQueue(queue);
      complete.setReceipt(receipt).setState(drawBytes(1000)).setNext(next);
      complete.setRequestId(generateId()).setFirstAttempt(true);
      for (int count = random.nextInt(7); count > 0; count--) {
        complete
            .addFollowUpsBuilder()
            .setQueue("queue" + random.nextInt(FOLLOW_UP_QUEUE_COUNT))
            .setBody(drawBytes(300));
      }
      sendCall(
          request,
          response -> {
            cycleCount.incrementAndGet();
            httpCycleCount.addAndGet(usesHttp ? 1 : 0);
            handleResponse(response);
          });
    }
  }
}
