package dev.wayline.core.rollback;

import dev.wayline.core.async.Backoff;
import dev.wayline.core.async.Join;
import dev.wayline.core.async.Pipeline;
import dev.wayline.core.async.Priority;
import dev.wayline.core.objectstore.CorruptObjectException;
import dev.wayline.core.objectstore.Envelope;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.StoreClient;
import dev.wayline.core.objectstore.StoreRequest;
import dev.wayline.core.port.ObjectStore;
import dev.wayline.core.port.ObjectStore.Failed;
import dev.wayline.core.port.ObjectStore.Found;
import dev.wayline.core.port.ObjectStore.Unconditional;
import dev.wayline.core.port.ObjectStore.Written;
import dev.wayline.core.proto.Members;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stops running servers that stale reads keep from seeing an alarm. It overwrites every {@link
 * Rollback marker} of a process in the {@link ProcessLog}, so that the next CAS on it fails.
 * Servers of release 0.3.0 and earlier are only in the member list and in listings, which may omit
 * them.
 */
public final class ServerFence {
  /** Within this time a server that commits has checked its rollback marker. */
  public static final long EFFECT_MILLIS = 2 * CommitBarrier.CHECK_DELAY_MILLIS;

  private static final int CONCURRENCY = 64;

  /** Credentials need not permit listings. */
  private static final int MAX_LIST_ATTEMPT_COUNT = 5;

  private final StoreClient store;
  private final List<Integer> endpointIndexes;
  private final Set<String> rollbackMarkerNames = new TreeSet<>();

  public ServerFence(StoreClient store, int endpointCount) {
    this.store = store;
    this.endpointIndexes = IntStream.range(0, endpointCount).boxed().toList();
  }

  /**
   * {@code checkCaller} runs its argument if the caller may still fence. That follows the search,
   * so that a caller that was paused fences no later server.
   */
  public void fenceServers(Consumer<Runnable> checkCaller, Runnable onFenced) {
    fenceServers(Set.of(), checkCaller, this::writeFence, onFenced);
  }

  /** Leaves the process {@code processId} running. */
  void fencePeers(long processId, Runnable onFenced) {
    fenceServers(
        endpointIndexes.stream()
            .map(index -> ObjectNames.getRollbackMarkerName(index, processId))
            .toList(),
        Runnable::run,
        (name, onWritten) -> swapFence(name, 0, onWritten),
        onFenced);
  }

  private void fenceServers(
      Collection<String> excludedNames,
      Consumer<Runnable> checkCaller,
      BiConsumer<String, Runnable> fenceWriter,
      Runnable onFenced) {
    Runnable awaitEffect =
        () -> store.getLoop().schedule(rollbackMarkerNames.isEmpty() ? 0 : EFFECT_MILLIS, onFenced);
    Runnable onSourceRead =
        Join.afterTwoCalls(
            () -> {
              excludedNames.forEach(rollbackMarkerNames::remove);
              checkCaller.accept(
                  () ->
                      Pipeline.runSteps(
                          rollbackMarkerNames, CONCURRENCY, fenceWriter, awaitEffect));
            });
    new ProcessLog(store).readEntries(this::addMembers, () -> readMembers(onSourceRead));
    Pipeline.runSteps(
        endpointIndexes,
        CONCURRENCY,
        (index, onListed) -> listRollbackMarkers(index, null, onListed),
        onSourceRead);
  }

  private void readMembers(Runnable onRead) {
    store.getObject(
        ObjectNames.MEMBERS,
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Failed) {
            return false;
          }
          if (result instanceof Found found) {
            addMembers(ObjectNames.MEMBERS, found);
          }
          onRead.run();
          return true;
        });
  }

  private void addMembers(String name, Found found) {
    try {
      Members members =
          Envelope.decodeObject(found.body(), Envelope.Kind.MEMBERS, Members.parser());
      for (Members.Member member : members.getMembersList()) {
        endpointIndexes.forEach(
            index ->
                rollbackMarkerNames.add(
                    ObjectNames.getRollbackMarkerName(index, member.getProcessId())));
      }
    } catch (CorruptObjectException e) {
      store.reportCorruption(name, e.getMessage());
    }
  }

  private void listRollbackMarkers(
      int endpointIndex, @Nullable String pageToken, Runnable onListed) {
    store.listObjects(
        ObjectNames.getRollbackMarkerPrefix(endpointIndex),
        pageToken,
        (result, request) -> {
          if (result instanceof ObjectStore.Page page) {
            page.objects().forEach(object -> rollbackMarkerNames.add(object.name()));
            if (page.nextPageToken() != null) {
              listRollbackMarkers(endpointIndex, page.nextPageToken(), onListed);
              return true;
            }
          } else if (request.getResultCount() < MAX_LIST_ATTEMPT_COUNT) {
            return false;
          }
          onListed.run();
          return true;
        });
  }

  /** As {@link #writeFence}, for a server, which changes objects only by CAS. */
  private void swapFence(String name, int conflictCount, Runnable onWritten) {
    StoreRequest.Handler<ObjectStore.PutResult> onWrite =
        (result, _) -> {
          if (result instanceof Written) {
            onWritten.run();
          } else {
            Backoff.scheduleRetry(
                store.getLoop(),
                conflictCount,
                () -> swapFence(name, conflictCount + 1, onWritten));
          }
          return true;
        };
    store.getObject(
        name,
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Failed) {
            return false;
          }
          ObjectStore.Precondition precondition =
              result instanceof Found found
                  ? new ObjectStore.IfMatch(found.tag())
                  : new ObjectStore.IfAbsent();
          store.putObject(name, RollbackMarker.FENCE, precondition, Priority.CONTROL, onWrite);
          return true;
        });
  }

  private void writeFence(String name, Runnable onWritten) {
    store.putObject(
        name,
        RollbackMarker.FENCE,
        new Unconditional(),
        Priority.CONTROL,
        (result, _) -> {
          if (result instanceof Written) {
            onWritten.run();
          }
          return result instanceof Written;
        });
  }
}
