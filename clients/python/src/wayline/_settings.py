"""Connection settings. Their defaults come from the environment variables that the CLI reads."""

import os
import re
import ssl
from collections.abc import Iterable
from pathlib import Path

_DEV_CLUSTER_ENDPOINTS = "127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402"


def resolve_addresses(endpoints: str | Iterable[str] | None) -> list[str]:
    if endpoints is None:
        endpoints = os.environ.get("WAYLINE_ENDPOINTS", _DEV_CLUSTER_ENDPOINTS)
    if isinstance(endpoints, str):
        endpoints = endpoints.split(",")
    if not (addresses := [address.strip() for address in endpoints if address.strip()]):
        raise ValueError("endpoints (or WAYLINE_ENDPOINTS) must have at least one host:port")
    return addresses


def resolve_bearer_token(bearer_token: str | None) -> str:
    if bearer_token is None:
        if path := os.environ.get("WAYLINE_BEARER_TOKEN_FILE"):
            bearer_token = Path(path).read_text("utf-8")
        else:
            bearer_token = os.environ.get("WAYLINE_BEARER_TOKEN", "")
    bearer_token = bearer_token.strip("\ufeff \t\r\n")
    # The error that http.client raises for an invalid header would contain the secret.
    if not re.fullmatch("[!-~]*", bearer_token):
        raise ValueError("bearer_token must be printable ASCII without spaces")
    return bearer_token


def resolve_tls(tls: ssl.SSLContext | bool | None) -> ssl.SSLContext | None:
    if isinstance(tls, ssl.SSLContext):
        return tls
    authority, certificate, key = (
        os.environ.get(f"WAYLINE_TLS_{suffix}") or None for suffix in ("CA", "CERT", "KEY")
    )
    if tls is None:
        is_requested = os.environ.get("WAYLINE_TLS", "").lower() not in ("", "false", "0")
        tls = any((is_requested, authority, certificate, key))
    if not tls:
        return None
    context = ssl.create_default_context(cafile=authority)
    if certificate and key:
        context.load_cert_chain(certificate, key)
    elif certificate or key:
        raise ValueError("WAYLINE_TLS_CERT and WAYLINE_TLS_KEY must be set together")
    return context
