"""Keeps a handler's forks from inheriting the SIGTERM handler with which its worker stops.

That one does not exit, so `Pool.terminate` would wait for the fork without limit.
"""

import signal
import threading


class _ForkState(threading.local):
    is_sigterm_blocked = False


_worker_handlers: list[object] = []
_handler_process_handlers: list[object] = []
_fork_state = _ForkState()


def record_sigterm_handler(*, applies_to_all_forks: bool = False) -> None:
    """Call it when a worker or a handler's process starts."""
    handlers = _handler_process_handlers if applies_to_all_forks else _worker_handlers
    handlers[:] = filter(callable, [signal.getsignal(signal.SIGTERM)])


def prepare_fork(*, is_handler_fork: bool) -> None:
    """Python discards a signal that a fork gets before its hooks have run, so this blocks it."""
    handlers = _handler_process_handlers + (_worker_handlers if is_handler_fork else [])
    if handlers and signal.getsignal(signal.SIGTERM) in handlers:
        previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        _fork_state.is_sigterm_blocked = signal.SIGTERM not in previous_mask


def finish_fork(*, is_child: bool) -> None:
    if _fork_state.is_sigterm_blocked:
        _fork_state.is_sigterm_blocked = False
        if is_child:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
