package dev.wayline.core.limit;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.Limit;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.StoredLimit;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores the limits in the catalog, each with the queues that name it. */
public final class LimitMachine implements StateMachine {
  private final Root root;
  private final Map<String, LimitAccount> accountsByName = new TreeMap<>();
  private final QuotaAllocator allocator;

  public LimitMachine(Root root) {
    this.root = root;
    for (Row row : root.getTable().listResident(RowKind.LIMIT.toKey())) {
      StoredLimit stored = row.getEntry().getLimit();
      accountsByName.put(stored.getLimit().getLimit(), new LimitAccount(stored));
    }
    allocator = new QuotaAllocator(root, accountsByName, this::storeLimit);
  }

  @Override
  public void applyCall(Call call) {
    Command command = call.getCommand();
    switch (command.getOperationCase()) {
      case REPORT_LIMIT_USAGE -> allocator.applyReport(call);
      case AWAIT_LIMIT -> allocator.awaitVersion(call);
      case PUT_LIMIT ->
          applyOnce(call, command.getPutLimit().getLimit(), () -> putLimit(command.getPutLimit()));
      case DELETE_LIMIT ->
          applyOnce(call, command.getDeleteLimit(), () -> deleteLimit(command.getDeleteLimit()));
      default -> listLimits(call);
    }
  }

  /** Returns why the configuration in {@code command} cannot have its limits, or null if it can. */
  public @Nullable Failure checkQueue(Command command) {
    for (String name : command.getConfigureQueue().getLimits().getNamesList()) {
      LimitAccount account = accountsByName.get(name);
      if (account == null) {
        return Failures.create(FailureCode.NOT_FOUND, describeAbsence(name));
      }
      List<String> queues = account.stored.getLimit().getQueuesList();
      if (queues.size() >= Limits.MAX_QUEUES_PER_LIMIT
          && !queues.contains(command.getQueue().getName())) {
        return Failures.create(
            FailureCode.TOO_LARGE,
            "The limit \"%s\" has the maximum of %d queues".formatted(name, queues.size()));
      }
    }
    return null;
  }

  /** Records which limits {@code queue} names. */
  public void updateQueue(QueueEntry queue) {
    accountsByName.forEach(
        (name, account) -> {
          List<String> queues = account.stored.getLimit().getQueuesList();
          boolean isNamed = queue.getSettings().getLimits().getNamesList().contains(name);
          if (isNamed != queues.contains(queue.getName())) {
            Iterable<String> next =
                isNamed
                    ? Iterables.concat(queues, List.of(queue.getName()))
                    : Iterables.filter(queues, other -> !other.equals(queue.getName()));
            account.stored.setLimit(
                account.stored.getLimit().toBuilder()
                    .clearQueues()
                    .addAllQueues(ImmutableSortedSet.copyOf(next)));
            storeLimit(account);
          }
        });
  }

  private void applyOnce(Call call, String name, Supplier<Outcome> rule) {
    Outcome outcome = root.getDeduplicator().applyOnce(call, rule);
    if (outcome == null) {
      return;
    }
    String message =
        switch (outcome.getRefusal()) {
          case NOT_FOUND -> describeAbsence(name);
          case TOO_LARGE -> "The bucket has the maximum of " + Limits.MAX_LIMIT_COUNT + " limits";
          case INVALID_ARGUMENT ->
              "The limit \"%s\" is in use; to delete it, or to change between max_concurrent and rate_per_second, first remove it from the settings of its queues"
                  .formatted(name);
          default -> outcome.getRefusal().name();
        };
    root.confirmReply(
        call,
        Outcomes.isRefusal(outcome)
            ? Outcomes.createFailureReply(outcome.getRefusal(), message)
            : Outcomes.createReply(outcome));
  }

  private Outcome putLimit(Limit settings) {
    String name = settings.getLimit();
    if (!accountsByName.containsKey(name) && accountsByName.size() >= Limits.MAX_LIMIT_COUNT) {
      return Outcomes.createRefusal(FailureCode.TOO_LARGE);
    }
    LimitAccount account = accountsByName.computeIfAbsent(name, allocator::createAccount);
    Limit next =
        settings.toBuilder().addAllQueues(account.stored.getLimit().getQueuesList()).build();
    // Under a rate, the catalog does not track the deliveries in flight.
    if (next.getQueuesCount() > 0 && (next.getRatePerSecond() > 0) != account.isRate()) {
      return Outcomes.createRefusal(FailureCode.INVALID_ARGUMENT);
    }
    if (!next.equals(account.stored.getLimit())) {
      // A counter would repeat after a deletion.
      long version = root.getRandom().nextLong(1, Long.MAX_VALUE);
      account.replaceSettings(next, version, root.getClockMillis());
      storeLimit(account);
    }
    return Outcomes.ACCEPTED;
  }

  private Outcome deleteLimit(String name) {
    LimitAccount account = accountsByName.get(name);
    if (account == null || account.stored.getLimit().getQueuesCount() > 0) {
      return Outcomes.createRefusal(
          account == null ? FailureCode.NOT_FOUND : FailureCode.INVALID_ARGUMENT);
    }
    accountsByName.remove(name);
    root.getTable().removeResident(toRowKey(name));
    return Outcomes.ACCEPTED;
  }

  private void listLimits(Call call) {
    Reply.Builder reply = Reply.newBuilder();
    accountsByName.forEach(
        (name, account) ->
            reply.addLimits(
                account.stored.getLimit().toBuilder()
                    .setInFlightCount(account.isRate() ? 0 : allocator.countInFlight(name))));
    Reply listing = reply.build();
    if (call.tryReserveListing(
        root.getStateMemory().getListingPool(), listing.getSerializedSize())) {
      root.confirmReply(call, listing);
    }
  }

  private void storeLimit(LimitAccount account) {
    root.getTable()
        .putResident(
            toRowKey(account.stored.getLimit().getLimit()),
            Entry.newBuilder().setLimit(account.stored).build());
  }

  private static String describeAbsence(String name) {
    return "The limit \"" + name + "\" does not exist";
  }

  private static RowKey toRowKey(String name) {
    return RowKind.LIMIT.toKey().withBytes(ByteString.copyFromUtf8(name));
  }
}
