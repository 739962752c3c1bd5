package dev.wayline.core.frontend;

import dev.wayline.core.objectstore.Deleter;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.proto.Command;
import dev.wayline.core.runtime.CommandSender;

/** Keeps a key's owner from deleting a blob that is replaced while it is being read. */
final class BlobPin implements Cancellable {
  /** Most reads end before it. It is below the delay of every deletion. */
  private static final long FIRST_DELAY_MILLIS = 1000;

  private final Storage storage;
  private final CommandSender sender;
  private final String key;
  private Cancellable timer = Cancellable.NONE;

  BlobPin(Storage storage, CommandSender sender, String key) {
    this.storage = storage;
    this.sender = sender;
    this.key = key;
  }

  void pinBlob(long nonce) {
    timer = storage.loop().schedule(FIRST_DELAY_MILLIS, () -> renewPin(nonce));
  }

  @Override
  public void cancel() {
    timer.cancel();
  }

  private void renewPin(long nonce) {
    timer = storage.loop().schedule(Deleter.HOLD_MILLIS / 4, () -> renewPin(nonce));
    sender.sendCommand(sender.getKeyRoot(key), Command.newBuilder().setPinBlob(nonce), _ -> {});
  }
}
