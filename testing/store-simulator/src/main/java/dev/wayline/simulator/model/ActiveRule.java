package dev.wayline.simulator.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** An installed {@link WriteRule} and the requests that it holds. */
final class ActiveRule {
  private final WriteRule rule;
  private final Predicate<String> nameFilter;
  private final List<Runnable> continuations = new ArrayList<>();
  private int matchCount;
  private boolean isRemoved;

  ActiveRule(WriteRule rule) {
    this.rule = rule;
    this.nameFilter = Pattern.compile(rule.namePattern()).asPredicate();
  }

  WriteRule.Action getAction() {
    return rule.action();
  }

  synchronized int getInterceptedCount() {
    return Math.max(0, matchCount - rule.skipCount());
  }

  synchronized boolean tryIntercept(String caller, StoreRequest request) {
    return getInterceptedCount() < rule.maxCount()
        && (rule.caller() == null || rule.caller().equals(caller))
        && request.names().stream().anyMatch(nameFilter)
        && ++matchCount > rule.skipCount();
  }

  synchronized void scheduleAfterRemoval(Scheduler scheduler, Runnable task) {
    if (isRemoved) {
      scheduler.schedule(0, task);
    } else {
      continuations.add(() -> scheduler.schedule(0, task));
    }
  }

  synchronized void markRemoved() {
    isRemoved = true;
    continuations.forEach(Runnable::run);
  }
}
