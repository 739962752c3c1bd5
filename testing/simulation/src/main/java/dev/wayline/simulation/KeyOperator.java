package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;

import dev.wayline.api.v1.DeleteKeyPolicyRequest;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.api.v1.ListKeyPoliciesRequest;
import dev.wayline.api.v1.ListKeysRequest;
import dev.wayline.api.v1.ListKeysResponse;
import dev.wayline.api.v1.ListStateVersionsRequest;
import dev.wayline.api.v1.PutKeyPolicyRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.StateVersion;
import dev.wayline.checker.KeyExpectations;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** A client that sets key policies, lists keys, reads their history and waits for their changes. */
final class KeyOperator {
  private static final String POLICY_PREFIX = "k";

  /** It is only ever read, so no listing may have it. */
  private static final String UNUSED_KEY = "k-unused";

  /** A key's idle time can start as much later as a server was paused. */
  private static final long EXPIRY_TIMEOUT_MILLIS = 2 * FaultInjector.BEYOND_WINDOW_MILLIS;

  private final VirtualScheduler scheduler;
  private final RandomSource random;
  private final Clients clients;
  private final Workload workload;
  private KeyPolicy weakestPolicy = KeyPolicy.getDefaultInstance();

  KeyOperator(Simulation simulation, Workload workload) {
    this.scheduler = simulation.scheduler;
    this.random = scheduler.getRandom();
    this.clients = simulation.clients;
    this.workload = workload;
  }

  /** Precedes the start of the workload. Half of the runs have no such client. */
  void start() {
    boolean isActive = random.nextBoolean();
    if (isActive) {
      workload.setNewKeyFraction(random.drawElement(List.of(0.0, 0.3, 0.9)));
      weakestPolicy =
          KeyPolicy.newBuilder()
              .setPrefix(POLICY_PREFIX)
              .setHistoryCount(random.nextInt(4))
              .setRetentionMs(random.nextBoolean() ? 0 : random.drawLogUniform(1_000, 10_000))
              .build();
    }

    clients
        .getRecorder()
        .setKeyExpectations(new KeyExpectations(workload.getAllKeys(), weakestPolicy));
    if (isActive) {
      clients.createCall(drawPolicy(POLICY_PREFIX)).awaitSuccess();
      // Every server has the policy before the first fault.
      scheduler.runForMillis(5_000);
      workload.scheduleStep(() -> listPage(drawListing()));
      workload.scheduleStep(this::sendNextCall);
    }
  }

  /**
   * Lets the checker see all names and histories, and waits for the keys without tasks to expire.
   */
  void auditKeys() {

    for (String key : workload.getKeys()) {
      var versions =
          clients.createCall(ListStateVersionsRequest.newBuilder().setKey(key)).awaitSuccess();
      for (StateVersion version : versions.getListStateVersions().getVersionsList()) {
        var read = GetStateRequest.newBuilder().setKey(key).setVersion(version.getVersion());
        verify(
            clients.createCall(read).awaitResponse().hasGetState()
                || weakestPolicy.getRetentionMs() > 0,
            "The listed version %s of %s cannot be read",
            version.getVersion(),
            key);
      }
    }
    awaitExpiry(workload.getTaskKeys());
  }

  /** Waits until only keys in {@code protectedKeys} remain. */
  void awaitExpiry(Set<String> protectedKeys) {

    long deadlineMillis = scheduler.getMillis() + EXPIRY_TIMEOUT_MILLIS;
    List<String> keys = listAllKeys(clients, POLICY_PREFIX);
    if (weakestPolicy.getRetentionMs() > 0) {
      clients.createCall(drawPolicy(POLICY_PREFIX)).awaitSuccess();
      // The keys of the waiting tasks become due, and the checker sees their later deliveries.
      scheduler.runForMillis(3 * weakestPolicy.getRetentionMs());
      for (; !protectedKeys.containsAll(keys); keys = listAllKeys(clients, POLICY_PREFIX)) {
        verify(
            scheduler.getMillis() < deadlineMillis, "No progress: the keys %s do not expire", keys);
        scheduler.runForMillis(10_000);
      }
    }
  }

