package dev.wayline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.WaylineGrpc;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a command against a server that answers with scripted failures. */
@Timeout(120)
class ExitStatusTest {
  private final StringWriter errors = new StringWriter();
  private final AtomicReference<String> receivedRequestId = new AtomicReference<>();

  @Test
  void namesTheRequestIdOfAnUnknownOutcome() throws IOException {
    assertThat(enqueueMessage(FailureCode.OUTCOME_UNKNOWN)).isEqualTo(86);
    assertThat(errors.toString()).endsWith(" --request-id=" + receivedRequestId.get() + "\n");
  }

  @Test
  void repeatThatIsNotAcceptedStaysUnknown() throws IOException {
    assertThat(enqueueMessage(FailureCode.UNAVAILABLE, "--request-id=sent-before")).isEqualTo(86);
  }

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE,85", "DATA_CORRUPTED,87"})
  void reportsARefusalWithoutARequestId(FailureCode code, int expectedStatus) throws IOException {
    assertThat(enqueueMessage(code)).isEqualTo(expectedStatus);
    assertThat(errors.toString()).startsWith("wayline: " + code).doesNotContain("--request-id");
  }

  @Test
  void workerRetriesAfterCorruptionButNotAfterARefusedToken() throws IOException {
    assertThat(runCommand("work q true", FailureCode.DATA_CORRUPTED, FailureCode.PERMISSION_DENIED))
        .isEqualTo(84);
    assertThat(errors.toString()).contains("wayline: DATA_CORRUPTED");
  }

  private int enqueueMessage(FailureCode code, String... options) throws IOException {
    return runCommand("queue enqueue q body " + String.join(" ", options), code);
  }

  /** The last of {@code codes} repeats. */
  private int runCommand(String command, FailureCode... codes) throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
            .addService(createService(new ArrayDeque<>(List.of(codes))))
            .build()
            .start();
    try {
      return Main.runCommand(
          new PrintWriter(Writer.nullWriter()),
          new PrintWriter(errors),
          (command + " --timeout 8s --endpoints 127.0.0.1:" + server.getPort()).split(" +", -1));
    } finally {
      server.shutdownNow();
    }
  }

  private WaylineGrpc.WaylineImplBase createService(Queue<FailureCode> codes) {
    return new StartupTraining() {
      @Override
      Response createResponse(Request request) {
        if (request.hasGetClusterTime()) {
          return super.createResponse(request);
        }
        FailureCode code = codes.size() > 1 ? codes.remove() : codes.element();
        receivedRequestId.set(request.getEnqueue().getRequestId());
        return Response.newBuilder()
            .setCallId(request.getCallId())
            .setFailure(Failures.create(code, "scripted"))
            .build();
      }
    };
  }
}
