package dev.wayline.core.schedule;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.api.v1.Schedule;
import dev.wayline.core.catalog.QueueDirectory;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.port.CallerScope;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.FollowUps;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.queue.Partitions;
import dev.wayline.core.queue.storage.EnqueuedBatches;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores the schedules in the catalog, and enqueues their occurrences. */
public final class ScheduleMachine implements StateMachine {
  private static final int TICK_MILLIS = 1000;
  private static final int LOOKUP_TIMEOUT_MILLIS = 10_000;

  /** How long a put waits for due occurrences. Its refusal must precede the call's timeout. */
  private static final int MAX_PUT_TICK_COUNT = 5;

  /** With the limit on schedules and on their size, these bound the outbox and a tick's time. */
  private static final int MAX_OCCURRENCES_PER_TICK = 16;

  private static final int MAX_SCHEDULES_PER_TICK = 100;

  /** Above this size of uncommitted tasks, no backfill starts. */
  private static final long MAX_UNCOMMITTED_BYTES = 2 << 20;

  private final Root root;
  private final QueueDirectory directory;
  private final Partitions outbox;
  private final Map<String, Schedule> schedulesByName = new HashMap<>();
  private final Set<String> namesInLookup = new HashSet<>();
  private long uncommittedBytes;
  private boolean isTicking;

  public ScheduleMachine(Root root, QueueDirectory directory, Partitions outbox) {
    this.root = root;
    this.directory = directory;
    this.outbox = outbox;
    listSchedules().forEach(schedule -> schedulesByName.put(schedule.getSchedule(), schedule));
    scheduleTick();
  }

  @Override
  public void applyCall(Call call) {
    Command command = call.getCommand();
    switch (command.getOperationCase()) {
      case PUT_SCHEDULE -> startPut(call, 0);
      case DELETE_SCHEDULE ->
          applyOnce(call, command.getDeleteSchedule(), () -> deleteSchedule(command));
      case BACKFILL_SCHEDULE -> startBackfill(call);
      default -> confirmListing(call);
    }
  }

  private void confirmListing(Call call) {
    Reply listing = Reply.newBuilder().addAllSchedules(listSchedules()).build();
    if (call.tryReserveListing(
        root.getStateMemory().getListingPool(), listing.getSerializedSize())) {
      root.confirmReply(call, listing);
    }
  }

  private void applyOnce(Call call, String name, Supplier<Outcome> rule) {
    Outcome outcome =
        root.getDeduplicator()
            .applyOnce(
                call,
                () ->
                    isPermitted(call, schedulesByName.get(name))
                        ? rule.get()
                        : Outcomes.createRefusal(FailureCode.PERMISSION_DENIED));
    if (outcome == null) {
      return;
    }
    if (!Outcomes.isRefusal(outcome)) {
      root.confirmReply(call, Reply.newBuilder().setOutcome(outcome).build());
      return;
    }
    String message =
        switch (outcome.getRefusal()) {
          case NOT_FOUND -> "The schedule \"" + name + "\" does not exist";
          case TOO_LARGE ->
              call.getCommand().hasPutSchedule()
                  ? "The bucket has the limit of " + Limits.MAX_SCHEDULE_COUNT + " schedules"
                  : "The dates have over %d occurrences; backfill fewer at a time"
                      .formatted(Limits.MAX_BACKFILL_COUNT);
          case PERMISSION_DENIED ->
              "The stored schedule \"%s\" has a queue or a key outside the bearer token's prefixes"
                  .formatted(name);
          default -> outcome.getRefusal().name();
        };
    root.confirmReply(call, Outcomes.createFailureReply(outcome.getRefusal(), message));
  }

  private static boolean isPermitted(Call call, @Nullable Schedule stored) {
    CallerScope scope = CallerScope.fromCommand(call.getCommand());
    return stored == null
        || (scope.coversQueue(stored.getQueue()) && scope.coversKey(stored.getKey()));
  }

  /** New times replace the stored ones only once those have no occurrence that is due. */
  private void startPut(Call call, int waitedTickCount) {
    Schedule schedule = call.getCommand().getPutSchedule();
    Schedule previous = schedulesByName.get(schedule.getSchedule());
    // One reading, so that no occurrence becomes due between the check and the change.
    long nowMillis = root.getClusterTimeMillis();
    if (previous == null
        || hasSameTimes(previous, schedule)
        || previous.getNextTimeMs() > nowMillis
        || !isPermitted(call, previous)) {
      applyOnce(call, schedule.getSchedule(), () -> putSchedule(schedule, nowMillis));
    } else if (waitedTickCount == MAX_PUT_TICK_COUNT) {
      call.sendFailure(
          Failures.create(
              FailureCode.UNAVAILABLE,
              "The schedule \"%s\" is still enqueuing the missed occurrences of its present cron and time_zone; retry, or delete it to drop them"
                  .formatted(schedule.getSchedule())));
    } else if (call.isLive()) {
      root.getScope().scheduleTask(TICK_MILLIS, () -> startPut(call, waitedTickCount + 1));
    }
  }

