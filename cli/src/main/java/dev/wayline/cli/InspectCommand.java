package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.client.WaylineException;
import dev.wayline.core.node.ObjectInspector;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.store.StandaloneStore;
import dev.wayline.store.StoreOptions;
import dev.wayline.transport.FutureStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline inspect} commands. */
@Command(name = "inspect", description = "Prints stored objects readably.")
final class InspectCommand {
  private static final int MAX_FILE_BYTES = 1 << 30;

  @Option(
      names = {"-h", "--help"},
      scope = CommandLine.ScopeType.INHERIT,
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Command(name = "file", description = "Prints a downloaded object; - is standard input.")
  void printFile(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    printDescription(Input.readBytes(file, MAX_FILE_BYTES));
  }

  @Command(name = "object", description = "Prints an object. NAME is relative to --store.")
  void printObject(@Mixin StoreOptions options, @Parameters(paramLabel = "NAME") String name) {
    checkArgument(!name.isEmpty(), "NAME is empty");
    useStore(
        options,
        store -> {
          switch (store.get(name, null).join()) {
            case ObjectStore.Found found -> printDescription(found.body());
            case ObjectStore.NotFound _ ->
                throw createException(FailureCode.NOT_FOUND, "the store has no object " + name);
            case ObjectStore.Failed failed ->
                throw createException(FailureCode.UNAVAILABLE, failed.reason());
          }
        });
  }

  @Command(name = "list", description = "Prints the size and name of each root and data object.")
  void listObjects(@Mixin StoreOptions options) {
    useStore(
        options,
        store -> {
          for (int digit = 0; digit < ObjectNames.PREFIX_COUNT; digit++) {
            listPrefix(store, Integer.toHexString(digit) + "/");
          }
        });
  }

  private static void listPrefix(FutureStore store, String prefix) {
    String pageToken = null;
    do {
      switch (store.list(prefix, pageToken).join()) {
        case ObjectStore.Page page -> {
          page.objects()
              .forEach(object -> System.out.printf("%10d  %s%n", object.size(), object.name()));
          pageToken = page.nextPageToken();
        }
        case ObjectStore.Failed failed ->
            throw createException(FailureCode.UNAVAILABLE, failed.reason());
      }
    } while (pageToken != null);
  }

  private static void printDescription(ByteString object) {
    System.out.println(ObjectInspector.describeObject(object).stripTrailing());
  }

  private static void useStore(StoreOptions options, Consumer<FutureStore> action) {
    try (StandaloneStore standalone = new StandaloneStore(options.toConfig())) {
      action.accept(standalone.getStore());
    }
  }

  private static WaylineException createException(FailureCode code, String message) {
    return new WaylineException(Failures.create(code, message));
  }
}
