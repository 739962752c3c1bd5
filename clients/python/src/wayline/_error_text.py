"""The text that is stored with a message when its attempt fails."""

import subprocess
import traceback

from ._protocol import MAX_ERROR_BYTES

_MAX_ERROR_COUNT = 8
_MAX_SUMMARY_BYTES = MAX_ERROR_BYTES * 3 // 4


def format_error(error: BaseException | None) -> str:
    """Every exception precedes the stacks, innermost frame first, so that truncation keeps them."""
    if error is None:
        return ""
    errors = _list_errors(error)
    if len(errors) > _MAX_ERROR_COUNT:
        del errors[_MAX_ERROR_COUNT // 2 : -_MAX_ERROR_COUNT // 2]
    max_bytes = _MAX_SUMMARY_BYTES // len(errors)
    lines = [
        f"{label}{_shorten_text(_describe_error(each), max_bytes)}\n" for label, each in errors
    ]
    for _, each in reversed(errors):
        lines += reversed(traceback.format_tb(each.__traceback__))
    return "".join(lines)


def _list_errors(error: BaseException) -> list[tuple[str, BaseException]]:
    """Returns `error`, its causes and the members of its groups, depth first and with labels."""
    errors: dict[int, tuple[str, BaseException]] = {}
    remaining = [("", error)]
    while remaining:
        label, error = remaining.pop()
        if id(error) in errors:
            continue
        errors[id(error)] = label, error
        if error.__cause__ is not None:
            remaining.append(("Caused by ", error.__cause__))
        elif error.__context__ is not None and not error.__suppress_context__:
            remaining.append(("While handling ", error.__context__))
        # Python 3.10 has only the backport of exception groups.
        if any(base.__name__ == "BaseExceptionGroup" for base in type(error).__mro__):
            members = error.exceptions  # type: ignore[attr-defined]
            remaining += [("Includes ", member) for member in reversed(members)]
    return list(errors.values())


def _describe_error(error: BaseException) -> str:
    text = "".join(traceback.format_exception_only(error))
    if isinstance(error, subprocess.CalledProcessError) and (output := error.stderr):
        text += output.decode(errors="replace") if isinstance(output, bytes) else str(output)
    return text.rstrip()


def _shorten_text(text: str, max_bytes: int) -> str:
    """Keeps both ends, because a program's output ends with its error."""
    data = text.encode(errors="replace")
    if len(data) > max_bytes:
        data = data[: max_bytes // 2] + b" ... " + data[-max_bytes // 2 :]
    return data.decode(errors="ignore")
