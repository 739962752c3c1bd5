package dev.wayline.core.index;

import com.google.protobuf.ByteString;
import dev.wayline.core.proto.ClaimId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyNames;
import dev.wayline.core.proto.NameSource;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The names of the new keys that a partition root has acquired. A name shares the commit of its
 * task's claim, so it costs neither a write nor a wait, and moves to the index root in a batch.
 *
 * <p>The log takes names only while it is a registered source of that root, which queries it for
 * each listing. It reports that it has closed only after it was committed empty.
 */
public final class NameLog implements StateMachine {
  private static final RowKey ROW_KEY = RowKind.NAME_LOG.toKey();
  private static final long PERIOD_MILLIS = 2000;

  /** With fewer new keys in a period, opening and closing would cost more writes than they save. */
  private static final int MIN_NEW_KEY_COUNT = 4;

  /** Each commit rewrites the log, so a log of this size is sent before its period ends. */
  private static final int BATCH_BYTES = 4 << 10;

  private static final int MAX_BYTES = 256 << 10;

  private final Root root;
  private final CommandSender sender;
  private final List<ByteString> names = new ArrayList<>();
  private int byteCount;
  private int newKeyCount;
  private int openAcquisitionCount;
  private long openingNumber;

  /** Whether a registration has been sent since the log last closed. */
  private boolean isOpen;

  private boolean isRegistered;
  private boolean isSending;
  private boolean isPeriodRunning;
  private boolean isChanged;

  public NameLog(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
    Entry stored = root.getTable().getResident(ROW_KEY);
    if (stored != null) {
      stored.getLoggedNames().getNamesList().forEach(this::addName);
      sendNames();
      startPeriod();
    }
  }

  /** Returns whether the log will take the key's name, so that the key need not index it. */
  public boolean startAcquisition() {
    boolean isLogged = isRegistered && byteCount < MAX_BYTES;
    openAcquisitionCount += isLogged ? 1 : 0;
    return isLogged;
  }

  /** Must precede the claim. {@code isLogged} is the result of {@link #startAcquisition}. */
  public void finishAcquisition(String key, boolean isLogged, Reply grant) {
    openAcquisitionCount -= isLogged ? 1 : 0;
    if (!grant.getIsUnindexed() || root.getScope().isClosed()) {
      return;
    }
    if (isLogged) {
      addName(ByteString.copyFromUtf8(key));
    }
    if (++newKeyCount == MIN_NEW_KEY_COUNT ? !isRegistered : byteCount >= BATCH_BYTES) {
      sendNames();
    }
    startPeriod();
  }

  @Override
  public void applyCall(Call call) {
    Reply.Builder reply =
        Reply.newBuilder()
            .setNamePage(ListingRules.selectNames(names, call.getCommand().getListKeys()));
    root.confirmReply(call, (isOpen ? reply : reply.setClosedSource(describeSource())).build());
  }

  @Override
  public void prepareCommit() {
    if (isChanged && names.isEmpty()) {
      root.getTable().removeResident(ROW_KEY);
    } else if (isChanged) {
      KeyNames.Builder stored = KeyNames.newBuilder().addAllNames(names);
      root.getTable().putResident(ROW_KEY, Entry.newBuilder().setLoggedNames(stored).build());
    }
    isChanged = false;
  }

  @Override
  public boolean hasBackgroundWork() {
    return isOpen;
  }

  private void addName(ByteString name) {
    names.add(name);
    byteCount += name.size();
    isChanged = true;
  }

  private void startPeriod() {
    if (!isPeriodRunning) {
      isPeriodRunning = true;
      root.getScope().scheduleTask(PERIOD_MILLIS, this::endPeriod);
    }
  }

  private void endPeriod() {
    isPeriodRunning = false;
    if (!names.isEmpty()) {
      sendNames();
    } else if (isOpen && !isSending && newKeyCount == 0) {
      closeLog();
    }
    newKeyCount = 0;
    if (isOpen) {
      startPeriod();
    }
  }

  private void closeLog() {
    // No further acquisition relies on the log, but an open one may still add a name.
    isRegistered = false;
    if (openAcquisitionCount == 0) {
      isOpen = false;
      var closing = Command.IndexKeys.newBuilder().setClosedSource(describeSource());
      root.afterCommit(() -> sendToIndex(closing, _ -> {}));
    }
  }

  /** Sends the names, which also registers the log. */
  private void sendNames() {
    if (isSending) {
      return;
    }
    openingNumber += isOpen ? 0 : 1;
    isOpen = true;
    isSending = true;
    int sentCount = names.size();
    int sentBytes = byteCount;
    sendToIndex(
        Command.IndexKeys.newBuilder()
            .setNames(KeyNames.newBuilder().addAllNames(names))
            .setOpenedSource(describeSource()),
        reply -> {
          isSending = false;
          if (!reply.hasFailure()) {
            isRegistered = reply.getIsSourceRegistered();
            names.subList(0, sentCount).clear();
            byteCount -= sentBytes;
            isChanged = true;
          }
        });
  }

  private void sendToIndex(Command.IndexKeys.Builder command, Consumer<Reply> callback) {
    sender.sendCommand(
        NameRows.selectIndexRoot(root.getId().high() + root.getId().index()),
        Command.newBuilder().setIndexKeys(command),
        root.getScope().guardCallback(callback));
  }

  private NameSource describeSource() {
    return NameSource.newBuilder()
        .setRoot(root.getId().toRef())
        .setOpening(ClaimId.newBuilder().setTerm(root.getTerm()).setNumber(openingNumber))
        .build();
  }
}