  static List<String> listAllKeys(Clients clients, String prefix) {
    List<String> keys = new ArrayList<>();
    var request = ListKeysRequest.newBuilder().setPrefix(prefix);
    do {
      ListKeysResponse page = checkPage(clients.createCall(request).awaitSuccess());
      page.getKeysList().forEach(key -> keys.add(key.getKey()));
      request.setPageToken(page.getNextPageToken());
    } while (!request.getPageToken().isEmpty());
    return keys;
  }

  private ListKeysRequest.Builder drawListing() {
    var request =
        ListKeysRequest.newBuilder()
            .setPrefix(random.drawElement(List.of("", POLICY_PREFIX, "k1")))
            .setPageSize(random.drawLogUniform(1, 100));
    if (random.nextBoolean()) {
      // The newest keys are those that an index may still lack.
      List<String> keys = workload.getAllKeys();
      request.setPageToken(keys.get(Math.max(0, keys.size() - random.nextInt(1, 30))));
    }
    return random.drawBoolean(0.2) ? request.setHeld(random.nextBoolean()) : request;
  }

  private void listPage(ListKeysRequest.Builder request) {
    workload
        .createCall(request)
        .start(
            response -> {
              String token = checkPage(response).getNextPageToken();
              boolean continues = !token.isEmpty() && random.nextBoolean();
              workload.scheduleStep(
                  random.nextInt(2_000),
                  () -> listPage(continues ? request.setPageToken(token) : drawListing()));
            });
  }

  private static ListKeysResponse checkPage(Response response) {
    verify(
        response.getListKeys().getKeysList().stream()
            .noneMatch(key -> key.getKey().equals(UNUSED_KEY)),
        "A key that was only read is listed");
    return response.getListKeys();
  }

  private void sendNextCall() {
    String key = random.drawBoolean(0.1) ? UNUSED_KEY : random.drawElement(workload.getKeys());
    switch (random.nextInt(10)) {
      case 0 ->
          sendCall(workload.createCall(drawPolicy(random.nextBoolean() ? POLICY_PREFIX : key)));
      case 1 -> workload.createCall(drawPolicy(key)).start(_ -> deletePolicy(key));
      case 2 -> sendCall(workload.createCall(ListKeyPoliciesRequest.newBuilder()));
      default ->
          workload
              .createCall(ListStateVersionsRequest.newBuilder().setKey(key))
              .start(response -> readState(key, response.getListStateVersions().getVersionsList()));
    }
  }

  private void deletePolicy(String prefix) {
    var request = DeleteKeyPolicyRequest.newBuilder().setPrefix(prefix);
    workload.scheduleStep(() -> sendCall(workload.createCall(request)));
  }

  private void readState(String key, List<StateVersion> versions) {
    GetStateRequest.Builder read = GetStateRequest.newBuilder().setKey(key);
    if (!versions.isEmpty() && random.nextBoolean()) {
      read.setVersion(random.drawElement(versions).getVersion());
    } else {
      read.setAfterVersion(versions.isEmpty() ? 0 : versions.getFirst().getVersion())
          .setWaitMs(workload.drawWaitMillis());
    }
    workload.scheduleStep(
        () -> sendCall(workload.createCall(read).withStreaming(random.nextBoolean())));
  }

  /** Returns a policy that keeps at least what the weakest one does. */
  private PutKeyPolicyRequest.Builder drawPolicy(String prefix) {
    return PutKeyPolicyRequest.newBuilder()
        .setPrefix(prefix)
        .setHistoryCount(weakestPolicy.getHistoryCount() + random.nextInt(3))
        .setRetentionMs(weakestPolicy.getRetentionMs() * random.drawElement(List.of(1, 1, 2)));
  }

  private void sendCall(ClientCall call) {
    call.start(_ -> workload.scheduleStep(this::sendNextCall));
  }
}
