"""Plain HTTP requests that never retry and never raise, so that each one is exactly one event."""

import copy
import functools
import http.client
import json
import ssl
import time
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from .record import NO_ANSWER, Json


@dataclass(frozen=True)
class Reply:
    start: float
    end: float
    status: int
    body: bytes
    headers: dict[str, str] = field(default_factory=dict)  # Names in lower case.

    @functools.cached_property
    def text(self) -> str:
        return self.body.decode(errors="backslashreplace")

    def json(self) -> Json:
        value: Json = json.loads(self.body)
        return value


class Transport:
    """Safe to share between threads. Each request has its own connection, as with curl."""

    def __init__(self, token: str | None = None, ca_file: Path | None = None, timeout: float = 10) -> None:
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._timeout = timeout

    def with_headers(self, headers: dict[str, str]) -> "Transport":
        other = copy.copy(self)
        other._headers = self._headers | headers
        return other

    def with_timeout(self, seconds: float) -> "Transport":
        other = copy.copy(self)
        other._timeout = seconds
        return other

    def request(self, method: str, url: str, body: str | bytes | None = None, content_type: str = "text/csv") -> Reply:
        parts = urlsplit(url)
        connection = (
            http.client.HTTPSConnection(parts.netloc, timeout=self._timeout, context=self._tls)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=self._timeout)
        )
        headers = self._headers | ({} if body is None else {"Content-Type": content_type})
        start = time.monotonic()
        try:
            connection.request(method, parts.path + (f"?{parts.query}" if parts.query else ""), body, headers)
            response = connection.getresponse()
            content = response.read()
            received = {name.lower(): value for name, value in response.getheaders()}
            return Reply(start, time.monotonic(), response.status, content, received)
        except (OSError, http.client.HTTPException) as error:
            return Reply(start, time.monotonic(), NO_ANSWER, repr(error).encode())
        finally:
            connection.close()

    def get(self, url: str) -> Reply:
        return self.request("GET", url)
