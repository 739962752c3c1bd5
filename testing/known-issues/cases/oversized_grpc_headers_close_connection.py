"""gRPC headers of 200 KiB must fail only their call. With --control they have 20 KiB."""

import socket
import sys

from harness import BASE_PORT, Deployment, check_promise

HEADERS, SETTINGS, PING, GOAWAY, CONTINUATION = 1, 4, 6, 7, 9
END_STREAM, ACK, END_HEADERS = 1, 1, 4


def encode_frame(kind: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    header = len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream_id.to_bytes(4, "big")
    return header + payload


def encode_header(name: bytes, value: bytes) -> bytes:
    """Returns an HPACK literal. `name` and `value` have fewer than 127 bytes."""
    return bytes([0, len(name)]) + name + bytes([len(value)]) + value


def is_ping_answered(connection: socket.socket) -> bool:
    with connection.makefile("rb") as reader:
        while header := reader.read(9):
            reader.read(int.from_bytes(header[:3], "big"))
            if header[3] in (PING, GOAWAY):
                return header[3] == PING and header[4] == ACK
    return False


call_headers = {
    b":method": b"POST",
    b":scheme": b"http",
    b":path": b"/grpc.health.v1.Health/Check",
    b"content-type": b"application/grpc",
}
frames = [
    b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
    encode_frame(SETTINGS, 0, 0, b""),
    encode_frame(
        HEADERS, END_STREAM, 1, b"".join(map(encode_header, call_headers, call_headers.values()))
    ),
    *[encode_frame(CONTINUATION, 0, 1, encode_header(b"x-padding", b"x" * 116) * 80)]
    * (2 if "--control" in sys.argv else 20),
    encode_frame(CONTINUATION, END_HEADERS, 1, b""),
    encode_frame(PING, 0, 0, bytes(8)),
]
with Deployment(servers=[0]), socket.create_connection(("127.0.0.1", BASE_PORT), 120) as connection:
    try:
        connection.sendall(b"".join(frames))
        is_open = is_ping_answered(connection)
    except ConnectionError:
        is_open = False
check_promise(is_open, "expected the connection to stay open; the server closed it")
print("The connection stayed open")
