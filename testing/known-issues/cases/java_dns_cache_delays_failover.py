"""A Java program must reach its server soon after the endpoint's name got another address.

The JVM's hosts file stands in for DNS. Unlike DNS it is case-sensitive, so it has every spelling of
the name. The CLI, which shortens the JVM's cache, must succeed.
--control shortens it for the program too.
"""

import itertools
import socket
import subprocess
import sys
from pathlib import Path

from harness import BASE_PORT, Deployment, require

ENDPOINT, OLD_ADDRESS = f"wayline.test:{BASE_PORT}", "127.0.0.2"
SPELLINGS = " ".join(
    map("".join, itertools.product(*({letter, letter.upper()} for letter in "wayline.test")))
)
# Below the JVM's default cache of 30 s.
TIMEOUT_SECONDS = 25
PROGRAM = f"""
import dev.wayline.client.ClientOptions;
import dev.wayline.client.WaylineClient;

void main() throws Exception {{
  var options = ClientOptions.newBuilder("{ENDPOINT}")
      .setCallTimeout(Duration.ofSeconds({TIMEOUT_SECONDS}));
  try (var client = new WaylineClient(options.build())) {{
    client.getLease("job").getOrThrow();
  }}
}}
"""


def run_across_address_change(deployment: Deployment, command: list[str], flags: str = "") -> int:
    """Returns the exit status of `command`, whose first connection goes to the old address."""
    hosts_file = deployment.directory / "hosts"
    hosts_file.write_text(f"{OLD_ADDRESS} {SPELLINGS}\n")
    with socket.create_server((OLD_ADDRESS, BASE_PORT)) as old_server:
        old_server.settimeout(120)
        options = f"-Djdk.net.hosts.file={hosts_file} {flags}"
        # The CLI reads only WAYLINE_JAVA_OPTS, and a plain JVM only JAVA_TOOL_OPTIONS.
        process = deployment.start_process(
            command, "client.log", JAVA_TOOL_OPTIONS=options, WAYLINE_JAVA_OPTS=options
        )
        old_server.accept()[0].close()
    hosts_file.write_text(f"127.0.0.1 {SPELLINGS}\n")
    return process.wait(120)


def find_java() -> str:
    script = "source cli/src/main/sh/find-java.sh && find_java_home javac"
    return subprocess.check_output(["bash", "-c", script], text=True).strip() + "/bin/java"


with Deployment(servers=[0], heap_mib=384) as deployment:
    arguments = ["--endpoints", ENDPOINT, "--timeout", f"{TIMEOUT_SECONDS}s"]
    command = ["./wayline", "lease", "get", "job", *arguments]
    status = run_across_address_change(deployment, command)
    require(status == 0, f"the CLI exited with {status}: {deployment.read_last_line('client.log')}")

    source_file = deployment.directory / "Program.java"
    source_file.write_text(PROGRAM)
    class_path = f"{Path('.tools/distribution/lib').resolve()}/*"
    status = run_across_address_change(
        deployment,
        [find_java(), "-cp", class_path, str(source_file)],
        "-Dsun.net.inetaddr.ttl=1" if "--control" in sys.argv else "",
    )
    output = "\n".join(deployment.read_lines("client.log"))
    require(status == 0 or "UNAVAILABLE" in output, f"the program failed otherwise: {output}")
require(status == 0, f"expected the program to reach the new address, got status {status}")
print("both reached the new address")
