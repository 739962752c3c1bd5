package dev.wayline.core.catalog;

import com.google.common.primitives.Ints;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.QueueEntry;

/**
 * The changes of a queue's catalog entry, as pure functions. An entry is never removed, and every
 * change raises its version. A queue that was never used has version 0.
 */
final class CatalogRules {
  private CatalogRules() {}

  /** Returns the next entry; it is {@code queue} itself if the command changes nothing. */
  static QueueEntry applyCommand(QueueEntry queue, Command command, int maxPartitionCount) {
    boolean isSenderCurrent =
        queue.getVersion() > 0 && command.getQueue().getVersion() == queue.getVersion();
    return switch (command.getOperationCase()) {
      case CREATE_QUEUE -> createIfAbsent(queue);
      case CONFIGURE_QUEUE -> configureQueue(queue, command.getConfigureQueue(), maxPartitionCount);
      case DELETE_QUEUE ->
          queue.getVersion() == 0
              ? queue
              : buildNext(
                  queue.toBuilder()
                      .setDeleted(true)
                      .clearPauseReason()
                      .setSettings(QueueSettings.newBuilder().setPartitions(1))
                      .setPartitionCount(1));
      case SET_PAUSE_REASON ->
          queue.getVersion() == 0 || queue.getDeleted()
              ? queue
              : buildNext(queue.toBuilder().setPauseReason(command.getSetPauseReason()));
      case OPEN_PARTITION ->
          extendIndexLimit(
              createIfAbsent(queue).toBuilder().setDeleted(false).build(),
              command.getOpenPartition(),
              isSenderCurrent || queue.getDeleted());
      case EXTEND_INDEX_LIMIT ->
          extendIndexLimit(createIfAbsent(queue), command.getExtendIndexLimit(), isSenderCurrent);
      case SET_PARTITION_COUNT ->
          isSenderCurrent && !queue.getDeleted()
              ? buildNext(withCount(queue.toBuilder(), command.getSetPartitionCount()))
              : queue;
      // The sender has closed the partitions at this version, so they are empty until a later one.
      case REDUCE_INDEX_LIMIT ->
          isSenderCurrent
              ? buildNext(queue.toBuilder().setPartitionIndexLimit(command.getReduceIndexLimit()))
              : queue;
      default -> queue;
    };
  }

  /** Turns either change of settings into a {@code configure_queue} that omits none to keep. */
  static Command keepOmittedSettings(QueueEntry queue, Command command) {
    QueueSettings present = queue.getSettings();
    return switch (command.getOperationCase()) {
      case CONFIGURE_QUEUE ->
          command.toBuilder()
              .setConfigureQueue(
                  QueueSettingsRules.addOmitted(command.getConfigureQueue(), present))
              .build();
      case UPDATE_QUEUE_SETTINGS ->
          command.toBuilder()
              .setConfigureQueue(
                  QueueSettingsRules.applyUpdate(command.getUpdateQueueSettings(), present))
              .build();
      default -> command;
    };
  }

  /** Returns whether {@code command} would turn {@code ordered_by_key} on for stored messages. */
  static boolean ordersBacklog(QueueEntry queue, Command command) {
    return command.getHasQueuedMessages() && !queue.getSettings().getOrderedByKey();
  }

  /** After the loss of the catalog, a follow-up can reach a partition of a queue that it lacks. */
  private static QueueEntry createIfAbsent(QueueEntry queue) {
    return queue.getVersion() > 0
        ? queue
        : configureQueue(queue, QueueSettings.getDefaultInstance(), 1);
  }

  private static QueueEntry configureQueue(
      QueueEntry queue, QueueSettings settings, int maxPartitionCount) {
    int previousMinimum = queue.getSettings().getPartitions();
    int minimum =
        settings.getPartitions() != 0 ? settings.getPartitions() : Math.max(1, previousMinimum);
    int count =
        Math.min(
            QueueRoutes.hasOnePartition(settings) ? 1 : maxPartitionCount,
            minimum < previousMinimum ? minimum : Math.max(minimum, queue.getPartitionCount()));
    return buildNext(
        withCount(queue.toBuilder(), count)
            .setDeleted(false)
            .setSettings(
                QueueSettingsRules.omitDisabled(settings).toBuilder().setPartitions(minimum))
            .setInitialPartitionCount(
                queue.getVersion() == 0 ? count : queue.getInitialPartitionCount()));
  }

  /** A sender that knows this version is closed at it, and needs a higher one. */
  private static QueueEntry extendIndexLimit(QueueEntry queue, int index, boolean needsNewVersion) {
    return needsNewVersion || index >= queue.getPartitionIndexLimit()
        ? buildNext(
            queue.toBuilder()
                .setPartitionIndexLimit(
                    Ints.max(queue.getPartitionIndexLimit(), queue.getPartitionCount(), index + 1)))
        : queue;
  }

  private static QueueEntry.Builder withCount(QueueEntry.Builder queue, int count) {
    return queue
        .setPartitionCount(count)
        .setPartitionIndexLimit(Math.max(queue.getPartitionIndexLimit(), count));
  }

  private static QueueEntry buildNext(QueueEntry.Builder queue) {
    return queue.setVersion(queue.getVersion() + 1).build();
  }
}
