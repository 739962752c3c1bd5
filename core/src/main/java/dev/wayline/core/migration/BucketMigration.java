package dev.wayline.core.migration;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Priority;
import dev.wayline.core.migration.stored.Format1Members;
import dev.wayline.core.migration.stored.OldFormats;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.FeatureLevel;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.IfAbsent;
import dev.wayline.core.port.ObjectStore.IfMatch;
import dev.wayline.core.port.ObjectStore.Precondition;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Format;
import dev.wayline.core.proto.Members;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a bucket to the servers of the releases before 0.4.0, once none of them is running.
 *
 * <p>It stores a <em>probe</em>: a member list that a running server of any release would change
 * within 15 s. A CAS on the unchanged probe then raises the list's feature level, which decides the
 * migration. Each later step is repeatable, so any number of servers may run this, or crash in it.
 * Safety does not depend on the probe, which a paused server cannot see: such a server is fenced.
 */
public final class BucketMigration {
  private static final Logger logger = LoggerFactory.getLogger(BucketMigration.class);
  private static final long PROBE_MILLIS = 20_000;
  private static final int MAX_READ_COUNT = 5;

  /** It is no address, and the releases from 0.2.0 on remove it without using it. */
  private static final String MARKER = "migration";

  private final Storage storage;
  private final Runnable restart;
  private int conflictCount;

  /** {@code restart} reads the format again, and repeats the migration if that still needs it. */
  public BucketMigration(Storage storage, Runnable restart) {
    this.storage = storage;
    this.restart = restart;
  }

  /** Calls {@code onClosed} with the format to store, or else calls {@code restart}. */
  public void closeBucket(Format format, Consumer<Format> onClosed) {
    Attempt attempt = new Attempt(format, onClosed);
    storage
        .store()
        .getObject(
            ObjectNames.MEMBERS,
            Priority.URGENT,
            (result, request) -> {
              if (result instanceof Found found) {
                return attempt.tryAcceptList(found, request.getResultCount());
              }
              if (result instanceof Failed) {
                return false;
              }
              attempt.storeProbe(Members.getDefaultInstance(), new IfAbsent());
              return true;
            });
  }

  private final class Attempt {
    private final Format format;
    private final Consumer<Format> onClosed;
    private final boolean isFormat1;

    /** Release 0.1.0 would use the marker as an address, but adds its own to an empty list. */
    private final List<String> probeAddresses;

    Attempt(Format format, Consumer<Format> onClosed) {
      this.format = format;
      this.onClosed = onClosed;
      isFormat1 = OldFormats.isFormat1(format);
      probeAddresses = isFormat1 ? List.of() : List.of(MARKER);
    }

    boolean tryAcceptList(Found found, int readCount) {
      Precondition precondition = new IfMatch(found.tag());
      Members listed;
      try {
        listed = Envelope.decodeObject(found.body(), Envelope.Kind.MEMBERS, Members.parser());
      } catch (CorruptObjectException e) {
        if (readCount < MAX_READ_COUNT) {
          return false;
        }
        storage.store().reportCorruption(ObjectNames.MEMBERS, e.getMessage());
        storeProbe(Members.getDefaultInstance(), precondition);
        return true;
      }
      if (listed.getFeatureLevel() >= FeatureLevel.OLDEST) {
        fenceServers(listed);
      } else if (listed.getLegacyAddressesList().equals(probeAddresses)) {
        awaitProbe(listed, precondition);
      } else {
        storeProbe(listed, precondition);
      }
      return true;
    }

    void storeProbe(Members listed, Precondition precondition) {
      Members probe =
          listed.toBuilder().clearLegacyAddresses().addAllLegacyAddresses(probeAddresses).build();
      writeList(
          probe,
          precondition,
          written -> {
            logger.warn(
                "The bucket is from a release before 0.4.0, and all of its servers must be stopped. This server migrates it once none has run for {} s; the bucket lists {}",
                PROBE_MILLIS / 1000,
                isFormat1
                    ? listed.getLegacyAddressesList()
                    : Lists.transform(listed.getMembersList(), Members.Member::getAddress));
            awaitProbe(probe, new IfMatch(written.tag()));
          });
    }

    private void awaitProbe(Members probe, Precondition isUnchanged) {
      Members closed =
          probe.toBuilder().clearLegacyAddresses().setFeatureLevel(FeatureLevel.OLDEST).build();
      conflictCount = 0;
      storage
          .loop()
          .schedule(PROBE_MILLIS, () -> writeList(closed, isUnchanged, _ -> fenceServers(closed)));
    }

    private void writeList(
        Members members, Precondition precondition, Consumer<Written> onWritten) {
      long commitId = storage.loop().getRandom().nextLong();
      storage
          .store()
          .putObject(
              ObjectNames.MEMBERS,
              new Format1Members(isFormat1)
                  .encodeMembers(members.toBuilder().setCommitId(commitId).build()),
              precondition,
              Priority.URGENT,
              (result, _) -> {
                if (result instanceof Written written) {
                  onWritten.accept(written);
                } else {
                  Backoff.scheduleRetry(storage.loop(), ++conflictCount, restart);
                }
                return true;
              });
    }

    /** A server of 0.3.0 needs no fence: it loads no root of a higher feature level, and exits. */
    private void fenceServers(Members closed) {
      Runnable finish =
          () -> {
            logger.info("The bucket is closed to the releases before 0.4.0");
            onClosed.accept(OldFormats.migrateFormat(format));
          };
      if (isFormat1) {
        new Format1Fence(storage, format.getShardCount()).fenceRoots(finish, restart);
      } else {
        new UnindexedWriterFence(storage)
            .fenceServers(
                Iterables.filter(
                    closed.getMembersList(), member -> !OldFormats.writesKeyIndex(member)),
                finish);
      }
    }
  }
}
