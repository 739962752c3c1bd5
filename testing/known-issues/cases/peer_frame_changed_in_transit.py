"""Without TLS, a message that changes between two servers with a peer secret must be refused.

A relay stands before each server's peer address. With --control it changes nothing.
"""

import contextlib
import socket
import sys
import threading

from harness import (
    BASE_PORT,
    STORE_URL,
    Deployment,
    check_promise,
    dequeue_messages,
    enqueue_messages,
    get_endpoints,
    is_server_ready,
    require,
    wait_until,
)

BODY = b"original body"
FORWARDED_BODY = BODY if "--control" in sys.argv else b"replaced body"
RELAY_OFFSET = 10


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data.replace(BODY, FORWARDED_BODY))
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def run_relay(listener: socket.socket, server_port: int) -> None:
    while True:
        caller, _ = listener.accept()
        try:
            callee = socket.create_connection(("127.0.0.1", server_port))
        except OSError:
            caller.close()
            continue
        for ends in ((caller, callee), (callee, caller)):
            threading.Thread(target=copy_bytes, args=ends, daemon=True).start()


with Deployment(servers=[]) as deployment:
    secret_file = deployment.directory / "peer-secret"
    secret_file.write_text("0123456789abcdef0123456789abcdef")
    for server in (0, 1):
        listener = socket.create_server(("127.0.0.1", BASE_PORT + RELAY_OFFSET + server))
        threading.Thread(target=run_relay, args=(listener, BASE_PORT + server), daemon=True).start()
        options = {
            "--listen": get_endpoints([server]),
            "--advertise": get_endpoints([RELAY_OFFSET + server]),
            "--store": STORE_URL,
            "--store-endpoint": deployment.store_endpoint,
            "--peer-secret-file": secret_file,
        }
        deployment.start_process(
            ["./wayline", "server", *(f"{name}={value}" for name, value in options.items())],
            WAYLINE_JAVA_OPTS="-Xms128m -Xmx768m -XX:ActiveProcessorCount=2",
        )
    require(
        wait_until(lambda: is_server_ready(0) and is_server_ready(1), 120), "A server is not ready"
    )
    for index in range(40):
        enqueue_messages(index % 2, f"queue-{index}", [BODY])
        for message in dequeue_messages(index % 2, f"queue-{index}", wait_ms=5000):
            check_promise(
                message["body"] == BODY, f"expected {BODY!r}; received {message['body']!r}"
            )
print("No body was changed")
