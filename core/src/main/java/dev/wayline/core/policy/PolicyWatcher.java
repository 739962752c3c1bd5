package dev.wayline.core.policy;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.async.Backoff;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.objectstore.Storage;
import dev.wayline.core.port.Cancellable;
import dev.wayline.core.port.Loop;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.KeyPolicies;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.CommandSender;

/** Keeps a server's {@link PolicyCache} current, by one long poll on the catalog. */
public final class PolicyWatcher {
  private static final int POLL_MILLIS = 20_000;

  /** A reading of the clock costs a write, and its upper bound gains 6 s in this time. */
  private static final long REFRESH_MILLIS = 300_000;

  private final Storage storage;
  private final CommandSender sender;
  private final PolicyCache cache;
  private Cancellable poll = Cancellable.NONE;
  private Cancellable timer = Cancellable.NONE;
  private boolean hasOpenCommand;
  private int failureCount;

  public PolicyWatcher(Storage storage, CommandSender sender, PolicyCache cache) {
    this.storage = storage;
    this.sender = sender;
    this.cache = cache;
  }

  /** Starts a new poll. The open one would delay the exit of the catalog's previous owner. */
  public void onViewChange() {
    failureCount = 0;
    if (hasOpenCommand) {
      poll.cancel();
    } else {
      timer.cancel();
      sendNextCommand();
    }
  }

  private void sendNextCommand() {
    Loop loop = storage.loop();

    hasOpenCommand = true;
    KeyPolicies known = cache.getPolicies();
    if (known == null || !cache.hasReadingAfter(loop.getMonotonicMillis() - REFRESH_MILLIS)) {
      cache.refreshPolicies(loop, sender, this::handleReply);
    } else {
      Command.Builder command =
          Command.newBuilder().setAwaitKeyPolicies(known.getVersion()).setWaitMs(POLL_MILLIS);
      poll = sender.sendCommand(RootId.CATALOG, command, this::handleReply);
    }
  }

  private void handleReply(Reply reply) {
    hasOpenCommand = false;
    if (reply.hasKeyPolicies()) {
      cache.updatePolicies(reply.getKeyPolicies());
    }
    failureCount = reply.hasFailure() ? failureCount + 1 : 0;
    timer =
        reply.getFailure().getCode() == FailureCode.DATA_CORRUPTED
            ? storage.loop().schedule(POLL_MILLIS, this::sendNextCommand)
            : Backoff.scheduleRetry(storage.loop(), failureCount, this::sendNextCommand);
  }
}
