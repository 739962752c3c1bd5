package dev.wayline.cli;

import static com.google.common.base.Preconditions.checkArgument;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.KeyDescription;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline key} commands. */
@Command(name = "key", addMethodSubcommands = false, description = "Lists keys and their holders.")
final class KeyCommand extends ClientCommand {
  private static final int TABLE_ROW_COUNT = 1000;

  @Command(
      name = "list",
      description =
          "Lists the keys that start with PREFIX. With --json, prints a line for each page.")
  void listKeys(
      @Parameters(paramLabel = "PREFIX", defaultValue = "") String prefix,
      @Option(names = "--held", description = "List only held keys.") @Nullable Boolean isHeld,
      @Option(names = "--free", description = "List only free keys.") @Nullable Boolean isFree)
      throws IOException, InterruptedException {
    checkArgument(
        isHeld == null || isFree == null || !(isHeld && isFree), "give either --held or --free");
    ListKeysRequest.Builder request =
        ListKeysRequest.newBuilder().setPrefix(prefix).setPageSize(Limits.MAX_KEY_PAGE_SIZE);
    if (isHeld != null && !isHeld.equals(isFree)) {
      request.setHeld(isHeld);
    } else if (isHeld == null && isFree != null) {
      request.setHeld(!isFree);
    }
    List<KeyDescription> rows = new ArrayList<>();
    boolean isIncomplete = false;
    do {
      ListKeysResponse page = getClient().listKeys(request.build()).getOrThrow();
      request.setPageToken(page.getNextPageToken());
      isIncomplete |= page.getIncomplete();
      rows.addAll(page.getKeysList());
      if (json || rows.size() >= TABLE_ROW_COUNT || page.getNextPageToken().isEmpty()) {
        printResult(page, () -> formatKeys(rows));
        rows.clear();
      }
    } while (!request.getPageToken().isEmpty());
    if (isIncomplete) {
      getErrors()
          .println(
              "wayline: the scan after the upgrade has not ended, so older keys may be missing");
    }
  }

  private static String formatKeys(List<KeyDescription> keys) {
    return Output.formatTable(
        List.of("KEY", "HELD", "OWNER", "TOKEN", "VERSION", "SIZE"),
        keys,
        key ->
            List.of(
                key.getKey(),
                key.hasError() ? key.getError().getCode() : key.getHeld(),
                key.getOwner(),
                key.getToken(),
                key.getVersion(),
                key.getSize()));
  }
}
