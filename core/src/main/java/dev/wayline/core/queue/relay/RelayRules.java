package dev.wayline.core.queue.relay;

import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Relay.Part;
import dev.wayline.core.table.RowKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How a destination accepts each numbered part of a source exactly once, as pure functions. Its
 * <em>mark</em> is the highest number that it has accepted. A {@link RelayQueue} is the source's
 * side.
 */
public final class RelayRules {
  private RelayRules() {}

  /**
   * What a command adds. Both fields must be stored in one commit, and only while the marks are
   * still those that it was selected by.
   *
   * @param partsByQueue each queue's new parts, in order
   * @param newMarks the marks that rise, by their row keys
   */
  public record Selection(List<List<Part>> partsByQueue, Map<RowKey, Long> newMarks) {}

  public static List<Command.Relay> listRelays(Command command) {
    return command.hasRelay() ? List.of(command.getRelay()) : command.getRelays().getRelaysList();
  }

  /**
   * Selects the parts above their marks. {@code markKeys} and {@code marks} have an element for
   * each relay. Two relays can have one key, since a loop can have a root twice while it retires
   * one.
   */
  public static Selection selectNewParts(
      List<Command.Relay> relays, List<RowKey> markKeys, List<Long> marks) {
    Map<String, List<Part>> partsByQueue = new LinkedHashMap<>(2);
    Map<RowKey, Long> newMarks = new LinkedHashMap<>();
    for (int index = 0; index < relays.size(); index++) {
      long mark = newMarks.getOrDefault(markKeys.get(index), marks.get(index));
      List<Part> parts = relays.get(index).getPartsList();
      for (Part part : parts) {
        if (part.getNumber() > mark) {
          partsByQueue.computeIfAbsent(part.getQueue(), _ -> new ArrayList<>()).add(part);
        }
      }
      if (parts.getLast().getNumber() > mark) {
        newMarks.put(markKeys.get(index), parts.getLast().getNumber());
      }
    }
    return new Selection(List.copyOf(partsByQueue.values()), newMarks);
  }
}
