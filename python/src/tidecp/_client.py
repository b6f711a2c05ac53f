import hashlib
import io
import json
import math
import os
import secrets
import time
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any
from urllib.parse import quote, urlencode

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._batch import Columns, encode
from ._networks import csv_of, rows_of
from ._patterns import Patterns, patterns_of
from ._query import Result, body_of
from ._transport import Error, Transport

_PAGE_ROWS = 10_000
_HOSTS_AT_ONCE = 500
_PATTERN_LABELS = 1000  # More than any pattern keeps.


@dataclass(frozen=True)
class Ack:
    entries: int
    version: int  # The first that covers the batch.
    outside_window: int = 0  # Entries that are not modelled.
    outside_history: int = 0  # Those of them that are not stored either.


@dataclass(frozen=True, eq=False)
class Model:
    """One version. Row i of a mode's factor belongs to labels[mode][i]."""

    version: int
    fit: float
    staleness_seconds: float  # As of the pin. Infinite if no node knows.
    weights: NDArray[np.float64] = field(repr=False)
    factors: list[NDArray[np.float32]] = field(repr=False)  # In the order of `labels`.
    labels: dict[str, NDArray[Any]] = field(repr=False)
    component_ids: list[int] = field(repr=False)
    document: dict[str, Any] = field(repr=False)  # The whole version document, with its coverage.

    @property
    def cp(self) -> tuple[NDArray[np.float64], list[NDArray[np.float32]]]:
        """The (weights, factors) pair that TensorLy takes as a CP tensor."""
        return self.weights, self.factors


