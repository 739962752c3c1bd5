package dev.wayline.checker;

import dev.wayline.checker.proto.Event;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes each event to the shard of its key or message.
 *
 * @param shards the checkers, in the same order for all routers of one history
 */
public record EventRouter(List<? extends Consumer<Event>> shards) implements Consumer<Event> {
  @Override
  public void accept(Event event) {
    if (event.getKind() == Event.Kind.PURGE) {
      shards.forEach(shard -> shard.accept(event));
    } else {
      shards.get((int) (Events.hashSubject(event) >>> 33) % shards.size()).accept(event);
    }
  }
}
