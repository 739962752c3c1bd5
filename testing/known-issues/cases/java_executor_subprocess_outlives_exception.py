"""After an exception, the subprocess of an executor that the handler has shut down must be killed.

--control ends the handler by its task timeout instead. --no-await omits `awaitTermination`.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import Deployment, check_promise, enqueue_messages, require, wait_until

PROGRAM = """
import dev.wayline.client.*;

void main(String[] arguments) throws Exception {
  List<String> flags = List.of(arguments);
  String script = "while true; do echo $$ >>$OUTPUT_DIRECTORY/rows; sleep 0.1; done";
  Handler handler = task -> {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      executor.submit(() -> new ProcessBuilder("sh", "-c", script).start().waitFor())
          .get(flags.contains("--control") ? 60 : 2, TimeUnit.SECONDS);
      return new Completion();
    } finally {
      executor.shutdownNow();
      if (!flags.contains("--no-await")) {
        executor.awaitTermination(10, TimeUnit.SECONDS);
      }
    }
  };
  WaylineClient client = new WaylineClient(System.getenv("WAYLINE_ENDPOINTS"));
  Worker.newBuilder(client.getQueue("jobs"), handler)
      .setTaskTimeout(Duration.ofSeconds(4))
      .start()
      .awaitTermination();
}
"""


def find_java() -> str:
    script = "source cli/src/main/sh/find-java.sh && find_java_home javac"
    return subprocess.check_output(["bash", "-c", script], text=True).strip() + "/bin/java"


with Deployment(servers=[0]) as deployment:
    enqueue_messages(0, "jobs", [b"rows"], key="report")
    (source_file := deployment.directory / "Program.java").write_text(PROGRAM)
    class_path = f"{Path('.tools/distribution/lib').resolve()}/*"
    command = [find_java(), "-Xmx256m", "-cp", class_path, str(source_file), *sys.argv[1:]]
    deployment.start_process(command, "worker.log")
    require(
        wait_until(lambda: deployment.read_lines("rows"), 180),
        f"The subprocess did not start: {deployment.read_lines('worker.log')}",
    )
    process_id = deployment.read_lines("rows")[0]
    time.sleep(14)
    earlier_count = deployment.read_lines("rows").count(process_id)
    time.sleep(1)
    check_promise(
        deployment.read_lines("rows").count(process_id) == earlier_count,
        "expected the subprocess's end, but it runs 13 s after the exception: "
        + deployment.read_last_line("worker.log"),
    )
print("the subprocess was killed")
