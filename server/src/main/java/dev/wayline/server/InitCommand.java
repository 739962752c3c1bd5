package dev.wayline.server;

import dev.wayline.core.port.Loop;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.proto.Format;
import dev.wayline.store.StoreRisk;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code wayline init} command. */
@Command(
    name = "init",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description = "Prepare a new bucket for servers. Repeating it changes nothing.",
    footer = "%nEach option has an environment variable: --layout is WAYLINE_LAYOUT.",
    defaultValueProvider = ServerCommand.OptionRules.class,
    modelTransformer = ServerCommand.OptionRules.class)
public final class InitCommand extends BucketCommand {
  @Mixin private FormatOptions formatOptions = new FormatOptions();
  @Mixin private StoreRisk.Options riskOptions = new StoreRisk.Options();

  public InitCommand() {
    this(/* probesStore= */ true);
  }

  /** Without {@code probesStore}, the command trusts the store and waits until it answers. */
  public InitCommand(boolean probesStore) {
    super("initialize", probesStore);
  }

  @Override
  void validateFlags() {
    formatOptions.validateFlags();
  }

  @Override
  void checkRisks(Set<StoreRisk> risks) throws UnusableBucketException {
    Optional<String> refusal = riskOptions.findRefusal(risks);
    if (refusal.isPresent()) {
      throw new UnusableBucketException("The store is not safe to use: " + refusal.get());
    }
  }

  @Override
  String changeBucket(Loop loop, ObjectStore store) throws UnusableBucketException {
    Format format = formatOptions.createFormat(loop, store);
    String shards = format.getShardCount() == 0 ? "" : ", " + format.getShardCount() + " shards";
    return "is initialized: layout " + format.getLayout() + shards;
  }
}
