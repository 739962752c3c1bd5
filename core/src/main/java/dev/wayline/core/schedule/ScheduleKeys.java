package dev.wayline.core.schedule;

import dev.wayline.api.v1.PutScheduleRequest;

/** The key of a schedule's tasks, on which authorization and storage must agree. */
public final class ScheduleKeys {
  private ScheduleKeys() {}

  public static String getKey(PutScheduleRequest request) {
    return request.getKey().isEmpty() ? request.getSchedule() : request.getKey();
  }
}
