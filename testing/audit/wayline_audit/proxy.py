"""A TCP proxy that can delay either direction without limit, or reset its connections."""

import contextlib
import socket
import threading
from collections.abc import Iterator

HOST = "127.0.0.1"
PARTITION_MODES = ("hold_requests", "hold_replies", "reset")


class Proxy:
    def __init__(self, target_port: int) -> None:
        self._target_port = target_port
        self._listener = socket.create_server((HOST, 0), backlog=1024)
        self.address = f"{HOST}:{self._listener.getsockname()[1]}"
        self._modes: list[str] = []
        self._modes_changed = threading.Condition()
        threading.Thread(target=self._accept_connections, daemon=True).start()

    @contextlib.contextmanager
    def partition_link(self, mode: str) -> Iterator[None]:
        """Held bytes are delivered afterwards, even if their sender has timed out or died."""
        self._modes.append(mode)
        try:
            yield
        finally:
            with self._modes_changed:
                self._modes.remove(mode)
                self._modes_changed.notify_all()

    def _accept_connections(self) -> None:
        while True:
            client, _ = self._listener.accept()
            threading.Thread(target=self._serve_connection, args=[client], daemon=True).start()

    def _serve_connection(self, client: socket.socket) -> None:
        with (
            contextlib.suppress(OSError),
            client,
            socket.create_connection((HOST, self._target_port)) as target,
        ):
            replies = threading.Thread(
                target=self._copy_bytes, args=[target, client, "hold_replies"], daemon=True
            )
            replies.start()
            self._copy_bytes(client, target, "hold_requests")
            replies.join()

    def _copy_bytes(self, source: socket.socket, target: socket.socket, hold_mode: str) -> None:
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 18)) and "reset" not in self._modes:
                with self._modes_changed:
                    self._modes_changed.wait_for(lambda: hold_mode not in self._modes)
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
