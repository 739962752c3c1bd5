package dev.wayline.core.runtime;

import dev.wayline.core.async.Join;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.Table;
import dev.wayline.core.table.TreeReader;
import org.jspecify.annotations.Nullable;

/**
 * A job that changes a range of paged rows, one page in each commit, at the pace that the loop's
 * {@link CleanupRateLimiter} allows. After a failed read it starts again.
 */
public abstract class PagedScan extends BackgroundJob {
  private final Table table;

  protected PagedScan(JobRegistry registry, Table table) {
    super(registry);
    this.table = table;
  }

  /** Reads the page at {@code position}, or the first one for null. It may be called repeatedly. */
  protected abstract TreeReader.RowPage readPage(TreeReader reader, @Nullable RowKey position);

  /** Changes the rows of {@code page}, which are current. Returns false to end the scan early. */
  protected abstract boolean processPage(TreeReader.RowPage page);

  /** Waits for a commit, since a stale version can reference deleted segments. */
  @Override
  protected void startRun() {
    registry.effects.afterCommit(() -> scanFrom(null));
  }

  private void scanFrom(@Nullable RowKey position) {
    Effects effects = registry.effects;
    table.readPaged(
        reader -> readPage(reader, position),
        page -> {
          effects.requestCommit();
          if (processPage(page) && page.next() != null) {
            Runnable resume = Join.afterTwoCalls(() -> scanFrom(page.next()));
            effects.afterCommit(resume);
            long delayMillis = registry.limiter.allocateDelayMillis(page.rows().size());
            effects.scheduleTask(delayMillis, resume);
          } else {
            finishRun();
          }
        },
        _ -> retryLater());
  }
}
