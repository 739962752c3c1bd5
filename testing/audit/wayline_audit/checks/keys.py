"""Listing, history and expiry of keys, and reads that wait for a newer state."""

from collections.abc import Iterator

from .model import DRIFT_FACTOR, Model, Violation


def check_key_listings(model: Model) -> Iterator[Violation]:
    # A task's key can be acquired ahead of any dequeue.
    possible_keys = {message.key for message in model.messages} | {
        call.request["key"] for call in model.get_calls("acquire") if call.may_be_applied
    }
    first_leases = [
        min(leases, key=lambda lease: lease.received_at)
        for key, leases in model.leases_by_key.items()
        if not model.get_policy(key).get("retention_ms")
    ]
    for pages in model.find_listings("list_keys"):
        prefix = pages[0].request["prefix"]
        keys = [each["key"] for page in pages for each in page.result.response["keys"]]
        if keys != sorted(distinct_keys := set(keys), key=str.encode):
            yield Violation("a listing's keys are not in ascending order", pages)
        for key in keys:
            if key not in possible_keys or not key.startswith(prefix):
                yield Violation(f"a listing has the unexpected key {key}", pages)
        for lease in first_leases:
            is_expected = lease.key.startswith(prefix) and lease.received_at < pages[0].start
            if is_expected and lease.key not in distinct_keys:
                yield Violation(f"a listing lacks key {lease.key}", [lease.call, *pages])


def check_version_listings(model: Model) -> Iterator[Violation]:
    for call in (call for call in model.get_calls("list_state_versions") if call.is_applied):
        key = call.request["key"]
        history_count = model.get_policy(key).get("history_count", 0)
        listed = {each["version"]: each["sha256"] for each in call.result.response["versions"]}
        writes = [write for write in model.writes_by_key[key] if write.call.may_be_applied]
        newest = max(listed, default=0)
        may_be_deleted = any(
            not write.sha256 and write.call.start < call.end and (write.version or newest) >= newest
            for write in writes
        )
        is_full = len(listed) + may_be_deleted > history_count
        if len(listed) > history_count + 1:
            yield Violation(f"{len(listed)} versions exceed history_count {history_count}", [call])
        for write in writes:
            if not write.version:
                continue
            is_retained = not is_full or write.version > min(listed, default=write.version)
            is_expected = write.call.end < call.start and is_retained
            if listed.get(write.version, None if is_expected else write.sha256) != write.sha256:
                yield Violation(f"version {write.version} is missing or wrong", [write.call, call])


def check_version_reads(model: Model) -> Iterator[Violation]:
    """The load reads only versions that it has seen listed, of keys that never expire."""
    for call in (call for call in model.get_calls("get_state") if "version" in call.request):
        key, version = call.request["key"], call.request["version"]
        writes = [write for write in model.writes_by_key[key] if write.call.may_be_applied]
        if call.is_applied:
            sha256 = call.result.response["data"]["sha256"]
            if not any(
                each.sha256 == sha256 and each.version in (version, None) for each in writes
            ):
                yield Violation(f"a read of version {version} has other bytes", [call])
        elif call.result.code == "NOT_FOUND":
            later_count = sum(
                write.call.start < call.end and (write.version is None or write.version > version)
                for write in writes
            )
            if later_count <= model.get_policy(key)["history_count"]:
                yield Violation(f"version {version} was lost after {later_count} writes", [call])


def check_conditional_reads(model: Model) -> Iterator[Violation]:
    for call in (call for call in model.get_calls("get_state") if "after_version" in call.request):
        after_version = call.request["after_version"]
        if call.is_applied and call.result.response["version"] <= after_version:
            yield Violation(f"a state is not newer than after_version {after_version}", [call])
        if call.result.code == "NOT_MODIFIED":
            for write in model.writes_by_key[call.request["key"]]:
                if (write.version or 0) > after_version and write.call.end < call.start:
                    yield Violation(f"NOT_MODIFIED missed {write.version}", [write.call, call])


def check_key_retention(model: Model) -> Iterator[Violation]:
    """A state disappears only a retention after its writer's lease. The load deletes none."""
    for key, reads in model.reads_by_key.items():
        if not (retention_ms := model.get_policy(key).get("retention_ms")):
            continue
        leases = {lease.token: lease for lease in model.leases_by_key[key]}
        for read in (read for read in reads if not read.state):
            for write in model.writes_by_key[key]:
                idle_seconds = read.end - max(write.call.start, leases[write.token].valid_until)
                is_written = write.call.is_applied and write.call.end < read.call.start
                if is_written and idle_seconds < DRIFT_FACTOR * retention_ms / 1000:
                    evidence = [write.call, read.call]
                    yield Violation(f"key {key} expired after {idle_seconds:.3f} s", evidence)
