package dev.wayline.server.grpc;

import dev.wayline.server.metrics.Metrics;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.Principal;
import dev.wayline.server.security.RefusedException;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.StatusRuntimeException;
import java.util.Objects;

/** Refuses an unauthenticated call before any of its messages is read. */
public final class AuthenticationInterceptor implements ServerInterceptor {
  /** Whether the connection's client has presented a trusted certificate. */
  public static final Attributes.Key<Boolean> HAS_CERTIFICATE =
      Attributes.Key.create("has-certificate");

  static final Context.Key<Principal> CALLER = Context.key("caller");

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private final Authenticator authenticator;
  private final Metrics metrics;

  public AuthenticationInterceptor(Authenticator authenticator, Metrics metrics) {
    this.authenticator = authenticator;
    this.metrics = metrics;
  }

  @Override
  public <I, O> ServerCall.Listener<I> interceptCall(
      ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
    boolean hasCertificate = Objects.equals(call.getAttributes().get(HAS_CERTIFICATE), true);
    try {
      Principal caller =
          authenticator.authenticateCaller(headers.get(AUTHORIZATION), hasCertificate);
      return Contexts.interceptCall(
          Context.current().withValue(CALLER, caller), call, headers, next);
    } catch (RefusedException exception) {
      metrics.recordRefusal(exception.getFailure().getCode());
      StatusRuntimeException refusal = GrpcFailures.toException(exception.getFailure());
      call.close(refusal.getStatus(), refusal.getTrailers());
      return new ServerCall.Listener<>() {};
    }
  }
}
