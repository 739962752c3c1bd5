package dev.wayline.store;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.wayline.transport.FutureStore;
import dev.wayline.transport.NettyTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;

/** A store with an event loop of its own, for commands that run no server. */
public final class StandaloneStore implements AutoCloseable {
  private final EventLoopGroup group = NettyTransport.createEventLoopGroup(1, "store");
  private final StoreFactory factory;
  private final FutureStore store;

  public StandaloneStore(StoreConfig config) {
    EventLoop loop = group.next();
    factory = new StoreFactory(config);
    store = new FutureStore(factory.createStore(loop), loop);
  }

  public FutureStore getStore() {
    return store;
  }

  @Override
  public void close() {
    factory.close();
    group.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }
}
