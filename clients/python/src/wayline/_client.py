"""The entry point."""

import os
import socket
import ssl
import warnings
from collections.abc import Iterable, Iterator
from datetime import date, datetime
from typing import Any

from . import _state
from ._backup import Backup
from ._caller import Caller, Request
from ._errors import LeaseHeldError, LeaseLostError, NotModifiedError, WaylineError
from ._group import Group, GroupDescription, GroupState, list_group_pages
from ._lease import Lease, create_release
from ._lease_backup import LeaseBackup
from ._limit import Limit, parse_limit
from ._long_wait import LongWait
from ._models import (
    KeyInfo,
    KeyPolicy,
    LeaseInfo,
    QueueSettings,
    State,
    StateInfo,
    parse_key_info,
    parse_key_policy,
    parse_lease_info,
    parse_queue_settings,
    parse_state_info,
)
from ._protocol import (
    DEFAULT_RESUME_TIMEOUT,
    DEFAULT_TTL,
    MAX_KEY_PAGE_SIZE,
    Json,
    compute_expiry,
    compute_wait_ms,
    encode_bytes,
    encode_duration,
    encode_ttl,
)
from ._queue import Queue
from ._renewer import Renewer
from ._schedule import Schedule, parse_schedule, parse_time
from ._settings import read_flag, resolve_addresses, resolve_bearer_token, resolve_tls
from ._tracing import TraceInjector
from ._transport import Endpoint, TlsSessions


