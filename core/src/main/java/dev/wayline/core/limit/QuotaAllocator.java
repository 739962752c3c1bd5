package dev.wayline.core.limit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.google.common.collect.Iterables;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.LimitQuota;
import dev.wayline.core.proto.LimitUsage;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.StoredLimit;
import dev.wayline.core.runtime.BackgroundJob;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Answers each partition's report with its quotas, and asks for a report when they should change.
 *
 * <p>All limits serve the partitions in one order, so the first gets a unit of each that it needs.
 * It moves to the end, with its queue, only after it could deliver. So none starves.
 */
public final class QuotaAllocator extends BackgroundJob {
  private static final int TICK_MILLIS = 50;

  /** A unit is unused for about four writes when it changes its partition. */
  private static final int TURN_MILLIS = 2000;

  private static final int REPORT_TIMEOUT_MILLIS = 2000;

  /** A partition's new owner may not know that the catalog has reserved units for it. */
  private static final int MAX_REPORT_AGE_MILLIS = 5000;

  /** Keeps the loop's time for divisions constant, however many partitions report. */
  private static final int MEMBERS_PER_MILLISECOND = 8;

  private static final long NEVER = Long.MAX_VALUE;
  private static final Comparator<ClaimId> REPORT_ORDER =
      Comparator.comparingLong(ClaimId::getTerm).thenComparingLong(ClaimId::getNumber);

  private final Root root;
  private final Map<String, LimitAccount> accountsByName;
  private final Consumer<LimitAccount> storeLimit;
  private final SequencedMap<String, SequencedMap<RootId, Member>> membersByQueue =
      new LinkedHashMap<>();
  private final List<Call> versionWaiters = new ArrayList<>();
  private long nextDivisionMillis = Long.MIN_VALUE;

  /** A partition that has or wants units. It has a row while any are reserved for it. */
  private static final class Member {
    final Map<String, Share> sharesByLimit = new LinkedHashMap<>();
    LimitUsage report;
    long reportMillis;
    long requestMillis = NEVER;
    long turnEndMillis = NEVER;

    Member(LimitUsage report, long reportMillis) {
      this.report = report;
      this.reportMillis = reportMillis;
    }

    RootId getRoot() {
      return RootId.fromRef(report.getRoot());
    }

    int countInFlight(String name) {
      Share share = sharesByLimit.get(name);
      if (share == null) {
        return 0;
      }
      return share.isDraining ? share.reservedCount : report.getInFlightCount();
    }

    boolean hasReservation() {
      return Iterables.any(sharesByLimit.values(), share -> share.reservedCount > 0);
    }
  }

  QuotaAllocator(
      Root root, Map<String, LimitAccount> accountsByName, Consumer<LimitAccount> storeLimit) {
    super(root.getJobs());
    this.root = root;
    this.accountsByName = accountsByName;
    this.storeLimit = storeLimit;
    for (Row row : root.getTable().listResident(RowKind.LIMIT_USAGE.toKey())) {
      LimitUsage usage = row.getEntry().getLimitUsage();
      Member member = findOrAddMember(usage);
      for (LimitQuota quota : usage.getQuotasList()) {
        Share share = new Share();
        member.sharesByLimit.put(quota.getLimit(), share);
        getAccount(quota.getLimit()).setReserved(share, quota.getCount());
        share.version = quota.getVersion();
        share.neededCount = quota.getCount();
      }
    }
    startIfNeeded();
  }

  /** Returns the catalog's row for a partition's reserved units. */
  public static Row createRow(LimitUsage usage) {
    RowKey key =
        RowKind.LIMIT_USAGE
            .toKey()
            .withDigest(Digests.hashText(usage.getQueue()))
            .withInt(usage.getRoot().getKindValue())
            .withInt(usage.getRoot().getIndex());
    return new Row(key, Entry.newBuilder().setLimitUsage(usage).build());
  }

  /** Partitions can still hold units of a deleted limit with this name. */
  LimitAccount createAccount(String name) {
    LimitAccount account = new LimitAccount(StoredLimit.getDefaultInstance());
    account.reservedCount = streamShares(name).mapToLong(share -> share.reservedCount).sum();
    return account;
  }

  int countInFlight(String name) {
    return streamMembers().mapToInt(member -> member.countInFlight(name)).sum();
  }

