"""How a client and a secured cluster authenticate each other."""

from __future__ import annotations

import os
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from pyarrow import flight

from foldlake.errors import InvalidArgumentError


@dataclass(frozen=True)
class Credentials:
    """Both parts apply only to grpc+tls endpoints, so a token is never sent in plain text."""

    token: str | None = field(default=None, repr=False)
    ca_certificate: bytes | None = field(default=None, repr=False)

    def get_connection_options(self, endpoint: str) -> dict[str, Any]:
        """Return the keyword arguments of `pyarrow.flight.connect`."""
        if not endpoint.startswith("grpc+tls://"):
            return {}
        middleware = [] if self.token is None else [_TokenMiddlewareFactory(self.token)]
        return {"tls_root_certs": self.ca_certificate, "middleware": middleware}


def read_credentials(token: str | None = None, ca_file: str | os.PathLike[str] | None = None) -> Credentials:
    """Complete the arguments from FOLDLAKE_TOKEN or else FOLDLAKE_TOKEN_FILE, and FOLDLAKE_CA_FILE."""
    token = token or os.environ.get("FOLDLAKE_TOKEN") or None
    if token is None and (token_file := os.environ.get("FOLDLAKE_TOKEN_FILE")):
        if re.fullmatch(r"flk_\w+_[0-9a-f]{64}", token_file):
            raise InvalidArgumentError("FOLDLAKE_TOKEN_FILE is a token, but must be the path of a file")
        token = _read_file("token_file", token_file).decode("utf-8-sig", errors="replace")
    if token is not None:
        token = token.strip()
        if not re.fullmatch(r"[!-~]{1,1024}", token):
            raise InvalidArgumentError("the token is not one line of the form flk_ID_SIGNATURE")
    ca_file = ca_file or os.environ.get("FOLDLAKE_CA_FILE")
    return Credentials(token, _read_file("ca_file", ca_file) if ca_file else None)


def _read_file(parameter: str, path: str | os.PathLike[str]) -> bytes:
    try:
        return Path(path).read_bytes()
    except OSError as error:
        raise InvalidArgumentError(f"cannot read {parameter}={path}: {error.strerror}") from error


class _TokenMiddleware(flight.ClientMiddleware):  # type: ignore[misc]
    def __init__(self, token: str) -> None:
        super().__init__()
        self._token = token

    def sending_headers(self) -> dict[str, str]:
        return {"authorization": f"Bearer {self._token}"}


class _TokenMiddlewareFactory(flight.ClientMiddlewareFactory):  # type: ignore[misc]
    def __init__(self, token: str) -> None:
        super().__init__()
        self._token = token

    def start_call(self, info: flight.CallInfo) -> flight.ClientMiddleware:
        return _TokenMiddleware(self._token)
