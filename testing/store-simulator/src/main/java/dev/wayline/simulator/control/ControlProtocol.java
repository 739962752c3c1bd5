package dev.wayline.simulator.control;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.StoreRequest.ListPage;
import dev.wayline.simulator.model.WriteRule;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The control operations. Each is {@code POST /_control/<operation>} with one JSON argument. */
public final class ControlProtocol {
  /** No bucket name starts with an underscore. */
  public static final String PATH_PREFIX = "/_control/";

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .build();

  private ControlProtocol() {}

  record Corruption(String name, int offset) {}

  /** Runs an operation and returns its JSON result, or throws {@link IllegalArgumentException}. */
  public static String runOperation(SimulatedStore store, String operation, String argument) {
    Object result = null;
    switch (operation) {
      case "get_counters" -> result = store.getCounters();
      case "watch_object" -> store.watchObject(parseJson(argument, String.class));
      case "get_watched_request_count" ->
          result = store.getWatchedRequestCount(parseJson(argument, String.class));
      case "get_faults" -> result = store.getFaults();
      case "set_faults" -> store.setFaults(parseJson(argument, Faults.class));
      case "set_profile" -> store.setProfile(Profile.parse(parseJson(argument, String.class)));
      case "connect_caller" -> store.setCallerConnected(parseJson(argument, String.class), true);
      case "disconnect_caller" ->
          store.setCallerConnected(parseJson(argument, String.class), false);
      case "drop_pending_writes" -> store.dropPendingWrites();
      case "add_write_rule" -> store.addWriteRule(parseWriteRule(argument));
      case "remove_write_rule" -> store.removeWriteRule(parseWriteRule(argument));
      case "get_intercepted_count" -> result = store.getInterceptedCount(parseWriteRule(argument));
      case "list_objects" -> result = store.listObjects(parseJson(argument, ListPage.class));
      case "read_object" -> result = store.readObject(parseJson(argument, String.class));
      case "repair_object" -> store.repairObject(parseJson(argument, String.class));
      case "corrupt_object" -> {
        Corruption corruption = parseJson(argument, Corruption.class);
        store.corruptObject(corruption.name(), corruption.offset());
      }
      default -> throw new IllegalArgumentException("unknown operation '" + operation + "'");
    }
    return formatJson(result);
  }

  public static String formatJson(@Nullable Object value) {
    try {
      return JSON.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T parseJson(String json, Class<T> type) {
    try {
      T value = JSON.readValue(json, type);
      if (value == null) {
        throw new IllegalArgumentException("expected " + type.getSimpleName() + ", but got null");
      }
      return value;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
  }

  private static WriteRule parseWriteRule(String json) {
    WriteRule rule = parseJson(json, WriteRule.class);
    if (rule.action() == null || rule.namePattern() == null || rule.maxCount() <= 0) {
      throw new IllegalArgumentException(
          "a write rule needs action, name_pattern and a positive max_count, but got " + json);
    }
    return rule;
  }
}
