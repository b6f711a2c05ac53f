"""No route ignores an argument."""

import pytest

from promises.nemesis import Cluster
from promises.workload import FIRST_HOUR, HEADER
from support.api import ROW, ask, latest, put

OF_A_VERSION = ["changes?since=1", "factors/src", "factors/hour", "rows/port/443", "lookup/443", "findings"]
OF_A_VERSION += ["components", "components/1", "components/1/cells", "cells?src=10.0.0.1"]
REQUESTS = [
    *(("GET", f"/v1/versions/latest/{path}") for path in OF_A_VERSION),
    *(("GET", f"/v1/{path}") for path in ("versions/latest", "producers", "producers/p", "cluster", "known-good")),
    *(("GET", f"/v1/{path}") for path in ("findings", "findings/1", "events", "hosts/10.0.0.1/cells", "verify")),
    *(("GET", path) for path in ("/", "/console/main.js", "/healthz", "/readyz", "/metrics")),
    *(("POST", f"/v1/{path}") for path in ("versions/latest/pin", "cluster/init", "cluster/resume", "verify")),
    ("GET", f"/v1/hours/{FIRST_HOUR}/components"),
    ("POST", "/v1/cluster/nodes?address=127.0.0.1:1"),
    ("POST", "/v1/cluster/expire"),
    ("POST", "/v1/cluster/promote"),
    *(("GET", f"/v1/{path}") for path in ("networks", "hosts/10.0.0.1", "sensors")),
    ("PUT", "/v1/networks"),
    ("POST", "/v1/hosts"),
    ("POST", "/v1/query"),
    ("POST", "/v1/decompose"),
    ("DELETE", "/v1/cluster/nodes/7"),
    ("DELETE", "/v1/pins/mine"),
    ("PATCH", "/v1/findings/1"),
    *(("GET", f"/v1/{path}") for path in ("tokens", "whoami", "audit")),
    *(("POST", f"/v1/{path}") for path in ("tokens/ann?role=read", "reinstate-tokens")),
    ("DELETE", "/v1/tokens/ann"),
]


@pytest.mark.parametrize(("method", "path"), REQUESTS)
def test_an_unknown_argument_is_named(cluster: Cluster, method: str, path: str) -> None:
    latest(cluster, put(cluster, "p/0", ROW).json()["version"])
    reply = ask(cluster, method, f"{path}{'&' if '?' in path else '?'}colour=red")
    assert reply.status == 400
    assert "'colour'" in reply.json()["error"]


def test_a_refused_request_has_no_effect(cluster: Cluster) -> None:
    assert ask(cluster, "POST", "/v1/known-good?add=192.0.2.99&port=123&expires=60").status == 400
    assert ask(cluster, "POST", "/v1/known-good?add=192.0.2.99", '{"port": 123}').status == 400
    assert ask(cluster, "GET", "/v1/known-good").json() == {"known_good": [], "entries": []}
    assert ask(cluster, "PUT", "/v1/batches/large/0?stie=north", f"{HEADER}\n{ROW * 500_000}").status == 400
    assert ask(cluster, "GET", "/v1/producers/large").json()["admitted"] == []
