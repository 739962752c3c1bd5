package dev.wayline.cli;

import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;

import com.google.protobuf.ByteString;
import dev.wayline.api.v1.BackfillScheduleRequest;
import dev.wayline.api.v1.DeleteScheduleRequest;
import dev.wayline.api.v1.ListSchedulesResponse;
import dev.wayline.api.v1.PutScheduleRequest;
import dev.wayline.api.v1.PutScheduleResponse;
import dev.wayline.api.v1.Request;
import dev.wayline.api.v1.Schedule;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wayline schedule} commands. */
@Command(
    name = "schedule",
    addMethodSubcommands = false,
    description = "Enqueues a task at each time that matches a cron expression.")
final class ScheduleCommand extends ClientCommand {
  @Command(name = "put", description = "Creates or replaces the schedule NAME.")
  void putSchedule(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--cron",
              paramLabel = "EXPRESSION",
              required = true,
              description = "The minute, hour, day, month and weekday, as in '0 2 * * *'.")
          String cron,
      @Option(
              names = "--time-zone",
              paramLabel = "ZONE",
              required = true,
              description = "Such as Europe/Berlin or UTC.")
          String timeZone,
      @Option(names = "--queue", paramLabel = "QUEUE", required = true) String queue,
      @Option(names = "--key", paramLabel = "KEY", description = "The tasks' key. Default: NAME.")
          @Nullable String key,
      @Option(names = "--body", paramLabel = "TEXT", defaultValue = "") String body,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    PutScheduleRequest.Builder request =
        PutScheduleRequest.newBuilder()
            .setSchedule(name)
            .setCron(cron)
            .setTimeZone(timeZone)
            .setQueue(queue)
            .setKey(Objects.requireNonNullElse(key, name))
            .setBody(ByteString.copyFromUtf8(body))
            .setRequestId(requestId.value);
    PutScheduleResponse result =
        sendRequest(Request.newBuilder().setPutSchedule(request)).getPutSchedule();
    printResult(result, () -> "next_time: " + formatTime(result.getNextTimeMs(), timeZone) + "\n");
  }

  @Command(name = "list", description = "Lists the schedules.")
  void listSchedules() throws IOException, InterruptedException {
    List<Schedule> schedules = getClient().listSchedules().getOrThrow();
    printResult(
        ListSchedulesResponse.newBuilder().addAllSchedules(schedules).build(),
        () ->
            Output.formatTable(
                List.of("SCHEDULE", "CRON", "TIME_ZONE", "QUEUE", "NEXT_TIME"),
                schedules,
                schedule ->
                    List.of(
                        schedule.getSchedule(),
                        schedule.getCron(),
                        schedule.getTimeZone(),
                        schedule.getQueue(),
                        formatTime(schedule.getNextTimeMs(), schedule.getTimeZone()))));
  }

  @Command(name = "backfill", description = "Enqueues the past occurrences of a range of dates.")
  void backfillSchedule(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--first-date",
              paramLabel = "DATE",
              required = true,
              description = "Such as 2027-01-31, in the schedule's time zone.")
          String firstDate,
      @Option(names = "--last-date", paramLabel = "DATE", required = true) String lastDate,
      @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    BackfillScheduleRequest.Builder request =
        BackfillScheduleRequest.newBuilder()
            .setSchedule(name)
            .setFirstDate(firstDate)
            .setLastDate(lastDate)
            .setRequestId(requestId.value);
    printResult(
        sendRequest(Request.newBuilder().setBackfillSchedule(request)).getBackfillSchedule());
  }

  @Command(name = "delete", description = "Deletes the schedule NAME. Its enqueued tasks remain.")
  void deleteSchedule(@Parameters(paramLabel = "NAME") String name, @Mixin RequestId requestId)
      throws IOException, InterruptedException {
    DeleteScheduleRequest.Builder request =
        DeleteScheduleRequest.newBuilder().setSchedule(name).setRequestId(requestId.value);
    printResult(sendRequest(Request.newBuilder().setDeleteSchedule(request)).getDeleteSchedule());
  }

  private static String formatTime(long epochMillis, String timeZone) {
    return ISO_OFFSET_DATE_TIME.format(
        Instant.ofEpochMilli(epochMillis).atZone(ZoneId.of(timeZone)));
  }
}
