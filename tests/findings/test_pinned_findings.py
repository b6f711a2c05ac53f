"""Pinned versions that each list megabytes of findings."""

import json
import random

from promises.nemesis import Cluster, Node, eventually, kill, start
from promises.record import Json
from promises.workload import FIRST_HOUR, HEADER
from support.trial import StartCluster

SCANNERS = 2000
PINS = 6


def answer(cluster: Cluster, node: Node, method: str, path: str, body: str | None = None) -> str:
    def attempt() -> str | None:
        reply = cluster.transport.request(method, f"{node.url}/v1/{path}", body)
        is_delayed = reply.status in (0, 404, 503) or (reply.status == 429 and method == "PUT")
        assert is_delayed or reply.status == 200, reply.text
        return None if is_delayed else reply.text

    return eventually(f"an answer to {path}", attempt)


def without_staleness(text: str) -> Json:
    return {name: value for name, value in json.loads(text).items() if name != "staleness"}


def scan_further(cluster: Cluster, seq: int, scanners: int = SCANNERS) -> None:
    """Returns once a survey has counted it."""
    rng = random.Random(seq)
    hour = FIRST_HOUR + 3600 * seq
    lines = (
        f"10.0.{scanner >> 8}.{scanner & 255},11.{host >> 16}.{host >> 8 & 255}.{host & 255},445,{hour},1"
        for scanner in range(scanners)
        for host in rng.sample(range(1 << 20), 10 if seq else 300)
    )
    node = cluster.nodes[0]
    answer(cluster, node, "PUT", f"batches/feed/{seq}", "\n".join([HEADER, *lines, ""]))
    surveyed = f'"surveyed_batches": {seq + 1},'
    eventually("a survey", lambda: surveyed in answer(cluster, node, "GET", "versions/latest/findings?limit=1"))


def test_many_are_pinned_and_keep_their_findings(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    pages = {}
    for seq in range(PINS):
        scan_further(cluster, seq)
        pinned = answer(cluster, cluster.nodes[0], "POST", f"versions/latest/pin?seconds=3600&pin={seq}")
        for query in ("limit=50&offset=1000", "host=11.0.0.7&hide=10.0.0.0/24"):
            path = f"versions/{json.loads(pinned)['version']}/findings?{query}"
            pages[path] = without_staleness(answer(cluster, cluster.nodes[0], "GET", path))
    assert max(page["total"] for page in pages.values()) >= SCANNERS

    scan_further(cluster, PINS)
    kill(cluster.nodes)
    start(cluster.nodes[1:])
    for node in cluster.nodes[1:]:
        assert {path: without_staleness(answer(cluster, node, "GET", path)) for path in pages} == pages


def test_a_lone_survivor_reads_pinned_findings(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5, rank=2)
    survivor = cluster.nodes[0]
    scan_further(cluster, 0, scanners=100)
    version = json.loads(answer(cluster, survivor, "POST", "versions/latest/pin?seconds=3600"))["version"]
    scan_further(cluster, 1, scanners=100)
    path = f"versions/{version}/findings?allow_stale=true"
    before = without_staleness(answer(cluster, cluster.nodes[1], "GET", path))
    kill(cluster.nodes[1:])
    reply = cluster.transport.get(f"{survivor.url}/v1/{path}")
    assert reply.status == 200, reply.text
    assert without_staleness(reply.text) == before
