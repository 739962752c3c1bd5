"""Builds histories in which calls follow each other at intervals of 1 s."""

from collections.abc import Callable, Iterator
from dataclasses import replace

from wayline_audit.checks.model import Model, Violation
from wayline_audit.checks.outcomes import HTTP_STATUSES
from wayline_audit.history import Attempt, Json

KEY = "audit/fifo"
QUEUE = "audit/priorities"

Check = Callable[[Model], Iterator[Violation]]
Scenario = Callable[["ForgedHistory", bool], None]
SCENARIOS: list[tuple[Check, Scenario]] = []


def register_scenario(check: Check) -> Callable[[Scenario], None]:
    return lambda scenario: SCENARIOS.append((check, scenario))


def forge_bytes(label: str) -> Json:
    return {"label": label, "size": 1, "sha256": label}


def forge_state(label: str, version: int) -> Json:
    return {"version": version, "size": 1, "sha256": label, "data": forge_bytes(label)}


class ForgedHistory:
    def __init__(self) -> None:
        self.attempts: list[Attempt] = []
        self.faults: list[Json] = []

    def add_call(self, operation: str, request: Json, response: Json, code: str = "OK") -> None:
        if code != "OK":
            response = {"outcome": "unknown" if code == "OUTCOME_UNKNOWN" else "not_applied"}
        index, status = len(self.attempts), HTTP_STATUSES.get(code, 500)
        self.attempts.append(
            Attempt(index, operation, "server", index, index + 0.1, request, status, code, response)
        )

    def make_last_a_retry(self) -> None:
        self.attempts[-1] = replace(self.attempts[-1], call_id=self.attempts[-2].call_id)

    def acquire_key(self, token: int, valid_for_ms: int = 500, **response: object) -> None:
        response |= {"token": token, "valid_for_ms": valid_for_ms}
        self.add_call("acquire", {"key": KEY}, response)

    def use_token(self, operation: str, token: int, code: str = "OK", **response: object) -> None:
        self.add_call(operation, {"key": KEY, "token": token}, response, code)

    def get_lease(self, token: int, held: bool, owner: str = "") -> None:
        self.add_call("get_lease", {"key": KEY}, {"token": token, "held": held, "owner": owner})

    def put_state(self, label: str, version: int, code: str = "OK", **fields: object) -> None:
        request = {"key": KEY, "token": 1, "data": forge_bytes(label)} | fields
        self.add_call("put_state", request, {"version": version}, code)

    def get_state(self, label: str, version: int, code: str = "OK", **response: object) -> None:
        self.add_call("get_state", {"key": KEY}, forge_state(label, version) | response, code)

    def enqueue_message(self, label: str = "body", code: str = "OK", **fields: object) -> None:
        request = {"queue": QUEUE, "messages": [{"body": forge_bytes(label)} | fields]}
        self.add_call("enqueue", request, {"message_ids": [label]}, code)

    def dequeue_message(self, receipt: str, label: str = "body", **fields: object) -> None:
        message: Json = {"body": forge_bytes(label), "message_id": label, "receipt": receipt}
        message |= {"key": "", "token": 0, "attempt": 1, "valid_for_ms": 500} | fields
        self.add_call("dequeue", {"queue": QUEUE}, {"messages": [message]})

    def take_next_message(self, receipt: str, valid_for_ms: int = 500) -> None:
        """Delivers `body` in the `next` of another message's ack."""
        self.dequeue_message(receipt, valid_for_ms=valid_for_ms)
        response = {"results": [{"ok": True}], "next": self.attempts.pop().response}
        self.add_call("ack", {"queue": QUEUE, "receipts": ["other"], "next": {}}, response)

    def use_receipt(self, operation: str, receipt: str, ok: bool = True, **result: object) -> None:
        result |= {"ok": True} if ok else {"ok": False, "error": {"code": "FENCED"}}
        self.add_call(operation, {"queue": QUEUE, "receipts": [receipt]}, {"results": [result]})

    def nack_message(self, receipt: str, **fields: object) -> None:
        request = {"queue": QUEUE, "receipts": [receipt], **fields}
        self.add_call("nack", request, {"results": [{"ok": True}]})

    def run_task(self, token: int, code: str = "OK") -> None:
        """Completes the task `body` with the checkpoint `token` and the follow-up `next-token`."""
        self.dequeue_message(f"task-{token}", key=KEY, token=token)
        request = {
            "queue": QUEUE,
            "receipt": f"task-{token}",
            "state": forge_bytes(str(token)),
            "follow_ups": [{"queue": QUEUE, "body": forge_bytes(f"next-{token}")}],
        }
        self.add_call("complete", request, {"version": token}, code)
