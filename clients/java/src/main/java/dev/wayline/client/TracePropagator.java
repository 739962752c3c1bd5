package dev.wayline.client;

import dev.wayline.api.Limits;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts a W3C trace context into the attributes of new messages, if it has an injector. */
record TracePropagator(@Nullable Consumer<Map<String, String>> injector) {
  private static final String PARENT = "traceparent";
  private static final List<String> INHERITED_NAMES = List.of(PARENT, "tracestate", "baggage");

  /** The length of the version and the trace ID at the start of a {@code traceparent}. */
  private static final int TRACE_PREFIX_LENGTH = 35;

  List<NewMessage> addToMessages(List<NewMessage> messages) {
    Map<String, String> context = captureContext();
    return context.isEmpty()
        ? messages
        : messages.stream()
            .map(
                each ->
                    each.toBuilder()
                        .putAllAttributes(mergeContext(context, each.getAttributesMap()))
                        .build())
            .toList();
  }

  /** Uses the current span if it belongs to the trace of {@code task}, and else the task's own. */
  List<FollowUp> addToFollowUps(List<FollowUp> followUps, Delivery task) {
    if (injector == null || followUps.isEmpty()) {
      return followUps;
    }
    Map<String, String> context = captureContext();
    String parent = task.getAttributesOrDefault(PARENT, "");
    if (!parent.isEmpty()
        && !parent.regionMatches(0, context.getOrDefault(PARENT, ""), 0, TRACE_PREFIX_LENGTH)) {
      context.clear();
      context.putAll(task.getAttributesMap());
      context.keySet().retainAll(INHERITED_NAMES);
    }
    return context.isEmpty()
        ? followUps
        : followUps.stream()
            .map(
                each ->
                    each.toBuilder()
                        .putAllAttributes(mergeContext(context, each.getAttributesMap()))
                        .build())
            .toList();
  }

  private Map<String, String> captureContext() {
    Map<String, String> context = new TreeMap<>();
    if (injector != null) {
      injector.accept(context);
    }
    return context;
  }

  /** A message keeps its own context, and gets none that would make a server refuse it. */
  private static Map<String, String> mergeContext(
      Map<String, String> context, Map<String, String> attributes) {
    Map<String, String> merged = new TreeMap<>(context);
    merged.putAll(attributes);
    int byteCount =
        merged.entrySet().stream()
            .mapToInt(
                entry ->
                    (entry.getKey() + entry.getValue()).getBytes(StandardCharsets.UTF_8).length)
            .sum();
    return attributes.containsKey(PARENT)
            || merged.size() > Limits.MAX_ATTRIBUTE_COUNT
            || byteCount > Limits.MAX_ATTRIBUTE_BYTES
        ? attributes
        : merged;
  }
}
