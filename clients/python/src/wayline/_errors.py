"""Exceptions, one class for each reaction that a caller can have."""


class WaylineError(Exception):
    """A failed call. Unless it is an `OutcomeUnknownError`, the call was not applied."""

    def __init__(self, message: str, code: str) -> None:
        # Both are passed on, so that pickle can carry the exception out of a process pool.
        super().__init__(message, code)
        self.message = message
        self.code = code

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class OutcomeUnknownError(WaylineError):
    """The call may have been applied, or may still be."""


class UnavailableError(WaylineError):
    """No server accepted the call before the timeout."""


class LeaseHeldError(WaylineError):
    """Another client holds the key."""


class LeaseLostError(WaylineError):
    """The lease or delivery has ended, according to a server or to the local clock."""


class VersionMismatchError(WaylineError):
    """`expected_version` differs, or a later write under this token was accepted first."""


class NotFoundError(WaylineError):
    """The queue, group or state does not exist."""


class GroupClosedError(WaylineError):
    """The group accepts no such message any more, or has finished and cannot be cancelled."""


class NotModifiedError(WaylineError):
    """No newer state was written before the wait ended."""


class InvalidRequestError(WaylineError):
    """An argument is invalid or past a limit, or `request_id` was used for another request."""


class AccessDeniedError(WaylineError):
    """A bearer token or a certificate was refused."""


class DeniedOutcomeUnknownError(OutcomeUnknownError, AccessDeniedError):
    """A call was denied, but that may be a proxy's repeat of an applied call. No retry helps."""


class DataCorruptedError(WaylineError):
    """Stored or transferred bytes failed their checksum."""


_ERROR_TYPES = {
    "OUTCOME_UNKNOWN": OutcomeUnknownError,
    "UNAVAILABLE": UnavailableError,
    "OVERLOADED": UnavailableError,
    "LEASE_HELD": LeaseHeldError,
    "FENCED": LeaseLostError,
    "VERSION_MISMATCH": VersionMismatchError,
    "SUPERSEDED": VersionMismatchError,
    "NOT_FOUND": NotFoundError,
    "GROUP_CLOSED": GroupClosedError,
    "NOT_MODIFIED": NotModifiedError,
    "INVALID_ARGUMENT": InvalidRequestError,
    "TOO_LARGE": InvalidRequestError,
    "REQUEST_ID_CONFLICT": InvalidRequestError,
    "UNAUTHENTICATED": AccessDeniedError,
    "PERMISSION_DENIED": AccessDeniedError,
    "DATA_CORRUPTED": DataCorruptedError,
}


def create_error(message: str, code: str) -> WaylineError:
    """Returns the exception for a server's failure `code`."""
    return _ERROR_TYPES.get(code, WaylineError)(message, code)
