"""Forged histories of shared limits, pauses, `is_cancelled` and schedules."""

from wayline_audit.checks import controls, queues

from .forged_history import QUEUE, ForgedHistory, forge_bytes, register_scenario
from .pipeline_scenarios import GROUP, call_group, configure_queue

OTHER_QUEUE = "audit/other"


def put_limit(history: ForgedHistory, **settings: object) -> None:
    history.add_call("put_limit", {"limit": "limit"} | settings, {})


def create_limited_queues(history: ForgedHistory, **settings: object) -> None:
    put_limit(history, **settings)
    for queue in (QUEUE, OTHER_QUEUE):
        request = {"queue": queue, "settings": {"limits": {"names": ["limit"]}}}
        history.add_call("configure_queue", request, {})


def take_message(history: ForgedHistory, queue: str, label: str) -> None:
    fields = {"body": forge_bytes(label), "message_id": label, "receipt": label}
    message = fields | {"key": "", "token": 0, "attempt": 1, "valid_for_ms": 60_000}
    history.add_call("dequeue", {"queue": queue}, {"messages": [message]})


def list_occurrences(history: ForgedHistory, minutes: list[int]) -> None:
    """The schedule starts at minute 1, and is listed after minute 3."""
    history.add_call("put_schedule", {"queue": QUEUE}, {"next_time_ms": "60000"})
    history.add_call("get_time", {}, {"time_ms": "190000"})
    tasks = [
        {"message_id": index, "attributes": {"wayline.occurrence": f"1970-01-01T00:0{minute}:00Z"}}
        for index, minute in enumerate(minutes)
    ]
    history.add_call("list_scheduled_tasks", {"queue": QUEUE}, {"messages": tasks})


@register_scenario(controls.check_shared_concurrency)
def forge_excess_in_two_queues(history: ForgedHistory, is_violated: bool) -> None:
    create_limited_queues(history, max_concurrent=1)
    take_message(history, QUEUE, "first")
    history.use_receipt("extend" if is_violated else "ack", "first")
    take_message(history, OTHER_QUEUE, "second")


@register_scenario(controls.check_shared_concurrency)
def forge_delivery_after_lower_limit(history: ForgedHistory, is_violated: bool) -> None:
    create_limited_queues(history, max_concurrent=3)
    take_message(history, QUEUE, "first")
    take_message(history, QUEUE, "second")
    put_limit(history, max_concurrent=1)
    if is_violated:
        take_message(history, OTHER_QUEUE, "third")


@register_scenario(controls.check_shared_rate)
def forge_excess_rate(history: ForgedHistory, is_violated: bool) -> None:
    create_limited_queues(history, rate_per_second=1, burst=1)
    put_limit(history, rate_per_second=0.4, burst=2 if is_violated else 3)
    for index, queue in enumerate([QUEUE, OTHER_QUEUE] * 2):
        take_message(history, queue, str(index))


@register_scenario(controls.check_pauses)
def forge_delivery_in_pause(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.add_call("resume_queue", {"queue": QUEUE}, {})
    history.add_call("pause_queue", {"queue": QUEUE}, {})
    history.add_call("resume_queue", {"queue": OTHER_QUEUE if is_violated else QUEUE}, {})
    history.dequeue_message("first")


@register_scenario(queues.check_empty_dequeues)
def forge_withheld_without_limit(history: ForgedHistory, is_violated: bool) -> None:
    configure_queue(history, limits={} if is_violated else {"names": ["limit"]})
    history.enqueue_message()
    history.add_call("dequeue", {"queue": QUEUE}, {"messages": [], "has_withheld_messages": True})
    history.dequeue_message("first")


@register_scenario(controls.check_cancel_notices)
def forge_notice_before_cancel(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP)
    history.dequeue_message("first")
    history.use_receipt("extend", "first", is_cancelled=is_violated)
    call_group(history, "cancel_group")


@register_scenario(controls.check_cancel_notices)
def forge_missing_notice(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP)
    history.dequeue_message("first")
    call_group(history, "cancel_group")
    history.use_receipt("extend", "first")
    history.use_receipt("extend", "first", is_cancelled=not is_violated)


@register_scenario(controls.check_schedules)
def forge_repeated_occurrence(history: ForgedHistory, is_violated: bool) -> None:
    list_occurrences(history, [1, 2, 3, 3 if is_violated else 4])


@register_scenario(controls.check_schedules)
def forge_missing_occurrence(history: ForgedHistory, is_violated: bool) -> None:
    list_occurrences(history, [1, 2] if is_violated else [1, 2, 3])
