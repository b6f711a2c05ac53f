"""Requests that move on to another node until one answers."""

import http.client
import itertools
import json
import math
import os
import random
import re
import socket
import ssl
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from urllib.parse import urlsplit

_RETRIED = (None, 408, 421, 429, 503)
_LEAST_SECONDS = 12  # For the last attempt, since a node may need nearly that long to say why it cannot serve.
_PROBE_SECONDS = 1.5  # For a URL that the cluster does not list, to show that it leads to another.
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
        self,
        urls: Sequence[str],
        token: str | None,
        ca_file: str | os.PathLike[str] | None,
        timeout: float,
        cluster: str | None = None,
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
        if cluster and not re.fullmatch("[0-9a-fA-F]{16}", cluster):
            raise ValueError(f"expected a cluster's id of 16 hexadecimal digits, not {cluster!r}")
        self._named = {"Tidecp-Cluster": cluster} if cluster else {}  # An id by itself opens a trial.
        self._learnt: dict[str, str] = {}  # From the last reply. Only that cluster and its successors answer then.
        self._must_choose = len(urls) > 1
        self._urls = [url.rstrip("/") for url in urls]

    def request(self, method: str, target: str, deadline: float | None, body: bytes | None = None) -> bytes:
        """Returns the body of a 200. `deadline` is by time.monotonic(), or None for a single attempt."""
        return self.exchange(method, target, deadline, body)[1]

    def exchange(
        self, method: str, target: str, deadline: float | None, body: bytes | None = None
    ) -> tuple[http.client.HTTPResponse, bytes]:
        """The same, with the response's headers."""
        if self._must_choose:
            self._choose(deadline)
        return self._exchange(method, target, deadline, body, [])

    def _exchange(
        self, method: str, target: str, deadline: float | None, body: bytes | None, tried: list[int]
    ) -> tuple[http.client.HTTPResponse, bytes]:
        """Appends each node that it asks to `tried`."""
        if deadline is not None and deadline <= time.monotonic():
            deadline = None  # With no patience there is one attempt, which gets the whole timeout.
        node = self._current
        untrusted: set[int] = set()
        foreign: set[int] = set()
        for attempt in itertools.count():
            timeout = self._timeout_of(attempt, deadline)
            pause = min(0.01 * 2 ** min(attempt, 7), 1.0)
            learnt = self._learnt
            tried.append(node)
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
                trial = response.getheader("Tidecp-Trial")
                if response.status == 200 and (not trial or self._named or len(foreign | {node}) == len(self._nodes)):
                    if self._learnt is learnt and not trial:
                        self._learnt = _identity(response) or learnt
                    self._current = node
                    break
                if trial and self._named and learnt.get("Tidecp-Cluster", "").endswith(trial):
                    self._learnt = {}  # The named cluster was empty, and a restore has made it a trial.
                    continue
                if response.status == 200:  # A trial describes itself to anybody, but another URL may be the live one.
                    foreign.add(node)
                    node = (node + self._stride) % len(self._nodes)
                    continue
                # A sender waits for a restore, and any client of the original for a promotion.
                if response.status == 421 and not target.startswith("/v1/batches/") and not (trial and learnt):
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

    def _meant(self) -> dict[str, str]:
        """The headers that make any other cluster answer 421."""
        return self._learnt or self._named or {"Tidecp-Want-Cluster": "1"}

    def _choose(self, deadline: float | None) -> None:
        """Keeps to the one cluster at the URLs, or to the one that has taken the place of all others there."""
        tried: list[int] = []
        first, document = self._exchange("GET", "/v1/cluster", deadline, None, tried)
        if not _identity(first):
            self._must_choose = bool(first.getheader("Tidecp-Trial")) and not self._named
            return
        known = {it["url"] for it in json.loads(document)["nodes"]} | {self._urls[node] for node in tried}
        unlisted = [node for node, url in enumerate(self._urls) if url not in known]
        clusters = {_identity(first)["Tidecp-Cluster"]: (tried[-1], _identity(first))}
        asking = self._named or {"Tidecp-Want-Cluster": "1"}
        with ThreadPoolExecutor(max(len(unlisted), 1)) as pool:
            for node, met in zip(unlisted, pool.map(lambda it: self._probe(it, asking), unlisted), strict=True):
                if met:
                    clusters.setdefault(met["Tidecp-Cluster"], (node, met))
        heirs = [
            (node, own)
            for node, own in clusters.values()
            if all(other is own or self._probe(node, other) for _, other in clusters.values())
        ]
        if len(heirs) != 1:
            self._learnt = {}
            urls = " and ".join(self._urls[node] for node, _ in clusters.values())
            advice = "give the URLs of only one, or its id as `cluster`"
            raise Error(421, f"{urls} belong to different clusters: {advice}", "wrong_cluster")
        self._current, self._learnt = heirs[0]
        self._must_choose = False

    def _probe(self, node: int, meant: dict[str, str]) -> dict[str, str]:
        """The identity of the cluster there, if it is live and serves a client that means this."""
        with suppress(OSError, http.client.HTTPException):
            return _identity(self._attempt(node, _PROBE_SECONDS, "GET", "/v1/cluster", None, meant)[0])
        return {}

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


def _identity(response: http.client.HTTPResponse) -> dict[str, str]:
    """What a client sends back to keep to the cluster that served it. A trial gives none."""
    if response.status != 200 or response.getheader("Tidecp-Trial") or not response.getheader("Tidecp-Cluster"):
        return {}
    return {name: response.getheader(name, "") for name in ("Tidecp-Cluster", "Tidecp-Machines", "Tidecp-Generation")}


def _error(status: int, reply: bytes) -> Error:
    try:
        document = json.loads(reply)
        return Error(status, str(document["error"]), document.get("code"))
    except (ValueError, KeyError, TypeError):
        return Error(status, reply[:200].decode(errors="replace"))
