"""The HTTP interface, with every request and its reply written to a record."""

import json
import math
import random
import re
import time
from urllib.parse import urlencode

from .record import (
    MODES,
    NO_ANSWER,
    RECIPE,
    BatchId,
    Exchange,
    Json,
    Lookup,
    Put,
    Read,
    Record,
    Settings,
    digest,
    factor_part,
)
from .transport import Reply, Transport

RETRY_SECONDS = 0.1
TRIAGE = ("status", "owner", "notes")  # A finding has these as they are now, whichever version is read.
SITE = re.compile(r"@([^,]+)")


def fetch_settings(transport: Transport, nodes: list[str], patience: float = 60) -> Settings:
    deadline = time.monotonic() + patience
    while (reply := transport.get(f"{random.choice(nodes)}/v1/cluster")).status != 200:
        if reply.status in (401, 403) or time.monotonic() > deadline:
            raise ConnectionError(f"no node describes the cluster: {reply.status} {reply.text}")
        time.sleep(RETRY_SECONDS)
    cluster = reply.json()
    return Settings(
        cluster["rank"],
        cluster["values"],
        cluster["bin_seconds"],
        cluster.get("factors", Settings.factors),
        cluster["protocol"] or Settings.protocol,
    )


class Client:
    """Safe to share between threads. `nodes` may be changed while it is in use."""

    def __init__(self, nodes: list[str], transport: Transport) -> None:
        self.nodes = list(nodes)
        self.record = Record(fetch_settings(transport, nodes))
        self._transport = transport
        self._failing: dict[str, bool] = {}

    def any_node(self) -> str:
        return random.choice(self.nodes)

    def good_node(self) -> str:
        """A node that answered its last request, if there is one, as a collector would choose."""
        return random.choice([node for node in self.nodes if not self._failing.get(node)] or self.nodes)

    def put(
        self,
        node: str,
        batch: BatchId,
        body: str,
        due: float | None = None,
        malformed_line: int | None = None,
        cursor: str | None = None,
        previous: str | None = None,
    ) -> Put:
        arguments = {"site": (site := SITE.search(body)) and site[1], "cursor": cursor, "previous": previous}
        query = urlencode({name: value for name, value in arguments.items() if value})
        reply = self._request("PUT", node, f"/v1/batches/{batch[0]}/{batch[1]}?{query}", _as_sent(body))
        put = Put(
            node,
            reply.start,
            reply.end,
            reply.status,
            *batch,
            body=self.record.keep(body),
            due=reply.start if due is None else due,
            malformed_line=malformed_line,
            reply=_json_or_error(reply),
            retry_after="retry-after" in reply.headers,
            cursor=cursor,
            previous=previous,
        )
        self.record.puts.append(put)
        return put

    def look_up(self, node: str, path: str) -> Lookup:
        reply = self._request("GET", node, f"/v1{path}")
        lookup = Lookup(node, reply.start, reply.end, reply.status, path, _json_or_error(reply))
        self.record.lookups.append(lookup)
        return lookup

    def exchange(self, node: str, method: str, path: str, request: Json | None = None, token: str = "") -> Exchange:
        """A named `token` takes the place of the client's own."""
        transport = self._transport.with_headers({"Authorization": f"Bearer {token}"} if token else {})
        body = None if request is None else json.dumps(request)
        reply = transport.request(method, f"{node}/v1{path}", body, "application/json")
        found, caller = _json_or_error(reply), token.partition("~")[0]
        exchange = Exchange(node, reply.start, reply.end, reply.status, method, path, request or {}, found, caller)
        self.record.exchanges.append(exchange)
        return exchange

    def read(
        self,
        node: str,
        part: str = "",
        version: int | None = None,
        min_version: int | None = None,
        pin_seconds: int | None = None,
    ) -> tuple[Read, str]:
        """Also returns the body, less its staleness. The record keeps it unless it is a whole factor."""
        path = f"/v1/versions/{'latest' if version is None else version}{part}"
        if part.startswith("/hosts/"):
            path = f"/v1{part}"
        if pin_seconds is not None:
            path += f"/pin?seconds={pin_seconds}"
        if min_version is not None:
            path += f"{'&' if '?' in path else '?'}allow_stale=true&min_version={min_version}"
        reply = self._request("GET" if pin_seconds is None else "POST", node, path)
        found: Json = {"error": reply.text[:200]}
        text = ""
        if reply.status == 200:
            found, text = self._digest_answer(reply, part)
        read = Read(node, reply.start, reply.end, reply.status, part, version, min_version, pin_seconds, **found)
        self.record.reads.append(read)
        return read, text

    def factors(self, node: str, version: int) -> list[str] | None:
        """All four factors of a version, or None if the node fails to give one."""
        texts = []
        for mode in MODES:
            read, text = self.read(node, factor_part(mode), version)
            if read.status != 200:
                return None
            texts.append(text)
        return texts

    def _digest_answer(self, reply: Reply, part: str) -> tuple[Json, str]:
        found: Json = {}
        if "tidecp-version" in reply.headers:
            found["version"] = int(reply.headers["tidecp-version"])
        if "tidecp-staleness-seconds" in reply.headers:
            found["staleness"] = float(reply.headers["tidecp-staleness-seconds"])
        if part.startswith("/factors"):
            return found | {"content": digest(reply.text)}, reply.text
        body = reply.json()
        if staleness := body.pop("staleness", None):
            seconds = math.inf if staleness["seconds"] is None else staleness["seconds"]
            found["staleness"] = min(seconds, found.get("staleness", seconds))
            found["batches_behind"] = staleness["batches_behind"]
        for finding in body["findings"] if part == "/findings" else ():
            for name in TRIAGE:
                finding.pop(name, None)
        if "version" in body:
            found["version"] = body["version"]
        text = json.dumps(body, separators=(",", ":"))
        return found | {"content": self.record.keep(text)}, text

    def _request(self, method: str, node: str, path: str, body: str | bytes | None = None) -> Reply:
        reply = self._transport.request(method, node + path, body)
        if "allow_stale" not in path:
            self._failing[node] = reply.status in (NO_ANSWER, 503)
        return reply


def _as_sent(body: str) -> str | bytes:
    if not body.startswith(RECIPE):
        return SITE.sub("", body)
    from . import bulk  # Imported late, so that other loads need no NumPy.

    return bulk.body(body)


def _json_or_error(reply: Reply) -> Json:
    try:
        return reply.json()
    except ValueError:
        return {"error": reply.text[:200]}
