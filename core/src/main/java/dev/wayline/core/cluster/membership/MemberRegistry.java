package dev.wayline.core.cluster.membership;

import com.google.common.primitives.Ints;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.migration.stored.Format1Members;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.GetResult;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.NotFound;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.PutResult;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Members;
import dev.wayline.core.proto.Members.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this process in the bucket's member list, through which servers find each other. The list
 * also holds the agreed feature level. Registering and raising the level are both a CAS on it, so
 * the level never passes a listed process, and none registers below it.
 *
 * <p>A server that is only cut off from its peers is dropped like a dead one, but registers again.
 * So the level rises only on a version that has stayed unchanged, and only with the quorum.
 */
final class MemberRegistry {
  static final long REFRESH_MILLIS = 15_000;
  private static final int MAX_READ_COUNT = 5;

  /** A running server that is missing from the list changes it within this time. */
  private static final long REGISTRATION_MILLIS = REFRESH_MILLIS + 5000;

  private final Storage storage;
  private final Member self;
  private final Consumer<Member> onMember;
  private final Predicate<Member> isAbandoned;
  private final BooleanSupplier hasQuorum;
  private final LevelListener onFeatureLevel;
  private final Consumer<String> onRefused;

  private boolean isRegistered;
  private int featureLevel;
  private Format1Members listFormat = Format1Members.NONE;
  private @Nullable PendingUpgrade pendingUpgrade;

  /** A CAS on {@code tag} that replaces the list with {@code members}, which has a higher level. */
  private record PendingUpgrade(
      Members members, String tag, long dueMillis, boolean haveOlderServersStopped) {}

  /** See {@link Membership.Listener#onFeatureLevelAgreed}. */
  interface LevelListener {
    void accept(int level, boolean haveOlderServersStopped);
  }

  MemberRegistry(
      Storage storage,
      Member self,
      Consumer<Member> onMember,
      Predicate<Member> isAbandoned,
      BooleanSupplier hasQuorum,
      LevelListener onFeatureLevel,
      Consumer<String> onRefused) {
    this.storage = storage;
    this.self = self;
    this.onMember = onMember;
    this.isAbandoned = isAbandoned;
    this.hasQuorum = hasQuorum;
    this.onFeatureLevel = onFeatureLevel;
    this.onRefused = onRefused;
  }

  /** Returns whether a CAS has proved that every earlier server's address was reported. */
  boolean isRegistered() {
    return isRegistered;
  }

  void start() {
    refreshMembers(0);
  }

  /** Raises the level, if that is due. */
  void countTick() {
    PendingUpgrade upgrade = pendingUpgrade;
    long nowMillis = storage.loop().getMonotonicMillis();
    if (upgrade == null
        || nowMillis < upgrade.dueMillis
        || !hasQuorum.getAsBoolean()
        // The older servers that give this one its quorum can be missing from the list.
        || !storage
            .featureLevel()
            .isActivationPending(upgrade.members.getFeatureLevel(), nowMillis)) {
      return;
    }
    pendingUpgrade = null;
    // After a failure, the next refresh finds the result or plans another attempt.
    writeMembers(
        upgrade.members,
        new IfMatch(upgrade.tag),
        result -> {
          if (result instanceof Written) {
            raiseFeatureLevel(upgrade.members.getFeatureLevel(), upgrade.haveOlderServersStopped);
          }
        });
  }

  private void refreshMembers(int conflictCount) {
    storage
        .store()
        .getObject(
            ObjectNames.MEMBERS,
            Priority.URGENT,
            (result, request) -> acceptRead(result, request.getResultCount(), conflictCount));
  }

  private boolean acceptRead(GetResult result, int readCount, int conflictCount) {
    listFormat = Format1Members.NONE;
    if (result instanceof NotFound) {
      updateMembers(Members.getDefaultInstance(), new IfAbsent(), conflictCount);
      return true;
    }
    if (!(result instanceof Found found)) {
      return false;
    }
    Members listed;
    try {
      listed = Envelope.decodeObject(found.body(), Envelope.Kind.MEMBERS, Members.parser());
      listFormat = Format1Members.detectFormat(found.body());
    } catch (CorruptObjectException e) {
      if (readCount < MAX_READ_COUNT) {
        return false;
      }
      // Every server adds itself and the feature level again.
      storage.store().reportCorruption(ObjectNames.MEMBERS, e.getMessage());
      listed = Members.getDefaultInstance();
    }
    updateMembers(listed, new IfMatch(found.tag()), conflictCount);
    return true;
  }

