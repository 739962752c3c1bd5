package dev.wayline.core.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What waits for one version of a root to be committed. */
final class CommitWaiters {
  final List<Call> calls = new ArrayList<>();
  final List<Runnable> actions = new ArrayList<>();

  /** A key whose release is likely to follow the replies at once. */
  @Nullable String expectedReleaseKey;
}
