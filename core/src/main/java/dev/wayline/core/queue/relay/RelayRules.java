package dev.wayline.core.queue.relay;

import dev.wayline.core.proto.Command;
import dev.wayline.core.proto.Command.Relay.Part;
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

  /** What becomes of a relay once its parts have been staged. */
  public sealed interface Decision {}

  /** Another copy of the relay was accepted meanwhile, so the parts must be selected again. */
  public record Restart() implements Decision {}

  /** Every part was accepted earlier. */
  public record Duplicate() implements Decision {}

  /** Store the selected parts and {@code newMark} in one commit. */
  public record Accept(long newMark) implements Decision {}

  /** Returns the parts above {@code mark} for each queue, in order. */
  public static List<List<Part>> selectNewParts(Command.Relay relay, long mark) {
    Map<String, List<Part>> partsByQueue = new LinkedHashMap<>(2);
    for (Part part : relay.getPartsList()) {
      if (part.getNumber() > mark) {
        partsByQueue.computeIfAbsent(part.getQueue(), _ -> new ArrayList<>()).add(part);
      }
    }
    return List.copyOf(partsByQueue.values());
  }

  /** {@code selectedMark} is the mark that was given to {@link #selectNewParts}. */
  public static Decision decideRelay(Command.Relay relay, long selectedMark, long mark) {
    if (mark != selectedMark) {
      return new Restart();
    }
    long lastNumber = relay.getPartsList().getLast().getNumber();
    return lastNumber > mark ? new Accept(lastNumber) : new Duplicate();
  }
}
