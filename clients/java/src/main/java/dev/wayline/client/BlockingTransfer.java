package dev.wayline.client;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.StatusException;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A streaming call. The event loop decides on each attempt, as for any call; the caller's thread
 * runs it, because reading or writing a file blocks.
 */
final class BlockingTransfer {
  /** One attempt. */
  interface Rpc {
    Response run(Channel channel, Request request)
        throws IOException, InterruptedException, StatusException, TimeoutException;
  }

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Rpc rpc;
  private final RetryingCall call;
  private @Nullable Reply reply;
  private @Nullable IOException localFailure;
  private boolean interrupted;

  private BlockingTransfer(Dispatcher dispatcher, Request request, Rpc rpc) {
    this.rpc = rpc;
    call =
        new RetryingCall(
            dispatcher,
            request,
            dispatcher.options.callTimeout,
            (channel, sent, callback) ->
                tasks.add(() -> callback.accept(runAttempt(channel, sent))),
            result -> tasks.add(() -> reply = result));
  }

  static Reply runCall(Dispatcher dispatcher, Request request, boolean isResumable, Rpc rpc)
      throws IOException, InterruptedException {
    if (dispatcher.loop.inEventLoop()) {
      throw new IllegalStateException("a state transfer must not run on the client's event loop");
    }
    BlockingTransfer transfer = new BlockingTransfer(dispatcher, request, rpc);
    dispatcher.startCall(isResumable ? transfer.call.makeResumable() : transfer.call);
    return transfer.awaitReply();
  }

  private Reply awaitReply() throws IOException, InterruptedException {
    while (reply == null) {
      try {
        tasks.take().run();
      } catch (InterruptedException e) {
        interrupted = true;
        call.cancel();
      }
    }
    if (interrupted) {
      throw new InterruptedException();
    }
    if (localFailure != null && !(reply.toOutcome() instanceof Outcome.Unknown)) {
      throw localFailure;
    }
    return reply;
  }

  private Response runAttempt(Channel channel, Request request) {
    if (interrupted || localFailure != null) {
      return Responses.createFailure(FailureCode.UNAVAILABLE, "the transfer was cancelled");
    }
    Context.CancellableContext context = Context.ROOT.withCancellation();
    Context previous = context.attach();
    try {
      return rpc.run(channel, request);
    } catch (StatusException e) {
      return Responses.fromStatus(e.getStatus(), e.getTrailers());
    } catch (TimeoutException e) {
      return Responses.createFailure(
          FailureCode.OUTCOME_UNKNOWN,
          "the transfer made no progress for " + StateTransfers.MESSAGE_TIMEOUT_MILLIS + " ms");
    } catch (InterruptedException e) {
      interrupted = true;
      call.cancel();
      return Responses.createFailure(FailureCode.OUTCOME_UNKNOWN, "the transfer was interrupted");
    } catch (IOException | RuntimeException e) {
      // The stream is cancelled before its end, so the server publishes nothing.
      localFailure = e instanceof IOException failure ? failure : new IOException(e);
      call.cancel();
      return Responses.createFailure(FailureCode.UNAVAILABLE, e.toString());
    } finally {
      context.detachAndCancel(previous, null);
    }
  }
}
