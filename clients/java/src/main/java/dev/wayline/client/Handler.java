package dev.wayline.client;

/** Processes the messages of a {@link Worker}. Several threads may call it at once. */
@FunctionalInterface
public interface Handler {
  /**
   * Processes one delivery. The thread is interrupted if the message's lease is lost. Nothing is
   * committed if the message is no longer valid when this returns, or if the thread's interrupt
   * status is set.
   *
   * @return what to commit; empty for a message without a key
   * @throws Exception to have the message delivered again after a backoff, unless it is a {@link
   *     PermanentException}
   */
  Completion handleMessage(ReceivedMessage message) throws Exception;
}
