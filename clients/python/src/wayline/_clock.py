"""The clock of every deadline in this package, and the jitter of every delay."""

import random
import time

# Workers that all call random.seed(0), or that fork, must not retry in step.
jitter = random.SystemRandom()

# time.monotonic stops while the machine is suspended, but a lease keeps expiring on the servers.
# Linux counts that time in CLOCK_BOOTTIME, and macOS in CLOCK_MONOTONIC.
_CLOCK_ID: int = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def read_clock() -> float:
    """Returns monotonic seconds that include the time for which the machine was suspended."""
    return time.clock_gettime(_CLOCK_ID)
