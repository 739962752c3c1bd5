"""Connection settings. Their defaults come from the environment variables that the CLI reads."""

import contextlib
import logging
import os
import re
import ssl
import stat
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Generic, TypeVar

_T = TypeVar("_T")
_DEV_CLUSTER_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"


def resolve_addresses(endpoints: str | Iterable[str] | None) -> list[str]:
    if endpoints is None:
        endpoints = os.environ.get("WAYLINE_ENDPOINTS", _DEV_CLUSTER_ENDPOINTS)
    if isinstance(endpoints, str):
        endpoints = endpoints.split(",")
    if not (addresses := [address.strip() for address in endpoints if address.strip()]):
        raise ValueError("endpoints (or WAYLINE_ENDPOINTS) must have at least one host:port")
    return addresses


def read_flag(variable: str) -> bool:
    return os.environ.get(variable, "").lower() not in ("", "false", "0")


class ReloadingValue(Generic[_T]):
    """A credential that is loaded again when one of its files has changed."""

    def __init__(self, load_value: Callable[[], _T], *paths: str | None) -> None:
        self.paths = [Path(path) for path in paths if path]
        self._load_value = load_value
        self._versions = self._read_versions()
        self._value = load_value()
        self._last_failure = ""

    def get_value(self) -> _T:
        if self.paths and (versions := self._read_versions()) != self._versions:
            try:
                self._value, self._versions, self._last_failure = self._load_value(), versions, ""
            except (OSError, ValueError) as error:
                # The error can be transient, so each call loads again, but only one logs it.
                if (failure := f"keeping the previous credentials: {error}") != self._last_failure:
                    self._last_failure = failure
                    logging.getLogger("wayline").warning(failure)
        return self._value

    def _read_versions(self) -> list[tuple[int, ...]] | None:
        try:
            statuses = [path.stat() for path in self.paths]
        except OSError:
            return None
        # A pipe can be read only once.
        files = [status for status in statuses if stat.S_ISREG(status.st_mode)]
        return [(status.st_ino, status.st_size, status.st_ctime_ns) for status in files]


def resolve_bearer_token(bearer_token: str | None) -> ReloadingValue[str]:
    if bearer_token is None and (path := os.environ.get("WAYLINE_BEARER_TOKEN_FILE")):
        return ReloadingValue(lambda: _load_bearer_token(path), path)
    text = os.environ.get("WAYLINE_BEARER_TOKEN", "") if bearer_token is None else bearer_token
    return ReloadingValue(lambda: _parse_bearer_token(text))


def _load_bearer_token(path: str) -> str:
    if bearer_token := _parse_bearer_token(_read_text(path), f"the bearer token in {path}"):
        return bearer_token
    raise ValueError(f"the bearer token file {path} is empty")


def _read_text(path: str) -> str:
    try:
        return Path(path).read_text("utf-8")
    except UnicodeDecodeError:
        raise ValueError(f"{path} is not UTF-8 text; save it with that encoding") from None


def _parse_bearer_token(text: str, name: str = "bearer_token") -> str:
    bearer_token = text.strip("\ufeff \t\r\n")
    # The error that http.client raises for an invalid header would contain the secret.
    if not re.fullmatch("[!-~]*", bearer_token):
        raise ValueError(f"{name} must be printable ASCII without spaces")
    return bearer_token


def resolve_tls(tls: ssl.SSLContext | bool | None) -> ReloadingValue[ssl.SSLContext] | None:
    if isinstance(tls, ssl.SSLContext):
        return ReloadingValue(lambda: tls)
    paths = [os.environ.get(f"WAYLINE_TLS_{suffix}") or None for suffix in ("CA", "CERT", "KEY")]
    is_default = any(paths) or read_flag("WAYLINE_TLS")
    if not (is_default if tls is None else tls):
        return None
    return ReloadingValue(lambda: _load_tls(*paths), *paths)


def _load_tls(authority: str | None, certificate: str | None, key: str | None) -> ssl.SSLContext:
    with _explain_failure("a PEM certificate", authority):
        context = ssl.create_default_context(cafile=authority)
    # Python 3.13 sets this flag, which refuses authorities that the servers and the CLI accept.
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    if certificate and key:

        def refuse_password() -> str:
            raise ValueError(f"{key} is encrypted; expected an unencrypted PEM key")

        with _explain_failure("a PEM certificate and its key", certificate, key):
            context.load_cert_chain(certificate, key, refuse_password)
    elif certificate or key:
        raise ValueError("WAYLINE_TLS_CERT and WAYLINE_TLS_KEY must be set together")
    return context


@contextlib.contextmanager
def _explain_failure(expected_content: str, *optional_paths: str | None) -> Iterator[None]:
    """OpenSSL's errors name no file."""
    paths = [path for path in optional_paths if path]
    try:
        yield
    except OSError as error:
        for path in paths:
            if not Path(path).is_fifo():  # A pipe can be read only once.
                _read_text(path)
        message = f"expected {expected_content} in {' and '.join(paths)}: {error}"
        raise ValueError(message) from error