  private static boolean hasSameTimes(Schedule first, Schedule second) {
    return first.getCron().equals(second.getCron())
        && first.getTimeZone().equals(second.getTimeZone());
  }

  private Outcome putSchedule(Schedule schedule, long nowMillis) {
    Schedule previous = schedulesByName.get(schedule.getSchedule());
    if (previous == null && schedulesByName.size() >= Limits.MAX_SCHEDULE_COUNT) {
      return Outcomes.createRefusal(FailureCode.TOO_LARGE);
    }
    long lastMillis = previous == null ? 0 : previous.getLastTimeMs();
    // A deployment that repeats its schedules must not drop the occurrences that are due.
    long nextMillis =
        previous != null && hasSameTimes(previous, schedule)
            ? previous.getNextTimeMs()
            : new Occurrences(schedule).findNext(Math.max(lastMillis, nowMillis));
    storeSchedule(schedule.toBuilder().setLastTimeMs(lastMillis).setNextTimeMs(nextMillis).build());
    return Outcome.newBuilder().setVersion(nextMillis).build();
  }

  private Outcome deleteSchedule(Command command) {
    if (schedulesByName.remove(command.getDeleteSchedule()) == null) {
      return Outcomes.createRefusal(FailureCode.NOT_FOUND);
    }
    root.getTable().removeResident(toRowKey(command.getDeleteSchedule()));
    return Outcomes.ACCEPTED;
  }

  private void startBackfill(Call call) {
    String name = call.getCommand().getBackfillSchedule().getSchedule();
    Schedule schedule = schedulesByName.get(name);
    // The lookup would create a foreign queue, or one for a repeat that has no effect.
    if (schedule == null
        || !isPermitted(call, schedule)
        || root.getDeduplicator().hasRecord(call)) {
      applyOnce(call, name, () -> Outcomes.createRefusal(FailureCode.NOT_FOUND));
      return;
    }
    directory.openQueue(
        schedule.getQueue(),
        () -> LOOKUP_TIMEOUT_MILLIS,
        root.getScope()
            .guardCallback(
                routes -> {
                  Schedule present = findSchedule(name, routes.entry());
                  if (present != null) {
                    admitBackfill(call, present, routes.entry());
                  } else if (call.isLive()) {
                    startBackfill(call);
                  }
                }),
        root.getScope().guardCallback(call::sendFailure));
  }

  /** A backfill adds megabytes to the root, which its admission by its own size cannot foresee. */
  private void admitBackfill(Call call, Schedule schedule, QueueEntry queue) {
    if (uncommittedBytes > MAX_UNCOMMITTED_BYTES && root.getDeduplicator().isNew(call)) {
      call.sendFailure(FailureCode.OVERLOADED, "exceeds the catalog's memory for backfills");
    } else {
      Command.BackfillSchedule dates = call.getCommand().getBackfillSchedule();
      applyOnce(call, schedule.getSchedule(), () -> addBackfill(schedule, queue, dates));
    }
  }

  /** Leaves out the occurrences that the schedule has yet to enqueue. */
  private Outcome addBackfill(Schedule schedule, QueueEntry queue, Command.BackfillSchedule dates) {
    Occurrences occurrences = new Occurrences(schedule);
    long endMillis =
        Math.min(
            occurrences.getStartOfDayMillis(dates.getLastEpochDay() + 1),
            Math.min(schedule.getNextTimeMs(), root.getClusterTimeMillis()));
    List<NewMessage> tasks = new ArrayList<>();
    long startMillis = occurrences.getStartOfDayMillis(dates.getFirstEpochDay());
    for (long timeMillis = occurrences.findNext(startMillis - 1);
        timeMillis < endMillis;
        timeMillis = occurrences.findNext(timeMillis)) {
      // No range is smaller than one date, which has at most one occurrence for each minute.
      if (tasks.size() == Limits.MAX_BACKFILL_COUNT
          && dates.getFirstEpochDay() < dates.getLastEpochDay()) {
        return Outcomes.createRefusal(FailureCode.TOO_LARGE);
      }
      NewMessage.Builder task = createTask(schedule, occurrences.formatTime(timeMillis));
      tasks.add(task.putAttributes("wayline.backfill", "true").build());
    }
    sendTasks(schedule, queue, tasks);
    return Outcome.newBuilder().setMessageCount(tasks.size()).build();
  }

