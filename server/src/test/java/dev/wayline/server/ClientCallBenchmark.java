package dev.wayline.server;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.JsonFormat;
import com.sun.management.ThreadMXBean;
import dev.wayline.api.v1.CompleteRequest;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.RequestBatch;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.WaylineGrpc;
import dev.wayline.server.security.Authenticator;
import dev.wayline.server.security.SecurityConfig;
import dev.wayline.server.security.Tls;
import dev.wayline.server.security.TokenFile;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Prints what a call costs the event loops when each of 1,000 connections has one open call, which
 * takes 60 ms. The arguments are {@code exchange} or {@code http}, {@code plain} or {@code secure},
 * and the bytes of state in each direction.
 */
final class ClientCallBenchmark {
  private static final int CONNECTION_COUNT = 1000;
  private static final String TOKEN = "benchmark-0123456789";

  private final LongAdder callCount = new LongAdder();
  private final X509Bundle certificate;
  private final boolean isSecure;
  private final TestServer server;
  private final CompleteRequest request;

  private ClientCallBenchmark(boolean isSecure, int stateBytes) throws Exception {
    this.isSecure = isSecure;
    this.certificate =
        new CertificateBuilder()
            .subject("CN=benchmark")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    this.server = new TestServer(isSecure ? createSecurity() : SecurityConfig.DISABLED);
    ByteString state = TestServer.createRandomBytes(stateBytes);
    ByteString body = TestServer.createRandomBytes(200);
    String receipt = "r".repeat(60);
    this.request =
        CompleteRequest.newBuilder()
            .setQueue("tasks")
            .setReceipt(receipt)
            .setState(state)
            .addFollowUps(FollowUp.newBuilder().setQueue("events").setBody(body))
            .setRequestId("i".repeat(53))
            .setFirstAttempt(true)
            .build();
    Response.Builder result = Response.newBuilder();
    result
        .getCompleteBuilder()
        .setVersion(2)
        .getNextBuilder()
        .addMessagesBuilder()
        .setMessageId("1-12345")
        .setBody(body)
        .setReceipt(receipt)
        .setKey("jobs/12345")
        .setToken(7)
        .getStateBuilder()
        .setVersion(1)
        .setSha256("f".repeat(64))
        .setData(state);
    Response response = result.build();
    server.node.responder = _ -> response;
    server.node.benchmarkDelayMillis = 60;
  }

  public static void main(String[] arguments) throws Exception {
    var benchmark =
        new ClientCallBenchmark(arguments[1].equals("secure"), Integer.parseInt(arguments[2]));
    Callable<Void> client =
        arguments[0].equals("http") ? benchmark::runHttpClient : benchmark::runExchangeClient;
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    var clients = Stream.generate(() -> executor.submit(client)).limit(CONNECTION_COUNT).toList();
    Thread.sleep(12_000);
    for (int run = 0; run < 3; run++) {
      System.out.println(String.join(" ", arguments) + ": " + benchmark.measureCalls());
    }
    clients.stream()
        .filter(Future::isDone)
        .findAny()
        .ifPresent(failed -> System.out.println("A client failed: " + failed.exceptionNow()));
    System.exit(0);
  }

  private SecurityConfig createSecurity() throws Exception {
    String tokens =
        "{tokens: [{name: b, token: %s, rights: write, key_prefixes: [''], queue_prefixes: ['']}]}";
    return new SecurityConfig(
        new Authenticator(Suppliers.ofInstance(new TokenFile(tokens.replace("%s", TOKEN))), false),
        SecurityConfig.derivePeerKey(TOKEN),
        new Tls(
            certificate.toTempCertChainPem(),
            certificate.toTempPrivateKeyPem(),
            null,
            false,
            null));
  }

  private Void runExchangeClient() throws Exception {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + TOKEN);
    var credentials =
        TlsChannelCredentials.newBuilder().trustManager(certificate.toTrustManager()).build();
    var channel = isSecure ? server.openChannel(credentials) : server.openChannel();
    var exchange = new GrpcCall<>(channel, WaylineGrpc.getExchangeMethod(), headers);
    RequestBatch batch =
        RequestBatch.newBuilder()
            .addRequests(Request.newBuilder().setCallId(1).setComplete(request))
            .build();
    while (true) {
      waitForNextCall();
      exchange.stream.sendMessage(batch);
      checkState(exchange.readResponse().getResponses(0).hasComplete());
    }
  }

  private Void runHttpClient() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {certificate.toTrustManager()}, null);
    String json = JsonFormat.printer().omittingInsignificantWhitespace().print(request);
    ByteString bytes =
        ByteString.copyFromUtf8(
            String.join(
                "\r\n",
                "POST /v1/queues/tasks/complete?timeout_ms=10000 HTTP/1.1",
                "Host: " + server.getAddress(),
                "Authorization: Bearer " + TOKEN,
                "Content-Type: application/json",
                "Content-Length: " + json.length(),
                "",
                json));
    try (RawHttp http =
        isSecure
            ? new RawHttp(tls.getSocketFactory().createSocket("127.0.0.1", server.port))
            : server.openHttp()) {
      while (true) {
        waitForNextCall();
        http.sendBytes(bytes);
        checkState(http.readReply().status() == 200);
      }
    }
  }

  private void waitForNextCall() throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextInt(20));
    callCount.increment();
  }

  private String measureCalls() throws InterruptedException {
    long[] start = readCounters();
    Thread.sleep(3000);
    long[] end = readCounters();
    double count = (double) (end[0] - start[0]);
    return "%.0f calls/s, %.1f us and %.1f KB allocated a call"
        .formatted(count / 3, (end[1] - start[1]) / count / 1e3, (end[2] - start[2]) / count / 1e3);
  }

  /** Returns the calls, and the loops' CPU nanoseconds and allocated bytes. */
  private long[] readCounters() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long[] ids =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("server"))
            .mapToLong(Thread::threadId)
            .toArray();
    return new long[] {
      callCount.sum(),
      Arrays.stream(threads.getThreadCpuTime(ids)).sum(),
      Arrays.stream(threads.getThreadAllocatedBytes(ids)).sum()
    };
  }
}
