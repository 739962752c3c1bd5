package dev.wayline.server;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.store.ProbeResult;
import dev.wayline.store.StoreConfig;
import dev.wayline.store.StoreFactory;
import dev.wayline.store.StoreOptions;
import dev.wayline.store.StoreProbe;
import dev.wayline.store.StoreRisk;
import dev.wayline.transport.NettyTransport;
import io.netty.channel.EventLoopGroup;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that checks the store, and then changes the bucket without running a server. */
abstract class BucketCommand implements Callable<Integer> {
  private final String verb;
  private final boolean probesStore;

  @Spec @Nullable CommandSpec command;
  @Mixin StoreOptions storeOptions = new StoreOptions();

  BucketCommand(String verb, boolean probesStore) {
    this.verb = verb;
    this.probesStore = probesStore;
  }

  /** Throws {@link IllegalArgumentException} if a flag is invalid. */
  abstract void validateFlags();

  /** Only warns, so that no flag stands between an operator and existing data. */
  void checkRisks(Set<StoreRisk> risks) throws UnusableBucketException {
    for (StoreRisk risk : risks) {
      requireNonNull(command)
          .commandLine()
          .getErr()
          .println("wayline: warning: " + risk.getDescription());
    }
  }

  /** Returns the text that follows the bucket's URL in the output. */
  abstract String changeBucket(Loop loop, ObjectStore store)
      throws UnusableBucketException, InterruptedException;

  @Override
  public Integer call() throws InterruptedException {
    CommandLine commandLine = requireNonNull(command).commandLine();
    try {
      validateFlags();
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(commandLine, exception.getMessage(), exception);
    }
    StoreConfig config = storeOptions.toConfig();
    EventLoopGroup group = NettyTransport.createEventLoopGroup(1, verb);
    try (StoreFactory stores = new StoreFactory(config)) {
      NettyLoop loop = NettyLoop.wrapGroup(group).getFirst();
      commandLine
          .getOut()
          .println(config.getUrl() + " " + changeBucket(loop, openStore(loop, stores)));
      return ExitCode.OK;
    } catch (UnusableBucketException exception) {
      commandLine
          .getErr()
          .printf("wayline: cannot %s %s: %s%n", verb, config.getUrl(), exception.getMessage());
      return ExitCode.SOFTWARE;
    } finally {
      group.shutdownGracefully(0, 2, TimeUnit.SECONDS).await(5, TimeUnit.SECONDS);
    }
  }

  private ObjectStore openStore(NettyLoop loop, StoreFactory stores)
      throws InterruptedException, UnusableBucketException {
    ObjectStore store = stores.createStore(loop.getEventLoop());
    if (probesStore) {
      // A store that ignores preconditions would let this command replace an existing format.
      StoreProbe probe = StoreProbe.start(store, loop::execute);
      probe.awaitCleanup();
      switch (probe.awaitResult()) {
        case ProbeResult.Unsafe(String reason) ->
            throw new UnusableBucketException("The store is not safe to use: " + reason);
        case ProbeResult.Unreachable(String reason) ->
            throw new UnusableBucketException("The store is unreachable: " + reason);
        case ProbeResult.Safe safe -> checkRisks(safe.risks());
      }
    }
    ServerRunner.checkRouting(ServerRunner.startRoutingCheck(stores, loop));
    return store;
  }
}
