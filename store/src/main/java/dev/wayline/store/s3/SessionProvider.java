package dev.wayline.store.s3;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.store.http.CredentialsCache;
import dev.wayline.store.http.HttpClient;
import dev.wayline.store.http.HttpRequest;
import dev.wayline.store.http.HttpRequest.Header;
import dev.wayline.store.http.HttpResponse;
import dev.wayline.store.http.RequestSender;
import dev.wayline.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentials;

/**
 * Creates the sessions of a directory bucket, on an event loop of its own. Takes over {@code
 * iamCredentials}.
 */
final class SessionProvider implements CredentialsCache.Provider<AwsCredentials> {
  /**
   * A session lasts 5 minutes, so {@code CreateSession} may fail for four. Its age needs no wall
   * clock.
   */
  private static final Duration RENEWAL_AGE = Duration.ofMinutes(1);

  private final EventLoopGroup group = NettyTransport.createEventLoopGroup(1, "store-session");
  private final CredentialsCache<AwsCredentials> iamCredentials;
  private final RequestSender sender;
  private final HttpRequest request;
  private final LongSupplier monotonicNanos;
  private @Nullable AwsCredentials session;
  private long sessionStartNanos;

  SessionProvider(
      HttpClient client,
      S3Bucket bucket,
      CredentialsCache<AwsCredentials> iamCredentials,
      LongSupplier monotonicNanos) {
    this.iamCredentials = iamCredentials;
    this.monotonicNanos = monotonicNanos;
    sender =
        client
            .createEndpointSenders(
                group.next(),
                endpoint ->
                    new S3Signer(
                        endpoint,
                        bucket.region(),
                        SigningMode.SESSION_CREATION,
                        iamCredentials::getCredentials,
                        InstantSource.system()))
            .getFirst();
    // The default mode would fall back to a session that can only read.
    List<Header> headers =
        new ArrayList<>(List.of(new Header("x-amz-create-session-mode", "ReadWrite")));
    headers.addAll(bucket.encryption().listHeaders());
    request = new HttpRequest("GET", "", "session=", headers, ByteString.EMPTY, 0);
  }

  @Override
  public AwsCredentials resolveCredentials() {
    long nowNanos = monotonicNanos.getAsLong();
    if (session == null || nowNanos - sessionStartNanos >= RENEWAL_AGE.toNanos()) {
      session = createSession();
      sessionStartNanos = nowNanos;
    }
    return session;
  }

  private AwsCredentials createSession() {
    CompletableFuture<Object> result = new CompletableFuture<>();
    sender
        .getLoop()
        .execute(() -> sender.sendRequest("session", request, result::complete, result::complete));
    try {
      return switch (result.get()) {
        case HttpResponse response when response.status() == 200 -> S3Xml.decodeSession(response);
        case HttpResponse response -> throw createFailure(S3Errors.toFailure(response));
        case Object failure -> throw createFailure((Failed) failure);
      };
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException("CreateSession was aborted", e);
    }
  }

  private static IllegalStateException createFailure(Failed failure) {
    return new IllegalStateException("CreateSession failed: " + failure.reason());
  }

  @Override
  public void close() {
    var _ = group.shutdownGracefully(0, 5, SECONDS);
    iamCredentials.close();
  }
}
