package dev.wayline.core.frontend;

import dev.wayline.core.admission.AdmissionClass;
import dev.wayline.core.admission.AdmissionQueue;
import dev.wayline.core.catalog.QueueRoutes;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.queue.scaling.HeldPollCounts;
import dev.wayline.core.runtime.CommandSender;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Limits the calls that one loop has open on one partition. All clients of a new queue start at
 * partition 0, whose loop cannot take 300,000 calls at once. So further calls wait here, until a
 * slot is free or the queue has grown.
 */
final class PartitionWindows {
  private final Storage storage;
  private final CommandSender sender;

  /** The slots of one loop of each server together. A partition answers all in about a second. */
  private final int totalSlotCount;

  private final Map<WindowId, Window> windows = new HashMap<>();

  /** A call that has not been sent. */
  interface PendingCall {
    /** Sends the call, and runs {@code onEnd} when it has its reply. */
    void sendCommand(Runnable onEnd);

    /** Returns whether the call, or its client, will use another partition. */
    boolean tryRedirect();
  }

  /** Long polls have windows of their own, because only an enqueue ends them. */
  private record WindowId(String queue, int partitionIndex, boolean isForPolls) {}

  PartitionWindows(Storage storage, CommandSender sender) {
    this.storage = storage;
    this.sender = sender;
    this.totalSlotCount = Math.ceilDiv(2 * storage.config().limits().partitionWorkPerSecond(), 3);
  }

  /**
   * Submits an enqueue that can reach only the first partitions of its queue. {@code refuse} gets
   * any delay for its retry.
   */
  void submitEnqueue(
      ClientRequest clientRequest,
      QueueRoutes queue,
      PendingCall enqueue,
      Consumer<OptionalInt> refuse) {
    Window window = getWindow(queue, 0, /* isForPolls= */ false);
    if (window.hasFreeSlot()) {
      window.sendCall(enqueue);
    } else if (!enqueue.tryRedirect()) {
      AdmissionClass admissionClass = clientRequest.createAdmissionClass();
      OptionalInt retryDelayMillis = window.waitingCalls.tryDeferCall(admissionClass);
      if (retryDelayMillis.isPresent()) {
        refuse.accept(retryDelayMillis);
        return;
      }
      window.waitingCalls.addCall(
          admissionClass,
          () -> window.tryStart(enqueue),
          admissionClass.maxDelayMillis() - clientRequest.getElapsedMillis(),
          () -> refuse.accept(OptionalInt.empty()));
    }
  }

  void submitDequeue(
      ClientRequest clientRequest, QueueRoutes queue, int partitionIndex, PendingCall dequeue) {
    Window window = getWindow(queue, partitionIndex, /* isForPolls= */ true);
    // A retry may have deliveries to replay.
    if (window.hasFreeSlot() || !clientRequest.isFirstLongPoll()) {
      window.sendCall(dequeue);
    } else if (!dequeue.tryRedirect()) {
      Cancellable wait =
          window.waitingCalls.addCall(
              clientRequest.createAdmissionClass(), () -> window.tryStart(dequeue));
      if (!window.isReporting) {
        scheduleReport(queue, window, storage.loop().getRandom().nextLong());
      }
      clientRequest.awaitWaitEnd(
          () -> {
            wait.cancel();
            // Only the partition can tell that there is no message. The call no longer waits there.
            window.sendCall(dequeue);
          });
    }
  }

  private Window getWindow(QueueRoutes queue, int partitionIndex, boolean isForPolls) {
    return windows.computeIfAbsent(
        new WindowId(queue.entry().getName(), partitionIndex, isForPolls), Window::new);
  }

  /** Reports the waiting polls for {@code consumer_count}, until their number is 0. */
  private void scheduleReport(QueueRoutes queue, Window window, long senderId) {
    window.isReporting = true;
    Runnable sendReport =
        () -> {
          Command.HeldPolls.Builder report =
              Command.HeldPolls.newBuilder()
                  .setSenderId(senderId)
                  .setPollCount(window.waitingCalls.getCallCount());
          sender.sendCommand(
              queue.getRoot(window.id.partitionIndex),
              Command.newBuilder().setQueue(queue.entry()).setReportHeldPolls(report),
              _ -> {});
          window.isReporting = false;
          if (!window.waitingCalls.isEmpty()) {
            scheduleReport(queue, window, senderId);
          }
        };
    storage.loop().schedule(HeldPollCounts.REPORT_INTERVAL_MILLIS, sendReport);
  }

  /** It exists while it has open calls, and calls wait in it only while it has no free slot. */
  private final class Window {
    final WindowId id;
    final AdmissionQueue waitingCalls = new AdmissionQueue(storage.loop(), storage.counters());
    boolean isReporting;
    private int openCount;

    Window(WindowId id) {
      this.id = id;
    }

    boolean hasFreeSlot() {
      // Clients call the owner of any later partition, so its calls pass through few loops.
      return (id.partitionIndex > 0 && openCount < totalSlotCount / 4)
          || openCount * Math.max(1, sender.getServerCount()) < totalSlotCount;
    }

    void sendCall(PendingCall call) {
      openCount++;
      call.sendCommand(this::releaseSlot);
    }

    boolean tryStart(PendingCall call) {
      if (call.tryRedirect()) {
        return true;
      }
      boolean hasFreeSlot = hasFreeSlot();
      if (hasFreeSlot) {
        sendCall(call);
      }
      return hasFreeSlot;
    }

    private void releaseSlot() {
      openCount--;
      waitingCalls.startCalls(Integer.MAX_VALUE);
      if (openCount == 0) {
        windows.remove(id);
      }
    }
  }
}
