"""Exclusion and fencing."""

import itertools
import math
from collections.abc import Iterator

from ..history import group_by
from .model import DRIFT_FACTOR, Model, RunningMaximum, Violation, is_release

# The documented 30 s, less time for the second call to reach the key's owner.
WAITER_POSITION_SECONDS = 25
MIN_OUTAGE_SECONDS = 1.5
OUTAGE_GRACE_SECONDS = 3 * DRIFT_FACTOR


def check_exclusion(model: Model) -> Iterator[Violation]:
    for leases in model.leases_by_key.values():
        ordered = sorted(leases, key=lambda lease: lease.token)
        longest = itertools.accumulate(
            ordered, lambda *pair: max(pair, key=lambda lease: lease.valid_until)
        )
        for older, newer in zip(longest, ordered[1:], strict=False):
            if newer.received_at < older.valid_until:
                yield Violation(
                    f"token {newer.token} was granted while token {older.token} was valid",
                    [older.call, *older.uses, newer.call],
                )


def index_tokens(model: Model, key: str) -> RunningMaximum:
    leases = model.leases_by_key.get(key, [])
    return RunningMaximum((lease.received_at, lease.token, lease.call) for lease in leases)


def check_token_order(model: Model) -> Iterator[Violation]:
    for key, leases in model.leases_by_key.items():
        tokens = index_tokens(model, key)
        for lease in leases:
            newest, evidence = tokens.get_before(lease.call.start)
            if lease.token < newest:
                yield Violation(f"token {lease.token} follows {newest}", [*evidence, lease.call])
        for token, group in group_by(leases, lambda lease: lease.token).items():
            if len(group) > 1:
                yield Violation(f"token {token} was granted twice", [each.call for each in group])


def check_fencing(model: Model) -> Iterator[Violation]:
    for key, leases in model.leases_by_key.items():
        tokens = index_tokens(model, key)
        for lease in leases:
            for use in lease.uses:
                newest, evidence = tokens.get_before(use.start)
                if use.is_applied and lease.token < newest:
                    yield Violation(
                        f"token {lease.token} was accepted after {newest} was granted",
                        [lease.call, *evidence, use],
                    )


def check_ended_grants(model: Model) -> Iterator[Violation]:
    for grant in model.grants:
        applied = [use for use in grant.uses if use.is_applied]
        for first, second in itertools.permutations(applied, 2):
            is_revoked = first.operation == "revoke" and second.operation != "revoke"
            if first.end < second.start and (is_release(first) or is_revoked):
                yield Violation(
                    f"{second.operation} was accepted after {first.operation}",
                    [grant.call, first, second],
                )


def check_validity(model: Model) -> Iterator[Violation]:
    for grant in model.grants:
        valid_until = min(grant.deadline, grant.ended_at)
        for use in grant.uses:
            if use.result.code == "FENCED" and use.end < valid_until:
                yield Violation(
                    f"{use.operation} was fenced {valid_until - use.end:.3f} s before the deadline",
                    [grant.call, *grant.uses],
                )


def check_outage_survival(model: Model) -> Iterator[Violation]:
    """What was valid when commits stopped is neither fenced nor granted again in the grace time."""
    for outage in model.faults:
        if not outage.get("stops_commits"):
            continue
        # After a shorter outage, the grace depends on how long the server's writes had waited.
        is_long = outage["end"] - outage["start"] >= MIN_OUTAGE_SECONDS
        grace_seconds = OUTAGE_GRACE_SECONDS if is_long else 0
        for grant in model.grants:
            if not grant.received_at < outage["start"] < grant.deadline:
                continue
            held_until = min(outage["end"] + grace_seconds, grant.ended_at)
            ends = [(use.end, use) for use in grant.uses if use.result.code == "FENCED"] + [
                (other.received_at, other.call)
                for other in model.leases_by_key.get(grant.key, [])
                if other.token > grant.token
            ]
            if calls := [call for end, call in ends if end < held_until]:
                evidence = [grant.call, *grant.uses, calls[0]]
                yield Violation(f"a grant did not survive {outage}", evidence)


def check_lease_reads(model: Model) -> Iterator[Violation]:
    acquires_by_owner = {call.request.get("owner"): call for call in model.get_calls("acquire")}
    reads = [call for call in model.get_calls("get_lease") if call.is_applied]
    for key, group in group_by(reads, lambda call: call.request["key"]).items():
        tokens = index_tokens(model, key)
        leases = {lease.token: lease for lease in model.leases_by_key.get(key, [])}
        for read in group:
            status = read.result.response
            newest, evidence = tokens.get_before(read.start)
            if status["token"] < newest:
                yield Violation(f"get_lease missed token {newest}", [*evidence, read])
            acquire = acquires_by_owner.get(status["owner"])
            if acquire and not acquire.may_be_applied:
                yield Violation("a refused acquire holds the key", [acquire, read])
            if lease := leases.get(status["token"]):
                releases = [use for use in lease.uses if is_release(use) and use.is_applied]
                if status["held"] and any(release.end < read.start for release in releases):
                    yield Violation("a released lease is shown as held", [*releases, read])
                if not status["held"] and read.end < lease.valid_until:
                    yield Violation(
                        "a valid lease is shown as free", [lease.call, *lease.uses, read]
                    )


def check_expiry(model: Model) -> Iterator[Violation]:
    """The load ends with one waiting acquire of each key, when nobody renews any more."""
    last_acquires = {call.request["key"]: call for call in model.get_calls("acquire")}
    for key, call in last_acquires.items():
        if not call.is_applied:
            yield Violation(f"key {key} stayed held", [call])


def check_waiter_order(model: Model) -> Iterator[Violation]:
    """Applies to the key of `queue_waiters`, whose order of arrival is known."""
    for key, leases in model.leases_by_key.items():
        if key.endswith("/fifo"):
            anonymous = [lease for lease in leases if "waiter_id" not in lease.call.request]
            for first, second in itertools.pairwise(anonymous):
                if second.token < first.token:
                    yield Violation("a later waiter was served first", [first.call, second.call])


def check_waiter_position(model: Model) -> Iterator[Violation]:
    """`queue_waiters` keeps its key held until the second call with the `waiter_id` waits."""
    calls = [call for call in model.get_calls("acquire") if "waiter_id" in call.request]
    for first, second in itertools.pairwise(calls):
        if second.start < first.start + WAITER_POSITION_SECONDS:
            token = second.result.response.get("token", math.inf)
            for other in model.leases_by_key.get(first.request["key"], []):
                if other.call.start > first.end and other.token < token:
                    yield Violation("a waiter_id lost its position", [first, other.call, second])