  /** Answers {@code call} once no partition can use a quota of its limit's earlier versions. */
  void awaitVersion(Call call) {
    if (!tryConfirmVersion(call)) {
      versionWaiters.add(call);
      root.checkFreshness(call);
      startIfNeeded();
    }
  }

  void applyReport(Call call) {
    LimitUsage report = call.getCommand().getReportLimitUsage();
    Member member = findOrAddMember(report.toBuilder().clearOrder().build());
    // A repeat would return the same tokens twice.
    if (REPORT_ORDER.compare(report.getOrder(), member.report.getOrder()) <= 0) {
      call.sendFailure(FailureCode.UNAVAILABLE, "is not the partition's newest report");
      return;
    }
    boolean hadReservation = member.hasReservation();
    recordReport(member, report);
    if (root.getMonotonicMillis() >= nextDivisionMillis) {
      divideLimits();
    }

    Reply.Builder reply = Reply.newBuilder();
    LimitUsage.Builder stored = report.toBuilder().clearQuotas().clearEarlierInFlightCount();
    member.sharesByLimit.forEach(
        (name, share) -> {
          LimitQuota.Builder quota = getAccount(name).grantQuota(share).setLimit(name);
          reply.addLimitQuotas(quota.build());
          stored.addQuotas(quota.setCount(share.reservedCount).setVersion(share.version));
        });
    if (hadReservation || member.hasReservation()) {
      member.sharesByLimit.keySet().forEach(this::storeTokens);
      Row row = createRow(stored.build());
      if (member.hasReservation()) {
        root.getTable().putResident(row.getKey(), row.getEntry());
      } else {
        root.getTable().removeResident(row.getKey());
      }
      root.confirmReply(call, reply.build());
    } else {
      root.checkFreshness(call);
      call.sendReply(reply.build());
    }
    startIfNeeded();
  }

  private void recordReport(Member member, LimitUsage report) {
    member.report = report;
    member.reportMillis = root.getMonotonicMillis();
    member.requestMillis = NEVER;
    if (report.getCouldDeliver()) {
      member.turnEndMillis = Math.min(member.turnEndMillis, member.reportMillis + TURN_MILLIS);
    }
    for (String name : List.copyOf(member.sharesByLimit.keySet())) {
      if (!Iterables.any(report.getQuotasList(), quota -> quota.getLimit().equals(name))) {
        Share share = requireNonNull(member.sharesByLimit.get(name));
        refillAccount(name).drainShare(share, report.getEarlierInFlightCount());
        if (share.reservedCount == 0) {
          member.sharesByLimit.remove(name);
        }
        storeTokens(name);
      }
    }
    for (LimitQuota quota : report.getQuotasList()) {
      Share share = member.sharesByLimit.computeIfAbsent(quota.getLimit(), _ -> new Share());
      refillAccount(quota.getLimit()).applyReport(share, quota, report.getInFlightCount());
    }
  }

  @Override
  protected boolean hasWork() {
    return !membersByQueue.isEmpty() || !versionWaiters.isEmpty();
  }

  @Override
  protected void startRun() {
    long delayMillis = TICK_MILLIS + streamMembers().count() / MEMBERS_PER_MILLISECOND;
    root.getScope().scheduleTask(delayMillis, this::runTick);
  }

  private void runTick() {
    long nowMillis = root.getMonotonicMillis();
    streamMembers().toList().forEach(member -> updateMember(member, nowMillis));
    divideLimits();
    streamMembers()
        .filter(member -> needsReport(member, nowMillis))
        .forEach(member -> requestReport(member, nowMillis));
    versionWaiters.removeIf(call -> !call.isLive() || tryConfirmVersion(call));
    finishRun();
    startIfNeeded();
  }

