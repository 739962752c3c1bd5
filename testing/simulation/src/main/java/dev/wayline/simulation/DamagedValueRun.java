package dev.wayline.simulation;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.AcquireRequest;
import dev.wayline.api.v1.AcquireResponse;
import dev.wayline.api.v1.FailureCode;
import dev.wayline.api.v1.GetStateRequest;
import dev.wayline.api.v1.PutStateRequest;
import dev.wayline.api.v1.Response;
import dev.wayline.core.objectstore.ObjectNames;
import dev.wayline.core.objectstore.RootId;

/**
 * Damages a value that is inline in its root, and verifies that it is reported and can be replaced.
 * The history checker verifies that the key's token and version keep rising.
 */
record DamagedValueRun(VirtualScheduler scheduler, Cluster cluster, Clients clients) {
  private static final String KEY = "damaged";
  private static final int VALUE_BYTES = 100;

  /** Returns false if the value had already left its root, so that nothing was damaged. */
  boolean tryDamageAndReplace() {
    ByteString value = writeValue(acquireKey());
    cluster.killAllServers();
    // The writes that the servers had sent arrive first.
    scheduler.runForMillis(10_000);
    String name = ObjectNames.getRootName(RootId.forKey(cluster.getFormat(), KEY));
    int offset =
        Bytes.indexOf(requireNonNull(cluster.getStore().readObject(name)), value.toByteArray());
    cluster.startAllServers();
    if (offset < 0) {
      return false;
    }
    FaultInjector.expectCorruptionReports(scheduler);
    // One damaged byte would be corrected.
    int index = scheduler.getRandom().nextInt(VALUE_BYTES);
    cluster.getStore().corruptObject(name, offset + index);
    cluster.getStore().corruptObject(name, offset + (index + 1) % VALUE_BYTES);

    AcquireResponse grant = acquireKey();
    // The grant has stored a version with a valid checksum, which must still know of the damage.
    cluster.killAllServers();
    cluster.startAllServers();
    Response damagedRead = readValue();
    verify(
        grant.getState().getError().getCode() == FailureCode.DATA_CORRUPTED
            && damagedRead.getFailure().getCode() == FailureCode.DATA_CORRUPTED,
        "A damaged value was served: %s %s",
        grant,
        damagedRead);
    ByteString replacement = writeValue(grant);
    verify(
        readValue().getGetState().getData().equals(replacement),
        "A damaged value was not replaced");
    return true;
  }

  private AcquireResponse acquireKey() {
    var acquire = AcquireRequest.newBuilder().setKey(KEY).setTtlMs(600_000);
    return clients.createCall(acquire).awaitSuccess().getAcquire();
  }

  private ByteString writeValue(AcquireResponse grant) {
    ByteString value = clients.createPayload(VALUE_BYTES);
    var put = PutStateRequest.newBuilder().setKey(KEY).setToken(grant.getToken());
    clients.createCall(put.setData(value).setRelease(true)).awaitSuccess();
    return value;
  }

  private Response readValue() {
    return clients.createCall(GetStateRequest.newBuilder().setKey(KEY)).awaitResponse();
  }
}
