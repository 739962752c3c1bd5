import gc
import subprocess
import sys
import threading
import weakref
from pathlib import Path

import pytest

from wayline._frames import get_thread_frame

# On Python 3.11, the deallocation of a thread-local needs the lock that the frame read holds.
COLLECTING_PROGRAM = """
import gc, sys, threading
sys.path.insert(0, sys.argv[1])
from wayline._frames import get_thread_frame

def read_frame():
    return get_thread_frame(threading.get_ident())

for threshold in range(1, 30):
    gc.collect()
    gc.set_threshold(threshold)
    garbage = [threading.local()]
    garbage.append(garbage)
    del garbage
    read_frame()
"""


def test_frame_read_does_not_deadlock_in_a_garbage_collection():
    source_directory = Path(__file__).parents[1] / "src"
    command = [sys.executable, "-c", COLLECTING_PROGRAM, str(source_directory)]
    assert subprocess.run(command, timeout=60, check=False).returncode == 0


@pytest.mark.parametrize("is_enabled", [False, True])
def test_frame_read_keeps_the_setting_of_the_collector(is_enabled):
    try:
        (gc.enable if is_enabled else gc.disable)()
        assert get_thread_frame(threading.get_ident()) is not None
        assert gc.isenabled() == is_enabled
    finally:
        gc.enable()


def test_frame_read_retains_no_variable_of_another_thread():
    is_started, is_read, references = threading.Event(), threading.Event(), []

    def hold_variable():
        variable = threading.Event()
        references.append(weakref.ref(variable))
        is_started.set()
        is_read.wait()

    thread = threading.Thread(target=hold_variable)
    thread.start()
    is_started.wait()
    try:
        gc.disable()
        get_thread_frame(threading.get_ident())
        is_read.set()
        thread.join()
        assert references[0]() is None
    finally:
        gc.enable()
