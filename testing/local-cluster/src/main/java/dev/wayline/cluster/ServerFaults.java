package dev.wayline.cluster;

import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.port.Node.LoopResources;
import dev.wayline.server.ServerHooks;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** Injects network partitions and clock jumps into a server by wrapping the core's ports. */
final class ServerFaults implements ServerHooks {
  static final String BLOCK_PEER = "block-peer";
  static final String UNBLOCK_PEER = "unblock-peer";
  static final String SET_CLOCK_OFFSET = "set-clock-offset";
  static final String THROW_EXCEPTION = "throw-exception";
  static final String ALL_PEERS = "*";

  private final Set<String> blockedPeers = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<LoopResources> firstLoop = new CompletableFuture<>();
  private volatile long clockOffsetMillis;

  /** Applies a line of the form {@code <command> <argument>}. */
  void applyCommand(String line) {
    String[] words = line.split(" ", 2);
    switch (words[0]) {
      case BLOCK_PEER -> blockedPeers.add(words[1]);
      case UNBLOCK_PEER -> blockedPeers.remove(words[1]);
      case SET_CLOCK_OFFSET -> clockOffsetMillis = Long.parseLong(words[1]);
      case THROW_EXCEPTION -> injectException(ExceptionSite.valueOf(words[1]));
      default -> throw new IllegalArgumentException("unknown command '" + line + "'");
    }
  }

  @Override
  public LoopResources decorateResources(int loopIndex, LoopResources resources) {
    firstLoop.complete(resources);
    return new LoopResources(
        new OffsetClockLoop(resources.loop()),
        resources.store(),
        new PartitionedTransport(resources.peers(), resources.loop(), this::isBlocked));
  }

  private void injectException(ExceptionSite site) {
    LoopResources resources = firstLoop.join();
    resources.loop().execute(() -> site.injectException(resources));
  }

  private boolean isBlocked(String address) {
    return !blockedPeers.isEmpty()
        && (blockedPeers.contains(ALL_PEERS) || blockedPeers.contains(address));
  }

  private final class OffsetClockLoop implements Loop {
    private final Loop delegate;

    OffsetClockLoop(Loop delegate) {
      this.delegate = delegate;
    }

    @Override
    public void execute(Runnable task) {
      delegate.execute(task);
    }

    @Override
    public Cancellable schedule(long delayMillis, Runnable task) {
      return delegate.schedule(delayMillis, task);
    }

    @Override
    public long getMonotonicMillis() {
      return delegate.getMonotonicMillis();
    }

    @Override
    public long getWallMillis() {
      return delegate.getWallMillis() + clockOffsetMillis;
    }

    @Override
    public long getCpuMillisPerCore() {
      return delegate.getCpuMillisPerCore();
    }

    @Override
    public long getInputDelayMillis() {
      return delegate.getInputDelayMillis();
    }

    @Override
    public RandomGenerator getRandom() {
      return delegate.getRandom();
    }
  }
}
