package dev.wayline.client;

/** The states by which {@link WorkQueue#listMessages} selects. A message is in exactly one. */
public enum MessageState {
  /** It waits for a consumer. */
  READY,
  /** Its delay has not ended. */
  DELAYED,
  /** It is a task whose key a dequeue has found held. */
  BLOCKED,
  /** A consumer has it. */
  IN_FLIGHT,
  /** It has used all of its attempts. */
  DEAD
}
