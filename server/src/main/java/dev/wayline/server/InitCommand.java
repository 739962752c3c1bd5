package dev.wayline.server;

import static java.util.Objects.requireNonNull;

import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import dev.wayline.store.NettyTransport;
import dev.wayline.store.ProbeResult;
import dev.wayline.store.S3StoreFactory;
import dev.wayline.store.StoreConfig;
import dev.wayline.store.StoreOptions;
import dev.wayline.store.StoreProbe;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code wayline init} command. */
@Command(
    name = "init",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Prepare a new bucket for servers. Repeating it changes nothing.",
    footer = "%nEach option has an environment variable: --layout is WAYLINE_LAYOUT.",
    defaultValueProvider = ServerCommand.OptionRules.class,
    modelTransformer = ServerCommand.OptionRules.class)
public final class InitCommand implements Callable<Integer> {
  private final boolean probesStore;

  @Spec private @Nullable CommandSpec command;
  @Mixin private StoreOptions storeOptions = new StoreOptions();
  @Mixin private FormatOptions formatOptions = new FormatOptions();

  public InitCommand() {
    this(/* probesStore= */ true);
  }

  /** Without {@code probesStore}, the command trusts the store and waits until it answers. */
  public InitCommand(boolean probesStore) {
    this.probesStore = probesStore;
  }

  @Override
  public Integer call() throws InterruptedException {
    CommandLine commandLine = requireNonNull(command).commandLine();
    try {
      formatOptions.validateFlags();
    } catch (IllegalArgumentException exception) {
      throw new ParameterException(commandLine, exception.getMessage(), exception);
    }
    StoreConfig config = storeOptions.toConfig();
    EventLoopGroup group = NettyTransport.createEventLoopGroup(1, "init");
    try (S3StoreFactory stores = new S3StoreFactory(config)) {
      Format format = initializeBucket(NettyLoop.wrapGroup(group).getFirst(), stores);
      String shards = format.getShardCount() == 0 ? "" : ", " + format.getShardCount() + " shards";
      commandLine
          .getOut()
          .printf("%s is initialized: layout %s%s%n", config.getUrl(), format.getLayout(), shards);
      return ExitCode.OK;
    } catch (UnusableBucketException exception) {
      commandLine
          .getErr()
          .printf("wayline: cannot initialize %s: %s%n", config.getUrl(), exception.getMessage());
      return ExitCode.SOFTWARE;
    } finally {
      group.shutdownGracefully(0, 2, TimeUnit.SECONDS).await(5, TimeUnit.SECONDS);
    }
  }

  private Format initializeBucket(NettyLoop loop, S3StoreFactory stores)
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
        case ProbeResult.Safe _ -> {}
      }
    }
    ServerRunner.checkRouting(stores, loop);
    return formatOptions.createFormat(loop, store);
  }
}
