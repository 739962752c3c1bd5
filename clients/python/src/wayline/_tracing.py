"""Puts a W3C trace context into the attributes of new messages."""

from collections import OrderedDict
from collections.abc import Callable, Mapping

from ._protocol import (
    MAX_ATTRIBUTE_BYTES,
    MAX_ATTRIBUTE_COUNT,
    MAX_BATCH_BYTES,
    MAX_VALUE_COUNT,
    Json,
)

TraceInjector = Callable[[dict[str, str]], object]

_PARENT = "traceparent"
_INHERITED_NAMES = (_PARENT, "tracestate", "baggage")
# The length of the version and the trace ID at the start of a `traceparent`.
_TRACE_PREFIX_LENGTH = 35
_MAX_KEPT_CONTEXT_COUNT = 4096
# What each part takes of `MAX_VALUE_COUNT` at most, without attributes.
_VALUES_PER_REQUEST = 20
_VALUES_PER_MESSAGE = 8


class KeptContexts:
    """The contexts of unknown enqueues by request ID, because a repeat must be equal."""

    def __init__(self) -> None:
        self._contexts: OrderedDict[str, dict[str, str]] = OrderedDict()

    def get_context(self, request_id: str) -> dict[str, str] | None:
        return self._contexts.get(request_id)

    def keep_context(self, request_id: str, context: dict[str, str]) -> None:
        self._contexts[request_id] = context
        if len(self._contexts) > _MAX_KEPT_CONTEXT_COUNT:
            self._contexts.popitem(last=False)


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
    """Adds no context that would make a server refuse the encoded `messages`."""
    if not context:
        return
    merged = [_merge_context(context, message.get("attributes", {})) for message in messages]
    byte_count = sum(map(_count_attribute_bytes, merged)) + sum(map(_count_own_bytes, messages))
    value_count = _VALUES_PER_REQUEST + sum(_VALUES_PER_MESSAGE + len(each) for each in merged)
    if byte_count <= MAX_BATCH_BYTES and value_count <= MAX_VALUE_COUNT:
        for message, attributes in zip(messages, merged, strict=True):
            if attributes:
                message["attributes"] = attributes


def _merge_context(context: dict[str, str], attributes: dict[str, str]) -> dict[str, str]:
    """A message keeps its own context."""
    merged = context | attributes
    is_too_large = (
        len(merged) > MAX_ATTRIBUTE_COUNT or _count_attribute_bytes(merged) > MAX_ATTRIBUTE_BYTES
    )
    return attributes if is_too_large or _PARENT in attributes else merged


def _count_attribute_bytes(attributes: Mapping[str, str]) -> int:
    return sum(len(f"{name}{value}".encode(errors="replace")) for name, value in attributes.items())


def _count_own_bytes(message: Json) -> int:
    body_size = len(message["body"].rstrip("=")) * 3 // 4
    return body_size + len(str(message.get("key", "")).encode(errors="replace"))
