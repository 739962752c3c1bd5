"""Lets `Process.terminate` end a fork that has inherited the SIGTERM handler of its worker.

That handler does not exit, so `Pool.terminate` would wait for the fork without limit. The fork
keeps it, because a service manager signals every process, and the handler's work must then finish.
"""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Callable
from multiprocessing.popen_fork import Popen

from ._background import ThreadStartError, start_thread

# A process without a handler for it ignores it.
_TERMINATION_SIGNAL = signal.SIGURG
_RESEND_DELAYS = [0.05 * 2**exponent for exponent in range(11)]  # About 100 s in total.


class _ForkState(threading.local):
    is_signal_blocked = False


_worker_handlers: list[object] = []
_handler_process_handlers: list[object] = []
_fork_state = _ForkState()


def record_sigterm_handler(*, applies_to_all_forks: bool = False) -> None:
    """Call it when a worker or a handler's process starts."""
    handlers = _handler_process_handlers if applies_to_all_forks else _worker_handlers
    handlers[:] = filter(callable, [signal.getsignal(signal.SIGTERM)])


def prepare_fork(*, is_handler_fork: bool) -> bool:
    """Returns whether only `terminate_fork` can terminate the fork."""
    handlers = _handler_process_handlers + (_worker_handlers if is_handler_fork else [])
    if signal.getsignal(signal.SIGTERM) not in handlers:
        return False
    # Python discards a signal that a fork gets before its hooks have run.
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [_TERMINATION_SIGNAL])
    _fork_state.is_signal_blocked = _TERMINATION_SIGNAL not in previous_mask
    return True


def finish_fork(*, is_child: bool) -> None:
    if _fork_state.is_signal_blocked:
        _fork_state.is_signal_blocked = False
        if is_child:
            signal.set_wakeup_fd(-1)  # The parent's event loop would get this process's signals.
            if signal.getsignal(_TERMINATION_SIGNAL) == signal.SIG_DFL:
                signal.signal(_TERMINATION_SIGNAL, _exit_on_termination)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [_TERMINATION_SIGNAL])


def terminate_fork(original: Callable[[Popen], None], popen: Popen) -> None:
    """Wraps the `terminate` of `Popen`, whose subclasses implement the other start methods."""
    if popen.method == "fork":
        popen._send_signal(_TERMINATION_SIGNAL)  # type: ignore[attr-defined]
        with contextlib.suppress(ThreadStartError):
            start_thread(lambda: _resend_termination_signal(popen))
    original(popen)


def _resend_termination_signal(popen: Popen) -> None:
    """A signal that arrives just before a blocking call runs its handler only after that call."""
    for delay in _RESEND_DELAYS:
        time.sleep(delay)
        if popen.returncode is not None:  # `poll` could take the exit code from a `join`.
            return
        popen._send_signal(_TERMINATION_SIGNAL)  # type: ignore[attr-defined]


def _exit_on_termination(*_: object) -> None:
    """A SIGTERM handler that the fork has installed itself still decides."""
    if signal.getsignal(signal.SIGTERM) in _handler_process_handlers + _worker_handlers:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        os.kill(os.getpid(), signal.SIGTERM)
