package dev.wayline.server.connection;

/** The memory that one decoder holds between reads. It is used only on its connection's loop. */
public final class InputAccount {
  private final ClientConnection connection;
  private int heldBytes;

  /**
   * {@code discardInput} frees the memory when the connection is closed for lack of it. Netty would
   * free it only after it has read from all other connections.
   */
  public InputAccount(ClientConnection connection, Runnable discardInput) {
    connection.addInputDiscarder(discardInput);
    this.connection = connection;
  }

  /** Declares the present size. It may close other connections of the loop. */
  public void setBytes(int byteCount) {
    int addedBytes = byteCount - heldBytes;
    heldBytes = byteCount;
    connection.addInputBytes(addedBytes);
  }
}
