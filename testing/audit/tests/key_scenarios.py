"""Forged histories of key listings, history and expiry."""

from wayline_audit.checks import keys

from .forged_history import KEY, ForgedHistory, forge_state, register_scenario


def list_keys(history: ForgedHistory, *names: str) -> None:
    response = {"keys": [{"key": name} for name in names], "next_page_token": ""}
    history.add_call("list_keys", {"prefix": ""}, response)


def write_three_versions(history: ForgedHistory, **policy: int) -> None:
    history.add_call("put_key_policy", {"prefix": "audit/", **policy}, {})
    history.acquire_key(1, valid_for_ms=60_000)
    for version in (1, 2, 3):
        history.put_state(str(version), version)


def list_versions(history: ForgedHistory, *versions: int) -> None:
    response = {"versions": [forge_state(str(version), version) for version in versions]}
    history.add_call("list_state_versions", {"key": KEY}, response)


@register_scenario(keys.check_key_listings)
def forge_unlisted_key(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    list_keys(history, *([] if is_violated else [KEY]))


@register_scenario(keys.check_key_listings)
def forge_key_listed_after_read(history: ForgedHistory, is_violated: bool) -> None:
    history.add_call("get_state" if is_violated else "acquire", {"key": KEY}, {}, "OUTCOME_UNKNOWN")
    list_keys(history, KEY)


@register_scenario(keys.check_key_listings)
def forge_key_listed_twice(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    list_keys(history, *[KEY] * (2 if is_violated else 1))


@register_scenario(keys.check_version_listings)
def forge_short_history(history: ForgedHistory, is_violated: bool) -> None:
    write_three_versions(history, history_count=2 if is_violated else 1)
    list_versions(history, 3, 2)


@register_scenario(keys.check_version_listings)
def forge_long_history(history: ForgedHistory, is_violated: bool) -> None:
    write_three_versions(history, history_count=1 if is_violated else 2)
    list_versions(history, 3, 2, 1)


@register_scenario(keys.check_version_reads)
def forge_lost_version(history: ForgedHistory, is_violated: bool) -> None:
    write_three_versions(history, history_count=2 if is_violated else 1)
    history.add_call("get_state", {"key": KEY, "version": 1}, {}, "NOT_FOUND")


@register_scenario(keys.check_version_reads)
def forge_read_of_other_version(history: ForgedHistory, is_violated: bool) -> None:
    write_three_versions(history, history_count=2)
    request = {"key": KEY, "version": 1 if is_violated else 2}
    history.add_call("get_state", request, forge_state("2", 2))


@register_scenario(keys.check_conditional_reads)
def forge_stale_not_modified(history: ForgedHistory, is_violated: bool) -> None:
    write_three_versions(history)
    request = {"key": KEY, "after_version": 2 if is_violated else 3}
    history.add_call("get_state", request, {}, "NOT_MODIFIED")


@register_scenario(keys.check_conditional_reads)
def forge_ignored_after_version(history: ForgedHistory, is_violated: bool) -> None:
    request = {"key": KEY, "after_version": 3 if is_violated else 2}
    history.add_call("get_state", request, forge_state("3", 3))


@register_scenario(keys.check_key_retention)
def forge_early_expiry(history: ForgedHistory, is_violated: bool) -> None:
    write_three_versions(history, retention_ms=1200 if is_violated else 1100)
    history.use_token("release", 1)
    history.get_state("3", 3, "NOT_FOUND")


@register_scenario(keys.check_key_retention)
def forge_expiry_of_held_key(history: ForgedHistory, is_violated: bool) -> None:
    write_three_versions(history, retention_ms=1000)
    history.use_token("renew" if is_violated else "release", 1)
    history.get_state("3", 3, "NOT_FOUND")
