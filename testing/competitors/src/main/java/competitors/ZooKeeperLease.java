package competitors;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.ZooKeeper;

/**
 * Lease and checkpoint in two round trips: an ephemeral create with the read pipelined behind it,
 * then a multi that writes and releases. A multi cannot compare the token (the lock's czxid), so
 * the guard is the holder's session plus the checkpoint version read under the lock.
 */
final class ZooKeeperLease implements Workload {
  private static final int SESSIONS = 12;
  private static final int SESSION_TIMEOUT_MILLIS = 40_000;
  private static final int KEYS_PER_PARENT = 500;
  private static final byte[] EMPTY = {};

  private final List<ZooKeeper> sessions = new ArrayList<>();
  private final Checkpoints checkpoints = new Checkpoints();

  private record Versioned(byte[] data, int version) {}

  ZooKeeperLease(List<Integer> ports) throws Exception {
    for (int i = 0; i < SESSIONS; i++) {
      String server = HOST + ":" + ports.get(i % ports.size());
      sessions.add(new ZooKeeper(server, SESSION_TIMEOUT_MILLIS, _ -> {}));
    }
    for (ZooKeeper zk : sessions) {
      Support.retryUntilSuccess(() -> zk.exists("/", false));
    }
    getSession(0).multi(List.of(create("/locks", EMPTY)));
    Support.runInParallel(
        Checkpoints.KEYS / KEYS_PER_PARENT,
        SESSIONS,
        parent -> {
          var ops = new ArrayList<>(List.of(create("/" + parent, EMPTY)));
          for (int i = 0; i < KEYS_PER_PARENT; i++) {
            ops.add(
                create(
                    formatCheckpointPath(parent * KEYS_PER_PARENT + i),
                    Checkpoints.createInitial()));
          }
          getSession(parent).multi(ops);
        });
  }

  @Override
  public Worker newWorker(int index) {
    return () -> runCycle(getSession(index), Checkpoints.drawKey());
  }

  private int runCycle(ZooKeeper zk, int key) throws Exception {
    String lock = "/locks/" + key;
    String path = formatCheckpointPath(key);
    var created = new CompletableFuture<Code>();
    var read = new CompletableFuture<Versioned>();
    zk.create(
        lock,
        EMPTY,
        Ids.OPEN_ACL_UNSAFE,
        CreateMode.EPHEMERAL,
        (code, _, _, _, _) -> created.complete(Code.get(code)),
        null);
    zk.getData(
        path,
        false,
        (code, _, _, data, stat) -> {
          if (Code.get(code) == Code.OK) {
            read.complete(new Versioned(data, stat.getVersion()));
          } else {
            read.completeExceptionally(KeeperException.create(Code.get(code), path));
          }
        },
        null);
    Versioned current = read.get();
    if (created.get() == Code.NODEEXISTS) {
      return 0;
    }
    if (created.get() != Code.OK) {
      throw KeeperException.create(created.get(), lock);
    }
    byte[] next = checkpoints.advance(key, current.data());
    zk.multi(List.of(Op.setData(path, next, current.version()), Op.delete(lock, -1)));
    return 1;
  }

  @Override
  public String verify(long cycles) throws Exception {
    ZooKeeper zk = getSession(0);
    zk.sync("/");
    var locks = zk.exists("/locks", false);
    Support.checkEqual(2 * cycles, locks.getCversion(), "lock creates and deletes");
    Support.checkEqual(0, locks.getNumChildren(), "locks left");
    int sampled = checkpoints.readBack(key -> zk.getData(formatCheckpointPath(key), false, null));
    return "%d cycles, 1 lock created and deleted each, %d checkpoints read back"
        .formatted(cycles, sampled);
  }

  private ZooKeeper getSession(int index) {
    return sessions.get(index % SESSIONS);
  }

  private static Op create(String path, byte[] data) {
    return Op.create(path, data, Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
  }

  private static String formatCheckpointPath(int key) {
    return "/" + key / KEYS_PER_PARENT + "/" + key;
  }
}
