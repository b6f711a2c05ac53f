"""Requests that move on to another node until one answers."""

import http.client
import itertools
import json
import math
import os
import random
import socket
import ssl
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from urllib.parse import urlsplit

_RETRIED = (None, 408, 421, 429, 503)
_LEAST_SECONDS = 12  # For the last attempt, since a node may need nearly that long to say why it cannot serve.
_SURVIVOR_SECONDS = 5  # For a node to show that its cluster is not lost.
_PROXY_SECONDS = 3  # A balancer may lead to both a trial and its original, so it is asked again and again.
_URLS_IN_HEADER = 64
# A timeout is for a whole piece. The kernel holds no more unsent, or a slow link would look like silence.
_PIECE_BYTES = 64 << 10


class Error(Exception):
    """A request failed. `status` is the HTTP status, and `code` the node's name for the cause, if it answered."""

    def __init__(self, status: int | None, cause: str, code: str | None = None) -> None:
        super().__init__(status, cause, code)
        self.code = code
        self.status = status
        self.cause = cause

    def __str__(self) -> str:
        return self.cause if self.status is None else f"{self.status}: {self.cause}"


class Transport:
    """Thread-safe: each request has its own connection."""

    def __init__(
        self, urls: Sequence[str], token: str | None, ca_file: str | os.PathLike[str] | None, timeout: float
    ) -> None:
        self._nodes = [urlsplit(url) for url in urls]
        if not urls or any(node.scheme not in ("http", "https") or not node.netloc for node in self._nodes):
            raise ValueError(f"expected URLs such as http://127.0.0.1:7000, not {urls!r}")
        self._token_header = {"Authorization": f"Bearer {token.strip()}"} if token else {}
        self._tls = ssl.create_default_context(cafile=ca_file)
        self._timeout = timeout
        # Neighbours in the list tend to fail together. This stride leaves them, and still meets every node in turn.
        self._stride = next(step for step in itertools.count(int(0.382 * len(urls))) if math.gcd(step, len(urls)) == 1)
        self._current = random.randrange(len(urls))
        self._lineage = ""  # Of the cluster that answered first. Any other answers 421 from then on.
        self._machines = ""  # Where it last ran, as a hash of each member's address.
        self._generation = ""  # How often those had changed.
        self._ever: set[str] = set()
        self._next_search = 0.0  # Searches must not take all of the original's turns at a balancer.
        self._urls = [url.rstrip("/") for url in urls]

    def request(self, method: str, target: str, deadline: float | None, body: bytes | None = None) -> bytes:
        """Returns the body of a 200. `deadline` is by time.monotonic(), or None for a single attempt."""
        return self.exchange(method, target, deadline, body)[1]

    def exchange(
        self, method: str, target: str, deadline: float | None, body: bytes | None = None
    ) -> tuple[http.client.HTTPResponse, bytes]:
        """The same, with the response's headers."""
        if deadline is not None and deadline <= time.monotonic():
            deadline = None  # With no patience there is one attempt, which gets the whole timeout.
        node = self._current
        untrusted, foreign = set(), set()
        for attempt in itertools.count():
            timeout = self._timeout_of(attempt, deadline)
            pause = min(0.01 * 2 ** min(attempt, 7), 1.0)
            meant = self._lineage
            try:
                response, reply = self._attempt(node, timeout, method, target, body, self._meant())
            except ssl.SSLCertVerificationError as error:
                failure = Error(None, f"{self._nodes[node].geturl()} is not trusted: {error.verify_message}")
                untrusted.add(node)
                if len(untrusted) == len(self._nodes):
                    raise failure from error
            except (OSError, http.client.HTTPException) as error:
                failure = Error(None, f"{self._nodes[node].geturl()} did not answer: {error!r}")
            else:
                if response.status == 200:
                    if self._lineage == meant and response.getheader("Tidecp-Cluster"):
                        self._keep_to(response)
                    break
                if response.status == 421:
                    if self._follow_restore(node, meant, response):
                        continue
                    if not target.startswith("/v1/batches/"):  # A sender waits for a restore.
                        foreign.add(node)
                failure = _error(response.status, reply)
                if response.status == 429 and (seconds := response.getheader("Retry-After", "")).isdecimal():
                    pause = float(seconds)
            if failure.status not in _RETRIED or len(foreign) == len(self._nodes):
                raise failure
            node = self._current = (node + self._stride) % len(self._nodes)
            if deadline is None or time.monotonic() + pause > deadline:
                raise failure
            # Keeps senders that were turned away together from coming back together.
            time.sleep(pause * random.uniform(1, 1.25))
        return response, reply

    def _keep_to(self, response: http.client.HTTPResponse) -> None:
        self._machines = response.getheader("Tidecp-Machines", "")
        self._generation = response.getheader("Tidecp-Generation", "")
        self._ever.update(_names(self._machines))
        self._lineage = response.getheader("Tidecp-Cluster", "")

    def _follow_restore(self, node: int, meant: str, refusal: http.client.HTTPResponse) -> bool:
        """Moves on to a restore in the cluster's place."""
        met = refusal.getheader("Tidecp-Cluster", "")
        known, ids = _names(meant), met.split(",")
        is_kin = not known or (ids[-1] not in known and not known.isdisjoint(ids))
        if met and is_kin and self._is_heir(node, refusal):
            self._keep_to(refusal)
        return self._lineage != meant

    def _is_heir(self, node: int, refusal: http.client.HTTPResponse) -> bool:
        """Whether it has the original's machines or its proxy, and no URL still leads to the original."""
        if time.monotonic() < self._next_search:
            return False
        known, machines = _names(self._machines), _names(refusal.getheader("Tidecp-Machines", ""))
        is_in_place = not known or 2 * len(known & machines) > len(known)
        is_proxied = bool(known) and (is_in_place or machines.isdisjoint(self._ever)) and self._is_behind_proxy(node)
        if not is_in_place and not is_proxied:
            return False
        end = time.monotonic() + (_PROXY_SECONDS if is_proxied else 0)
        while True:
            answers = [self._identify(other) for other in range(len(self._nodes))]
            if any(status == 200 for status, _ in answers):
                self._next_search = time.monotonic() + (_PROXY_SECONDS if is_proxied else 0)
                return False
            if time.monotonic() >= end:
                has_urls = 2 * answers.count((421, refusal.getheader("Tidecp-Cluster", ""))) > len(answers)
                return has_urls or bool(refusal.getheader("Tidecp-In-Place"))
            time.sleep(0.02)

    def _is_behind_proxy(self, node: int) -> bool:
        with suppress(OSError, http.client.HTTPException, ValueError, KeyError):
            nodes = json.loads(self._attempt(node, _SURVIVOR_SECONDS, "GET", "/v1/cluster", None, {})[1])["nodes"]
            return all(it["url"] != self._urls[node] for it in nodes)
        return False

    def _meant(self) -> dict[str, str]:
        """The headers that make any other cluster answer 421."""
        if self._lineage:
            return {
                "Tidecp-Cluster": self._lineage,
                "Tidecp-Machines": self._machines,
                "Tidecp-Generation": self._generation,
            }
        urls = [url for url in self._urls[:_URLS_IN_HEADER] if url.isascii()]
        return {"Tidecp-Want-Cluster": "1"} | ({"Tidecp-Urls": ",".join(urls)} if len(urls) > 1 else {})

    def _identify(self, node: int) -> tuple[int | None, str]:
        with suppress(OSError, http.client.HTTPException):
            response = self._attempt(node, _SURVIVOR_SECONDS, "GET", "/v1/cluster", None, self._meant())[0]
            return response.status, response.getheader("Tidecp-Cluster", "")
        return None, ""

    def _timeout_of(self, attempt: int, deadline: float | None) -> float:
        if deadline is None:
            return self._timeout
        # A node that has hung must leave some time for those that have not been tried.
        left = deadline - time.monotonic()
        is_shared = attempt + 1 < len(self._nodes) and left >= 2
        return min(self._timeout, left / 2 if is_shared else max(left, _LEAST_SECONDS))

    def _attempt(
        self, node: int, timeout: float, method: str, target: str, body: bytes | None, meant: dict[str, str]
    ) -> tuple[http.client.HTTPResponse, bytes]:
        url = self._nodes[node]
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout)
        )
        headers = self._token_header if url.scheme == "https" else {}  # Anybody on the way could read it.
        if target.startswith("/v1/"):
            headers = headers | meant
        with closing(connection):
            connection.connect()
            pieces = None
            if body is not None:
                headers = {**headers, "Content-Length": str(len(body))}
                pieces = (body[at : at + _PIECE_BYTES] for at in range(0, len(body), _PIECE_BYTES))
                if hasattr(socket, "TCP_NOTSENT_LOWAT"):  # Windows has none.
                    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _PIECE_BYTES)
            # A node that refuses a body stops reading it, and its answer is waiting.
            with suppress(ConnectionError, ssl.SSLEOFError):
                connection.request(method, url.path.rstrip("/") + target, pieces, headers)
            response = connection.getresponse()
            return response, response.read()


def _names(header: str) -> set[str]:
    return set(header.split(",")) - {""}


def _error(status: int, reply: bytes) -> Error:
    try:
        document = json.loads(reply)
        return Error(status, str(document["error"]), document.get("code"))
    except (ValueError, KeyError, TypeError):
        return Error(status, reply[:200].decode(errors="replace"))
