package dev.wayline.server.grpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CaseFormat;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.core.port.Cancellable;
import dev.wayline.server.gateway.Gateway;
import dev.wayline.server.security.Principal;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Binds the RPCs of {@code wayline.proto}. Handlers run on their connection's event loop. */
public final class GrpcService implements BindableService {
  /** The most time that is reserved for a response to reach the caller before its deadline. */
  private static final long MAX_DEADLINE_MARGIN_MILLIS = 100;

  private final Supplier<Gateway> currentGateway;

  /** {@code currentGateway} returns the gateway of the calling thread's loop. */
  public GrpcService(Supplier<Gateway> currentGateway) {
    this.currentGateway = currentGateway;
  }

  @Override
  public ServerServiceDefinition bindService() {
    ServerServiceDefinition.Builder service =
        ServerServiceDefinition.builder(WaylineGrpc.getServiceDescriptor())
            .addMethod(
                WaylineGrpc.getExchangeMethod(),
                ServerCalls.asyncBidiStreamingCall(
                    output ->
                        new ExchangeStream(
                            currentGateway.get(), getCaller(), castObserver(output))))
            .addMethod(
                WaylineGrpc.getPutStateMethod(),
                ServerCalls.asyncClientStreamingCall(
                    output ->
                        new UploadStream(currentGateway.get(), getCaller(), castObserver(output))))
            .addMethod(
                WaylineGrpc.getGetStateMethod(),
                ServerCalls.asyncServerStreamingCall(
                    (request, output) ->
                        new DownloadStream(currentGateway.get(), castObserver(output))
                            .start(getCaller(), request)));
    for (MethodDescriptor<?, ?> method : WaylineGrpc.getServiceDescriptor().getMethods()) {
      if (method.getType() == MethodDescriptor.MethodType.UNARY) {
        addUnaryMethod(service, method);
      }
    }
    return service.build();
  }

  /** The RPC {@code GetLease} is the field {@code get_lease} of both Request and Response. */
  private <I, O> void addUnaryMethod(
      ServerServiceDefinition.Builder service, MethodDescriptor<I, O> method) {
    String fieldName =
        CaseFormat.UPPER_CAMEL.to(
            CaseFormat.LOWER_UNDERSCORE, requireNonNull(method.getBareMethodName()));
    FieldDescriptor requestField =
        requireNonNull(Request.getDescriptor().findFieldByName(fieldName));
    FieldDescriptor resultField =
        requireNonNull(Response.getDescriptor().findFieldByName(fieldName));
    service.addMethod(
        method,
        ServerCalls.asyncUnaryCall(
            (I message, StreamObserver<O> output) -> {
              Request.Builder request = Request.newBuilder().setField(requestField, message);
              applyDeadline(request, Context.current().getDeadline());
              Cancellable call =
                  currentGateway
                      .get()
                      .handleRequest(
                          getCaller(),
                          request.build(),
                          response -> sendResult(response, resultField, output));
              castObserver(output).setOnCancelHandler(call::cancel);
            }));
  }

  @SuppressWarnings("unchecked") // resultField has the RPC's response type.
  private static <O> void sendResult(
      Response response, FieldDescriptor resultField, StreamObserver<O> output) {
    if (response.hasFailure()) {
      output.onError(GrpcFailures.toException(response.getFailure()));
    } else {
      output.onNext((O) response.getField(resultField));
      output.onCompleted();
    }
  }

  private static void applyDeadline(Request.Builder request, @Nullable Deadline deadline) {
    if (deadline != null) {
      long remainingMillis = deadline.timeRemaining(TimeUnit.MILLISECONDS);
      long marginMillis = Math.min(remainingMillis / 10, MAX_DEADLINE_MARGIN_MILLIS);
      long maxMillis =
          Math.min(Gateway.getWaitMillis(request), Limits.MAX_WAIT_MILLIS)
              + Limits.ATTEMPT_TIMEOUT_MILLIS;
      request.setTimeoutMs((int) Math.clamp(remainingMillis - marginMillis, 1, maxMillis));
    }
  }

  private static Principal getCaller() {
    return requireNonNull(AuthenticationInterceptor.CALLER.get());
  }

  private static <O> ServerCallStreamObserver<O> castObserver(StreamObserver<O> output) {
    return (ServerCallStreamObserver<O>) output;
  }
}
