package dev.wayline.client;

import com.google.protobuf.ByteString;
import dev.wayline.api.Failures;
import dev.wayline.api.Limits;
import dev.wayline.api.RequestIds;
import dev.wayline.api.v1.Delivery;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.FollowUp;
import dev.wayline.api.v1.NewMessage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Puts a W3C trace context into the attributes of new messages, if it has an injector. */
final class TracePropagator {
  private static final String PARENT = "traceparent";
  private static final List<String> INHERITED_NAMES = List.of(PARENT, "tracestate", "baggage");

  /** The length of the version and the trace ID at the start of a {@code traceparent}. */
  private static final int TRACE_PREFIX_LENGTH = 35;

  private static final int MAX_KEPT_CONTEXT_COUNT = 4096;

  // A server's limit on the values in a request, and what each part takes of it at most.
  private static final int MAX_VALUE_COUNT = 200_000;
  private static final int VALUES_PER_REQUEST = 20;
  private static final int VALUES_PER_MESSAGE = 8;
  private static final int VALUES_PER_ATTRIBUTE = 3;

  private final @Nullable Consumer<Map<String, String>> injector;

  /** The contexts of unknown enqueues by request ID, oldest first. A repeat must be equal. */
  private final Map<String, Map<String, String>> keptContexts = new LinkedHashMap<>();

  TracePropagator(@Nullable Consumer<Map<String, String>> injector) {
    this.injector = injector;
  }

  /** Returns empty if {@code requestId} is from an enqueue whose context this client lacks. */
  Optional<Map<String, String>> selectEnqueueContext(String requestId) {
    if (requestId.isEmpty()) {
      return Optional.of(captureContext());
    }
    if (injector == null || RequestIds.parseTimeMillis(requestId) == 0) {
      return Optional.of(Map.of());
    }
    synchronized (keptContexts) {
      return Optional.ofNullable(keptContexts.get(requestId));
    }
  }

  /** Keeps the context of an unknown enqueue, and returns the outcome to report. */
  <T> Outcome<T> settleEnqueue(
      Outcome<T> outcome, String requestId, Optional<Map<String, String>> context) {
    if (context.isEmpty() && outcome.isRefusedWith(FailureCode.REQUEST_ID_CONFLICT)) {
      String message =
          "request_id \"%s\" may have been applied with a trace context that this client lacks; only the client of the first call can settle it"
              .formatted(requestId);
      return new Outcome.Unknown<>(
          Failures.create(FailureCode.OUTCOME_UNKNOWN, message), requestId);
    }
    if (injector != null && requestId.isEmpty() && outcome instanceof Outcome.Unknown<T> unknown) {
      synchronized (keptContexts) {
        keptContexts.put(unknown.requestId(), context.orElseThrow());
        if (keptContexts.size() > MAX_KEPT_CONTEXT_COUNT) {
          keptContexts.remove(keptContexts.keySet().iterator().next());
        }
      }
    }
    return outcome;
  }

  static List<NewMessage> addToMessages(List<NewMessage> messages, Map<String, String> context) {
    if (context.isEmpty()) {
      return messages;
    }
    RequestSize size = new RequestSize();
    List<NewMessage> traced = new ArrayList<>();
    for (NewMessage each : messages) {
      Map<String, String> attributes = mergeContext(context, each.getAttributesMap());
      size.addMessage(each.getBody(), each.getKeyBytes(), attributes);
      traced.add(each.toBuilder().putAllAttributes(attributes).build());
    }
    return size.isWithinLimits() ? traced : messages;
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
    RequestSize size = new RequestSize();
    List<FollowUp> traced = new ArrayList<>();
    for (FollowUp each : followUps) {
      Map<String, String> attributes = mergeContext(context, each.getAttributesMap());
      size.addMessage(each.getBody(), each.getKeyBytes(), attributes);
      traced.add(each.toBuilder().putAllAttributes(attributes).build());
    }
    return size.isWithinLimits() ? traced : followUps;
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
    return attributes.containsKey(PARENT)
            || merged.size() > Limits.MAX_ATTRIBUTE_COUNT
            || countBytes(merged) > Limits.MAX_ATTRIBUTE_BYTES
        ? attributes
        : merged;
  }

  private static int countBytes(Map<String, String> attributes) {
    return attributes.entrySet().stream()
        .mapToInt(
            entry -> (entry.getKey() + entry.getValue()).getBytes(StandardCharsets.UTF_8).length)
        .sum();
  }

  private static final class RequestSize {
    private long byteCount;
    private long valueCount = VALUES_PER_REQUEST;

    void addMessage(ByteString body, ByteString key, Map<String, String> attributes) {
      byteCount += (long) body.size() + key.size() + countBytes(attributes);
      valueCount += VALUES_PER_MESSAGE + (long) VALUES_PER_ATTRIBUTE * attributes.size();
    }

    boolean isWithinLimits() {
      return byteCount <= Limits.MAX_BATCH_BYTES && valueCount <= MAX_VALUE_COUNT;
    }
  }
}
