package dev.wayline.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;

/** A store with an event loop of its own, for commands that run no server. */
public final class StandaloneStore implements AutoCloseable {
  private final EventLoopGroup group = NettyTransport.createEventLoopGroup(1, "store");
  private final S3StoreFactory factory;
  private final S3ObjectStore s3Store;
  private final FutureStore store;

  public StandaloneStore(StoreConfig config) {
    EventLoop loop = group.next();
    factory = new S3StoreFactory(config);
    s3Store = factory.createS3Store(loop);
    store = new FutureStore(s3Store, loop);
  }

  public FutureStore getStore() {
    return store;
  }

  /** Writes the object {@code scratchName}, and returns the headers of the response. */
  HttpHeaders fetchWriteHeaders(String scratchName) {
    CompletableFuture<HttpHeaders> headers = new CompletableFuture<>();
    group.execute(() -> s3Store.fetchWriteHeaders(scratchName, headers::complete));
    return headers.join();
  }

  @Override
  public void close() {
    factory.close();
    group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }
}
