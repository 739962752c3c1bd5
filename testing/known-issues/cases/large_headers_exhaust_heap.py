"""Incomplete HTTP headers must not crash a server. With --control they are short."""

import contextlib
import resource
import socket
import sys

from harness import BASE_PORT, Deployment, check_promise, wait_until

HEAP_MIB = 128
CONNECTION_COUNT = HEAP_MIB * 1024 // 32
padding = b"x" * (1 if "--control" in sys.argv else 16_000)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with (
    Deployment(servers=[0], heap_mib=HEAP_MIB) as deployment,
    contextlib.ExitStack() as connections,
):
    with contextlib.suppress(OSError):
        for _ in range(CONNECTION_COUNT):
            connection = connections.enter_context(
                socket.create_connection(("127.0.0.1", BASE_PORT), 10)
            )
            connection.sendall(b"GET /%s HTTP/1.1\r\na: %s\r\n" % (padding, padding))
    has_exited = wait_until(lambda: deployment.server_processes[0].poll() is not None, 8)
    check_promise(
        not has_exited, f"expected a running server: {deployment.read_last_line('server-0.log')}"
    )
print("The server is running")
