package dev.wayline.core.lane;

import dev.wayline.core.proto.Origin;
import dev.wayline.core.proto.QueuedMessage;
import dev.wayline.core.proto.Run;

/**
 * A message's ID names the partition and the sequence number of its enqueue. A message that gets
 * another number, or moves, keeps them in an {@link Origin}. Runs are consumed from their start, so
 * a message is addressed by the number of messages that follow it.
 */
public final class MessageIds {
  private MessageIds() {}

  /** Returns the origin of a run that is stored in partition {@code partitionIndex}. */
  public static Origin getOrigin(Run run, int partitionIndex) {
    return run.hasOrigin()
        ? run.getOrigin()
        : Origin.newBuilder()
            .setPartition(partitionIndex)
            .setLastSequence(run.getNextSequence() + run.getRemainingCount() - 1)
            .build();
  }

  public static int getDistance(Origin origin, int followingCount) {
    return origin.getDistancesCount() == 0
        ? followingCount
        : origin.getDistances(origin.getDistancesCount() - 1 - followingCount);
  }

  /** Returns the origin of the {@code count} messages before the last {@code followingCount}. */
  public static Origin sliceOrigin(Origin origin, int count, int followingCount) {
    Origin.Builder slice = origin.toBuilder().clearDistances();
    if (count == 1 || origin.getDistancesCount() == 0) {
      return slice
          .setLastSequence(origin.getLastSequence() - getDistance(origin, followingCount))
          .build();
    }
    int end = origin.getDistancesCount() - followingCount;
    return slice.addAllDistances(origin.getDistancesList().subList(end - count, end)).build();
  }

  public static String formatId(int partition, long sequence) {
    return partition + "-" + sequence;
  }

  /** Returns the ID of {@code message}, or of the part of that batch with {@code sequence}. */
  public static String formatId(int partitionIndex, QueuedMessage message, long sequence) {
    if (!message.hasOrigin()) {
      return formatId(partitionIndex, sequence);
    }
    Origin origin = message.getOrigin();
    int followingCount =
        (int) (message.getSequence() + Math.max(1, message.getBodyLengthsCount()) - 1 - sequence);
    return formatId(
        origin.getPartition(), origin.getLastSequence() - getDistance(origin, followingCount));
  }
}
