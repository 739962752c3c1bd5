"""Marks a process as a handler's work, so that it is found after its parent has ended.

`/proc` shows the environment of a process's last `exec`. A fork that executes nothing gets a named
memory mapping instead, which its own forks inherit and which survives the closing of descriptors.
"""

import contextlib
import ctypes
import itertools
import mmap
import os
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

VARIABLE = "WAYLINE_HANDLER_CALL"

_libc = ctypes.PyDLL(None)  # It keeps the GIL, under which Python changes the environment.


@dataclass(frozen=True)
class MarkedJob:
    """Runs `function` in a pool's process, whose other jobs belong to other calls."""

    marker: str
    function: Callable[..., object]

    def __call__(self, /, *args: object, **kwargs: object) -> object:
        previous_marker = read_environment().get(VARIABLE, "")
        os.environ[VARIABLE] = self.marker
        try:
            return self.function(*args, **kwargs)
        finally:
            os.environ[VARIABLE] = previous_marker


def read_environment() -> dict[str, str]:
    """Returns what a subprocess inherits. `os.environ` lacks the changes by `putenv` and C code."""
    if sys.platform != "linux":
        return dict(os.environ)
    entries = ctypes.POINTER(ctypes.c_char_p).in_dll(_libc, "environ")
    texts = map(os.fsdecode, itertools.takewhile(bool, map(entries.__getitem__, itertools.count())))
    return dict(text.split("=", 1) for text in texts if "=" in text[1:]) if entries else {}


def mark_fork(marker: str | None) -> None:
    """Marks this new fork with `marker`, or else with its inherited one."""
    if not (marker := marker or read_environment().get(VARIABLE)):
        return
    os.environ[VARIABLE] = marker
    if hasattr(_libc, "memfd_create"):
        descriptor = _libc.memfd_create(os.fsencode(f"{VARIABLE}={marker}"), 0)
        _libc.mmap(None, ctypes.c_size_t(1), 0, mmap.MAP_PRIVATE, descriptor, ctypes.c_long(0))
        _libc.close(descriptor)


def has_marker(process_id: int, marker: str) -> bool:
    entry = f"{VARIABLE}={marker}"
    if has_variable(process_id, f"{entry}\0"):
        return True
    with contextlib.suppress(OSError):  # The mappings of other programs can be large.
        if Path(f"/proc/{process_id}/exe").samefile("/proc/self/exe"):
            return f"/memfd:{entry} ".encode() in read_process_file(process_id, "maps")
    return False


def has_variable(process_id: int, prefix: str) -> bool:
    return f"\0{prefix}".encode() in b"\0" + read_process_file(process_id, "environ")


def read_process_file(process_id: int, name: str) -> bytes:
    """Returns no bytes if the process has ended, or the system has no `/proc`."""
    try:
        return Path(f"/proc/{process_id}/{name}").read_bytes()
    except OSError:
        return b""
