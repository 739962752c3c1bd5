package dev.wayline.core.port;

import dev.wayline.core.proto.Command;
import java.util.List;

/**
 * The names that a caller's bearer token covers. A transport checks those of the request. The owner
 * of a schedule or a group checks the stored ones, in the commit that applies the call.
 *
 * @param queuePrefixes also cover groups, schedules and limits
 */
public record CallerScope(List<String> keyPrefixes, List<String> queuePrefixes) {
  public static final CallerScope UNRESTRICTED = new CallerScope(List.of(""), List.of(""));

  /** Replaces a name outside the caller's prefixes where a reply cannot omit it. */
  public static final String HIDDEN_NAME = "(hidden)";

  public static CallerScope fromCommand(Command command) {
    Command.Prefixes prefixes = command.getCallerPrefixes();
    return command.hasCallerPrefixes()
        ? new CallerScope(prefixes.getKeysList(), prefixes.getQueuesList())
        : UNRESTRICTED;
  }

  public Command.Builder addToCommand(Command.Builder command) {
    return isUnrestricted()
        ? command
        : command.setCallerPrefixes(
            Command.Prefixes.newBuilder().addAllKeys(keyPrefixes).addAllQueues(queuePrefixes));
  }

  public boolean isUnrestricted() {
    return coversKey("") && coversQueue("");
  }

  public boolean coversKey(String key) {
    return startsWithAny(key, keyPrefixes);
  }

  public boolean coversQueue(String queue) {
    return startsWithAny(queue, queuePrefixes);
  }

  /** Returns the name of a queue, group, schedule or limit as the caller may see it. */
  public String maskName(String name) {
    return name.isEmpty() || coversQueue(name) ? name : HIDDEN_NAME;
  }

  private static boolean startsWithAny(String text, List<String> prefixes) {
    for (String prefix : prefixes) {
      if (text.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
