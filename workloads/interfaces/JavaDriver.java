import static com.google.common.base.Verify.verify;

import com.google.gson.Gson;
import com.google.protobuf.ByteString;
import dev.wayline.api.v1.NewMessage;
import dev.wayline.client.Completion;
import dev.wayline.client.Lease;
import dev.wayline.client.Outcome;
import dev.wayline.client.ReceivedMessage;
import dev.wayline.client.StateSource;
import dev.wayline.client.WaylineClient;
import dev.wayline.client.WorkQueue;

// Runs the cycles of compare.py through the Java client, and prints each call's seconds as JSON.

static final ByteString BODY = ByteString.copyFromUtf8("x".repeat(200));
static final Duration TTL = Duration.ofSeconds(30);

final Map<String, List<Double>> samples = new LinkedHashMap<>();

void main(String[] arguments) throws Exception {
  Path source = Path.of(arguments[1]);
  Path copy = Path.of(arguments[2]);
  long roundNanos = TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[3]));
  Scanner rounds = new Scanner(System.in);
  try (WaylineClient client = new WaylineClient(arguments[0])) {
    while (rounds.hasNext()) {
      String cycle = rounds.next();
      int size = rounds.nextInt();
      long startNanos = System.nanoTime();
      for (int index = 0; index < 2 || System.nanoTime() - startNanos < roundNanos; index++) {
        String key = UUID.randomUUID().toString();
        WorkQueue queue = client.getQueue(cycle + "-" + index % 12);
        switch (cycle) {
          case "lease" -> runLeaseCycle(client, key);
          case "state" -> runStateCycle(client, key, source, copy);
          case "message" -> runMessageCycle(queue, size);
          case "task" -> runTaskCycle(queue, key);
          default -> throw new IllegalArgumentException("unknown cycle " + cycle);
        }
      }
      IO.println(new Gson().toJson(samples));
      samples.clear();
    }
  }
}

void runLeaseCycle(WaylineClient client, String key) throws Exception {
  Lease lease = measureCall("acquire", () -> client.tryAcquireLease(key, TTL));
  verify(measureCall("get lease", () -> client.getLease(key)).getHeld());
  measureCall("release", lease::release);
}

void runStateCycle(WaylineClient client, String key, Path source, Path copy) throws Exception {
  Files.deleteIfExists(copy);
  Lease lease = client.tryAcquireLease(key, TTL).getOrThrow();
  measureCall("put state", () -> lease.releaseWithState(StateSource.of(source)));
  measureCall("get state", () -> client.downloadState(key, copy));
  verify(Files.mismatch(source, copy) == -1);
}

void runMessageCycle(WorkQueue queue, int count) throws Exception {
  var batch = Collections.nCopies(count, NewMessage.newBuilder().setBody(BODY).build());
  measureCall("enqueue", () -> queue.enqueue(batch));
  var messages = measureCall("dequeue", () -> queue.dequeue(count, TTL, Duration.ZERO));
  measureCall("ack", () -> queue.ack(messages)).forEach(result -> verify(result.getOk()));
  verify(messages.stream().filter(message -> message.getBody().equals(BODY)).count() == count);
}

void runTaskCycle(WorkQueue queue, String key) throws Exception {
  queue.enqueueTask(key, BODY).getOrThrow();
  ReceivedMessage task =
      measureCall("dequeue task", () -> queue.dequeue(1, TTL, Duration.ofSeconds(10))).getFirst();
  Completion completion = new Completion().setState(StateSource.of(BODY));
  for (int index = 0; index < 4; index++) {
    completion.addMessage("follow-ups", BODY);
  }
  measureCall("complete task", () -> task.complete(completion));
  verify(task.getDelivery().getKey().equals(key));
}

<T> T measureCall(String operation, Callable<Outcome<T>> call) throws Exception {
  long startNanos = System.nanoTime();
  T result = call.call().getOrThrow();
  double seconds = (System.nanoTime() - startNanos) / 1e9;
  samples.computeIfAbsent(operation, _ -> new ArrayList<>()).add(seconds);
  return result;
}
