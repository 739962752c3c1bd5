// Prepares the runs of time_runs.py, and times requests. Each input line gets a line of seconds.

import com.google.protobuf.TextFormat;
import dev.wayline.api.v1.*;
import dev.wayline.client.*;

void main(String[] arguments) throws Exception {
  try (WaylineClient client = new WaylineClient(arguments[0])) {
    for (String line; (line = IO.readln()) != null; ) {
      Request request = line.matches("\\d+") ? null : TextFormat.parse(line, Request.class);
      long startNanos = System.nanoTime();
      if (request == null) {
        createGroups(client, Integer.parseInt(line));
      } else {
        client.call(request).getOrThrow();
      }
      IO.println((System.nanoTime() - startNanos) / 1e9);
    }
  }
}

/** Finishes four of every five groups. */
void createGroups(WaylineClient client, int count) throws Exception {
  Semaphore slots = new Semaphore(2000);
  List<Future<?>> results = new ArrayList<>();
  try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
    for (int index = 0; index < count; index++) {
      MessageGroup group = client.getGroup("runs/%06d".formatted(index));
      boolean isFinished = index % 5 != 0;
      slots.acquire();
      results.add(
          threads.submit(
              () -> {
                try {
                  group.create(List.of()).getOrThrow();
                  return isFinished ? group.close().getOrThrow() : null;
                } finally {
                  slots.release();
                }
              }));
    }
  }
  for (Future<?> result : results) {
    result.get();
  }
}
