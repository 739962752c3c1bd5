package dev.wayline.simulation;

import com.google.common.collect.Lists;
import com.google.protobuf.Message;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.KeyPolicy;
import dev.wayline.api.v1.ListStateVersionsRequest;
import dev.wayline.api.v1.PutKeyPolicyRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.api.v1.StateVersion;
import dev.wayline.checker.KeyExpectations;
import java.util.List;

/** The calls on keys that the directed tests of listings, history and expiry share. */
record ScriptedKeys(ScriptedCluster scripted) {
  Response awaitSuccess(Message.Builder request) {
    return scripted.clients.createCall(request).awaitSuccess();
  }

  void putPolicy(String prefix, int historyCount, long retentionMillis) {
    KeyPolicy policy =
        KeyPolicy.newBuilder().setPrefix(prefix).setRetentionMs(retentionMillis).build();
    scripted.clients.getRecorder().setKeyExpectations(new KeyExpectations(List.of(), policy));
    awaitSuccess(
        PutKeyPolicyRequest.newBuilder()
            .setPrefix(prefix)
            .setHistoryCount(historyCount)
            .setRetentionMs(retentionMillis));
  }

  long acquireKey(String key) {
    var acquire = AcquireRequest.newBuilder().setKey(key).setTtlMs(ScriptedCluster.LONG_TTL_MILLIS);
    return awaitSuccess(acquire).getAcquire().getToken();
  }

  /** Writes a new value under a lease of its own, and returns its version. */
  long writeState(String key, int size) {
    var put = PutStateRequest.newBuilder().setKey(key).setToken(acquireKey(key)).setRelease(true);
    return awaitSuccess(put.setData(scripted.clients.createPayload(size)))
        .getPutState()
        .getVersion();
  }

  boolean hasState(String key) {
    return !listVersions(key).isEmpty();
  }

  List<Long> listVersions(String key) {
    Response response = awaitSuccess(ListStateVersionsRequest.newBuilder().setKey(key));
    return Lists.transform(
        response.getListStateVersions().getVersionsList(), StateVersion::getVersion);
  }

  List<String> listKeys() {
    return KeyOperator.listAllKeys(scripted.clients, "");
  }

  void restartServers() {
    scripted.cluster.killAllServers();
    scripted.cluster.startAllServers();
  }
}
