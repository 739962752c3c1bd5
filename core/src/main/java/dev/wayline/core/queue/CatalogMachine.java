package dev.wayline.core.queue;

import com.google.common.collect.Comparators;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.ListQueuesRequest;
import dev.wayline.api.v1.QueueSettings;
import dev.wayline.core.objectstore.Digests;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.OpenMode;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Outcome;
import dev.wayline.core.proto.QueueEntry;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.EntryId;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The list of queues and their settings. An entry is never removed and its partition count never
 * changes, so any server may cache that count forever.
 */
public final class CatalogMachine implements StateMachine {
  private static final int PAGE_SIZE = 1000;

  private final Root root;
  private final NavigableMap<String, QueueEntry> queues = new TreeMap<>();

  public CatalogMachine(Root root) {
    this.root = root;
    root.getTable().forEach(entry -> queues.put(entry.getQueue().getName(), entry.getQueue()));
  }

  @Override
  public void applyCall(Call call) {
    Command command = call.getCommand();
    String name = command.getQueue().getName();
    switch (command.getOperationCase()) {
      case OPEN_QUEUE -> sendReply(call, openQueue(name, command.getOpenQueue()));
      case CONFIGURE_QUEUE ->
          root.applyOnce(
              call,
              () -> configureQueue(name, command.getConfigureQueue()),
              outcome -> sendReply(call, outcome));
      case DELETE_QUEUE ->
          root.applyOnce(call, () -> deleteQueue(name), outcome -> sendReply(call, outcome));
      case LIST_QUEUES -> root.confirmReply(call, listQueues(command.getListQueues()));
      default ->
          call.sendFailure(FailureCode.UNAVAILABLE, "is not supported by the catalog's owner");
    }
  }

  private Outcome openQueue(String name, OpenMode mode) {
    QueueEntry queue = queues.get(name);
    boolean exists = queue != null && !queue.getDeleted();
    if ((!exists && mode == OpenMode.FIND) || (queue == null && mode == OpenMode.FIND_ANY)) {
      return Outcomes.createRefusal(FailureCode.NOT_FOUND);
    }
    boolean mustCreate = queue == null || (!exists && mode == OpenMode.RECREATE);
    return mustCreate
        ? configureQueue(name, QueueSettings.getDefaultInstance())
        : Outcomes.ACCEPTED;
  }

  private Outcome configureQueue(String name, QueueSettings settings) {
    QueueEntry queue = queues.getOrDefault(name, QueueEntry.getDefaultInstance());
    int partitionCount =
        queue.hasSettings()
            ? queue.getSettings().getPartitions()
            : Math.max(1, settings.getPartitions());
    if (settings.getPartitions() != 0 && settings.getPartitions() != partitionCount) {
      return Outcomes.createRefusal(FailureCode.INVALID_ARGUMENT);
    }
    return putQueue(
        queue.toBuilder()
            .setName(name)
            .setDeleted(false)
            .setSettings(settings.toBuilder().setPartitions(partitionCount)));
  }

  private Outcome deleteQueue(String name) {
    QueueEntry queue = queues.get(name);
    return queue == null
        ? Outcomes.createRefusal(FailureCode.NOT_FOUND)
        : putQueue(queue.toBuilder().setDeleted(true));
  }

  private Outcome putQueue(QueueEntry.Builder builder) {
    QueueEntry queue = builder.setVersion(builder.getVersion() + 1).build();
    queues.put(queue.getName(), queue);
    EntryId id = EntryId.of(Entry.QUEUE_FIELD_NUMBER, Digests.hashText(queue.getName()));
    root.getTable().putEntry(id.newEntry().setQueue(queue).build());
    return Outcomes.ACCEPTED;
  }

  private void sendReply(Call call, Outcome outcome) {
    QueueEntry queue = queues.get(call.getCommand().getQueue().getName());
    if (queue == null || outcome.getRefusal() == FailureCode.NOT_FOUND) {
      root.confirmReply(
          call,
          Outcomes.createFailureReply(
              FailureCode.NOT_FOUND, "The " + call.describeSubject() + " does not exist"));
    } else if (Outcomes.isRefusal(outcome)) {
      String message =
          "The %s has partitions=%d, which cannot change; use another queue name"
              .formatted(call.describeSubject(), queue.getSettings().getPartitions());
      root.confirmReply(call, Outcomes.createFailureReply(outcome.getRefusal(), message));
    } else {
      root.confirmReply(call, Reply.newBuilder().addQueues(queue).build());
    }
  }

  private Reply listQueues(ListQueuesRequest request) {
    Reply.Builder reply = Reply.newBuilder();
    String start = Comparators.max(request.getPrefix(), request.getPageToken());
    for (QueueEntry queue : queues.tailMap(start, true).values()) {
      if (!queue.getName().startsWith(request.getPrefix())) {
        break;
      }
      if (reply.getQueuesCount() == PAGE_SIZE) {
        return reply.setNextPageToken(queue.getName()).build();
      }
      reply.addQueues(queue);
    }
    return reply.build();
  }
}
