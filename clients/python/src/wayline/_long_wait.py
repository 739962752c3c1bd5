"""A wait that consists of several calls, each with a limited `wait_ms`."""

from ._clock import read_clock
from ._errors import OutcomeUnknownError, UnavailableError, WaylineError
from ._protocol import compute_wait_deadline
from ._renewer import logger

_TRANSIENT_ERRORS = (OutcomeUnknownError, UnavailableError)


class LongWait:
    """Outlasts an outage, because the client's `timeout` starts only after `wait`."""

    def __init__(self, wait: float | None) -> None:
        self._wait = wait
        self.deadline = compute_wait_deadline(wait)
        self._unknown_error: OutcomeUnknownError | None = None

    def restart_if_shorter(self, min_wait: float) -> None:
        """Starts again with `min_wait` seconds if the wait was shorter, so at most once."""
        if self._wait is not None and self._wait < min_wait:
            self._wait = min_wait
            self.deadline = compute_wait_deadline(min_wait)

    def has_ended(self) -> bool:
        return read_clock() >= self.deadline

    def record_failure(self, error: WaylineError) -> None:
        """Raises unless another call should follow. What an unknown call was granted expires."""
        if isinstance(error, OutcomeUnknownError):
            if not isinstance(error.__cause__, _TRANSIENT_ERRORS):
                raise error
            self._unknown_error = error
        if self.has_ended() or not isinstance(error, _TRANSIENT_ERRORS):
            raise self._unknown_error or error
        logger.warning("a call failed, and its wait continues: %s", error)

    def check_settled(self) -> None:
        """Raises if an earlier call may have been applied, which a later result does not settle."""
        if self._unknown_error:
            raise self._unknown_error
