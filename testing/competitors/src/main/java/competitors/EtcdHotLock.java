package competitors;

import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.lock.LockGrpc;
import io.etcd.jetcd.api.lock.LockRequest;
import io.etcd.jetcd.api.lock.UnlockRequest;
import java.util.concurrent.atomic.AtomicLong;

/** All workers queue on one lock of etcd's Lock service and release it at once. */
final class EtcdHotLock implements Workload {
  private static final String NAME = "hot";

  private final EtcdClient etcd;
  private final AtomicLong lastGrant = new AtomicLong();
  private final long startRevision;

  EtcdHotLock(EtcdClient etcd) {
    this.etcd = etcd;
    startRevision = etcd.readRevision();
  }

  @Override
  public Worker newWorker(int index) {
    var locks = LockGrpc.newBlockingStub(etcd.getChannel(index));
    var request =
        LockRequest.newBuilder()
            .setName(ByteString.copyFromUtf8(NAME))
            .setLease(etcd.newSession(index))
            .build();
    return () -> {
      var grant = locks.lock(request);
      long revision = grant.getHeader().getRevision();
      Support.check(lastGrant.getAndSet(revision) < revision, "grants out of order");
      locks.unlock(UnlockRequest.newBuilder().setKey(grant.getKey()).build());
      return 1;
    };
  }

  @Override
  public String verify(long cycles) {
    Support.checkEqual(2 * cycles, etcd.readRevision() - startRevision, "revisions");
    Support.checkEqual(0, etcd.countKeysUnder(NAME).getCount(), "waiters left");
    return "%d handoffs in revision order, 2 revisions each, no waiters left".formatted(cycles);
  }
}
