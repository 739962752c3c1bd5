package competitors;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.Compare;
import io.etcd.jetcd.api.DeleteRangeRequest;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.RangeResponse;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.TxnRequest;

/**
 * Lease and checkpoint in two transactions: acquire and read, then guarded write and release. The
 * fencing token is the lock key's create revision.
 */
final class EtcdLease implements Workload {
  private static final int PRELOAD_BATCH = 125;

  private final EtcdClient etcd;
  private final Checkpoints checkpoints = new Checkpoints();
  private final long startRevision;

  EtcdLease(EtcdClient etcd) throws Exception {
    this.etcd = etcd;
    Support.runInParallel(
        Checkpoints.KEYS / PRELOAD_BATCH,
        32,
        batch -> {
          var txn = TxnRequest.newBuilder();
          for (int i = 0; i < PRELOAD_BATCH; i++) {
            txn.addSuccess(putCheckpoint(batch * PRELOAD_BATCH + i, Checkpoints.createInitial()));
          }
          etcd.getKvStub(batch).txn(txn.build());
        });
    startRevision = etcd.readRevision();
  }

  @Override
  public Worker newWorker(int index) {
    var kv = etcd.getKvStub(index);
    long session = etcd.newSession(index);
    return () -> runCycle(kv, session, Checkpoints.drawKey());
  }

  private int runCycle(KVGrpc.KVBlockingStub kv, long session, int key) {
    ByteString lock = ByteString.copyFromUtf8("lock/" + key);
    var acquired =
        kv.txn(
            TxnRequest.newBuilder()
                .addCompare(compareCreateRevision(lock, 0))
                .addSuccess(
                    RequestOp.newBuilder()
                        .setRequestPut(PutRequest.newBuilder().setKey(lock).setLease(session)))
                .addSuccess(RequestOp.newBuilder().setRequestRange(getCheckpoint(key)))
                .build());
    if (!acquired.getSucceeded()) {
      return 0;
    }
    long token = acquired.getHeader().getRevision();
    byte[] next = checkpoints.advance(key, readValue(acquired.getResponses(1).getResponseRange()));
    var written =
        kv.txn(
            TxnRequest.newBuilder()
                .addCompare(compareCreateRevision(lock, token))
                .addSuccess(putCheckpoint(key, next))
                .addSuccess(
                    RequestOp.newBuilder()
                        .setRequestDeleteRange(DeleteRangeRequest.newBuilder().setKey(lock)))
                .build());
    Support.check(written.getSucceeded(), "the holder's write was fenced");
    return 1;
  }

  @Override
  public String verify(long cycles) throws Exception {
    Support.checkEqual(2 * cycles, etcd.readRevision() - startRevision, "revisions");
    Support.checkEqual(0, etcd.countKeysUnder("lock").getCount(), "locks left");
    int sampled =
        checkpoints.readBack(key -> readValue(etcd.getKvStub(key).range(getCheckpoint(key))));
    return "%d cycles, 2 revisions each, no locks left, %d checkpoints read back"
        .formatted(cycles, sampled);
  }

  private static Compare.Builder compareCreateRevision(ByteString key, long revision) {
    return Compare.newBuilder()
        .setKey(key)
        .setTarget(Compare.CompareTarget.CREATE)
        .setResult(Compare.CompareResult.EQUAL)
        .setCreateRevision(revision);
  }

  private static RangeRequest getCheckpoint(int key) {
    return RangeRequest.newBuilder().setKey(formatCheckpointKey(key)).build();
  }

  private static RequestOp.Builder putCheckpoint(int key, byte[] value) {
    return RequestOp.newBuilder()
        .setRequestPut(
            PutRequest.newBuilder()
                .setKey(formatCheckpointKey(key))
                .setValue(ByteString.copyFrom(value)));
  }

  private static ByteString formatCheckpointKey(int key) {
    return ByteString.copyFromUtf8("checkpoint/" + key);
  }

  private static byte[] readValue(RangeResponse response) {
    return response.getKvs(0).getValue().toByteArray();
  }
}
