"""A crowd on any route takes no more memory than a full node has left, however much is stored."""

import itertools
import json
import ssl
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.client import HTTPException, HTTPSConnection
from pathlib import Path

import pytest

from conftest import clusters_in
from promises.cap import MIB, peak_bytes, resident_bytes
from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.workload import FIRST_HOUR, HEADER
from support.access import Secured
from support.api import ask
from support.customers import every_route
from support.failures import settled
from support.model import patternless
from support.patterns import row, usual
from support.storage import admit

LIMIT_MB, CALLERS = 250, 100
LEFT_MB = LIMIT_MB // 5  # What a node keeps for its clients and its work.
SCANS, PRODUCERS, RANGES, TOKENS, KNOWN_GOOD = 2000, 4000, 2000, 1000, 4000
BUSY_HOST, VERSION = "10.0.0.1", "/v1/versions/latest"

# Each route's costliest request: its path, its body, and the status that shows that it was served.
Request = tuple[str, object, int]
REQUESTS: dict[str, Request] = {
    "GET /metrics": ("/metrics", None, 200),
    "GET /v1/audit": ("/v1/audit?limit=1000", None, 200),
    "PUT /v1/batches/{producer}/{seq}": ("/v1/batches/crowd/0", f"{HEADER}\n{usual(range(8))}", 200),
    "GET /v1/cluster": ("/v1/cluster", None, 200),
    "GET /v1/cursors": ("/v1/cursors", None, 200),
    "POST /v1/decompose": ("/v1/decompose", {"src": [BUSY_HOST], "top": 1000}, 200),
    "GET /v1/events": ("/v1/events?top=1024", None, 200),
    "GET /v1/findings": ("/v1/findings?top=1024", None, 200),
    "GET /v1/findings/{id}": ("/v1/findings/WIDEST", None, 200),
    "PATCH /v1/findings/{id}": ("/v1/findings/WIDEST", {"note": "n" * 500}, 200),
    "POST /v1/hosts": ("/v1/hosts", {"hosts": [f"10.9.{i >> 8}.{i & 255}" for i in range(30)]}, 200),
    "GET /v1/hosts/{address}": ("/v1/hosts/10.9.0.1", None, 200),
    "GET /v1/hosts/{address}/cells": (f"/v1/hosts/{BUSY_HOST}/cells?limit=10000", None, 200),
    "GET /v1/hosts/{address}/similar": (f"/v1/hosts/{BUSY_HOST}/similar?top=100", None, 200),
    "GET /v1/hours/{hour}/components": (f"/v1/hours/{FIRST_HOUR}/components?top=10", None, 200),
    "GET /v1/known-good": ("/v1/known-good", None, 200),
    "POST /v1/known-good": ("/v1/known-good?remove=198.51.100.1", None, 200),
    "GET /v1/networks": ("/v1/networks", None, 200),
    "DELETE /v1/pins/{pin}": ("/v1/pins/crowd", None, 200),
    "GET /v1/producers": ("/v1/producers", None, 200),
    "GET /v1/producers/{producer}": ("/v1/producers/gaps", None, 200),
    "POST /v1/query": ("/v1/query", {"src": [BUSY_HOST], "limit": 10000}, 200),
    "POST /v1/reinstate-tokens": ("/v1/reinstate-tokens", None, 200),
    "GET /v1/sensors": ("/v1/sensors", None, 200),
    "GET /v1/tokens": ("/v1/tokens", None, 200),
    "POST /v1/tokens/{name}": (f"/v1/tokens/crowd?role=read&sha256={'0' * 64}", None, 200),
    "DELETE /v1/tokens/{name}": ("/v1/tokens/reader-0", None, 200),
    "GET /v1/verify": ("/v1/verify", None, 200),
    "POST /v1/versions/latest/pin": (f"{VERSION}/pin?pin=crowd", None, 200),
    "GET /v1/versions/{version}": (VERSION, None, 200),
    "GET /v1/versions/{version}/cells": (f"{VERSION}/cells?src={BUSY_HOST}&top=1000", None, 200),
    "GET /v1/versions/{version}/changes": (f"{VERSION}/changes?since=1", None, 200),
    "GET /v1/versions/{version}/components": (f"{VERSION}/components?top=1000", None, 200),
    "GET /v1/versions/{version}/components/{id}": (f"{VERSION}/components/LARGEST?top=1000", None, 200),
    "GET /v1/versions/{version}/components/{id}/cells": (f"{VERSION}/components/LARGEST/cells?top=1000", None, 200),
    "GET /v1/versions/{version}/factors/{mode=hour}": (f"{VERSION}/factors/hour", None, 200),
    "GET /v1/versions/{version}/factors/{mode}": (f"{VERSION}/factors/dst", None, 200),
    "GET /v1/versions/{version}/findings": (f"{VERSION}/findings?top=1024", None, 200),
    "GET /v1/versions/{version}/lookup/{label}": (f"{VERSION}/lookup/{BUSY_HOST}", None, 200),
    "GET /v1/versions/{version}/patterns": (f"{VERSION}/patterns?top=256", None, 200),
    "GET /v1/versions/{version}/rows/{mode}/{label}": (f"{VERSION}/rows/src/{BUSY_HOST}", None, 200),
    "GET /v1/whoami": ("/v1/whoami", None, 200),
    "POST /v1/backup/begin": ("/v1/backup/begin", None, 400),
    "POST /v1/backup/{step}": ("/v1/backup/none", None, 404),
    "POST /v1/restore/begin": ("/v1/restore/begin", None, 400),
    "POST /v1/restore/{step}": ("/v1/restore/none", None, 404),
    "POST /v1/cluster/expire": ("/v1/cluster/expire", {"before": 0}, 409),
    "POST /v1/cluster/init": ("/v1/cluster/init", None, 409),
    "POST /v1/cluster/nodes": ("/v1/cluster/nodes", None, 400),
    "DELETE /v1/cluster/nodes/{id}": ("/v1/cluster/nodes/99", None, 404),
    "POST /v1/cluster/promote": ("/v1/cluster/promote", None, 200),
    "POST /v1/cluster/resume": ("/v1/cluster/resume", None, 200),
    "DELETE /v1/session": ("/v1/session", None, 409),
    "PUT /v1/networks": ("/v1/networks", "TABLE", 200),
    "POST /v1/verify": ("/v1/verify", None, 200),
}