class Client:
    """Talks to any of a cluster's nodes. Thread-safe.

    A request is tried again, on another of `urls`, for up to `patience` seconds. One attempt may
    be silent for `timeout` seconds. A trial serves only a client that has its id as `cluster`,
    or in the environment's TIDECP_CLUSTER.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        patience: float = 300,
        timeout: float = 60,
        cluster: str | None = None,
    ) -> None:
        urls = urls.split(",") if isinstance(urls, str) else urls
        self._transport = Transport(urls, token, ca_file, timeout, cluster or os.environ.get("TIDECP_CLUSTER"))
        self._patience = patience
        self._modes: list[str] = []
        self._protocol = 0  # The cluster has reached at least this one.

    # Before Python 3.12, a cached_property would make all clients wait for one that is computing it.
    @property
    def modes(self) -> list[str]:
        if not self._modes:
            self._modes = list(self.get("/v1/cluster")["modes"])
        return self._modes

    def get(self, path: str) -> Any:
        """Any JSON reply of the HTTP interface, such as /v1/versions/latest/findings."""
        return json.loads(self._request("GET", path))

    def send(
        self, producer: str, seq: int, columns: Columns, *, site: str | None = None, unsure: ArrayLike | None = None
    ) -> Ack:
        """Returns once the batch is acknowledged. To send it again is safe: it counts once.

        With a `site`, the batch's private addresses are that site's own, and are read back as "10.0.0.1@site".
        `unsure` has a boolean for each row, or one for all: whether it may or may not begin a connection.
        An id that is taken raises an Error at once: 409 if its content differs, and 410 if it is too old to compare.
        """
        marks = None if unsure is None else np.asarray(unsure)
        body, arguments = encode(columns, self.modes, marks), {}
        if site is not None:
            arguments["site"] = site
        if marks is not None and marks.any():
            self._await_protocol(8, "unsure rows")
            arguments["unsure"] = "true"
        target = f"/v1/batches/{quote(producer, safe='')}/{seq:d}?{urlencode(arguments, quote_via=quote)}"
        reply = json.loads(self._request("PUT", target.removesuffix("?"), body))
        return Ack(reply["entries"], reply["version"], reply["outside_window"], reply["outside_history"])

    def next_seq(self, producer: str) -> int:
        """The seq after the producer's highest, or 0. A collector that has lost its count goes on from here."""
        admitted = self.get(f"/v1/producers/{quote(producer, safe='')}")["admitted"]
        return int(admitted[-1][1]) + 1 if admitted else 0

    def findings(self, **filters: str | float | Sequence[str]) -> list[dict[str, Any]]:
        """The latest version's findings that pass the filters, best first: findings(site="north", min_score=0.5)."""
        return self._list("findings", filters)[1]

    def patterns(self, **filters: str | float | Sequence[str]) -> Patterns:
        """What is new in the latest version, best first, as sparse factors. It takes the filters of findings()."""
        return patterns_of(*self._list("patterns", {"top": _PATTERN_LABELS, **filters}))

    def finding(self, finding: int) -> dict[str, Any]:
        """The finding with that id, current or ended, with its status, owner and notes."""
        return dict(self.get(f"/v1/findings/{finding:d}"))

    def triage(
        self, finding: int, *, status: str | None = None, owner: str | None = None, note: str | None = None
    ) -> dict[str, Any]:
        """Sets a finding's status or owner, or adds a note, and returns the finding. The owner "" is nobody."""
        change = {name: it for name, it in (("status", status), ("owner", owner), ("note", note)) if it is not None}
        return dict(json.loads(self._change("PATCH", f"/v1/findings/{finding:d}", change)))

    def known_good(self) -> list[dict[str, Any]]:
        """The entries of the list that findings leave out, with those that have `ended`."""
        return list(self.get("/v1/known-good")["entries"])

    def add_known_good(
        self,
        host: str,
        *,
        peer: str | None = None,
        port: int | str | None = None,
        reason: str | None = None,
        until: float | str | datetime | np.datetime64 | None = None,
    ) -> None:
        """Excuses a host or network, with any peer and on any port unless given. `until` may be a span, as "7d"."""
        self._change_known_good("add", host=host, peer=peer, port=port, reason=reason, until=until)

    def remove_known_good(self, host: str, *, peer: str | None = None, port: int | str | None = None) -> None:
        """Removes the entry with just this host, peer and port, if there is one."""
        self._change_known_good("remove", host=host, peer=peer, port=port)

    def sensors(self) -> list[dict[str, Any]]:
        """Each sensor's `name`, `last_batch`, `entries` and `sites`, and whether it is `silent`."""
        return list(self.get("/v1/sensors")["sensors"])

    def add_token(
        self,
        name: str,
        role: str,
        *,
        sites: str | Sequence[str] | None = None,
        until: int | str | datetime | None = None,
    ) -> str:
        """Makes a named token, and returns it this once. `until` may be a span, as "90d"."""
        secret = f"{name}~{secrets.token_hex(32)}"  # Made here, so that a repeated request adds the same token.
        arguments = {"role": role, "sha256": hashlib.sha256(secret.encode()).hexdigest()}
        if sites is not None:
            arguments["site"] = sites if isinstance(sites, str) else ",".join(sites)
        if until is not None:
            arguments["until"] = str(int(body_of({"at": until})["at"]) if isinstance(until, datetime) else until)
        self._request("POST", f"/v1/tokens/{quote(name, safe='')}?{urlencode(arguments)}")
        return secret

    def revoke_token(self, name: str) -> None:
        self.get("/v1/tokens")  # As in _change().
        self._transport.request("DELETE", f"/v1/tokens/{quote(name, safe='')}", None)

    def networks(self) -> list[dict[str, Any]]:
        """The rows of the table of networks, each with its `network`, `name`, `site` and `tags`."""
        return rows_of(self._request("GET", "/v1/networks"))

    def replace_networks(self, table: str | bytes | os.PathLike[str] | Iterable[Mapping[str, Any]]) -> None:
        """Takes the text of a CSV, the Path of one, or rows such as networks() gives."""
        body = csv_of(table)
        self.get("/v1/known-good")  # As in _change().
        self._transport.request("PUT", "/v1/networks", None, body)

    def host(self, address: object) -> dict[str, Any]:
        """A host's `name`, `site`, `tags`, `asn`, `organisation` and `country`. What is unknown is None."""
        return dict(self.get(f"/v1/hosts/{quote(str(address), safe='')}"))

    def hosts(self, addresses: Iterable[object]) -> list[dict[str, Any]]:
        """The same for many, such as a model's labels."""
        texts = [str(it) for it in addresses]
        parts = (texts[first : first + _HOSTS_AT_ONCE] for first in range(0, len(texts), _HOSTS_AT_ONCE))
        return [it for part in parts for it in self._ask("/v1/hosts", {"hosts": part}, 0)["hosts"]]

    def similar(self, address: object, *, top: int = 20, min_version: int = 0) -> list[dict[str, Any]]:
        """The sources that behave like a host, best first. Each has a `label`, a `score` and its `shared` targets."""
        if min_version:
            self._await_version(min_version)
        return list(self.get(f"/v1/hosts/{quote(str(address), safe='')}/similar?top={top:d}")["similar"])

    def events(
        self, after: int = 0, *, follow: bool = False, **filters: str | float | Sequence[str]
    ) -> Iterator[dict[str, Any]]:
        """The findings' events after the one with that id, in order. With `follow` it waits for more for ever.

        The filters are those of /v1/events, such as kind="beacon". Raises an Error with status 410 if some of
        these events are no longer kept.
        """
        arguments = _arguments(filters)
        while True:
            page = self.get(f"/v1/events?{urlencode({'after': after, **arguments})}")
            yield from page["events"]
            after = page["after"]
            if after >= page["last"]:
                if not follow:
                    return
                time.sleep(1)

    def components(self, hour: int | str | datetime | np.datetime64, *, top: int = 3) -> list[dict[str, Any]]:
        """The components of the hour with that time, in the window or the history, by their weight in that hour.

        A time with no zone is in UTC. Raises an Error with status 410 if the hour has expired, and 404 if no model
        has had it.
        """
        text = hour.isoformat() if isinstance(hour, datetime) else hour
        if isinstance(hour, np.datetime64):
            text = np.datetime_as_string(hour, "s")
        return list(self.get(f"/v1/hours/{quote(str(text), safe='')}/components?top={top:d}")["components"])

    def query(self, *, limit: int | None = None, min_version: int = 0, **fields: object) -> Result:
        """All rows of a query, or the first `limit`, of `min_version` or a later one.

        The fields are those of /v1/query, with `from_` for `from`: query(dst="10.0.0.0/8", group_by=["src"]).
        """
        body = body_of(fields)
        rows: list[dict[str, Any]] = []
        while True:
            # With no limit in the first request, a result that cannot be listed is refused at once.
            if rows or (limit is not None and int(limit) <= _PAGE_ROWS):
                body["limit"] = _PAGE_ROWS if limit is None else min(int(limit) - len(rows), _PAGE_ROWS)
            elif limit is not None:
                body["first"] = int(limit)
            page = self._ask("/v1/query", body, 0 if rows else min_version)
            rows += page["rows"]
            if page["next"] is None or len(rows) == limit:
                return Result(page["version"], page["total"], rows)
            body = {"after": page["next"]}

    def decompose(self, *, min_version: int = 0, **fields: object) -> dict[str, Any]:
        """The reply of /v1/decompose. The fields are a query's filter or `findings`, with `rank` and `top`."""
        return self._ask("/v1/decompose", body_of(fields), min_version)

    def read(self, *, min_version: int = 1, pin_seconds: int = 60) -> Model:
        """Waits for `min_version` or a later one, and fetches it under a pin of at most `pin_seconds`."""
        self._await_version(min_version)
        with self.pin(pin_seconds) as document:
            return self._fetch(document)

    @contextmanager
    def pin(self, seconds: int = 60) -> Iterator[dict[str, Any]]:
        """Gives the latest version's document, and keeps that version until the block ends or the time is up."""
        # The node names the pin. With one name for all attempts, a node that was slow to carry out an
        # abandoned one would move the pin to a later version.
        target = f"/v1/versions/latest/pin?seconds={seconds:d}"
        response, reply = self._transport.exchange("POST", target, time.monotonic() + self._patience)
        name = response.getheader("Tidecp-Pin")
        try:
            yield json.loads(reply)
        finally:
            with suppress(Error):  # It runs out by itself.
                self._transport.request("DELETE", f"/v1/pins/{name}", None)

    def _list(self, name: str, filters: Mapping[str, str | float | Sequence[str]]) -> tuple[int, list[dict[str, Any]]]:
        """All pages of one of the latest version's lists, with that version."""
        found: list[dict[str, Any]] = []
        version, place = "latest", {"offset": 0}
        while True:
            page = self.get(f"/v1/versions/{version}/{name}?{urlencode({**_arguments(filters), **place})}")
            found += page[name]
            version = page["version"]
            if page["next"] is None:
                return int(version), found
            # Triage between two pages would shift an offset.
            place = {"after": page["after"]} if "after" in page else {"offset": page["next"]}

    def _change_known_good(self, verb: str, **entry: object) -> None:
        self._change("POST", "/v1/known-good", {verb: body_of(entry)})

    def _change(self, method: str, path: str, body: object) -> bytes:
        """Sends it once, to a node that has just answered. An abandoned attempt could undo a later change."""
        self.get(path)
        return self._transport.request(method, path, None, json.dumps(body).encode())

    def _ask(self, path: str, body: dict[str, Any], min_version: int) -> dict[str, Any]:
        if min_version:
            self._await_version(min_version)
        reply = dict(json.loads(self._request("POST", path, json.dumps(body).encode())))
        if "warning" in reply:
            warnings.warn(reply["warning"], stacklevel=3)
        return reply

    def _fetch(self, document: dict[str, Any]) -> Model:
        staleness = document["staleness"]["seconds"]
        prefix = f"/v1/versions/{document['version']}/factors"
        return Model(
            version=document["version"],
            fit=document["fit"],
            staleness_seconds=math.inf if staleness is None else staleness,
            weights=np.array([component["weight"] for component in document["components"]], np.float64),
            factors=[np.load(io.BytesIO(self._request("GET", f"{prefix}/{mode}?format=npy"))) for mode in self.modes],
            labels={mode: _labels(mode, self._request("GET", f"{prefix}/{mode}?format=labels")) for mode in self.modes},
            component_ids=[component["id"] for component in document["components"]],
            document=document,
        )

    def _await_protocol(self, level: int, feature: str) -> None:
        deadline = time.monotonic() + self._patience
        while self._protocol < level:
            if json.loads(self._transport.request("GET", "/v1/cluster", deadline))["protocol"] >= level:
                self._protocol = level
            elif time.monotonic() > deadline:
                raise Error(503, f"{feature} need every node to run release 0.{level}.0 or later")
            else:
                time.sleep(0.5)

    def _await_version(self, version: int) -> None:
        deadline = time.monotonic() + self._patience
        while True:
            try:
                latest = self._transport.request("GET", "/v1/versions/latest?covers=false", deadline)
                if json.loads(latest)["version"] >= version:
                    return
            except Error as error:
                if error.status != 404:
                    raise
            if time.monotonic() > deadline:
                raise Error(None, f"version {version} was not published within {self._patience:g} s")
            time.sleep(0.1)

    def _request(self, method: str, target: str, body: bytes | None = None) -> bytes:
        return self._transport.request(method, target, time.monotonic() + self._patience, body)


def _arguments(filters: Mapping[str, str | float | Sequence[str]]) -> dict[str, str | float]:
    return {name: it if isinstance(it, str | int | float) else ",".join(it) for name, it in filters.items()}


def _labels(mode: str, text: bytes) -> NDArray[Any]:
    lines = text.decode().split()
    if mode in ("src", "dst"):
        return np.array(lines, object)
    numbers = np.array([int(line) for line in lines], np.uint64)
    return numbers.astype("datetime64[s]") if mode == "hour" else numbers
