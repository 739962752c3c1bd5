"""`queue complete` must not store a checkpoint that a link damaged. --control damages nothing."""

import contextlib
import socket
import sys
import threading

from harness import (
    BASE_PORT,
    PROXY_PORT,
    Deployment,
    check_promise,
    dequeue_messages,
    enqueue_messages,
    require,
    send_until_settled,
)

STATE = "row_count=100"
FORWARDED_STATE = STATE if "--control" in sys.argv else "row_count=300"


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data.replace(STATE.encode(), FORWARDED_STATE.encode()))


def accept_connections(listener: socket.socket) -> None:
    while True:
        sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", BASE_PORT))
        for arguments in (sockets, sockets[::-1]):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


with Deployment(servers=[0], heap_mib=384) as deployment:
    proxy = socket.create_server(("127.0.0.1", PROXY_PORT))
    threading.Thread(target=accept_connections, args=[proxy], daemon=True).start()
    enqueue_messages(0, "jobs", [b""], key="job")
    task = dequeue_messages(0, "jobs", wait_ms=30_000, visibility_ms=600_000)[0]
    status, output = deployment.run_command(
        *("queue", "complete", "jobs", "--state", STATE, "--", task["receipt"]),
        WAYLINE_ENDPOINTS=f"127.0.0.1:{PROXY_PORT}",
    )
    require(status in (0, 2), f"`queue complete` exited with {status}: {output}")
    read_status, _, state = send_until_settled(0, "GET", "/v1/state?key=job")
check_promise(
    read_status == 404 or state == STATE.encode(), f"expected {STATE} or no state, got {state!r}"
)
print("no damaged checkpoint was stored")
