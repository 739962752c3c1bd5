package dev.wayline.server.security;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.MapEntry;
import com.google.protobuf.Message;
import dev.wayline.api.Failures;
import dev.wayline.api.v1.ClusterStatus;
import dev.wayline.api.v1.DeleteKeyPolicyRequest;
import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.api.v1.Limit;
import dev.wayline.api.v1.LimitNames;
import dev.wayline.api.v1.ListKeyPoliciesResponse;
import dev.wayline.api.v1.ListLimitsResponse;
import dev.wayline.api.v1.ListMessagesRequest;
import dev.wayline.api.v1.ListMessagesResponse;
import dev.wayline.api.v1.ListSchedulesResponse;
import dev.wayline.api.v1.ListedMessage;
import dev.wayline.api.v1.PutKeyPolicyRequest;
import dev.wayline.api.v1.PutScheduleRequest;
import dev.wayline.api.v1.Schedule;
import dev.wayline.api.v1.ServerStatus;
import dev.wayline.core.schedule.ScheduleKeys;
import java.util.List;
import java.util.function.Predicate;

/** The keys and queues that a caller may name, and the parts of a result that a caller may see. */
public final class Authorization {
  private static final ImmutableSet<String> QUEUE_SCOPED_FIELDS =
      ImmutableSet.of("queue", "schedule", "limit");

  private Authorization() {}

  /**
   * Throws unless {@code caller} has {@code required} on every field named {@code key}, {@code
   * queue}, {@code group}, {@code schedule} or {@code limit} in {@code request}, at any depth. That
   * includes a task's key, because a task gives its key's lease and state to its consumer.
   */
  public static void checkRequest(Principal caller, Rights required, Message request)
      throws RefusedException {
    if (caller.rights().compareTo(required) >= 0
        && caller.coversKey("")
        && caller.coversQueue("")) {
      return;
    }
    checkNames(caller, required, request, false);
    if (caller.rights().compareTo(required) < 0) {
      throw new RefusedException(
          FailureCode.PERMISSION_DENIED,
          "The bearer token named '%s' has no %s right.".formatted(caller.name(), required));
    }
  }

  /** Returns {@code status} without the queues and keys that are outside the caller's prefixes. */
  public static ClusterStatus filterStatus(Principal caller, ClusterStatus status) {
    ClusterStatus.Builder filtered = status.toBuilder().clearServers();
    for (ServerStatus server : status.getServersList()) {
      filtered.addServers(
          server.toBuilder()
              .clearHistory()
              .addAllHistory(
                  Lists.transform(
                      server.getHistoryList(),
                      sample ->
                          caller.coversQueue("")
                              ? sample
                              : sample.toBuilder().clearOldestAgeMs().build()))
              .clearQueues()
              .addAllQueues(
                  Iterables.filter(
                      server.getQueuesList(), queue -> caller.coversQueue(queue.getQueue())))
              .clearGroups()
              .addAllGroups(
                  Iterables.filter(
                      server.getGroupsList(),
                      group -> caller.coversQueue(group.getStatus().getGroup())))
              .clearContendedLeases()
              .addAllContendedLeases(
                  Iterables.filter(
                      server.getContendedLeasesList(), lease -> caller.coversKey(lease.getKey()))));
    }
    return filtered.build();
  }

  /**
   * Returns {@code page} as {@code caller} may see it. Only a caller that could dequeue the
   * messages gets their contents, and the keys outside its prefixes.
   */
  public static ListMessagesResponse filterMessages(Principal caller, ListMessagesResponse page) {
    if (caller.rights().compareTo(Rights.WRITE) >= 0) {
      return page;
    }
    Failure denial =
        Failures.create(
            FailureCode.PERMISSION_DENIED,
            "The bearer token named '%s' needs the %s right to see a message's content."
                .formatted(caller.name(), Rights.WRITE));
    ListMessagesResponse.Builder filtered = page.toBuilder();
    for (ListedMessage.Builder message : filtered.getMessagesBuilderList()) {
      message.clearBody().clearAttributes().setError(denial);
      if (!caller.coversKey(message.getKey())) {
        message.clearKey();
      }
    }
    return filtered.build();
  }

  /** Returns {@code group} without the queues, groups and keys outside the caller's prefixes. */
  public static GroupDescription filterGroup(Principal caller, GroupDescription group) {
    GroupDescription.Builder filtered =
        group.toBuilder()
            .clearQueues()
            .addAllQueues(
                Iterables.filter(
                    group.getQueuesList(), each -> caller.coversQueue(each.getQueue())))
            .clearAwaitedGroups()
            .addAllAwaitedGroups(
                Iterables.filter(group.getAwaitedGroupsList(), caller::coversQueue))
            .clearAwaitedMessages();
    for (ListedMessage message : group.getAwaitedMessagesList()) {
      if (caller.coversQueue(message.getQueue())) {
        boolean showsKey =
            caller.rights().compareTo(Rights.WRITE) >= 0 || caller.coversKey(message.getKey());
        filtered.addAwaitedMessages(showsKey ? message : message.toBuilder().clearKey().build());
      }
    }
    return filtered.build();
  }