  private void scheduleTick() {
    if (!isTicking && !schedulesByName.isEmpty()) {
      isTicking = true;
      long delayMillis = TICK_MILLIS - root.getClusterTimeMillis() % TICK_MILLIS;
      root.getScope().scheduleTask(delayMillis, this::runTick);
    }
  }

  private void runTick() {
    isTicking = false;
    long nowMillis = root.getClusterTimeMillis();
    schedulesByName.values().stream()
        .filter(schedule -> schedule.getNextTimeMs() <= nowMillis)
        .filter(schedule -> !namesInLookup.contains(schedule.getSchedule()))
        .filter(schedule -> !outbox.hasOutgoing(hashName(schedule)))
        .sorted(comparingLong(Schedule::getNextTimeMs).thenComparing(Schedule::getSchedule))
        .limit(MAX_SCHEDULES_PER_TICK)
        .toList()
        .forEach(this::startOccurrences);
    scheduleTick();
  }

  private void startOccurrences(Schedule schedule) {
    String name = schedule.getSchedule();
    namesInLookup.add(name);
    directory.openQueue(
        schedule.getQueue(),
        () -> LOOKUP_TIMEOUT_MILLIS,
        root.getScope()
            .guardCallback(
                routes -> {
                  namesInLookup.remove(name);
                  Schedule present = findSchedule(name, routes.entry());
                  if (present != null) {
                    addOccurrences(present, routes.entry());
                  }
                }),
        _ -> namesInLookup.remove(name));
  }

  private void addOccurrences(Schedule schedule, QueueEntry queue) {
    Occurrences occurrences = new Occurrences(schedule);
    Schedule.Builder advanced = schedule.toBuilder();
    List<NewMessage> tasks = new ArrayList<>();
    while (advanced.getNextTimeMs() <= root.getClusterTimeMillis()
        && tasks.size() < MAX_OCCURRENCES_PER_TICK) {
      long timeMillis = advanced.getNextTimeMs();
      tasks.add(createTask(schedule, occurrences.formatTime(timeMillis)).build());
      advanced.setLastTimeMs(timeMillis).setNextTimeMs(occurrences.findNext(timeMillis));
    }
    storeSchedule(advanced.build());
    sendTasks(schedule, queue, tasks);
  }

  private static NewMessage.Builder createTask(Schedule schedule, String occurrence) {
    return NewMessage.newBuilder()
        .setKey(schedule.getKey())
        .setBody(schedule.getBody())
        .putAttributes("wayline.schedule", schedule.getSchedule())
        .putAttributes("wayline.occurrence", occurrence);
  }

  private void sendTasks(Schedule schedule, QueueEntry queue, List<NewMessage> tasks) {
    if (tasks.isEmpty()) {
      return;
    }
    FollowUps.Batch.Builder batch =
        FollowUps.Batch.newBuilder()
            .setQueue(queue.getName())
            .setPartitionCount(queue.getPartitionCount())
            .setRootPartitionCount(queue.getRootPartitionCount())
            .setOrderedByKey(queue.getSettings().getOrderedByKey())
            .setMessageCount(tasks.size())
            .setBatches(EnqueuedBatches.serializeMessages(tasks));
    ByteString followUps = FollowUps.newBuilder().addBatches(batch).build().toByteString();
    int byteCount = followUps.size();
    uncommittedBytes += byteCount;
    root.afterCommit(() -> uncommittedBytes -= byteCount);
    outbox.addFollowUps(followUps, hashName(schedule));
  }

  /** Returns null if the schedule was deleted, or got another queue, during the queue's lookup. */
  private @Nullable Schedule findSchedule(String name, QueueEntry queue) {
    Schedule schedule = schedulesByName.get(name);
    return schedule != null && schedule.getQueue().equals(queue.getName()) ? schedule : null;
  }

  private void storeSchedule(Schedule schedule) {
    schedulesByName.put(schedule.getSchedule(), schedule);
    root.getTable()
        .putResident(
            toRowKey(schedule.getSchedule()), Entry.newBuilder().setSchedule(schedule).build());
    scheduleTick();
  }

  private List<Schedule> listSchedules() {
    return Lists.transform(
        root.getTable().listResident(RowKind.SCHEDULE.toKey()),
        row -> row.getEntry().getSchedule());
  }

  /** A queue or a group can have the same name, and counts its own follow-ups in the outbox. */
  private static long hashName(Schedule schedule) {
    return ~Digests.hashText(schedule.getSchedule()).high();
  }

  private static RowKey toRowKey(String name) {
    return RowKind.SCHEDULE.toKey().withBytes(ByteString.copyFromUtf8(name));
  }
}