class Client:
    """A client of one cluster. Threads can share it, and a forked child can keep using it."""

    def __init__(
        self,
        endpoints: str | Iterable[str] | None = None,
        *,
        bearer_token: str | None = None,
        tls: ssl.SSLContext | bool | None = None,
        owner: str | None = None,
        timeout: float = 30,
        resume_timeout: float = DEFAULT_RESUME_TIMEOUT,
        assume_proxy: bool | None = None,
        trace_injector: TraceInjector | None = None,
    ) -> None:
        """Connects on first use.

        Args:
            endpoints: `host:port` addresses, in a list or separated by commas. The default is
                `WAYLINE_ENDPOINTS`, else the dev cluster.
            bearer_token: The default is in `WAYLINE_BEARER_TOKEN_FILE` or `WAYLINE_BEARER_TOKEN`.
            tls: Whether to use TLS, or its context. The default follows `WAYLINE_TLS`,
                `WAYLINE_TLS_CA`, `WAYLINE_TLS_CERT` and `WAYLINE_TLS_KEY`.
            owner: The label of this client's leases. The default is `hostname:pid`.
            timeout: The seconds for which a call is retried, in addition to its `wait`.
            resume_timeout: The seconds for which a suspended lease waits for a renewal. The calls
                of a lease or task are retried that much longer. 0 ends a lease when it lapses.
            assume_proxy: Whether a proxy that the client cannot detect may repeat requests. The
                default follows `WAYLINE_ASSUME_PROXY`.
            trace_injector: Puts the current trace context into a dictionary, as
                `opentelemetry.propagate.inject` does. New messages and follow-ups get it as
                attributes, except in an enqueue with a `request_id`, whose repeats must be equal.
        """
        if not timeout > 0:
            raise ValueError(f"timeout must be a positive number of seconds, not {timeout}")
        encode_duration("resume_timeout", resume_timeout)
        if owner == "":
            raise ValueError("owner must not be empty: pass None for hostname:pid")
        if assume_proxy is None:
            assume_proxy = read_flag("WAYLINE_ASSUME_PROXY")
        addresses = resolve_addresses(endpoints)
        context, token = resolve_tls(tls), resolve_bearer_token(bearer_token)
        sessions = TlsSessions()
        self._caller = Caller(
            [Endpoint(address, context, token, assume_proxy, sessions) for address in addresses],
            timeout,
            resume_timeout,
        )
        self._caller.trace_injector = trace_injector
        # Without a token, the backup process follows the same file.
        is_file = any(path.is_file() for path in token.paths)
        settings = {
            "addresses": addresses,
            "tls": bool(context),
            "bearer_token": None if is_file else token.get_value(),
        }
        self._backup = Backup(None if isinstance(tls, ssl.SSLContext) else settings)
        self._lease_backup = LeaseBackup(self._backup.settings)
        self._owner = owner

    def lease(self, key: str, *, ttl: float = DEFAULT_TTL, wait: float | None = None) -> Lease:
        """Acquires `key` and returns a lease that renews itself. Use it in a `with` block.

        Waits first in, first out: without limit, or for `wait` seconds before it raises
        `LeaseHeldError`. If this process dies, the key is free after `ttl` seconds.
        """
        long_wait = LongWait(wait)
        fields: Json = {
            "key": key,
            "owner": self._get_owner(),
            "ttl_ms": encode_ttl("ttl", ttl),
            "waiter_id": "",  # Becomes the first call's request ID.
        }
        request = Request(
            "POST",
            "/v1/leases/acquire",
            fields,
            create_refund=lambda grant: create_release(key, int(grant["token"])),
        )
        while True:
            fields["wait_ms"] = compute_wait_ms(long_wait.deadline)
            try:
                return self._create_lease(key, ttl, *self._caller.call_timed(request))
            except (LeaseHeldError, LeaseLostError):
                if long_wait.has_ended():
                    long_wait.check_settled()
                    raise
            except WaylineError as error:
                long_wait.record_failure(error)

    def get_lease(self, key: str) -> LeaseInfo:
        return parse_lease_info(self._caller.call_json(Request("GET", "/v1/leases", {"key": key})))

    def revoke_lease(self, key: str, token: int) -> None:
        """Fences the holder of `token` at once. `key` is free when its lease would have ended."""
        self._caller.call_json(Request("POST", "/v1/leases/revoke", {"key": key, "token": token}))

    def read_state(self, key: str, *, version: int | None = None) -> State | None:
        """Returns the newest state of `key`, or its `version`, or None. It needs no lease."""
        return _state.read_state(self._caller, key, selection={"version": version})

    def download_state(
        self, key: str, path: str | os.PathLike[str], *, version: int | None = None
    ) -> StateInfo | None:
        """Streams what `read_state` reads to a file that replaces `path` once it is verified.

        `path` stays as it is after a failure, and if `key` has no state, which returns None.
        """
        return _state.download_state(self._caller, key, path, selection={"version": version})

    def wait_for_state(
        self, key: str, *, after_version: int = 0, wait: float | None = None
    ) -> State | None:
        """Returns a state of `key` newer than `after_version`, or None if it was deleted since.

        Waits without limit, or for `wait` seconds before it raises `NotModifiedError`.
        """
        long_wait = LongWait(wait)
        while True:
            wait_ms = compute_wait_ms(long_wait.deadline)
            selection = {"after_version": after_version, "wait_ms": wait_ms}
            try:
                return _state.read_state(self._caller, key, selection=selection)
            except NotModifiedError:
                if long_wait.has_ended():
                    raise
            except WaylineError as error:
                long_wait.record_failure(error)

    def list_state_versions(self, key: str) -> list[StateInfo]:
        """Returns the present state and the earlier ones that its policy keeps, newest first."""
        response = self._caller.call_json(Request("GET", "/v1/state/versions", {"key": key}))
        return [parse_state_info(fields) for fields in response.get("versions", ())]

    def list_keys(self, prefix: str = "", *, held: bool | None = None) -> Iterator[KeyInfo]:
        """Yields the keys that start with `prefix`, in order. It reads one page at a time."""
        for page in self._list_key_pages(prefix, held):
            yield from page

    def put_key_policy(
        self, prefix: str, *, history_count: int = 0, retention: float | None = None
    ) -> None:
        """Replaces the policy of `prefix`: the earlier versions to keep, and the seconds of
        idleness after which a key is removed with its state.
        """
        fields: Json = {"prefix": prefix, "history_count": history_count}
        if retention is not None:
            fields["retention_ms"] = encode_ttl("retention", retention)
        self._caller.call_json(Request("PUT", "/v1/key-policies", fields))

    def list_key_policies(self) -> dict[str, KeyPolicy]:
        """Returns each policy by its prefix."""
        policies = self._caller.call_json(Request("GET", "/v1/key-policies")).get("policies", ())
        return {fields.get("prefix", ""): parse_key_policy(fields) for fields in policies}

    def delete_key_policy(self, prefix: str) -> None:
        """Raises `NotFoundError` unless a policy has exactly this `prefix`."""
        self._caller.call_json(Request("DELETE", "/v1/key-policies", {"prefix": prefix}))

    def put_limit(
        self, name: str, *, max_concurrent: int = 0, rate_per_second: float = 0, burst: int = 0
    ) -> None:
        """Creates or changes a limit on the concurrency or the rate of the queues that name it.

        In any t seconds, at most `burst + t * rate_per_second` deliveries start. `burst` defaults
        to the deliveries of one second.
        """
        fields = {
            "limit": name,
            "max_concurrent": max_concurrent,
            "rate_per_second": rate_per_second,
            "burst": burst,
        }
        self._caller.call_json(Request("PUT", "/v1/limits", fields))

    def list_limits(self) -> list[Limit]:
        response = self._caller.call_json(Request("GET", "/v1/limits"))
        return list(map(parse_limit, response.get("limits", ())))

    def delete_limit(self, name: str) -> None:
        """Is refused while a queue's settings name the limit."""
        self._caller.call_json(Request("DELETE", "/v1/limits", {"limit": name}))

    def put_schedule(
        self,
        name: str,
        *,
        cron: str,
        time_zone: str,
        queue: str,
        key: str | None = None,
        body: bytes = b"",
    ) -> datetime:
        """Creates or replaces a schedule, and returns its next occurrence.

        Each occurrence enqueues one task with `key`, by default `name`.
        """
        fields = {
            "schedule": name,
            "cron": cron,
            "time_zone": time_zone,
            "queue": queue,
            "key": name if key is None else key,
            "body": encode_bytes(body),
        }
        response = self._caller.call_json(Request("PUT", "/v1/schedules", fields))
        return parse_time(response["next_time_ms"])

    def list_schedules(self) -> list[Schedule]:
        response = self._caller.call_json(Request("GET", "/v1/schedules"))
        return list(map(parse_schedule, response.get("schedules", ())))

    def backfill_schedule(self, name: str, first_date: date, last_date: date) -> int:
        """Enqueues the past occurrences on these dates and between them, and returns the count."""
        fields = {"schedule": name, "first_date": str(first_date), "last_date": str(last_date)}
        response = self._caller.call_json(Request("POST", "/v1/schedules/backfill", fields))
        return int(response.get("task_count", 0))

    def delete_schedule(self, name: str) -> None:
        self._caller.call_json(Request("DELETE", "/v1/schedules", {"schedule": name}))

    def get_queue(self, name: str) -> Queue:
        """Returns a handle for the queue `name`, without a request."""
        return Queue(self._caller, name, self._get_owner, self._backup, self._lease_backup)

    def get_group(self, name: str) -> Group:
        """Returns a handle for the group `name`, without a request."""
        return Group(self._caller, name)

    def list_groups(
        self,
        prefix: str = "",
        *,
        state: GroupState | Iterable[GroupState] | None = None,
        older_than: float | None = None,
        newer_than: float | None = None,
    ) -> Iterator[GroupDescription]:
        """Yields the groups that start with `prefix`, in order. It reads one page at a time.

        `older_than` and `newer_than` bound the seconds since a group's creation.
        """
        for page in list_group_pages(self._caller, prefix, state, older_than, newer_than):
            yield from page

    def list_queues(self, prefix: str = "") -> dict[str, QueueSettings]:
        """Returns the settings of each queue whose name starts with `prefix`."""
        queues = {}
        fields = {"prefix": prefix}
        while True:
            page = self._caller.call_json(Request("GET", "/v1/queues", fields))
            for description in page.get("queues", ()):
                queues[description["queue"]] = parse_queue_settings(description)
            if not page.get("next_page_token"):
                return queues
            fields["page_token"] = page["next_page_token"]

    def get_cluster_status(self) -> dict[str, Any]:
        """Returns the `ClusterStatus` message in its JSON form."""
        return self._caller.call_json(Request("GET", "/v1/cluster"))

    def close(self) -> None:
        """Closes idle connections and refuses further calls. Leases that are still held expire.

        Releases and nacks are still sent.
        """
        self._caller.close()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _create_lease(self, key: str, ttl: float, grant: Json, sent_at: float) -> Lease:
        try:
            renewal = Request("POST", "/v1/leases/renew", {"key": key, "token": grant["token"]})
            expires_at = compute_expiry(sent_at, grant)
            renewer = Renewer(self._caller, f"key {key!r}", renewal, ttl, expires_at)
            return Lease(self._caller, key, grant, renewer, self._lease_backup)
        except BaseException:
            self._caller.send_in_background(create_release(key, int(grant["token"])))
            raise

    def _list_key_pages(self, prefix: str, held: bool | None) -> Iterator[list[KeyInfo]]:
        fields: Json = {"prefix": prefix, "held": held, "page_size": MAX_KEY_PAGE_SIZE}
        while True:
            page = self._caller.call_json(Request("GET", "/v1/keys", fields))
            if page.get("incomplete"):
                message = "the scan after the upgrade has not ended, so older keys may be missing"
                warnings.warn(message, RuntimeWarning, stacklevel=3)
            yield [parse_key_info(key) for key in page.get("keys", ())]
            if not page.get("next_page_token"):
                return
            fields["page_token"] = page["next_page_token"]

    def _get_owner(self) -> str:
        return self._owner or f"{socket.gethostname()}:{os.getpid()}"
