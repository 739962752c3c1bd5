package competitors;

import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The whole cycle in two commits (see schema.sql), with batching consumers in the background. */
final class PostgresCycle implements Workload {
  private static final int TASKS = 30_000;
  private static final int TASK_SHARDS = 256;
  private static final int CONSUMERS = 8; // One per message shard.
  private static final int CONSUMER_BATCH = 500;
  private static final int PLAIN_MESSAGES = MESSAGES_PER_CYCLE - 1;
  private static final int MAX_BACKLOG = 10_000;

  private final String url;
  private final Checkpoints checkpoints = new Checkpoints();
  private final AtomicLong enqueued = new AtomicLong();
  private final Set<Long> unacked = ConcurrentHashMap.newKeySet();
  // Backpressure, so that workers cannot outrun the consumers.
  private final Semaphore backlog = new Semaphore(MAX_BACKLOG);

  PostgresCycle(int port) throws Exception {
    url = "jdbc:postgresql://%s:%d/postgres?user=peers".formatted(HOST, port);
    try (var db = Support.retryUntilSuccess(this::connect);
        var sql = db.createStatement();
        var schema = getClass().getResourceAsStream("/schema.sql")) {
      sql.execute(new String(schema.readAllBytes(), StandardCharsets.UTF_8));
      String jobs = " FROM generate_series(0, " + (Checkpoints.KEYS - 1) + ") i";
      sql.execute("INSERT INTO leases (job) SELECT i" + jobs);
      preload(db, "INSERT INTO checkpoints SELECT i, ?" + jobs, Checkpoints.createInitial());
      preload(
          db,
          """
          INSERT INTO tasks (shard, job, body)
          SELECT mod(i, %d), floor(random() * %d), ? FROM generate_series(1, %d) i
          """
              .formatted(TASK_SHARDS, Checkpoints.KEYS, TASKS),
          Support.createPayload(MESSAGE_BYTES, 0));
      sql.execute("VACUUM ANALYZE");
      sql.execute("CHECKPOINT");
    }
    for (int i = 0; i < CONSUMERS; i++) {
      int shard = i;
      Thread.startVirtualThread(() -> consume(shard));
    }
  }

  @Override
  public Worker newWorker(int index) throws SQLException {
    Connection db = connect();
    var start = db.prepareStatement("SELECT * FROM start_job(?)");
    var finish = db.prepareStatement("SELECT finish_job(?, ?, ?, ?, ?, ?, ?, ?, ?)");
    return new Worker() {
      @Override
      public boolean runCycle() throws Exception {
        return runJob(start, finish);
      }

      @Override
      public void close() throws SQLException {
        db.close();
      }
    };
  }

  private boolean runJob(PreparedStatement start, PreparedStatement finish) throws Exception {
    var random = ThreadLocalRandom.current();
    int shard = random.nextInt(TASK_SHARDS);
    start.setInt(1, shard);
    try (var row = start.executeQuery()) {
      if (!row.next()) {
        return false;
      }
      int job = row.getInt("r_job");
      finish.setInt(1, shard);
      finish.setLong(2, row.getLong("r_task"));
      finish.setInt(3, job);
      finish.setLong(4, row.getLong("r_token"));
      finish.setBytes(5, checkpoints.advance(job, row.getBytes("r_checkpoint")));
    }
    finish.setInt(6, Checkpoints.drawKey());
    finish.setBytes(7, Support.createPayload(MESSAGE_BYTES, 0));
    finish.setInt(8, random.nextInt(CONSUMERS));
    finish.setObject(9, newMessages());
    finish.execute();
    return true;
  }

  private byte[][] newMessages() throws InterruptedException {
    backlog.acquire(PLAIN_MESSAGES);
    byte[][] bodies = new byte[PLAIN_MESSAGES][];
    for (int i = 0; i < bodies.length; i++) {
      long number = enqueued.incrementAndGet();
      unacked.add(number);
      bodies[i] = Support.createPayload(MESSAGE_BYTES, number);
    }
    return bodies;
  }

  /** Dequeues a batch in one commit and acks it in another, until the driver exits. */
  private void consume(int shard) {
    try (var db = connect();
        var ack =
            db.prepareStatement(
                "DELETE FROM messages WHERE shard = " + shard + " AND id = ANY (?)");
        var dequeue =
            db.prepareStatement(
                """
            UPDATE messages SET visible_at = now() + interval '30 s' WHERE ctid = ANY (ARRAY(
              SELECT ctid FROM messages WHERE shard = %d AND visible_at <= now()
              ORDER BY id LIMIT %d FOR UPDATE SKIP LOCKED))
            RETURNING id, body"""
                    .formatted(shard, CONSUMER_BATCH))) {
      while (true) {
        var ids = new ArrayList<Long>();
        var numbers = new ArrayList<Long>();
        try (var rows = dequeue.executeQuery()) {
          while (rows.next()) {
            ids.add(rows.getLong("id"));
            numbers.add(Support.readNumber(rows.getBytes("body")));
          }
        }
        ack.setObject(1, ids.stream().mapToLong(Long::longValue).toArray());
        Support.checkEqual(ids.size(), ack.executeUpdate(), "messages acked");
        numbers.forEach(n -> Support.check(unacked.remove(n), "duplicate delivery"));
        backlog.release(ids.size());
        if (ids.size() < CONSUMER_BATCH / 5) {
          Thread.sleep(10); // Let a batch build up.
        }
      }
    } catch (SQLException | InterruptedException e) {
      Main.abort(e);
    }
  }

  @Override
  public String verify(long cycles) throws Exception {
    Support.retryUntilSuccess(
        () -> {
          Support.checkEqual(0, unacked.size(), "unacked messages");
          return null;
        });
    checkQueryResult(0, "SELECT count(*) FROM messages");
    Support.checkEqual(PLAIN_MESSAGES * cycles, enqueued.get(), "messages enqueued");
    checkQueryResult(TASKS, "SELECT count(*) FROM tasks");
    checkQueryResult(0, "SELECT count(*) FROM tasks WHERE visible_at > '-infinity'");
    checkQueryResult(cycles, "SELECT sum(token) FROM leases");
    checkQueryResult(0, "SELECT count(*) FROM leases WHERE expires_at > '-infinity'");
    checkQueryResult(cycles, "SELECT sum(substr(data, 1, 8)::bigint) FROM checkpoints");
    return "%d cycles = sum of tokens = sum of checkpoint counters; %d messages acked once each"
        .formatted(cycles, enqueued.get());
  }

  private void checkQueryResult(long expected, String query) throws SQLException {
    try (var db = connect();
        var row = db.createStatement().executeQuery(query)) {
      row.next();
      Support.checkEqual(expected, row.getLong(1), query);
    }
  }

  private static void preload(Connection db, String insert, byte[] value) throws SQLException {
    try (var statement = db.prepareStatement(insert)) {
      statement.setBytes(1, value);
      statement.execute();
    }
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(url);
  }
}