  /** Returns the policies that can apply to one of the caller's keys. */
  public static ListKeyPoliciesResponse filterPolicies(
      Principal caller, ListKeyPoliciesResponse response) {
    Predicate<KeyPolicy> isVisible =
        policy ->
            caller.coversKey(policy.getPrefix())
                || caller.keyPrefixes().stream()
                    .anyMatch(own -> own.startsWith(policy.getPrefix()));
    return ListKeyPoliciesResponse.newBuilder()
        .addAllPolicies(response.getPoliciesList().stream().filter(isVisible).toList())
        .build();
  }

  /** Only a caller that could dequeue a schedule's tasks gets their key and body. */
  public static ListSchedulesResponse filterSchedules(
      Principal caller, ListSchedulesResponse response) {
    ListSchedulesResponse.Builder filtered = ListSchedulesResponse.newBuilder();
    for (Schedule schedule : response.getSchedulesList()) {
      if (caller.coversQueue(schedule.getSchedule()) && caller.coversQueue(schedule.getQueue())) {
        filtered.addSchedules(
            caller.rights().compareTo(Rights.WRITE) >= 0
                ? schedule
                : schedule.toBuilder().clearKey().clearBody().build());
      }
    }
    return filtered.build();
  }

  /** Returns the limits and their queues that are inside the caller's prefixes. */
  public static ListLimitsResponse filterLimits(Principal caller, ListLimitsResponse response) {
    ListLimitsResponse.Builder filtered = ListLimitsResponse.newBuilder();
    for (Limit limit : response.getLimitsList()) {
      if (caller.coversQueue(limit.getLimit())) {
        filtered.addLimits(
            limit.toBuilder()
                .clearQueues()
                .addAllQueues(Iterables.filter(limit.getQueuesList(), caller::coversQueue)));
      }
    }
    return filtered.build();
  }

  private static void checkNames(
      Principal caller, Rights required, Message message, boolean isNested)
      throws RefusedException {
    boolean hasRights = caller.rights().compareTo(required) >= 0;
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (message instanceof ListMessagesRequest
          && field.hasPresence()
          && !message.hasField(field)) {
        continue; // An absent filter names nothing.
      }
      if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        if (field.isRepeated()) {
          for (Object element : (List<?>) message.getField(field)) {
            checkNames(caller, required, (Message) element, true);
          }
        } else if (message.hasField(field)) {
          checkNames(caller, required, (Message) message.getField(field), true);
        }
      } else if (QUEUE_SCOPED_FIELDS.contains(field.getName())) {
        String queue = (String) message.getField(field);
        if (!hasRights || !caller.coversQueue(queue)) {
          throw createDenial(caller, required, field.getName(), queue);
        }
      } else if (message instanceof LimitNames limits) {
        for (String name : limits.getNamesList()) {
          if (!caller.coversQueue(name)) {
            throw createDenial(caller, required, "limit", name);
          }
        }
      } else if (field.getName().equals("group")) {
        String group = (String) message.getField(field);
        if (!(isNested && group.isEmpty()) && !(hasRights && caller.coversQueue(group))) {
          throw createDenial(caller, required, "group", group);
        }
      } else if (isKeyField(message, field)) {
        String key =
            message instanceof PutScheduleRequest schedule
                ? ScheduleKeys.getKey(schedule)
                : (String) message.getField(field);
        if (!(isNested && key.isEmpty()) && !(hasRights && caller.coversKey(key))) {
          throw createDenial(caller, required, "key", key);
        }
      }
    }
  }

  /** A policy's prefix stands for every key that starts with it. */
  private static boolean isKeyField(Message message, FieldDescriptor field) {
    return (message instanceof PutKeyPolicyRequest || message instanceof DeleteKeyPolicyRequest)
        ? field.getName().equals("prefix")
        : field.getName().equals("key") && !(message instanceof MapEntry);
  }

  static RefusedException createDenial(
      Principal caller, Rights required, String kind, String name) {
    return new RefusedException(
        FailureCode.PERMISSION_DENIED,
        "The bearer token named '%s' has no %s right on %s '%s'. Use a token whose rights and %s_prefixes cover it."
            .formatted(
                caller.name(),
                required,
                kind,
                RefusedException.abbreviateText(name),
                kind.equals("key") ? kind : "queue"));
  }
}
