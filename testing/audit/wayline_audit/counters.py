"""Samples the servers' counters, to show which paths a load has reached."""

import contextlib
import http.client
import re
import threading
from collections import Counter

from .client import Credentials

COUNTER_PATTERN = re.compile(
    r"^wayline_(moved_messages|spread_runs|prefetched_leases|same_root_tasks|cas_conflicts"
    r"|expired_keys|log_entries|log_fences)_total (\S+)$",
    re.MULTILINE,
)


def read_counters(address: str, credentials: Credentials) -> dict[str, int]:
    """Returns no counters if the server does not answer."""
    try:
        with contextlib.closing(credentials.create_connection(address, timeout=0.5)) as connection:
            connection.request("GET", "/metrics", headers=credentials.get_headers())
            text = connection.getresponse().read().decode()
    except (OSError, http.client.HTTPException):
        return {}
    return {name: int(float(value)) for name, value in COUNTER_PATTERN.findall(text)}


def sum_counters(
    addresses: list[str], credentials: Credentials, stop: threading.Event
) -> Counter[str]:
    """The sums are lower bounds: a restart loses what was counted after the last sample."""
    totals: Counter[str] = Counter()
    samples: Counter[tuple[str, str]] = Counter()
    while not stop.wait(1):
        for address in addresses:
            for name, value in read_counters(address, credentials).items():
                previous = samples[address, name]
                totals[name] += value - previous if value >= previous else value
                samples[address, name] = value
    return totals
