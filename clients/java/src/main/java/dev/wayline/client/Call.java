package dev.wayline.client;

/** An open call of an {@link ExchangeClient}. */
public interface Call {
  /**
   * Ends the call's wait and its retries. The callback still runs, and may report success: the
   * caller must then release what was granted. May be called from any thread.
   */
  void cancel();
}
