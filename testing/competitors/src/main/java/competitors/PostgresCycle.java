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

/**
 * Two commits for each cycle or batch of cycles (see schema.sql), with batching consumers in the
 * background.
 */
final class PostgresCycle implements Workload {
  private static final int TASKS = 30_000;
  private static final int TASK_SHARDS = 256;
  private static final int CONSUMERS = 8; // One per message shard.
  private static final int CONSUMER_BATCH = 500;
  private static final int PLAIN_MESSAGES = MESSAGES_PER_CYCLE - 1;
  private static final int MAX_BACKLOG = 10_000;
  private static final int MAX_BATCHED_BACKLOG = 100_000;

  private final String url;
  private final int batchSize;
  private final Checkpoints checkpoints = new Checkpoints();
  private final AtomicLong enqueued = new AtomicLong();
  private final Set<Long> unacked = ConcurrentHashMap.newKeySet();
  // Backpressure, so that workers cannot outrun the consumers.
  private final Semaphore backlog;

  /** A task that holds its job's lease, with the checkpoint that it will write. */
  private record Claim(long task, int job, long token, byte[] checkpoint) {}

  PostgresCycle(int port, int batchSize) throws Exception {
    Support.check(batchSize >= 1 && batchSize <= 100, "the batch size must be from 1 to 100");
    this.batchSize = batchSize;
    backlog = new Semaphore(batchSize == 1 ? MAX_BACKLOG : MAX_BATCHED_BACKLOG);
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
    boolean isBatched = batchSize > 1;
    var start =
        db.prepareStatement(
            "SELECT * FROM " + (isBatched ? "start_jobs(?, " + batchSize + ")" : "start_job(?)"));
    var finish =
        db.prepareStatement(
            "SELECT " + (isBatched ? "finish_jobs" : "finish_job") + "(?, ?, ?, ?, ?, ?, ?, ?, ?)");
    return new Worker() {
      @Override
      public int runCycles() throws Exception {
        return runJobs(start, finish);
      }

      @Override
      public void close() throws SQLException {
        db.close();
      }
    };
  }

  private int runJobs(PreparedStatement start, PreparedStatement finish) throws Exception {
    var random = ThreadLocalRandom.current();
    int shard = random.nextInt(TASK_SHARDS);
    start.setInt(1, shard);
    var claims = new ArrayList<Claim>();
    try (var row = start.executeQuery()) {
      while (row.next()) {
        int job = row.getInt("r_job");
        byte[] checkpoint = checkpoints.advance(job, row.getBytes("r_checkpoint"));
        claims.add(new Claim(row.getLong("r_task"), job, row.getLong("r_token"), checkpoint));
      }
    }
    if (claims.isEmpty()) {
      return 0;
    }
    finish.setInt(1, shard);
    bindValues(finish, 2, claims.stream().map(Claim::task).toArray(Long[]::new));
    bindValues(finish, 3, claims.stream().map(Claim::job).toArray(Integer[]::new));
    bindValues(finish, 4, claims.stream().map(Claim::token).toArray(Long[]::new));
    bindValues(finish, 5, claims.stream().map(Claim::checkpoint).toArray(byte[][]::new));
    bindValues(finish, 6, claims.stream().map(_ -> Checkpoints.drawKey()).toArray(Integer[]::new));
    var bodies = claims.stream().map(_ -> Support.createPayload(MESSAGE_BYTES, 0));
    bindValues(finish, 7, bodies.toArray(byte[][]::new));
    finish.setInt(8, random.nextInt(CONSUMERS));
    finish.setObject(9, createMessages(PLAIN_MESSAGES * claims.size()));
    finish.execute();
    return claims.size();
  }

  /** Binds an array for {@code finish_jobs}, or its only element for {@code finish_job}. */
  private void bindValues(PreparedStatement finish, int index, Object[] values)
      throws SQLException {
    finish.setObject(index, batchSize == 1 ? values[0] : values);
  }

  private byte[][] createMessages(int count) throws InterruptedException {
    backlog.acquire(count);
    byte[][] bodies = new byte[count][];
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
