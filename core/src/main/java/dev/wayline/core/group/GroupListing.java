package dev.wayline.core.group;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GroupDescription;
import dev.wayline.api.v1.ListGroupsRequest;
import dev.wayline.api.v1.ListGroupsResponse;
import dev.wayline.core.port.MemoryPool;
import dev.wayline.core.proto.Entry;
import dev.wayline.core.proto.Group;
import dev.wayline.core.proto.Reply;
import dev.wayline.core.runtime.Call;
import dev.wayline.core.runtime.Root;
import dev.wayline.core.table.Row;
import dev.wayline.core.table.RowKey;
import dev.wayline.core.table.TreeReader;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * One group root's part of a page of groups. Each step reads a range of the ended groups' names,
 * and merges the resident groups of that range in the same task, so it misses no group that ends.
 */
public final class GroupListing {
  /** The objects of a listed group with the longest name and reason. */
  public static final int GROUP_MEMORY_BYTES = 2500;

  /** A scan through groups that do not match then ends with a short page. */
  private static final long MAX_SCAN_MILLIS = 300;

  private static final int BLOCKS_PER_SCAN = 4;
  private static final ImmutableSet<String> ACTIVE_STATES = ImmutableSet.of("open", "closed");

  private final Root root;
  private final NavigableMap<String, GroupMachine> machines;
  private final Call call;
  private final ListGroupsRequest request;
  private final List<String> states;
  private final long scanEndMillis;
  private final ListGroupsResponse.Builder page = ListGroupsResponse.newBuilder();

  GroupListing(Root root, NavigableMap<String, GroupMachine> machines, Call call) {
    this.root = root;
    this.machines = machines;
    this.call = call;
    request = call.getCommand().getListGroups();
    states = parseStates(request);
    scanEndMillis = root.getMonotonicMillis() + MAX_SCAN_MILLIS;
  }

  /** Returns the states that {@code request} names, which are none if it selects all. */
  public static List<String> parseStates(ListGroupsRequest request) {
    return request.getState().isEmpty()
        ? List.of()
        : Splitter.on(',').splitToList(request.getState());
  }

  /** Returns the first {@code pageSize} groups that no root's page can have left out. */
  public static ListGroupsResponse mergePages(List<ListGroupsResponse> pages, int pageSize) {
    String next =
        pages.stream()
            .map(ListGroupsResponse::getNextPageToken)
            .filter(name -> !name.isEmpty())
            .min(GroupIds.NAME_ORDER)
            .orElse("");
    List<GroupDescription> groups =
        pages.stream()
            .flatMap(page -> page.getGroupsList().stream())
            .filter(
                group ->
                    next.isEmpty()
                        || GroupIds.NAME_ORDER.compare(group.getStatus().getGroup(), next) < 0)
            .sorted(
                Comparator.comparing(group -> group.getStatus().getGroup(), GroupIds.NAME_ORDER))
            .toList();
    return ListGroupsResponse.newBuilder()
        .addAllGroups(Iterables.limit(groups, pageSize))
        .setNextPageToken(
            groups.size() > pageSize ? groups.get(pageSize).getStatus().getGroup() : next)
        .build();
  }

  void start() {
    MemoryPool pool = root.getStateMemory().getListingPool();
    long memoryBytes = (long) request.getPageSize() * GROUP_MEMORY_BYTES;
    if (!pool.hasSpace(memoryBytes, 1)) {
      call.sendFailure(FailureCode.OVERLOADED, "exceeds the server's memory for listings");
      return;
    }
    root.getEffects().addReplyBytes(call, pool, memoryBytes);
    String start =
        Comparators.max(request.getPrefix(), request.getPageToken(), GroupIds.NAME_ORDER);
    if (!states.isEmpty() && ACTIVE_STATES.containsAll(states)) {
      addRange(start, new TreeReader.RowPage(List.of(), null));
    } else {
      scanRows(start, GroupIds.toNameKey(start));
    }
  }

  /** The page covers the names before {@code start}, and the rows before {@code position}. */
  private void scanRows(String start, RowKey position) {
    RowKey end = GroupIds.toNameKey(request.getPrefix()).getPrefixEnd();
    root.getTable()
        .readPaged(
            reader ->
                reader.scanRows(position, end, BLOCKS_PER_SCAN * root.getLimits().blockBytes()),
            rows -> addRange(start, rows),
            call::sendFailure);
  }

  private void addRange(String start, TreeReader.RowPage rows) {
    PeekingIterator<Row> ended = Iterators.peekingIterator(rows.rows().iterator());
    RowKey position = rows.next();
    // A position is the successor of a name's key, and so ends with a valid zero byte.
    String end =
        position == null ? null : position.getSuffixAfter(GroupIds.toNameKey("")).toStringUtf8();
    for (Map.Entry<String, GroupMachine> resident : machines.tailMap(start, true).entrySet()) {
      String name = resident.getKey();
      if (!name.startsWith(request.getPrefix())
          || (end != null && GroupIds.NAME_ORDER.compare(name, end) >= 0)) {
        break;
      }
      RowKey key = GroupIds.toNameKey(name);
      while (ended.hasNext() && ended.peek().getKey().isBefore(key)) {
        addEnded(ended.next().getEntry());
      }
      addGroup(resident.getValue().getGroup(), resident.getValue().getSummary());
      if (isFull()) {
        break;
      }
    }
    ended.forEachRemaining(row -> addEnded(row.getEntry()));
    if (!isFull() && position != null && end != null) {
      if (root.getMonotonicMillis() < scanEndMillis) {
        root.getScope().executeTask(() -> scanRows(end, position));
        return;
      }
      page.setNextPageToken(end);
    }
    root.confirmReply(call, Reply.newBuilder().setGroupPage(page).build());
  }

  /** An expired row stays until a scan removes it, and a new group can have its name by then. */
  private void addEnded(Entry row) {
    if (row.getExpiryMs() > root.getClockMillis()
        && !machines.containsKey(row.getGroup().getName())) {
      addGroup(row.getGroup(), GroupRules.Summary.EMPTY);
    }
  }

  private void addGroup(Group group, GroupRules.Summary summary) {
    long wallMillis = root.getClusterTimeMillis();
    long ageMillis = GroupDescriptions.getAgeMillis(group, wallMillis);
    if (isFull()
        || !(states.isEmpty() || states.contains(GroupRules.getStateName(group)))
        || Long.compareUnsigned(ageMillis, request.getMinAgeMs()) < 0
        || (request.hasMaxAgeMs() && Long.compareUnsigned(ageMillis, request.getMaxAgeMs()) > 0)) {
      return;
    }
    if (page.getGroupsCount() == request.getPageSize()) {
      page.setNextPageToken(group.getName());
    } else {
      page.addGroups(GroupDescriptions.summarizeGroup(group, summary, wallMillis));
    }
  }

  private boolean isFull() {
    return !page.getNextPageToken().isEmpty();
  }
}
