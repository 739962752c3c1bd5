package dev.wayline.core.objectstore;

/** Under overload, work that keeps or finishes a job goes before work that starts one. */
public enum Priority {
  NORMAL,
  URGENT
}