def table_of_networks() -> str:
    tags = (" ".join(f"threat-feed-{feed:03d}:rule-{rule:02d}" for rule in range(40)) for feed in range(50))
    named = (f"172.{16 + (i >> 16)}.{i >> 8 & 255}.{i & 255},host-{i}," for i in range(20_000))
    return "\n".join(["network,name,tags", *(f"10.9.0.0/16,,{it}" for it in tags), *named])


def surveyed(cluster: Cluster, query: str = "") -> Json:
    def page() -> Json | None:
        found = ask(cluster, "GET", f"{VERSION}/findings?limit=1&{query}").json()
        return found if found["surveyed_batches"] == found["batches"] else None

    settled(cluster)
    return eventually("a survey of all batches", page)


class Caller:
    """It keeps its connection, so that a crowd's requests come at once."""

    def __init__(self, secured: Secured, tls: ssl.SSLContext) -> None:
        self.link = HTTPSConnection(secured.cluster.urls[0].partition("//")[2], timeout=120, context=tls)
        self.headers = {"Authorization": f"Bearer {(secured.keys / 'admin.token').read_text().strip()}"}

    def status_of(self, method: str, path: str, body: str) -> int:
        """0 for a reply that is cut short."""
        try:
            self.link.request(method, path, body or None, self.headers)
            reply = self.link.getresponse()
            reply.read()
        except (OSError, HTTPException):
            self.link.close()
            return 0
        return reply.status