  private void updateMembers(Members listed, Precondition precondition, int conflictCount) {
    if (listed.getFeatureLevel() > self.getMaxFeatureLevel()) {
      onRefused.accept(storage.featureLevel().describeUnsupported(listed.getFeatureLevel()));
      return;
    }
    raiseFeatureLevel(listed.getFeatureLevel(), /* haveOlderServersStopped= */ false);
    Map<String, Member> members = new TreeMap<>();
    for (Member member : listed.getMembersList()) {
      if (!isAbandoned.test(member) || !hasQuorum.getAsBoolean()) {
        members.put(member.getAddress(), member);
        onMember.accept(member);
      }
    }
    isRegistered |= self.equals(members.put(self.getAddress(), self));
    Members.Builder builder =
        listed.toBuilder()
            .clearMembers()
            .addAllMembers(members.values())
            .setFeatureLevel(featureLevel);
    listFormat.removeMarkers(builder);
    Members updated = builder.build();
    if (updated.equals(listed) && precondition instanceof IfMatch(String tag)) {
      planUpgrade(listed, tag, /* haveOlderServersStopped= */ false);
      scheduleRefresh();
      return;
    }
    writeMembers(
        updated,
        precondition,
        result -> {
          if (result instanceof Written(String tag)) {
            isRegistered = true;
            deleteRemovedProcesses(listed, updated);
            planUpgrade(updated, tag, isLastUpgrade(listed));
            scheduleRefresh();
          } else {
            Backoff.scheduleRetry(
                storage.loop(), conflictCount + 1, () -> refreshMembers(conflictCount + 1));
          }
        });
  }

  private void planUpgrade(Members listed, String tag, boolean haveOlderServersStopped) {
    int commonLevel =
        listed.getMembersList().stream().mapToInt(Member::getMaxFeatureLevel).min().orElseThrow();
    if (commonLevel <= listed.getFeatureLevel()) {
      pendingUpgrade = null;
    } else if (pendingUpgrade == null || !pendingUpgrade.tag.equals(tag)) {
      long delayMillis = haveOlderServersStopped ? 0 : REGISTRATION_MILLIS;
      pendingUpgrade =
          new PendingUpgrade(
              listed.toBuilder().setFeatureLevel(commonLevel).build(),
              tag,
              storage.loop().getMonotonicMillis() + delayMillis,
              haveOlderServersStopped);
    }
  }

  /** Returns whether the only older process in {@code listed} had this server's address. */
  private boolean isLastUpgrade(Members listed) {
    return listed.getMembersList().stream()
        .filter(member -> member.getMaxFeatureLevel() < self.getMaxFeatureLevel())
        .map(Member::getAddress)
        .toList()
        .equals(List.of(self.getAddress()));
  }

  private void writeMembers(
      Members members, Precondition precondition, Consumer<PutResult> onResult) {
    long commitId = storage.loop().getRandom().nextLong();
    storage
        .store()
        .putObject(
            ObjectNames.MEMBERS,
            listFormat.encodeMembers(members.toBuilder().setCommitId(commitId).build()),
            precondition,
            Priority.URGENT,
            (result, _) -> {
              onResult.accept(result);
              return true;
            });
  }

  private void deleteRemovedProcesses(Members previous, Members members) {
    for (Member member : previous.getMembersList()) {
      if (!members.getMembersList().contains(member)) {
        storage.deleter().deleteObject(ObjectNames.getProcessName(member.getProcessId()));
      }
    }
  }

  private void raiseFeatureLevel(int storedLevel, boolean haveOlderServersStopped) {
    featureLevel = Ints.max(featureLevel, storedLevel, storage.featureLevel().getActiveLevel());
    onFeatureLevel.accept(featureLevel, haveOlderServersStopped);
  }

  private void scheduleRefresh() {
    storage.loop().schedule(REFRESH_MILLIS, () -> refreshMembers(0));
  }
}
