package dev.wayline.bench.group;

/** An ordered stream of frames between two generators. One thread of a process uses each. */
public enum Topic {
  CONTROL,
  HISTORY,
  TASKS,
  TIMELINE
}
