"""Puts a W3C trace context into the attributes of new messages."""

from collections.abc import Callable, Mapping

from ._protocol import MAX_ATTRIBUTE_BYTES, MAX_ATTRIBUTE_COUNT, Json

TraceInjector = Callable[[dict[str, str]], object]

_PARENT = "traceparent"
_INHERITED_NAMES = (_PARENT, "tracestate", "baggage")
# The length of the version and the trace ID at the start of a `traceparent`.
_TRACE_PREFIX_LENGTH = 35


def capture_trace_context(injector: TraceInjector) -> dict[str, str]:
    context: dict[str, str] = {}
    injector(context)
    return context


def select_follow_up_context(
    context: dict[str, str], task_attributes: Mapping[str, str]
) -> dict[str, str]:
    """Returns `context`, unless the task has another trace."""
    parent = task_attributes.get(_PARENT)
    if parent and not context.get(_PARENT, "").startswith(parent[:_TRACE_PREFIX_LENGTH]):
        return {key: task_attributes[key] for key in _INHERITED_NAMES if key in task_attributes}
    return context


def add_trace_context(messages: list[Json], context: dict[str, str]) -> None:
    for message in messages if context else ():
        attributes = message.get("attributes", {})
        # A message keeps its own context, and gets none that would make a server refuse it.
        if _PARENT not in attributes and _is_within_limits(merged := context | attributes):
            message["attributes"] = merged


def _is_within_limits(attributes: Mapping[str, str]) -> bool:
    texts = (f"{name}{value}".encode(errors="replace") for name, value in attributes.items())
    return len(attributes) <= MAX_ATTRIBUTE_COUNT and sum(map(len, texts)) <= MAX_ATTRIBUTE_BYTES
