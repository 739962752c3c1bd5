"""Forged histories of groups, unique IDs, queue settings, priorities and single messages."""

from wayline_audit.checks import groups, messages, queues, scheduling
from wayline_audit.history import Json

from .forged_history import KEY, QUEUE, ForgedHistory, forge_bytes, register_scenario

GROUP = "group"


def create_group(history: ForgedHistory) -> None:
    follow_ups = [{"queue": QUEUE, "body": forge_bytes("report")}]
    history.add_call("create_group", {"group": GROUP, "follow_ups": follow_ups}, {})


def call_group(history: ForgedHistory, operation: str, code: str = "OK", **status: object) -> None:
    defaults: Json = dict.fromkeys(groups.COUNT_FIELDS, 0)
    history.add_call(operation, {"group": GROUP}, defaults | {"state": "closed"} | status, code)


def configure_queue(history: ForgedHistory, **settings: object) -> None:
    history.add_call("configure_queue", {"queue": QUEUE, "settings": settings}, {})


def list_messages(
    history: ForgedHistory, state: str, labels: list[str], token: str = "", next_token: str = ""
) -> None:
    listed = [{"message_id": label, "body": forge_bytes(label)} for label in labels]
    request = {"queue": QUEUE, "state": state, "page_token": token}
    history.add_call("list_messages", request, {"messages": listed, "next_page_token": next_token})


def edit_message(history: ForgedHistory, operation: str, label: str, is_changed: bool) -> None:
    response = {"message_ids": [label] if is_changed else []}
    history.add_call(operation, {"queue": QUEUE, "message_ids": [label]}, response)


def create_dead_letter(history: ForgedHistory) -> None:
    configure_queue(history, max_attempts=1)
    history.enqueue_message()
    history.dequeue_message("first")
    history.nack_message("first")


@register_scenario(groups.check_group_finish)
def forge_finish_before_member(history: ForgedHistory, is_violated: bool) -> None:
    create_group(history)
    history.enqueue_message(group=GROUP)
    call_group(history, "close_group")
    history.dequeue_message("first")
    history.use_receipt("nack" if is_violated else "ack", "first")
    history.dequeue_message("second", "report")


@register_scenario(groups.check_group_finish)
def forge_finish_without_close(history: ForgedHistory, is_violated: bool) -> None:
    call_group(history, "close_group", "UNAVAILABLE" if is_violated else "OUTCOME_UNKNOWN")
    call_group(history, "get_group", state="finished")


@register_scenario(groups.check_group_finish)
def forge_lost_group_follow_up(history: ForgedHistory, is_violated: bool) -> None:
    create_group(history)
    call_group(history, "close_group", state="finished")
    history.dequeue_message("first", "body" if is_violated else "report")


@register_scenario(groups.check_group_finish)
def forge_unfinished_group(history: ForgedHistory, is_violated: bool) -> None:
    call_group(history, "close_group", state="closed" if is_violated else "finished")


@register_scenario(groups.check_group_finish)
def forge_finish_after_deletion(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP)
    edit_message(history, "delete_messages", "body", is_changed=True)
    call_group(history, "close_group", state="finished" if is_violated else "failed")


@register_scenario(groups.check_group_finish)
def forge_failure_after_skip(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP)
    request = {"queue": QUEUE, "message_ids": ["body"], "skip": True}
    history.add_call("delete_messages", request, {"message_ids": ["body"]})
    call_group(history, "close_group", state="failed" if is_violated else "finished")


@register_scenario(groups.check_group_finish)
def forge_failure_before_last_message(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP)
    history.enqueue_message("other", group=GROUP)
    edit_message(history, "delete_messages", "body", is_changed=True)
    edit_message(history, "delete_messages", "other", is_changed=not is_violated)
    call_group(history, "close_group", state="failed")


@register_scenario(groups.check_group_counts)
def forge_removal_counted_as_done(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP)
    edit_message(history, "delete_messages", "body", is_changed=True)
    done_count = int(is_violated)
    call_group(
        history, "get_group", state="failed", done_count=done_count, removed_count=1 - done_count
    )


@register_scenario(groups.check_group_close)
def forge_enqueue_after_close(history: ForgedHistory, is_violated: bool) -> None:
    call_group(history, "close_group")
    history.enqueue_message(code="OK" if is_violated else "GROUP_CLOSED", group=GROUP)


