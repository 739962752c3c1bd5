package dev.wayline.server.grpc;

import com.google.common.collect.ImmutableSet;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.core.port.Cancellable;
import dev.wayline.server.gateway.RequestMemory;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import java.util.function.BooleanSupplier;

/** The standard gRPC health service. It needs no credentials. */
final class HealthRpc extends SingleRequestHandler<HealthCheckRequest> {
  private static final String WATCH_PATH = "/grpc.health.v1.Health/Watch";
  static final ImmutableSet<String> PATHS =
      ImmutableSet.of("/grpc.health.v1.Health/Check", WATCH_PATH);

  private static final long WATCH_INTERVAL_MILLIS = 250;
  static final int MAX_REQUEST_BYTES = 1024;

  private final boolean isWatch;
  private final BooleanSupplier readiness;
  private ServingStatus sentStatus = ServingStatus.UNKNOWN;

  HealthRpc(GrpcStream stream, String path, BooleanSupplier readiness) {
    super(stream, HealthCheckRequest.getDefaultInstance(), true);
    this.isWatch = path.equals(WATCH_PATH);
    this.readiness = readiness;
  }

  @Override
  Cancellable startCall(HealthCheckRequest request, RequestMemory memory) {
    memory.release();
    boolean isKnown =
        request.getService().isEmpty() || request.getService().equals(WaylineGrpc.SERVICE_NAME);
    if (isWatch) {
      watchStatus(isKnown);
    } else if (isKnown) {
      sendChangedStatus(true);
      stream.sendSuccess();
    } else {
      stream.sendTrailers(
          GrpcHeaders.createTrailers(
              Status.NOT_FOUND, "service must be empty or " + WaylineGrpc.SERVICE_NAME));
    }
    return Cancellable.NONE;
  }

  @Override
  public void onDrainFinished() {
    stream.sendSuccess();
  }

  private void watchStatus(boolean isKnown) {
    if (!stream.hasEnded()) {
      sendChangedStatus(isKnown);
      stream.gateway.getLoop().schedule(WATCH_INTERVAL_MILLIS, () -> watchStatus(isKnown));
    }
  }

  private void sendChangedStatus(boolean isKnown) {
    ServingStatus status =
        readiness.getAsBoolean() ? ServingStatus.SERVING : ServingStatus.NOT_SERVING;
    if (!isKnown) {
      status = ServingStatus.SERVICE_UNKNOWN;
    }
    if (status != sentStatus) {
      sentStatus = status;
      stream.sendMessage(HealthCheckResponse.newBuilder().setStatus(status).build());
    }
  }
}
