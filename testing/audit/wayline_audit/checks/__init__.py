"""Checks a history against each promise."""

import json
from collections import Counter
from dataclasses import asdict
from pathlib import Path

from ..history import Attempt, group_by, group_calls, read_json_lines
from . import controls, groups, keys, leases, messages, outcomes, queues, scheduling, state, tasks
from .model import Model

CHECKS = (
    leases.check_exclusion,
    leases.check_token_order,
    leases.check_fencing,
    leases.check_ended_grants,
    leases.check_validity,
    leases.check_outage_survival,
    leases.check_lease_reads,
    leases.check_expiry,
    leases.check_waiter_order,
    leases.check_waiter_position,
    state.check_state_contents,
    state.check_inline_state,
    state.check_version_identity,
    state.check_freshness,
    state.check_write_order,
    state.check_preconditions,
    state.check_unordered_writes,
    queues.check_message_origin,
    queues.check_message_identity,
    queues.check_visibility,
    queues.check_removal,
    queues.check_delays,
    queues.check_attempt_numbers,
    queues.check_unseen_attempts,
    queues.check_last_errors,
    queues.check_empty_dequeues,
    queues.check_dead_letters,
    queues.check_purges,
    queues.check_no_loss,
    queues.check_message_counts,
    queues.check_drained,
    tasks.check_atomic_completion,
    tasks.check_completion_counts,
    tasks.check_unknown_completions,
    groups.check_group_finish,
    groups.check_group_close,
    groups.check_group_cancel,
    groups.check_group_counts,
    scheduling.check_unique_ids,
    scheduling.check_key_order,
    scheduling.check_in_flight_limit,
    scheduling.check_priorities,
    controls.check_shared_concurrency,
    controls.check_shared_rate,
    controls.check_pauses,
    controls.check_cancel_notices,
    controls.check_schedules,
    messages.check_attributes,
    messages.check_message_listings,
    messages.check_listed_messages,
    messages.check_deletions,
    messages.check_redrives,
    keys.check_key_listings,
    keys.check_version_listings,
    keys.check_version_reads,
    keys.check_conditional_reads,
    keys.check_key_retention,
    outcomes.check_replays,
    outcomes.check_replayed_deliveries,
    outcomes.check_request_id_conflicts,
    outcomes.check_error_replies,
    outcomes.check_store_outages,
    outcomes.check_coverage,
)


def check_directory(directory: Path) -> bool:
    """Prints a summary and writes violations.jsonl. Returns whether every check passed."""
    attempts = [Attempt(**line) for line in read_json_lines(directory / "history.jsonl")]
    faults_path = directory / "faults.jsonl"
    model = Model(
        group_calls(attempts), read_json_lines(faults_path) if faults_path.exists() else []
    )
    for operation, group in sorted(group_by(attempts, lambda each: each.operation).items()):
        counts = Counter(attempt.code for attempt in group).most_common()
        print(f"{operation:20}", ", ".join(f"{code} {count}" for code, count in counts))
    violation_count = 0
    with (directory / "violations.jsonl").open("w") as report:
        for check in CHECKS:
            violations = list(check(model))
            violation_count += len(violations)
            if violations:
                print(f"FAILED {check.__name__} ({len(violations)}): {violations[0].message}")
            for violation in violations:
                print(json.dumps({"check": check.__name__} | asdict(violation)), file=report)
    print(
        f"{directory}: {len(model.http_calls)} calls, {len(attempts)} attempts, "
        f"{len(model.faults)} recorded faults, {violation_count} violations"
    )
    return violation_count == 0