class Node:
    """One node with much of every kind of state."""

    def __init__(self, secured: Secured) -> None:
        self.secured, self.cluster, self.process = secured, secured.cluster, secured.cluster.nodes[0]
        tls = ssl.create_default_context(cafile=secured.keys / "ca.pem")
        self.callers = [Caller(secured, tls) for _ in range(CALLERS)]
        self.store_flows()
        self.store_lists()
        self.names = {
            "TABLE": table_of_networks(),
            "LARGEST": str(settled(self.cluster)["components"][0]["id"]),
            "WIDEST": str(surveyed(self.cluster, f"host={BUSY_HOST}")["findings"][0]["id"]),
        }

    def store_flows(self) -> None:
        admit(self.cluster, "flows/0", usual(range(8)) + patternless(0, 20_000))
        admit(
            self.cluster, "flows/1", "".join(row(BUSY_HOST, f"11.0.{i >> 8}.{i & 255}", 53, 0) for i in range(10_000))
        )
        scans = (row(f"12.0.{i >> 8}.{i & 255}", f"10.1.0.{k}", 445, 5) for i in range(SCANS) for k in range(70))
        admit(self.cluster, "flows/2", "".join(scans))

    def store_lists(self) -> None:
        batch = f"{HEADER}\n{row('10.0.0.2', '10.0.0.3', 443, 0)}"
        logs = (f"sensor-{i}.{'branch.' * 8}example.com:{'0' * 40}/0?cursor={'c' * 500}" for i in range(PRODUCERS))
        requests = [("PUT", f"/v1/batches/{it}", batch) for it in logs]
        requests += [("PUT", f"/v1/batches/gaps/{2 * i}", batch) for i in range(RANGES)]
        requests += [("POST", f"/v1/tokens/reader-{i}?role=read", "") for i in range(TOKENS)]
        for first in range(0, KNOWN_GOOD, 1000):
            hosts = [f"13.0.{i >> 8}.{i & 255}" for i in range(first, first + 1000)]
            requests.append(("POST", "/v1/known-good", json.dumps({"add": {"host": hosts, "reason": "r" * 100}})))
        requests.append(("PUT", "/v1/networks", table_of_networks()))
        shares = [requests[i::CALLERS] for i in range(CALLERS)]
        with ThreadPoolExecutor(CALLERS) as pool:
            list(pool.map(insist, self.callers, shares))

    def request_for(self, route: str) -> tuple[str, str, str]:
        path, body, _ = REQUESTS[route]
        text = "" if body is None else body if isinstance(body, str) else json.dumps(body)
        for name, value in self.names.items():
            path, text = path.replace(name, value), text.replace(name, value)
        return route.split()[0], path, text

    def ask_at_once(self, requests: list[tuple[str, str, str]]) -> Counter[int]:
        ready = threading.Barrier(len(requests), timeout=60)

        def call(caller: Caller, request: tuple[str, str, str]) -> int:
            ready.wait()
            return caller.status_of(*request)

        with ThreadPoolExecutor(len(requests)) as pool:
            return Counter(pool.map(call, self.callers, requests))

    def reset_peak(self) -> int:
        Path(f"/proc/{self.process.pid}/clear_refs").write_text("5")
        return resident_bytes(self.process)

    def rise_mb(self, route: str) -> int:
        before = self.reset_peak()
        assert REQUESTS[route][2] in self.ask_at_once([self.request_for(route)] * CALLERS), route
        assert peak_bytes(self.process) <= LIMIT_MB * MIB, route
        return (peak_bytes(self.process) - before) // MIB


def insist(caller: Caller, requests: list[tuple[str, str, str]]) -> None:
    def is_served(request: tuple[str, str, str]) -> bool:
        return caller.status_of(*request) == 200

    for request in requests:
        eventually(f"a 200 for {request[1]:.40}", partial(is_served, request))


@pytest.fixture(scope="module")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    folder = tmp_path_factory.mktemp("crowds")
    with clusters_in(folder) as start_cluster:
        flags = ("--memory-limit-mb", LIMIT_MB, "--freshness-seconds", 0.05)
        made = Node(Secured(start_cluster, folder, *flags, nodes=1))
        yield made
        for caller in made.callers:
            caller.link.close()


def test_every_route_alone_and_then_all_at_once(node: Node) -> None:
    assert {f"{method} {pattern}" for method, pattern, _ in every_route(node.secured, {})} == set(REQUESTS)
    rises = {route: node.rise_mb(route) for route in REQUESTS}
    print(*(f"{rise:4} MB for {route}" for route, rise in rises.items()), sep="\n")
    # A save or a refresh may have run beside a crowd. What the crowd itself takes comes every time.
    too_high = {route: rise for route, rise in rises.items() if rise > LEFT_MB and node.rise_mb(route) > LEFT_MB}
    assert not too_high
    node.reset_peak()
    for routes in itertools.islice(zip(*[itertools.cycle(REQUESTS)] * CALLERS, strict=True), 3):
        node.ask_at_once([node.request_for(route) for route in routes])
    assert peak_bytes(node.process) <= LIMIT_MB * MIB
