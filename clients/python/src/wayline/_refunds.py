"""The request that gives back deliveries which no handler has seen."""

from ._caller import Request
from ._protocol import Json, encode_nack


def create_refund(queue_path: str, response: Json) -> Request | None:
    """`response` is that of a dequeue, or of a call with `next`. None means no deliveries."""
    if not (deliveries := (response.get("next") or response).get("messages")):
        return None
    receipts = [delivery["receipt"] for delivery in deliveries]
    fields = {"receipts": receipts, **encode_nack(0, "", refund_attempt=True)}
    return Request("POST", f"{queue_path}/nack", fields, ends_grant=True)