@register_scenario(groups.check_group_close)
def forge_refusal_by_open_group(history: ForgedHistory, is_violated: bool) -> None:
    call_group(history, "get_group" if is_violated else "cancel_group")
    history.enqueue_message(code="GROUP_CLOSED", group=GROUP)


@register_scenario(groups.check_group_cancel)
def forge_delivery_after_cancel(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP if is_violated else "other")
    call_group(history, "cancel_group")
    history.dequeue_message("first")


@register_scenario(groups.check_group_cancel)
def forge_follow_up_after_cancel(history: ForgedHistory, is_violated: bool) -> None:
    create_group(history)
    call_group(history, "cancel_group", "OK" if is_violated else "GROUP_CLOSED")
    history.dequeue_message("first", "report")


@register_scenario(groups.check_group_counts)
def forge_stale_group_status(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP)
    call_group(history, "get_group", pending_count=0 if is_violated else 1)


@register_scenario(groups.check_group_counts)
def forge_deletion_counted_as_done(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(group=GROUP)
    edit_message(history, "delete_messages", "body", is_changed=is_violated)
    call_group(history, "get_group", state="finished", done_count=1)


@register_scenario(scheduling.check_unique_ids)
def forge_added_duplicate(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(unique_id="id")
    history.enqueue_message("duplicate", "OUTCOME_UNKNOWN", unique_id="id")
    history.dequeue_message("first")
    history.dequeue_message("second", "duplicate" if is_violated else "body")


@register_scenario(scheduling.check_unique_ids)
def forge_lost_unique_message(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(code="OK" if is_violated else "OUTCOME_UNKNOWN", unique_id="id")


@register_scenario(scheduling.check_key_order)
def forge_overtaken_retry(history: ForgedHistory, is_violated: bool) -> None:
    configure_queue(history, ordered_by_key=True)
    history.enqueue_message(key=KEY)
    history.enqueue_message("later", key=KEY)
    history.dequeue_message("first")
    history.use_receipt("nack" if is_violated else "ack", "first")
    history.dequeue_message("second", "later")


@register_scenario(scheduling.check_in_flight_limit)
def forge_excess_delivery(history: ForgedHistory, is_violated: bool) -> None:
    configure_queue(history, max_in_flight=1)
    history.dequeue_message("first", valid_for_ms=5000 if is_violated else 500)
    history.dequeue_message("second", "other")


@register_scenario(scheduling.check_priorities)
def forge_starved_message(history: ForgedHistory, is_violated: bool) -> None:
    for index, priority in enumerate(["high"] * (17 if is_violated else 16) + ["normal"]):
        history.enqueue_message(str(index), priority=priority)
        history.dequeue_message(str(index), str(index))


@register_scenario(messages.check_attributes)
def forge_lost_attributes(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(attributes={"trace": "1"})
    history.dequeue_message("first", attributes={} if is_violated else {"trace": "1"})


@register_scenario(messages.check_message_listings)
def forge_unlisted_ready_message(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    list_messages(history, "ready", [] if is_violated else ["body"], next_token="second")
    list_messages(history, "ready", [], token="second")


@register_scenario(messages.check_message_listings)
def forge_unlisted_dead_letter(history: ForgedHistory, is_violated: bool) -> None:
    create_dead_letter(history)
    edit_message(history, "redrive", "other" if is_violated else "body", is_changed=True)
    list_messages(history, "dead", [])


@register_scenario(messages.check_listed_messages)
def forge_listing_after_ack(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.dequeue_message("first")
    history.use_receipt("ack", "first", ok=is_violated)
    list_messages(history, "ready", ["body"])


@register_scenario(messages.check_deletions)
def forge_delivery_after_deletion(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    edit_message(history, "delete_messages", "body", is_changed=is_violated)
    history.dequeue_message("first")


@register_scenario(queues.check_no_loss)
def forge_unreported_deletion(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    edit_message(history, "delete_messages", "body", is_changed=not is_violated)


@register_scenario(messages.check_redrives)
def forge_redrive_of_other_message(history: ForgedHistory, is_violated: bool) -> None:
    create_dead_letter(history)
    edit_message(history, "redrive", "other" if is_violated else "body", is_changed=True)
    history.dequeue_message("second", attempt=2)


@register_scenario(messages.check_redrives)
def forge_skipped_dead_letter(history: ForgedHistory, is_violated: bool) -> None:
    create_dead_letter(history)
    edit_message(history, "redrive", "body", is_changed=not is_violated)
