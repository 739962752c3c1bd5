package dev.wayline.client;

/** Processes the messages of a {@link Worker}. Several threads may call it at once. */
@FunctionalInterface
public interface Handler {
  /**
   * Processes one delivery. The thread is interrupted if the message's lease is lost.
   *
   * @return what to commit; empty for a message without a key
   * @throws Exception to have the message delivered again after a backoff
   */
  Completion handleMessage(ReceivedMessage message) throws Exception;
}
