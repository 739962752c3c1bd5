"""Versions and contents of state."""

import itertools
from collections.abc import Iterator

from ..history import group_by
from .model import Model, RunningMaximum, Violation, Write, is_release, is_unordered_write

MAX_INLINE_STATE_BYTES = 65_536


def check_state_contents(model: Model) -> Iterator[Violation]:
    writes = {(write.key, write.sha256): write.call for write in model.writes}
    for read in model.reads:
        if not read.state:
            continue
        sha256 = read.state["sha256"]
        if "data" in read.state and read.state["data"]["sha256"] != sha256:
            yield Violation(f"the bytes do not have the checksum {sha256}", [read.call])
        write = writes.get((read.key, sha256))
        if write is None or read.end < write.start:
            yield Violation(f"no client had written {sha256} to this key", [read.call])
        elif not write.may_be_applied:
            yield Violation("a write that was reported as not applied was read", [write, read.call])


def check_inline_state(model: Model) -> Iterator[Violation]:
    for read in model.reads:
        if read.state and read.state["size"] <= MAX_INLINE_STATE_BYTES and "data" not in read.state:
            yield Violation(f"a grant lacks its state of {read.state['size']} bytes", [read.call])


def check_version_identity(model: Model) -> Iterator[Violation]:
    samples = [
        (write.key, write.version, write.sha256, write.call)
        for write in model.writes
        if write.version
    ] + [
        (read.key, read.state["version"], read.state["sha256"], read.call)
        for read in model.reads
        if read.state
    ]
    distinct = {(key, version, sha256): call for key, version, sha256, call in samples}
    for message, groups in (
        (
            "one version has two values",
            group_by(distinct, lambda each: (each[0], each[1])).values(),
        ),
        ("one write has two versions", group_by(distinct, lambda each: each[2] or each).values()),
    ):
        for group in groups:
            if len(group) > 1:
                yield Violation(message, [distinct[sample] for sample in group])


def check_freshness(model: Model) -> Iterator[Violation]:
    for key, writes in model.writes_by_key.items():
        reads = model.reads_by_key[key]
        versions = RunningMaximum(
            [(write.call.end, write.version, write.call) for write in writes if write.version]
            + [(read.end, read.state["version"], read.call) for read in reads if read.state]
        )
        deletes = [write for write in writes if not write.sha256 and write.call.may_be_applied]
        # `check_key_retention` judges the absence of a state that can expire.
        can_expire = model.get_policy(key).get("retention_ms")
        for read in (read for read in reads if read.state or not can_expire):
            newest, evidence = versions.get_before(read.call.start)
            is_deleted = not read.state and any(
                delete.call.start < read.end and (delete.version or newest) >= newest
                for delete in deletes
            )
            if read.state.get("version", 0) < newest and not is_deleted:
                yield Violation(f"a read missed version {newest}", [*evidence, read.call])
        for write in writes:
            newest, evidence = versions.get_before(write.call.start)
            if write.version is not None and write.version <= newest:
                yield Violation(
                    f"version {write.version} follows {newest}", [*evidence, write.call]
                )


def check_write_order(model: Model) -> Iterator[Violation]:
    """No write is applied after a newer token's write, or after the state of its grant."""
    for key, writes in model.writes_by_key.items():
        # At one version, the write comes before the grants that returned it.
        events = [
            (write.version, False, write.token, write.call) for write in writes if write.version
        ]
        events += [
            (read.state["version"], True, read.token, read.call)
            for read in model.reads_by_key[key]
            if read.state
        ]
        newest_token, evidence = 0, []
        for version, is_read, token, call in sorted(events, key=lambda event: event[:2]):
            if token > newest_token:
                newest_token, evidence = token, [call]
            elif token < newest_token and not is_read:
                yield Violation(
                    f"token {token} wrote version {version} after token {newest_token} was granted",
                    [*evidence, call],
                )


def check_preconditions(model: Model) -> Iterator[Violation]:
    for writes in model.writes_by_key.values():
        by_version = {write.version: write.call for write in writes if write.version}
        versions = sorted(by_version)
        for previous_version, version in itertools.pairwise(versions):
            previous, call = by_version[previous_version], by_version[version]
            expected = call.request.get("expected_version", previous_version)
            # A gap in the versions can be a delete whose outcome is unknown.
            may_be_deleted = previous.operation == "delete_state" or previous_version + 1 < version
            if not (previous_version <= expected < version or (expected == 0 and may_be_deleted)):
                yield Violation(f"expected_version {expected} was accepted", [previous, call])
        numbered = [by_version[each] for each in versions if "sequence" in by_version[each].request]
        for group in group_by(numbered, lambda call: call.request["token"]).values():
            for previous, call in itertools.pairwise(group):
                if call.request["sequence"] <= previous.request["sequence"]:
                    yield Violation("a write did not raise the sequence", [previous, call])


def check_unordered_writes(model: Model) -> Iterator[Violation]:
    """Exactly the first write of a lease may lack a `sequence` and a nonzero `expected_version`."""
    for (key, token), writes in group_by(model.writes, lambda each: (each.key, each.token)).items():
        evidence = [each.call for each in writes]
        for write in (each for each in writes if is_unordered_write(each.call)):
            earlier_versions = [other.version for other in writes if other.version]
            if "expected_version" in write.call.request:
                # A state that came with the grant proves a delete, even an unconfirmed one.
                grants = (read for read in model.reads_by_key[key] if read.token == token)
                earlier_versions += [read.state["version"] for read in grants if read.state]
            if write.version and any(version < write.version for version in earlier_versions):
                yield Violation("an unordered write followed a write of its lease", evidence)
            if write.call.result.code == "INVALID_ARGUMENT" and not has_refusal_cause(
                model, write, writes
            ):
                yield Violation("no write of its lease explains a refusal as unordered", evidence)


def has_refusal_cause(model: Model, refused: Write, lease_writes: list[Write]) -> bool:
    """Returns whether one of `lease_writes` can have been the key's newest write at the refusal.

    With `expected_version=0` it must be a delete, because a state gets VERSION_MISMATCH.
    """
    start = refused.call.start
    newest_version = max(
        [0]
        + [write.version or 0 for write in lease_writes if write.call.end < start]
        + [
            read.state["version"]
            for read in model.reads_by_key[refused.key]
            if read.state and read.end < start
        ]
    )
    return any(
        write.call.may_be_applied
        and write.call.start < refused.call.end
        and (write.version or newest_version) >= newest_version
        and not is_release(write.call)
        and ("expected_version" not in refused.call.request or not write.sha256)
        for write in lease_writes
    )
