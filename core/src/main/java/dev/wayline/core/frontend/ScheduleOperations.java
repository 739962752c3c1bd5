package dev.wayline.core.frontend;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.BackfillScheduleRequest;
import dev.wayline.api.v1.DeleteScheduleRequest;
import dev.wayline.api.v1.DeleteScheduleResponse;
import dev.wayline.api.v1.PutScheduleRequest;
import dev.wayline.api.v1.Schedule;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.schedule.Occurrences;
import dev.wayline.core.schedule.ScheduleKeys;
import java.util.function.Supplier;

/** The public operations on schedules. */
final class ScheduleOperations {
  private static final long MAX_LISTING_BYTES =
      Limits.MAX_SCHEDULE_COUNT
          * (Limits.MAX_SCHEDULE_BYTES + Limits.MAX_KEY_BYTES + 4L * Limits.MAX_NAME_BYTES);

  private ScheduleOperations() {}

  static void putSchedule(ClientRequest clientRequest, PutScheduleRequest request) {
    identifyRequest(
        clientRequest, request.getSchedule(), request.getRequestId(), request.getFirstAttempt());
    Validation.checkSize("byte count of body", request.getBody().size(), Limits.MAX_SCHEDULE_BYTES);
    Schedule schedule =
        Schedule.newBuilder()
            .setSchedule(request.getSchedule())
            .setCron(Validation.checkName("cron", request.getCron()))
            .setTimeZone(Validation.checkName("time_zone", request.getTimeZone()))
            .setQueue(Validation.checkQueue(request.getQueue()))
            .setKey(Validation.checkKey(ScheduleKeys.getKey(request)))
            .setBody(request.getBody())
            .build();
    var _ = parseField(() -> new Occurrences(schedule));
    if (Occurrences.hasAmbiguousDays(schedule.getCron())) {
      throw Validation.createInvalid(
          "cron is \"%s\"; a day or weekday such as */2 is ambiguous if the other is restricted too. To match either field, write it as a range, such as 1-31/2"
              .formatted(schedule.getCron()));
    }
    clientRequest.sendCommand(
        RootId.CATALOG,
        clientRequest.getScope().addToCommand(Command.newBuilder()).setPutSchedule(schedule),
        clientRequest.respondWith(
            (response, reply) ->
                response.getPutScheduleBuilder().setNextTimeMs(reply.getOutcome().getVersion())));
  }

  static void deleteSchedule(ClientRequest clientRequest, DeleteScheduleRequest request) {
    identifyRequest(
        clientRequest, request.getSchedule(), request.getRequestId(), request.getFirstAttempt());
    clientRequest.sendCommand(
        RootId.CATALOG,
        clientRequest
            .getScope()
            .addToCommand(Command.newBuilder())
            .setDeleteSchedule(request.getSchedule()),
        clientRequest.respondWith(
            (response, _) ->
                response.setDeleteSchedule(DeleteScheduleResponse.getDefaultInstance())));
  }

  static void backfillSchedule(ClientRequest clientRequest, BackfillScheduleRequest request) {
    identifyRequest(
        clientRequest, request.getSchedule(), request.getRequestId(), request.getFirstAttempt());
    long firstDay = parseField(() -> Occurrences.parseDate("first_date", request.getFirstDate()));
    long lastDay = parseField(() -> Occurrences.parseDate("last_date", request.getLastDate()));
    if (lastDay < firstDay) {
      throw Validation.createInvalid("last_date is before first_date");
    }
    Command.BackfillSchedule.Builder backfill =
        Command.BackfillSchedule.newBuilder()
            .setSchedule(request.getSchedule())
            .setFirstEpochDay(firstDay)
            .setLastEpochDay(lastDay);
    clientRequest.sendCommand(
        RootId.CATALOG,
        clientRequest.getScope().addToCommand(Command.newBuilder()).setBackfillSchedule(backfill),
        clientRequest.respondWith(
            (response, reply) ->
                response
                    .getBackfillScheduleBuilder()
                    .setTaskCount((int) reply.getOutcome().getMessageCount())));
  }

  static void listSchedules(ClientRequest clientRequest) {
    clientRequest.requireLevel4("schedules");
    clientRequest.sendCatalogListing(
        Command.newBuilder().setListSchedules(Command.Empty.getDefaultInstance()),
        MAX_LISTING_BYTES,
        clientRequest.respondWith(
            (response, reply) ->
                response.getListSchedulesBuilder().addAllSchedules(reply.getSchedulesList())));
  }

  private static void identifyRequest(
      ClientRequest clientRequest, String name, String requestId, boolean isFirstAttempt) {
    if (Validation.checkName("schedule", name).isEmpty()) {
      throw Validation.createInvalid("schedule is empty; it is required");
    }
    clientRequest.identifyRequest("schedule/" + name, requestId, isFirstAttempt);
    clientRequest.requireLevel4("schedules");
  }

  private static <T> T parseField(Supplier<T> parse) {
    try {
      return parse.get();
    } catch (IllegalArgumentException e) {
      throw Validation.createInvalid(String.valueOf(e.getMessage()));
    }
  }
}
