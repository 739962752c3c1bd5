"""Shared limits, pauses, `is_cancelled` and schedules."""

import itertools
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime

from ..history import Call, group_by
from ..load.controls import SCHEDULE_PERIOD_MS
from .model import DRIFT_FACTOR, Grant, Model, Violation


@dataclass(frozen=True)
class Limit:
    """The load sends a limit's puts in sequence, and names it before a queue's first message."""

    puts: list[Call]
    deliveries: list[Grant]

    def find_maximum(self, field: str, start: float, end: float) -> float:
        """Returns the highest value of `field` that can have applied from `start` to `end`."""
        replacement_times = [put.end for put in self.puts[1:]] + [math.inf]
        return max(
            (
                put.request.get(field, math.inf)
                for put, replacement_time in zip(self.puts, replacement_times, strict=True)
                if put.start <= end and start <= replacement_time
            ),
            default=math.inf,
        )


def find_limits(model: Model) -> Iterator[Limit]:
    limits_by_queue = {
        call.request["queue"]: call.request["settings"].get("limits", {}).get("names", [])
        for call in model.get_calls("configure_queue")
        if call.is_applied
    }
    puts = [call for call in model.get_calls("put_limit") if call.may_be_applied]
    for name, group in group_by(puts, lambda call: call.request["limit"]).items():
        queues = {queue for queue, names in limits_by_queue.items() if name in names}
        deliveries = [each for each in model.grants if each.call.request.get("queue") in queues]
        yield Limit(group, sorted(deliveries, key=lambda delivery: delivery.received_at))


def check_shared_concurrency(model: Model) -> Iterator[Violation]:
    """A lower limit ends no delivery, so the one at the newest delivery's start applies."""
    for limit in find_limits(model):
        for time in (delivery.received_at for delivery in limit.deliveries):
            valid = [
                each.call
                for each in limit.deliveries
                if each.received_at <= time < each.valid_until
            ]
            newest_start = max((call.start for call in valid), default=time)
            if len(valid) > (maximum := limit.find_maximum("max_concurrent", newest_start, time)):
                yield Violation(f"{len(valid)} deliveries exceed max_concurrent {maximum}", valid)


def check_shared_rate(model: Model) -> Iterator[Violation]:
    """A delivery starts between its dequeue's first attempt and its receipt."""
    for limit in find_limits(model):
        for start in {delivery.call.start for delivery in limit.deliveries}:
            later = [delivery for delivery in limit.deliveries if delivery.call.start >= start]
            for count, last in enumerate(later, 1):
                burst, rate = (
                    limit.find_maximum(field, start, last.received_at)
                    for field in ("burst", "rate_per_second")
                )
                seconds = last.received_at - start
                if count > burst + rate * seconds / DRIFT_FACTOR:
                    yield Violation(
                        f"{count} deliveries in {seconds:.3f} s exceed burst {burst}, rate {rate}",
                        [delivery.call for delivery in later[:count]],
                    )
                    break


def check_pauses(model: Model) -> Iterator[Violation]:
    """A message is taken after both its enqueue and its dequeue were sent."""
    messages = group_by(model.messages, lambda message: message.queue)
    resumes = group_by(model.get_calls("resume_queue"), lambda call: call.request["queue"])
    for pause in (call for call in model.get_calls("pause_queue") if call.is_applied):
        queue = pause.request["queue"]
        resume_time = min(
            (call.start for call in resumes[queue] if call.end > pause.start), default=math.inf
        )
        for message in messages[queue]:
            for delivery in message.deliveries:
                earliest_start = max(message.sender.start, delivery.call.start)
                if pause.end < earliest_start and delivery.received_at < resume_time:
                    yield Violation(f"{message} was delivered in a pause", [pause, delivery.call])


def check_cancel_notices(model: Model) -> Iterator[Violation]:
    """After a cancel, the load extends until it is told or fenced, or its timeout ends."""
    for message in model.messages:
        cancel_start = min((call.start for call in message.cancels), default=math.inf)
        cancel_end = min((call.end for call in message.cancels), default=math.inf)
        for delivery in message.deliveries:
            extends = [use for use in delivery.uses if use.operation == "extend"]
            for extend in extends:
                for attempt in extend.successes:
                    if attempt.response.get("is_cancelled") and attempt.end < cancel_start:
                        yield Violation(f"{message} had is_cancelled before a cancel", [extend])
            for last in extends[-1:]:
                is_told = last.result.response.get("is_cancelled")
                if cancel_end < last.start and last.is_applied and not is_told:
                    yield Violation(f"{message} never had is_cancelled", [*message.cancels, last])


def check_schedules(model: Model) -> Iterator[Violation]:
    """The load's schedules run each minute. A task that moves can be listed twice, with one ID."""
    listings = {each.request["queue"]: each for each in model.get_calls("list_scheduled_tasks")}
    clock_reads = [call.result.response for call in model.get_calls("get_time") if call.is_applied]
    # Each schedule's thread reads the time once, and then waits for the occurrences before it.
    due_ms = min((int(response["time_ms"]) for response in clock_reads), default=0)
    puts = [call for call in model.get_calls("put_schedule") if call.is_applied]
    for queue, (put, *_) in group_by(puts, lambda call: call.request["queue"]).items():
        listing = listings[queue]
        times_by_id = {
            task["message_id"]: datetime.fromisoformat(
                task["attributes"]["wayline.occurrence"].replace("Z", "+00:00")
            )
            for task in listing.result.response.get("messages", [])
        }
        counts = Counter(round(time.timestamp() * 1000) for time in times_by_id.values())
        first_ms = int(put.result.response["next_time_ms"])
        end_ms = max([due_ms, *(time_ms + 1 for time_ms in counts)])
        expected = Counter(range(first_ms, end_ms, SCHEDULE_PERIOD_MS))
        for time_ms in itertools.chain(counts - expected, expected - counts):
            yield Violation(
                f"occurrence {time_ms} has {counts[time_ms]} tasks, expected {expected[time_ms]}",
                [put, listing],
            )
