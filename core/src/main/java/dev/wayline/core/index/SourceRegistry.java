package dev.wayline.core.index;

import dev.wayline.api.v1.Failure;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.core.async.Join;
import dev.wayline.core.objectstore.RootId;
import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.NamePage;
import dev.wayline.core.proto.NameSource;
import dev.wayline.core.proto.NameSources;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.proto.RootRef;
import dev.wayline.core.runtime.CommandSender;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.RowKind;
import java.util.List;
import java.util.function.Consumer;

/** The partitions whose {@link NameLog}s are part of one index root. */
final class SourceRegistry {
  private static final RowKey ROW_KEY = RowKind.NAME_SOURCES.toKey();

  /** A query loads the log that a lost server left, and removes its source once it is closed. */
  private static final long QUERY_INTERVAL_MILLIS = 60_000;

  private final Root root;
  private final CommandSender sender;

  SourceRegistry(Root root, CommandSender sender) {
    this.root = root;
    this.sender = sender;
    if (root.getId().kind() == RootRef.Kind.INDEX) {
      scheduleQuery();
    }
  }

  boolean tryOpenSource(NameSource source) {
    storeSources(SourceRules.openSource(getSources(), source));
    return SourceRules.isRegistered(getSources(), source);
  }

  void closeSource(NameSource source) {
    storeSources(SourceRules.closeSource(getSources(), source));
  }

  /** Reports each source's page of {@code request}. */
  void querySources(
      ListKeysRequest request, Consumer<List<NamePage>> onPages, Consumer<Failure> onFailure) {
    Join.<NameSource, NamePage>runAll(
        getSources().getSourcesList(),
        (source, onPage, onSourceFailure) ->
            sender.sendCommand(
                RootId.fromRef(source.getRoot()),
                Command.newBuilder().setListKeys(request),
                root.getScope()
                    .guardCallback(reply -> acceptReply(reply, onPage, onSourceFailure))),
        onPages,
        onFailure);
  }

  private void acceptReply(Reply reply, Consumer<NamePage> onPage, Consumer<Failure> onFailure) {
    if (reply.hasClosedSource()) {
      closeSource(reply.getClosedSource());
    }
    if (reply.hasFailure()) {
      onFailure.accept(reply.getFailure());
    } else {
      onPage.accept(reply.getNamePage());
    }
  }

  private void scheduleQuery() {
    ListKeysRequest request = ListKeysRequest.newBuilder().setPageSize(1).build();
    root.getScope()
        .scheduleTask(
            QUERY_INTERVAL_MILLIS,
            () -> querySources(request, _ -> scheduleQuery(), _ -> scheduleQuery()));
  }

  private NameSources getSources() {
    Entry entry = root.getTable().getResident(ROW_KEY);
    return entry == null ? NameSources.getDefaultInstance() : entry.getNameSources();
  }

  private void storeSources(NameSources sources) {
    if (!sources.equals(getSources())) {
      root.getTable().putResident(ROW_KEY, Entry.newBuilder().setNameSources(sources).build());
      root.requestCommit();
    }
  }
}
