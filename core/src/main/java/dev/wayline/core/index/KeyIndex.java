package dev.wayline.core.index;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.core.policy.PolicyCache;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NamePage;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.runtime.StateMachine;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import dev.wayline.core.table.TreeReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The names of a shard or an index root. */
public final class KeyIndex implements StateMachine {
  /** A scan starts small, because its size sets the read-ahead, and grows over removed names. */
  private static final int FIRST_SCAN_BYTES = 4 << 10;

  private static final int MAX_SCAN_BYTES = 256 << 10;

  private final Root root;
  private final SourceRegistry sources;
  private final KeyExpirer expirer;
  private final NameScan scanner;

  public KeyIndex(Root root, CommandSender sender, PolicyCache policies, NameScan.Factory scans) {
    this.root = root;
    sources = new SourceRegistry(root, sender);
    expirer = new KeyExpirer(root, sender, policies);
    scanner = scans.createScan(this::addName);
  }

  @Override
  public void applyCall(Call call) {
    Command command = call.getCommand();
    switch (command.getOperationCase()) {
      case INDEX_KEYS -> addNames(call, command.getIndexKeys());
      case START_KEY_EXPIRY -> {
        // A stale version lacks names, and a pass without a due key commits nothing.
        root.checkFreshness(call);
        expirer.startPass(command.getStartKeyExpiryBytes());
        call.sendReply(Reply.getDefaultInstance());
      }
      case START_KEY_SCAN -> {
        NamePage.Builder page = NamePage.newBuilder().setIncomplete(scanner.startIfIncomplete());
        root.sendStaleReply(call, Reply.newBuilder().setNamePage(page).build());
      }
      default -> listNames(call, command.getListKeys());
    }
  }

  /** Returns whether keys of earlier releases may still lack their names. */
  public boolean startScanIfIncomplete() {
    return scanner.startIfIncomplete();
  }

  private void addNames(Call call, Command.IndexKeys command) {
    command.getNames().getNamesList().forEach(this::addName);
    if (command.hasClosedSource()) {
      sources.closeSource(command.getClosedSource());
    }
    boolean isRegistered =
        command.hasOpenedSource() && sources.tryOpenSource(command.getOpenedSource());
    root.confirmReply(call, Reply.newBuilder().setIsSourceRegistered(isRegistered).build());
  }

  private void addName(ByteString name) {
    RowKey key = NameRows.toRowKey(name);
    if (NameRows.isOwned(root, key)) {
      expirer.onNameAdded(key);
      root.getTable().overwritePaged(key, Entry.getDefaultInstance());
    }
  }

  private void listNames(Call call, ListKeysRequest request) {
    if (request.getHeld() && root.getId().kind() == RootRef.Kind.SHARD) {
      confirmPage(call, ListingRules.selectNames(listHeldNames(), request));
      return;
    }
    boolean isIncomplete = scanner.startIfIncomplete();
    // Names move from the sources to the rows, so the sources are read first.
    sources.querySources(
        request,
        sourcePages ->
            scanNames(
                call,
                NameRows.toRowKey(ListingRules.getStart(request)),
                FIRST_SCAN_BYTES,
                NamePage.newBuilder().setIncomplete(isIncomplete),
                sourcePages),
        call::sendFailure);
  }

  /** The resident keys of a shard are the held ones. */
  private List<ByteString> listHeldNames() {
    return Lists.transform(
        root.getTable().listResident(RowKind.KEY.toKey()),
        row -> row.getEntry().getKey().getNameBytes());
  }

  private void scanNames(
      Call call, RowKey start, int scanBytes, NamePage.Builder page, List<NamePage> sourcePages) {
    ListKeysRequest request = call.getCommand().getListKeys();
    RowKey end = NameRows.toRowKey(request.getPrefixBytes()).getPrefixEnd();
    Consumer<TreeReader.RowPage> onRows =
        rows -> {
          appendNames(rows.rows(), page, request.getPageSize());
          RowKey next = rows.next();
          if (next == null || !page.getNextName().isEmpty()) {
            List<NamePage> pages = new ArrayList<>(sourcePages);
            pages.add(page.build());
            confirmPage(call, ListingRules.mergePages(pages, request.getPageSize()));
          } else if (call.isLive()) {
            int nextBytes = Math.min(4 * scanBytes, MAX_SCAN_BYTES);
            root.getScope()
                .scheduleTask(1, () -> scanNames(call, next, nextBytes, page, sourcePages));
          }
        };
    root.getTable()
        .readPaged(reader -> reader.scanRows(start, end, scanBytes), onRows, call::sendFailure);
  }

  private void appendNames(List<Row> rows, NamePage.Builder page, int pageSize) {
    for (Row row : rows) {
      if (row.getEntry().getExpiryHint().hasExpiredRootClockMs()
          || !NameRows.isOwned(root, row.getKey())) {
        continue;
      }
      if (page.getNamesCount() == pageSize) {
        page.setNextName(NameRows.getName(row.getKey()));
        return;
      }
      page.addNames(NameRows.getName(row.getKey()));
    }
  }

  private void confirmPage(Call call, NamePage page) {
    Reply.Builder reply = Reply.newBuilder().setNamePage(page);
    if (root.getId().kind() == RootRef.Kind.SHARD
        && root.getKeyRange().getModulus() != root.getFormat().getShardCount()) {
      reply.setKeyRange(root.getKeyRange());
    }
    root.confirmReply(call, reply.build());
  }
}
