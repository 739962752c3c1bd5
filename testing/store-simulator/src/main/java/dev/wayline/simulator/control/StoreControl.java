package dev.wayline.simulator.control;

import static dev.wayline.simulator.control.ControlProtocol.formatJson;
import static dev.wayline.simulator.control.ControlProtocol.parseJson;

import dev.wayline.simulator.model.Faults;
import dev.wayline.simulator.model.ObjectSummary;
import dev.wayline.simulator.model.Profile;
import dev.wayline.simulator.model.SimulatedStore;
import dev.wayline.simulator.model.StoreCounters;
import dev.wayline.simulator.model.StoreReply.Page;
import dev.wayline.simulator.model.StoreRequest.ListPage;
import dev.wayline.simulator.model.WriteRule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Controls the simulator processes of one store; see {@link SimulatedStore} for the operations.
 * Object names are relative to the prefix. Calls block, and are safe from any thread.
 */
public final class StoreControl implements AutoCloseable {
  private static final int PAGE_SIZE = 10_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<URI> endpoints;
  private final String prefix;

  /**
   * Creates a client.
   *
   * @param endpoints the processes, in the order of the servers' {@code --store-endpoint}
   * @param prefix the start of every name, in the form {@code bucket/prefix/}
   */
  public StoreControl(List<URI> endpoints, String prefix) {
    this.endpoints = List.copyOf(endpoints);
    this.prefix = prefix;
  }

  /** Returns the sum over all processes. */
  public StoreCounters getCounters() {
    return callAll("get_counters", null).stream()
        .map(json -> parseJson(json, StoreCounters.class))
        .reduce(StoreCounters::plus)
        .orElseThrow();
  }

  public void watchObject(String name) {
    callEndpoint(getEndpoint(name), "watch_object", prefix + name);
  }

  public long getWatchedRequestCount(String name) {
    return Long.parseLong(
        callEndpoint(getEndpoint(name), "get_watched_request_count", prefix + name));
  }

  public Faults getFaults() {
    return parseJson(callEndpoint(endpoints.getFirst(), "get_faults", null), Faults.class);
  }

  public synchronized void setFaults(Faults faults) {
    callAll("set_faults", faults);
  }

  /**
   * Changes some faults and keeps the rest, as in {@code updateFaults(f -> f.withOutage(true))}.
   */
  public synchronized void updateFaults(UnaryOperator<Faults> change) {
    setFaults(change.apply(getFaults()));
  }

  public void setProfile(Profile profile) {
    callAll("set_profile", profile.toString());
  }

  /** Disconnects or reconnects the caller that signs with {@code accessKeyId}. */
  public void setCallerConnected(String accessKeyId, boolean isConnected) {
    callAll(isConnected ? "connect_caller" : "disconnect_caller", accessKeyId);
  }

  public void dropPendingWrites() {
    callAll("drop_pending_writes", null);
  }

  /** Installs {@code rule} in every process. Its pattern sees the name with the prefix. */
  public void addWriteRule(WriteRule rule) {
    callAll("add_write_rule", rule);
  }

  public int getInterceptedCount(WriteRule rule) {
    return callAll("get_intercepted_count", rule).stream().mapToInt(Integer::parseInt).sum();
  }

  public void removeWriteRule(WriteRule rule) {
    callAll("remove_write_rule", rule);
  }

  /** Lists the objects that really exist, in order. */
  public List<ObjectSummary> listObjects(String namePrefix) {
    List<ObjectSummary> objects = new ArrayList<>();
    for (URI endpoint : endpoints) {
      String lastName = null;
      Page page;
      do {
        var request = new ListPage(prefix + namePrefix, lastName, PAGE_SIZE);
        page = parseJson(callEndpoint(endpoint, "list_objects", request), Page.class);
        for (ObjectSummary object : page.objects()) {
          lastName = object.name();
          String name = lastName.substring(prefix.length());
          objects.add(
              new ObjectSummary(name, object.size(), object.tag(), object.modifiedMillis()));
        }
      } while (page.isTruncated());
    }
    objects.sort(Comparator.comparing(ObjectSummary::name));
    return objects;
  }

  /** Returns the newest content, or null if the object is absent. */
  public byte @Nullable [] readObject(String name) {
    String json = callEndpoint(getEndpoint(name), "read_object", prefix + name);
    return json.equals("null") ? null : parseJson(json, byte[].class);
  }

  public void corruptObject(String name, int offset) {
    callEndpoint(
        getEndpoint(name), "corrupt_object", new ControlProtocol.Corruption(prefix + name, offset));
  }

  public void repairObject(String name) {
    callEndpoint(getEndpoint(name), "repair_object", prefix + name);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private URI getEndpoint(String name) {
    return endpoints.get(Math.max(0, Character.digit(name.charAt(0), 16)) % endpoints.size());
  }

  private List<String> callAll(String operation, @Nullable Object argument) {
    return endpoints.stream().map(endpoint -> callEndpoint(endpoint, operation, argument)).toList();
  }

  private String callEndpoint(URI endpoint, String operation, @Nullable Object argument) {
    // The control API takes plain HTTP also on a port that serves S3 over TLS.
    URI uri =
        URI.create(
            "http://" + endpoint.getRawAuthority() + ControlProtocol.PATH_PREFIX + operation);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .timeout(TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofString(formatJson(argument)))
            .build();
    try {
      HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IllegalArgumentException(
            "POST %s returned %d: %s".formatted(uri, response.statusCode(), response.body()));
      }
      return response.body();
    } catch (IOException e) {
      throw new UncheckedIOException("POST " + uri + " failed", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("POST " + uri + " was interrupted", e);
    }
  }
}
