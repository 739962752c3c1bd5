"""Reads the frame that another thread is running."""

import gc
import os
import sys
import threading
from types import FrameType

# The collector's setting is global, so neither another reader nor a fork may see it changed.
_collector_lock = threading.RLock()
os.register_at_fork(
    before=_collector_lock.acquire,
    after_in_parent=_collector_lock.release,
    after_in_child=_collector_lock.release,
)


def get_thread_frame(thread_id: int) -> FrameType | None:
    """Python 3.11.0 to 3.11.8 deadlock if they collect garbage in `sys._current_frames`."""
    with _collector_lock:
        was_enabled = gc.isenabled()
        gc.disable()
        try:
            # A variable would form a cycle with this frame, and retain every thread's variables.
            return sys._current_frames().get(thread_id)
        finally:
            if was_enabled:
                gc.enable()
