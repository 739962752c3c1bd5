"""Forged histories of leases, state, queues, tasks and retries."""

from wayline_audit.checks import leases, outcomes, queues, state, tasks

from .forged_history import KEY, QUEUE, ForgedHistory, forge_bytes, forge_state, register_scenario


@register_scenario(leases.check_exclusion)
def forge_overlapping_leases(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1, 5000)
    history.use_token("revoke" if is_violated else "release", 1)
    history.acquire_key(2)


@register_scenario(leases.check_exclusion)
def forge_lost_renewal(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.use_token("renew", 1, valid_for_ms=1130 if is_violated else 1120)
    history.acquire_key(2)


@register_scenario(leases.check_token_order)
def forge_lower_token(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(2)
    history.acquire_key(1 if is_violated else 3)


@register_scenario(leases.check_token_order)
def forge_repeated_token(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.dequeue_message("first", key=KEY, token=1 if is_violated else 2)


@register_scenario(leases.check_fencing)
def forge_write_with_old_token(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.acquire_key(2)
    history.put_state("a", 1, "OK" if is_violated else "FENCED")


@register_scenario(leases.check_ended_grants)
def forge_write_after_revoke(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.use_token("revoke" if is_violated else "renew", 1)
    history.put_state("a", 1)


@register_scenario(leases.check_ended_grants)
def forge_ack_after_nack(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.use_receipt("nack", "first")
    history.use_receipt("ack", "first", ok=is_violated)


@register_scenario(leases.check_validity)
def forge_shortened_lease(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1, 5000 if is_violated else 500)
    history.use_token("renew", 1, "FENCED")


@register_scenario(leases.check_lease_reads)
def forge_stale_token_read(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(2)
    history.get_lease(1 if is_violated else 2, held=True)


@register_scenario(leases.check_lease_reads)
def forge_valid_lease_shown_as_free(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1, 5000)
    history.get_lease(1, held=not is_violated)


@register_scenario(leases.check_lease_reads)
def forge_released_lease_shown_as_held(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1, 5000)
    history.use_token("release", 1)
    history.get_lease(1, held=is_violated)


@register_scenario(leases.check_lease_reads)
def forge_refused_holder(history: ForgedHistory, is_violated: bool) -> None:
    code = "UNAVAILABLE" if is_violated else "OUTCOME_UNKNOWN"
    history.add_call("acquire", {"key": KEY, "owner": "worker"}, {}, code)
    history.get_lease(1, held=True, owner="worker")


@register_scenario(leases.check_waiter_order)
def forge_reordered_waiters(history: ForgedHistory, is_violated: bool) -> None:
    for token in [1, 3, 2] if is_violated else [1, 2, 3]:
        history.acquire_key(token)


@register_scenario(state.check_state_contents)
def forge_wrong_checksum(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1)
    history.get_state("a", 1, data=forge_bytes("b" if is_violated else "a"))


@register_scenario(state.check_state_contents)
def forge_unwritten_value(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1)
    history.get_state("b" if is_violated else "a", 1)


@register_scenario(state.check_state_contents)
def forge_visible_refused_write(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1, "UNAVAILABLE" if is_violated else "OUTCOME_UNKNOWN")
    history.get_state("a", 1)


@register_scenario(state.check_inline_state)
def forge_missing_inline_state(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(
        1, state={"version": 1, "sha256": "a", "size": 65_536 if is_violated else 65_537}
    )


@register_scenario(state.check_version_identity)
def forge_reused_version(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1)
    history.put_state("b", 1 if is_violated else 2)


@register_scenario(state.check_version_identity)
def forge_write_applied_twice(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1)
    history.get_state("a", 2 if is_violated else 1)


@register_scenario(state.check_freshness)
def forge_stale_read(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1)
    history.put_state("b", 2, "OK" if is_violated else "OUTCOME_UNKNOWN")
    history.get_state("a", 1)


@register_scenario(state.check_freshness)
def forge_stale_not_found(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1)
    history.use_token("delete_state", 1, version=2)
    history.put_state("b", 3, "OK" if is_violated else "FENCED")
    history.get_state("", 0, "NOT_FOUND")


@register_scenario(state.check_freshness)
def forge_restarted_version(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.use_token("delete_state", 1, version=2)
    history.put_state("a", 1 if is_violated else 3)


@register_scenario(state.check_write_order)
def forge_late_unknown_write(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1)
    history.put_state("b", 2, "OUTCOME_UNKNOWN")
    history.acquire_key(2, state=forge_state("a", 1) if is_violated else forge_state("b", 2))
    history.get_state("b", 2)


@register_scenario(state.check_preconditions)
def forge_ignored_expected_version(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 2)
    history.put_state("b", 3, expected_version=1 if is_violated else 2)


@register_scenario(state.check_preconditions)
def forge_ignored_sequence(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1, sequence=2)
    history.put_state("b", 2, sequence=1 if is_violated else 3)


@register_scenario(state.check_preconditions)
def forge_repeated_sequence(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1, sequence=2)
    history.put_state("b", 2, sequence=2 if is_violated else 3)


@register_scenario(state.check_unordered_writes)
def forge_second_unordered_write(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1 if is_violated else 2, sequence=2)
    history.put_state("b", 2 if is_violated else 1)


@register_scenario(state.check_unordered_writes)
def forge_refused_first_write(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1, "UNAVAILABLE" if is_violated else "OUTCOME_UNKNOWN")
    history.put_state("b", 2, "INVALID_ARGUMENT")


@register_scenario(state.check_unordered_writes)
def forge_second_write_with_max_version(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.use_token("delete_state", 1, version=1)
    fields = {} if is_violated else {"expected_version": 0}
    history.put_state("a", 2, "OK", max_version=5, **fields)


@register_scenario(state.check_unordered_writes)
def forge_late_create(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("late", 0, "OUTCOME_UNKNOWN", expected_version=0)
    history.put_state("a", 1, expected_version=0)
    history.add_call("delete_state", {"key": KEY, "token": 1, "sequence": 1}, {"version": 2})
    history.get_state("late", 3, "OK" if is_violated else "NOT_FOUND")


@register_scenario(state.check_unordered_writes)
def forge_create_after_unknown_delete(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1, state=forge_state("a", 1))
    history.use_token("delete_state", 1, "OUTCOME_UNKNOWN")
    history.put_state("b", 3, "OK" if is_violated else "INVALID_ARGUMENT", expected_version=0)


@register_scenario(state.check_unordered_writes)
def forge_refused_create_after_put(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    if is_violated:
        history.put_state("a", 1)
    else:
        history.use_token("delete_state", 1, version=1)
    history.put_state("b", 2, "INVALID_ARGUMENT", expected_version=0)


@register_scenario(state.check_unordered_writes)
def forge_refused_create_after_replaced_delete(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.use_token("delete_state", 1, version=1)
    history.put_state("a", 2, "OK" if is_violated else "OUTCOME_UNKNOWN", sequence=2)
    history.put_state("b", 3, "INVALID_ARGUMENT", expected_version=0)


@register_scenario(state.check_unordered_writes)
def forge_refused_create_of_new_lease(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.use_token("delete_state", 1, version=1)
    history.acquire_key(2)
    history.put_state("a", 2, "INVALID_ARGUMENT", expected_version=0, token=2 if is_violated else 1)


@register_scenario(state.check_unordered_writes)
def forge_refused_create_after_refused_delete(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.use_token("delete_state", 1, "UNAVAILABLE" if is_violated else "OUTCOME_UNKNOWN")
    history.put_state("a", 2, "INVALID_ARGUMENT", expected_version=0)


@register_scenario(state.check_unordered_writes)
def forge_refusal_after_releasing_write(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    fields = {"release": True} if is_violated else {}
    history.put_state("a", 1, "OUTCOME_UNKNOWN", **fields)
    history.put_state("b", 2, "INVALID_ARGUMENT")


@register_scenario(outcomes.check_error_replies)
def forge_invalid_create_with_max_version(history: ForgedHistory, is_violated: bool) -> None:
    fields = {"max_version": 1} if is_violated else {}
    history.put_state("a", 1, "INVALID_ARGUMENT", expected_version=0, **fields)


@register_scenario(outcomes.check_error_replies)
def forge_invalid_ordered_write(history: ForgedHistory, is_violated: bool) -> None:
    fields = {"sequence": 2} if is_violated else {}
    history.put_state("a", 1, "INVALID_ARGUMENT", **fields)


@register_scenario(queues.check_message_origin)
def forge_unsent_message(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.dequeue_message("first", "other" if is_violated else "body")


@register_scenario(queues.check_message_origin)
def forge_delivered_refused_message(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(code="OVERLOADED" if is_violated else "OUTCOME_UNKNOWN")
    history.dequeue_message("first")


@register_scenario(queues.check_message_origin)
def forge_wrong_message_key(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.dequeue_message("first", key=KEY if is_violated else "")


@register_scenario(queues.check_message_identity)
def forge_duplicated_message(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.dequeue_message("first", message_id="other" if is_violated else "body")


@register_scenario(queues.check_visibility)
def forge_lost_extension(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.use_receipt("extend", "first", valid_for_ms=5000 if is_violated else 500)
    history.dequeue_message("second")


@register_scenario(queues.check_visibility)
def forge_hidden_message_in_next(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first", valid_for_ms=5000 if is_violated else 500)
    history.take_next_message("second")


@register_scenario(outcomes.check_replays)
def forge_replay_with_another_next(history: ForgedHistory, is_violated: bool) -> None:
    history.take_next_message("first")
    history.take_next_message("second" if is_violated else "first")
    history.make_last_a_retry()


@register_scenario(queues.check_visibility)
def forge_repeated_receipt(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.dequeue_message("first" if is_violated else "second")


@register_scenario(queues.check_visibility)
def forge_accepted_old_receipt(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.dequeue_message("second")
    history.use_receipt("ack", "first", ok=is_violated)


@register_scenario(queues.check_removal)
def forge_delivery_after_ack(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.use_receipt("ack" if is_violated else "nack", "first")
    history.dequeue_message("second")


@register_scenario(queues.check_removal)
def forge_second_ack(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.use_receipt("ack", "first")
    history.use_receipt("ack", "first", ok=is_violated)


@register_scenario(queues.check_no_loss)
def forge_undelivered_message(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(code="OK" if is_violated else "OUTCOME_UNKNOWN")


@register_scenario(queues.check_no_loss)
def forge_message_lost_after_nack(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.dequeue_message("first")
    history.use_receipt("nack" if is_violated else "ack", "first")


@register_scenario(queues.check_drained)
def forge_stuck_message(history: ForgedHistory, is_violated: bool) -> None:
    history.add_call("get_queue", {"queue": QUEUE}, {"in_flight_count": int(is_violated)})


@register_scenario(tasks.check_atomic_completion)
def forge_checkpoint_without_follow_up(history: ForgedHistory, is_violated: bool) -> None:
    history.run_task(1, "OUTCOME_UNKNOWN")
    history.get_state("1", 1, "OK" if is_violated else "NOT_FOUND")


@register_scenario(tasks.check_atomic_completion)
def forge_second_completion(history: ForgedHistory, is_violated: bool) -> None:
    history.run_task(1, "OUTCOME_UNKNOWN")
    history.run_task(2)
    history.dequeue_message("first", "next-2")
    history.dequeue_message("second", "next-1" if is_violated else "next-2")


@register_scenario(tasks.check_completion_counts)
def forge_follow_up_without_checkpoint(history: ForgedHistory, is_violated: bool) -> None:
    history.run_task(1, "OUTCOME_UNKNOWN")
    history.dequeue_message("first", "next-1")
    history.get_state("0" if is_violated else "1", 1)


@register_scenario(tasks.check_unknown_completions)
def forge_task_removed_without_effects(history: ForgedHistory, is_violated: bool) -> None:
    history.run_task(1, "OUTCOME_UNKNOWN")
    history.get_state("1", 1, "NOT_FOUND" if is_violated else "OK")


@register_scenario(outcomes.check_replays)
def forge_retry_with_new_version(history: ForgedHistory, is_violated: bool) -> None:
    history.put_state("a", 1)
    history.put_state("a", 2 if is_violated else 1)
    history.make_last_a_retry()


@register_scenario(outcomes.check_replays)
def forge_retry_after_refusal(history: ForgedHistory, is_violated: bool) -> None:
    history.put_state("a", 1, "FENCED" if is_violated else "UNAVAILABLE")
    history.put_state("a", 1)
    history.make_last_a_retry()


@register_scenario(outcomes.check_replays)
def forge_retry_with_new_delivery(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.dequeue_message("second" if is_violated else "first")
    history.make_last_a_retry()


@register_scenario(outcomes.check_request_id_conflicts)
def forge_reused_request_id(history: ForgedHistory, is_violated: bool) -> None:
    history.put_state("a", 1, request_id="id")
    history.put_state("b", 1, "OK" if is_violated else "REQUEST_ID_CONFLICT", request_id="id")


@register_scenario(outcomes.check_error_replies)
def forge_corruption_report(history: ForgedHistory, is_violated: bool) -> None:
    history.get_state("", 0, "DATA_CORRUPTED" if is_violated else "UNAVAILABLE")


@register_scenario(outcomes.check_store_outages)
def forge_answer_without_store(history: ForgedHistory, is_violated: bool) -> None:
    history.faults.append({"is_store_outage": True, "start": -1, "end": 1})
    history.get_state("", 0, "NOT_FOUND" if is_violated else "UNAVAILABLE")


@register_scenario(outcomes.check_coverage)
def forge_history_without_completion(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.put_state("a", 1)
    history.get_state("a", 1)
    history.enqueue_message()
    history.use_receipt("ack", "first")
    history.run_task(2, "FENCED" if is_violated else "OK")


@register_scenario(leases.check_expiry)
def forge_unexpired_lease(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.add_call("acquire", {"key": KEY}, {}, "LEASE_HELD")
    if not is_violated:
        history.acquire_key(2)


@register_scenario(queues.check_purges)
def forge_delivery_after_purge(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.add_call("purge", {"queue": QUEUE}, {}, "OK" if is_violated else "OUTCOME_UNKNOWN")
    history.dequeue_message("first")


@register_scenario(queues.check_no_loss)
def forge_loss_after_purge(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.add_call("purge", {"queue": QUEUE}, {})
    history.enqueue_message("later", "OK" if is_violated else "UNAVAILABLE")


@register_scenario(leases.check_waiter_position)
def forge_lost_waiter_position(history: ForgedHistory, is_violated: bool) -> None:
    request = {"key": KEY, "waiter_id": "waiter"}
    history.acquire_key(1)
    history.add_call("acquire", request, {}, "LEASE_HELD")
    history.acquire_key(3)
    history.add_call("acquire", request, {"token": 4 if is_violated else 2, "valid_for_ms": 500})


@register_scenario(queues.check_delays)
def forge_shortened_enqueue_delay(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(delay_ms=1200 if is_violated else 1100)
    history.dequeue_message("first")


@register_scenario(queues.check_delays)
def forge_shortened_nack_delay(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.dequeue_message("first")
    request = {"queue": QUEUE, "receipts": ["first"], "delay_ms": 1200 if is_violated else 1100}
    history.add_call("nack", request, {"results": [{"ok": True}]})
    history.dequeue_message("second", attempt=2)


@register_scenario(queues.check_delays)
def forge_redrive_of_delayed_message(history: ForgedHistory, is_violated: bool) -> None:
    settings = {"max_attempts": 2 if is_violated else 1}
    history.add_call("configure_queue", {"queue": QUEUE, "settings": settings}, {})
    history.enqueue_message()
    history.dequeue_message("first")
    request = {"queue": QUEUE, "receipts": ["first"], "delay_ms": 5000}
    history.add_call("nack", request, {"results": [{"ok": True}]})
    history.add_call("redrive", {"queue": QUEUE}, {})
    history.dequeue_message("second", attempt=2)


@register_scenario(queues.check_attempt_numbers)
def forge_uncounted_delivery(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.dequeue_message("second", attempt=1 if is_violated else 2)


@register_scenario(queues.check_last_errors)
def forge_replaced_error_after_redrive(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.nack_message("first", error="failed")
    history.add_call("redrive", {"queue": QUEUE}, {})
    error = "the attempt ended without an error text from its consumer" if is_violated else "failed"
    history.dequeue_message("second", attempt=2, uncounted_attempts=1, last_error=error)


@register_scenario(queues.check_dead_letters)
def forge_delivered_dead_letter(history: ForgedHistory, is_violated: bool) -> None:
    history.add_call("configure_queue", {"queue": QUEUE, "settings": {"max_attempts": 1}}, {})
    history.dequeue_message("first")
    history.add_call("get_queue" if is_violated else "redrive", {"queue": QUEUE}, {})
    history.dequeue_message("second", attempt=2)


@register_scenario(queues.check_dead_letters)
def forge_early_dead_letter(history: ForgedHistory, is_violated: bool) -> None:
    history.add_call("configure_queue", {"queue": QUEUE, "settings": {"max_attempts": 2}}, {})
    history.dequeue_message("first")
    code = "UNAVAILABLE" if is_violated else "OUTCOME_UNKNOWN"
    history.add_call("dequeue", {"queue": QUEUE}, {}, code)
    history.add_call("get_queue", {"queue": QUEUE}, {"dead_count": 1})


@register_scenario(leases.check_outage_survival)
def forge_grant_after_outage(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1, 500 if is_violated else 150)
    history.faults.append({"stops_commits": True, "start": 0.2, "end": 1.9})
    history.use_token("renew", 1, "UNAVAILABLE")
    history.acquire_key(2)


@register_scenario(leases.check_outage_survival)
def forge_refused_renewal_after_outage(history: ForgedHistory, is_violated: bool) -> None:
    history.acquire_key(1)
    history.faults.append({"stops_commits": True, "start": 0.2, "end": 1.9})
    for _ in range(3 if is_violated else 4):
        history.use_token("renew", 1, "UNAVAILABLE")
    history.use_token("renew", 1, "FENCED")


@register_scenario(outcomes.check_replayed_deliveries)
def forge_replay_with_empty_next(history: ForgedHistory, is_violated: bool) -> None:
    history.take_next_message("first", valid_for_ms=5000 if is_violated else 500)
    history.add_call("ack", history.attempts[-1].request, {"results": [{"ok": True}]})
    history.make_last_a_retry()


@register_scenario(queues.check_unseen_attempts)
def forge_attempt_without_delivery(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    code = "UNAVAILABLE" if is_violated else "OUTCOME_UNKNOWN"
    history.add_call("dequeue", {"queue": QUEUE}, {}, code)
    history.dequeue_message("second", attempt=2)


@register_scenario(queues.check_unseen_attempts)
def forge_lost_reply_before_enqueue(history: ForgedHistory, is_violated: bool) -> None:
    history.add_call("dequeue", {"queue": QUEUE}, {}, "OUTCOME_UNKNOWN")
    history.add_call(
        "dequeue", {"queue": QUEUE}, {"messages": []}, "OK" if is_violated else "UNAVAILABLE"
    )
    history.make_last_a_retry()
    history.enqueue_message()
    history.dequeue_message("second", attempt=2)


@register_scenario(queues.check_unseen_attempts)
def forge_attempt_of_refused_next(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    request = {"queue": QUEUE, "receipt": "other", "follow_ups": [], "next": {}}
    history.add_call("complete", request, {}, "OUTCOME_UNKNOWN")
    history.add_call("complete", request, {}, "FENCED" if is_violated else "OK")
    history.make_last_a_retry()
    history.dequeue_message("second", attempt=2)


@register_scenario(queues.check_unseen_attempts)
def forge_two_attempts_of_one_lost_reply(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.add_call("dequeue", {"queue": QUEUE}, {}, "OUTCOME_UNKNOWN")
    history.dequeue_message("second", attempt=3 if is_violated else 2)


@register_scenario(queues.check_no_loss)
def forge_loss_of_task_that_survived_purge(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.add_call("purge", {"queue": QUEUE}, {})
    if is_violated:
        history.dequeue_message("first")


@register_scenario(outcomes.check_replays)
def forge_delivery_after_empty_reply(history: ForgedHistory, is_violated: bool) -> None:
    history.add_call("dequeue", {"queue": QUEUE}, {"messages": []})
    history.dequeue_message("first")
    if is_violated:
        history.make_last_a_retry()


@register_scenario(queues.check_empty_dequeues)
def forge_empty_dequeue_without_flag(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(key=KEY)
    response = {"messages": [], "has_withheld_messages": not is_violated}
    history.add_call("dequeue", {"queue": QUEUE}, response)
    history.dequeue_message("first", key=KEY, token=1)


@register_scenario(queues.check_empty_dequeues)
def forge_empty_dequeue_that_is_no_next(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    if is_violated:
        history.add_call("dequeue", {"queue": QUEUE}, {"messages": []})
    else:
        response = {"results": [{"ok": True}], "next": {"messages": []}}
        history.add_call("ack", {"queue": QUEUE, "receipts": ["other"], "next": {}}, response)
    history.dequeue_message("first")


@register_scenario(queues.check_empty_dequeues)
def forge_withheld_plain_message(history: ForgedHistory, is_violated: bool) -> None:
    settings = {"max_in_flight": 0 if is_violated else 1}
    history.add_call("configure_queue", {"queue": QUEUE, "settings": settings}, {})
    history.enqueue_message()
    history.add_call("dequeue", {"queue": QUEUE}, {"messages": [], "has_withheld_messages": True})
    history.dequeue_message("first")


@register_scenario(outcomes.check_request_id_conflicts)
def forge_conflict_between_operations(history: ForgedHistory, is_violated: bool) -> None:
    history.put_state("a", 1, request_id="id")
    code = "REQUEST_ID_CONFLICT" if is_violated else "OK"
    history.add_call("release", {"key": KEY, "token": 1, "request_id": "id"}, {}, code)


@register_scenario(outcomes.check_store_outages)
def forge_empty_dequeue_without_store(history: ForgedHistory, is_violated: bool) -> None:
    history.faults.append({"is_store_outage": True, "start": -1, "end": 1})
    code = "OK" if is_violated else "UNAVAILABLE"
    history.add_call("dequeue", {"queue": QUEUE}, {"messages": []}, code)


@register_scenario(queues.check_last_errors)
def forge_outdated_last_error(history: ForgedHistory, is_violated: bool) -> None:
    history.dequeue_message("first")
    history.nack_message("first", error="older")
    history.dequeue_message("second", attempt=2, last_error="older")
    history.nack_message("second", error="newer")
    history.dequeue_message("third", attempt=3, last_error="older" if is_violated else "newer")


@register_scenario(queues.check_dead_letters)
def forge_dead_letter_after_refund(history: ForgedHistory, is_violated: bool) -> None:
    history.add_call("configure_queue", {"queue": QUEUE, "settings": {"max_attempts": 1}}, {})
    history.dequeue_message("first")
    history.nack_message("first", refund_attempt=is_violated)
    history.add_call("get_queue", {"queue": QUEUE}, {"dead_count": 1})


@register_scenario(queues.check_dead_letters)
def forge_extra_attempt_without_refund(history: ForgedHistory, is_violated: bool) -> None:
    history.add_call("configure_queue", {"queue": QUEUE, "settings": {"max_attempts": 1}}, {})
    history.dequeue_message("first")
    history.nack_message("first", refund_attempt=not is_violated)
    history.dequeue_message("second", attempt=2)


@register_scenario(queues.check_message_counts)
def forge_uncounted_message(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message(code="OK" if is_violated else "OUTCOME_UNKNOWN")
    history.add_call("get_queue", {"queue": QUEUE}, {"ready_count": 0})


@register_scenario(queues.check_message_counts)
def forge_message_counted_twice(history: ForgedHistory, is_violated: bool) -> None:
    history.enqueue_message()
    history.add_call("get_queue", {"queue": QUEUE}, {"ready_count": 2 if is_violated else 1})
