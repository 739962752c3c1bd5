package dev.wayline.server;

import com.google.common.collect.Iterables;
import dev.wayline.core.node.WaylineNode;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.port.LocalState;
import dev.wayline.core.port.Node;
import dev.wayline.core.port.NodeConfig;
import dev.wayline.core.port.WarmUp;
import dev.wayline.server.metrics.StoreMetrics;
import dev.wayline.server.peer.PeerNetwork;
import dev.wayline.store.StoreFactory;
import dev.wayline.transport.NettyTransport;
import dev.wayline.transport.Tick;
import dev.wayline.transport.UncaughtExceptions;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The event loops of one server, each with its store and its peer transport. */
final class ServerLoops implements AutoCloseable {
  private final ServerConfig config;
  private final ServerHooks hooks;
  private final Tick tick = new Tick();
  private final EventLoopGroup group;
  private final EventLoopGroup controlGroup;
  private final List<NettyLoop> loops;
  private final PeerNetwork peers;
  private final StoreMetrics storeMetrics = new StoreMetrics();
  private final List<Node.LoopResources> resources = new ArrayList<>();

  ServerLoops(
      String threadName,
      int threadCount,
      ServerConfig config,
      StoreFactory stores,
      ServerHooks hooks,
      Thread.UncaughtExceptionHandler onException) {
    this.config = config;
    this.hooks = hooks;
    this.group = NettyTransport.createEventLoopGroup(threadCount, threadName, tick);
    this.controlGroup =
        NettyTransport.createEventLoopGroup(
            PeerNetwork.computeThreadCount(threadCount), threadName + "-control", tick);
    UncaughtExceptions.setHandler(group, onException);
    UncaughtExceptions.setHandler(controlGroup, onException);
    // The control loop's timers stay exact, because the loops' lag counts from their deadlines.
    this.loops = NettyLoop.wrapGroup(group, tick::alignDelayNanos);
    NettyLoop controlLoop = NettyLoop.wrapGroup(controlGroup).getFirst();
    this.peers = new PeerNetwork(controlGroup, threadCount, config.security(), tick);
    for (NettyLoop loop : Iterables.concat(loops, List.of(controlLoop))) {
      EventLoop eventLoop = loop.getEventLoop();
      resources.add(
          hooks.decorateResources(
              resources.size(),
              new Node.LoopResources(
                  loop,
                  stores.createStore(eventLoop, storeMetrics),
                  peers.createTransport(eventLoop))));
    }
  }

  NettyLoop getFirstLoop() {
    return loops.getFirst();
  }

  Node.LoopResources getFirstResources() {
    return resources.getFirst();
  }

  WaylineServer createServer(
      NodeConfig nodeConfig, LocalState localState, WarmUp warmUp, Semaphore connectionPermits) {
    Node node =
        hooks.decorateNode(
            new WaylineNode(
                nodeConfig, resources, FeatureLevel.LATEST, localState, config.memory(), warmUp));
    tick.followStoreLatency(node::getStoreLatencyMicros);
    WaylineServer server = new WaylineServer(config, connectionPermits, group, loops, peers, node);
    server.getMetrics().addStoreMetrics(storeMetrics);
    for (int index = 0; index < loops.size(); index++) {
      server.getMetrics().addLoopMetrics(Integer.toString(index), loops.get(index).getEventLoop());
    }
    int index = 0;
    for (EventExecutor thread : controlGroup) {
      server.getMetrics().addLoopMetrics(index == 0 ? "control" : "control-" + index, thread);
      index++;
    }
    return server;
  }

  /** Ends the threads, which closes their sockets. */
  @Override
  public void close() {
    for (EventLoopGroup ended : List.of(controlGroup, group)) {
      ended.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }
}
