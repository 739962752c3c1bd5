"""Transfers of state to and from memory and files, verified with SHA-256."""

import binascii
import contextlib
import hashlib
import io
import os
import secrets
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import BinaryIO, TypeVar

from ._caller import FIRST_ATTEMPT_TIMEOUT, MAX_ATTEMPT_TIMEOUT, Caller, Request
from ._cancellation import check_cancellation, exclude_cancellation
from ._errors import DataCorruptedError, InvalidRequestError, NotFoundError
from ._models import State, StateInfo, parse_state_info
from ._protocol import MAX_INLINE_STATE_BYTES, MAX_STATE_BYTES, Json
from ._transport import CHUNK_BYTES, Response

StateSource = bytes | os.PathLike[str]
_T = TypeVar("_T")


class Upload:
    """A value in memory or in a file, which each attempt reads again."""

    def __init__(self, stream: BinaryIO) -> None:
        self._stream = stream
        self.size = stream.seek(0, os.SEEK_END)
        if self.size > MAX_STATE_BYTES:
            message = f"the state has {self.size} bytes, the limit is {MAX_STATE_BYTES}"
            raise InvalidRequestError(message, "TOO_LARGE")

    def compute_sha256(self) -> str:
        digest = hashlib.sha256()
        for chunk in self.read_chunks():
            digest.update(chunk)
        return digest.hexdigest()

    def read_chunks(self) -> Iterator[bytes]:
        self._stream.seek(0)
        for offset in range(0, self.size, CHUNK_BYTES):
            expected_size = min(CHUNK_BYTES, self.size - offset)
            chunk = self._stream.read(expected_size)
            if len(chunk) < expected_size:
                raise OSError(f"{self._stream.name} was truncated during its upload")
            yield chunk


@contextlib.contextmanager
def open_upload(source: StateSource) -> Iterator[Upload]:
    if not isinstance(source, bytes | bytearray | memoryview | os.PathLike):
        raise TypeError(f"state must be bytes or a pathlib.Path, not {type(source).__name__}")
    with (
        Path(source).open("rb") if isinstance(source, os.PathLike) else io.BytesIO(source) as stream
    ):
        yield Upload(stream)


def put_state(
    caller: Caller, upload: Upload, fields: Json, check_abort: Callable[[], None] | None = None
) -> Json:
    is_small = upload.size <= MAX_INLINE_STATE_BYTES
    return caller.call_json(
        Request(
            "PUT",
            "/v1/state",
            {**fields, "sha256": upload.compute_sha256()},
            body=upload,
            is_resumable=True,
            attempt_timeout=FIRST_ATTEMPT_TIMEOUT if is_small else MAX_ATTEMPT_TIMEOUT,
            check_abort=check_abort,
        )
    )


def read_state(
    caller: Caller, key: str, *, is_resumable: bool = False, selection: Json | None = None
) -> State | None:
    """`selection` has the request's further fields, which choose a version."""

    def read_response(response: Response) -> State:
        buffer = io.BytesIO()
        info = _copy_verified(key, response, buffer)
        return State(info.version, info.size, info.sha256, buffer.getvalue())

    return _get_state(caller, key, selection, is_resumable, read_response)


def download_state(
    caller: Caller,
    key: str,
    path: str | os.PathLike[str],
    *,
    is_resumable: bool = False,
    selection: Json | None = None,
) -> StateInfo | None:
    def read_response(response: Response) -> StateInfo:
        with replace_file(path) as file:
            return _copy_verified(key, response, file)

    return _get_state(caller, key, selection, is_resumable, read_response)


def _get_state(
    caller: Caller,
    key: str,
    selection: Json | None,
    is_resumable: bool,
    read_response: Callable[[Response], _T],
) -> _T | None:
    request = Request(
        "GET", "/v1/state", {"key": key, **(selection or {})}, is_resumable=is_resumable
    )
    try:
        return caller.send_request(request, read_response)[0]
    except NotFoundError:
        return None


@contextlib.contextmanager
def replace_file(path: str | os.PathLike[str]) -> Iterator[BinaryIO]:
    """Yields a temporary file that replaces `path` atomically if the block succeeds."""
    destination = Path(path).resolve()
    if destination.exists() and not destination.is_file():
        raise ValueError(f"path {os.fspath(path)!r} exists and is not a regular file")
    temporary_path = destination.with_name(f".wayline-{secrets.token_hex(8)}.tmp")
    try:
        with temporary_path.open("xb") as file:
            with contextlib.suppress(FileNotFoundError):
                shutil.copymode(destination, temporary_path)
            yield file
            file.flush()
            os.fsync(file.fileno())
        with exclude_cancellation():  # After a cancellation, the application owns `path`.
            temporary_path.replace(destination)
    finally:
        temporary_path.unlink(missing_ok=True)


def parse_granted_state(key: str, grant: Json) -> StateInfo | None:
    """Returns the state that came with `grant`: a `State` if its bytes came too."""
    if not (fields := grant.get("state")):
        return None
    info = parse_state_info(fields)
    if fields.get("data") is None:
        return info
    data = binascii.a2b_base64(fields["data"])
    _verify_sha256(key, hashlib.sha256(data).hexdigest(), info.sha256)
    return State(info.version, info.size, info.sha256, data)


def _copy_verified(key: str, response: Response, destination: BinaryIO) -> StateInfo:
    digest = hashlib.sha256()
    for chunk in response.read_chunks():
        check_cancellation()
        digest.update(chunk)
        destination.write(chunk)
    sha256 = digest.hexdigest()
    _verify_sha256(key, sha256, response.headers["Wayline-Sha256"])
    return StateInfo(int(response.headers["Wayline-Version"]), destination.tell(), sha256)


def _verify_sha256(key: str, actual: str, expected: str) -> None:
    if actual != expected:
        message = f"the state of key {key!r} arrived with SHA-256 {actual}, expected {expected}"
        raise DataCorruptedError(message, "DATA_CORRUPTED")
