package dev.wayline.core.resharding;

import dev.wayline.api.v1.FailureCode;
import dev.wayline.core.objectstore.KeyRanges;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.KeyFloor;
import dev.wayline.core.proto.KeyMove;
import dev.wayline.core.proto.KeyPage;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.ShardState;
import dev.wayline.core.proto.ShardState.Phase;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Outcomes;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The destination's side of a move. */
record KeyImporter(Shard shard, ForeignRowCleaner cleaner) {
  private static final Comparator<KeyMove> ATTEMPT_ORDER =
      Comparator.comparingLong(KeyMove::getVersion).thenComparingLong(KeyMove::getAttempt);

  /** Takes the staged keys into service, at the load of a version in {@code OPENING}. */
  static void openKeys(Shard shard) {
    for (Row row : shard.table.listResident(ShardRows.MOVING_PREFIX)) {
      Entry.Builder entry = row.getEntry().toBuilder();
      if (entry.getExpiryMs() != 0) {
        entry.setDeadlineMs(shard.root.getClockMillis() + entry.getExpiryMs());
      }
      shard.table.putResident(
          RowKey.copyOf(row.getKey().getSuffixAfter(ShardRows.MOVING_PREFIX)),
          entry.clearExpiryMs().build());
      shard.table.removeResident(row.getKey());
    }
  }

  void acceptPage(Call call, KeyPage page, boolean isFinal) {
    List<RowKey> keys =
        page.getRowsList().stream().map(row -> RowKey.copyOf(row.getKey())).toList();
    shard.table.readPaged(
        reader -> keys.stream().map(reader::findEntry).toList(),
        previousEntries -> {
          if (call.isLive()) {
            decidePage(call, page, isFinal, () -> storePage(page, keys, previousEntries));
          }
        },
        call::sendFailure);
  }

  private void decidePage(Call call, KeyPage page, boolean isFinal, Runnable storePage) {
    Root root = shard.root;
    if (KeyRanges.containsRange(shard.getOwnedRange(), page.getMove().getRange())) {
      confirmReply(call, /* isAccepted= */ isFinal);
      return;
    }
    if (!isFinal && ATTEMPT_ORDER.compare(page.getMove(), shard.getState().getMove()) > 0) {
      startAttempt(page.getMove());
    }
    ShardState state = shard.getState();
    if (!page.getMove().equals(state.getMove())
        || page.getPreviousNumber() > state.getPageNumber()
        || !(shard.isInPhase(Phase.STAGING) || (shard.isInPhase(Phase.IDLE) && !isFinal))) {
      confirmReply(call, /* isAccepted= */ false);
      return;
    }
    confirmReply(call, /* isAccepted= */ true);
    // A late copy of a page would replace newer rows.
    if (page.getNumber() <= state.getPageNumber()) {
      return;
    }
    storePage.run();
    if (!isFinal) {
      shard.putState(state.toBuilder().setPhase(Phase.STAGING).setPageNumber(page.getNumber()));
    } else if (page.getIsLast()) {
      int modulus = shard.getMovingRange().getModulus();
      shard.putState(
          state.toBuilder()
              .setPhase(Phase.OPENING)
              .setModulus(shard.isChild() ? modulus : modulus / 2));
      root.reloadAfterCommit();
    }
  }

  /** The source may have removed rows since an earlier attempt copied them. */
  private void startAttempt(KeyMove move) {
    if (shard.isInPhase(Phase.IDLE) || shard.isInPhase(Phase.STAGING)) {
      shard.putState(shard.getState().toBuilder().setMove(move).clearPageNumber());
    }
    if (shard.isInPhase(Phase.STAGING)) {
      cleaner.startCleaning();
    }
  }

  private void storePage(KeyPage page, List<RowKey> keys, List<Optional<Entry>> previousEntries) {
    for (int index = 0; index < keys.size(); index++) {
      KeyPage.Row row = page.getRows(index);
      if (keys.get(index).startsWith(ShardRows.MOVING_PREFIX)) {
        shard.table.putResident(keys.get(index), row.getEntry());
      } else {
        shard.table.replacePaged(
            keys.get(index),
            previousEntries.get(index).orElse(null),
            row.hasEntry() ? row.getEntry() : null);
      }
    }
    shard.root.getRecords().importRecords(page, shard.root.getClockMillis());
    if (page.hasKeyFloor()) {
      raiseFloor(page.getKeyFloor());
    }
  }

  private void raiseFloor(KeyFloor arriving) {
    Entry stored = shard.table.getResident(ShardRows.FLOOR_KEY);
    KeyFloor floor = stored == null ? arriving : stored.getKeyFloor();
    KeyFloor.Builder raised =
        KeyFloor.newBuilder()
            .setToken(Math.max(floor.getToken(), arriving.getToken()))
            .setVersion(Math.max(floor.getVersion(), arriving.getVersion()));
    shard.table.putResident(ShardRows.FLOOR_KEY, Entry.newBuilder().setKeyFloor(raised).build());
  }

  private void confirmReply(Call call, boolean isAccepted) {
    shard.root.confirmReply(
        call,
        isAccepted
            ? Reply.getDefaultInstance()
            : Outcomes.createFailureReply(
                FailureCode.UNAVAILABLE, shard.root.getId() + " expects another page of keys"));
  }
}