  private void updateMember(Member member, long nowMillis) {
    if (member.requestMillis <= nowMillis - REPORT_TIMEOUT_MILLIS) {
      // An unavailable partition keeps its units, but must not keep others from the free ones.
      for (Share share : member.sharesByLimit.values()) {
        share.neededCount = 0;
        share.spareCount = 0;
        share.pinnedCount = share.reservedCount;
      }
    }
    String queue = member.report.getQueue();
    SequencedMap<RootId, Member> members = requireNonNull(membersByQueue.get(queue));
    if (Iterables.all(member.sharesByLimit.values(), Share::isUnused)) {
      members.remove(member.getRoot());
    } else if (member.turnEndMillis <= nowMillis) {
      members.putLast(member.getRoot(), member);
    } else {
      return;
    }
    if (members.isEmpty()) {
      membersByQueue.remove(queue);
    } else if (member.turnEndMillis != NEVER) {
      membersByQueue.putLast(queue, members);
    }
    member.turnEndMillis = NEVER;
  }

  private void divideLimits() {
    Map<String, Map<String, List<Share>>> sharesByLimitAndQueue = new LinkedHashMap<>();
    List<Member> members = streamMembers().toList();
    for (Member member : members) {
      member.sharesByLimit.forEach(
          (name, share) ->
              sharesByLimitAndQueue
                  .computeIfAbsent(name, _ -> new LinkedHashMap<>())
                  .computeIfAbsent(member.report.getQueue(), _ -> new ArrayList<>())
                  .add(share));
    }
    sharesByLimitAndQueue.forEach(
        (name, queues) ->
            ShareRules.setTargets(refillAccount(name).countUnits(), List.copyOf(queues.values())));
    nextDivisionMillis = root.getMonotonicMillis() + members.size() / MEMBERS_PER_MILLISECOND;
  }

  private boolean needsReport(Member member, long nowMillis) {
    if (member.requestMillis != NEVER) {
      return nowMillis - member.requestMillis >= REPORT_TIMEOUT_MILLIS;
    }
    long ageMillis = nowMillis - member.reportMillis;
    return ageMillis >= MAX_REPORT_AGE_MILLIS
        || (ageMillis >= TICK_MILLIS
            && Iterables.any(
                member.sharesByLimit.entrySet(),
                entry -> {
                  LimitAccount account = getAccount(entry.getKey());
                  Share share = entry.getValue();
                  return isOutdated(account, share)
                      || account.computeQuota(share) != share.grantedCount;
                }));
  }

  private void requestReport(Member member, long nowMillis) {
    member.requestMillis = nowMillis;
    root.getEffects()
        .sendCommand(
            member.getRoot(),
            Command.newBuilder()
                .setQueue(QueueEntry.newBuilder().setName(member.report.getQueue()))
                .setRequestLimitUsage(Command.Empty.getDefaultInstance())
                .setTimeoutMs(REPORT_TIMEOUT_MILLIS),
            _ -> {});
  }

  private boolean tryConfirmVersion(Call call) {
    String name = call.getCommand().getAwaitLimit();
    LimitAccount account = getAccount(name);
    boolean isApplied = streamShares(name).noneMatch(share -> isOutdated(account, share));
    if (isApplied) {
      root.confirmReply(call, Reply.getDefaultInstance());
    }
    return isApplied;
  }

  private static boolean isOutdated(LimitAccount account, Share share) {
    return share.reservedCount > 0 && share.version != account.stored.getVersion();
  }

  /** A new member's report counts as old, so that one from a stored row is renewed at once. */
  private Member findOrAddMember(LimitUsage usage) {
    return membersByQueue
        .computeIfAbsent(usage.getQueue(), _ -> new LinkedHashMap<>())
        .computeIfAbsent(
            RootId.fromRef(usage.getRoot()),
            _ -> new Member(usage, root.getMonotonicMillis() - MAX_REPORT_AGE_MILLIS));
  }

  private LimitAccount getAccount(String name) {
    return requireNonNullElseGet(
        accountsByName.get(name), () -> new LimitAccount(StoredLimit.getDefaultInstance()));
  }

  private LimitAccount refillAccount(String name) {
    LimitAccount account = getAccount(name);
    account.refillTokens(root.getClockMillis());
    return account;
  }

  private void storeTokens(String name) {
    LimitAccount account = getAccount(name);
    if (account.isRate()) {
      storeLimit.accept(account);
    }
  }

  private Stream<Member> streamMembers() {
    return membersByQueue.values().stream().flatMap(members -> members.values().stream());
  }

  private Stream<Share> streamShares(String name) {
    return streamMembers().flatMap(member -> Stream.ofNullable(member.sharesByLimit.get(name)));
  }
}
