"""When a failed task is attempted again."""

from dataclasses import dataclass

from ._clock import jitter
from ._protocol import MAX_DELAY

_MAX_DOUBLING_COUNT = 64


class PermanentError(Exception):
    """A handler raises it if no retry can succeed. Its task becomes a dead letter at once."""


@dataclass(frozen=True, kw_only=True)
class RetryPolicy:
    """The delay doubles with each failure, up to `max_delay`, and is reduced by up to half."""

    max_attempts: int | None = None
    """A failure of this attempt makes a dead letter. The queue's own limit applies too."""
    initial_delay: float = 1
    max_delay: float = 300
    permanent_errors: tuple[type[BaseException], ...] = ()
    """Exceptions that count as a `PermanentError`."""

    def __post_init__(self) -> None:
        if self.max_attempts is not None and self.max_attempts < 1:
            raise ValueError(f"max_attempts must be at least 1, not {self.max_attempts}")
        if not 0 <= self.initial_delay <= self.max_delay <= MAX_DELAY:
            raise ValueError(
                f"expected 0 <= initial_delay <= max_delay <= {MAX_DELAY} s, not"
                f" {self.initial_delay} and {self.max_delay}"
            )
        if not isinstance(self.permanent_errors, tuple) or not all(
            isinstance(member, type) and issubclass(member, BaseException)
            for member in self.permanent_errors
        ):
            raise TypeError(
                f"permanent_errors must be a tuple of exception types, not {self.permanent_errors}"
            )

    def _draw_delay(self, earlier_failure_count: int) -> float:
        doubling_count = min(earlier_failure_count, _MAX_DOUBLING_COUNT)
        delay = min(self.initial_delay * 2**doubling_count, self.max_delay)
        return jitter.uniform(delay / 2, delay)

    def _is_final(self, error: BaseException | None, earlier_failure_count: int) -> bool:
        is_last = self.max_attempts is not None and earlier_failure_count + 1 >= self.max_attempts
        return is_last or isinstance(error, (PermanentError, *self.permanent_errors))


DEFAULT_RETRY = RetryPolicy()
