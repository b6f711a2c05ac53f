"""Batches that come while a version waits for a refresh of many seconds."""

import time

from promises.nemesis import Cluster
from support.api import ask, put
from support.failures import settled
from support.model import patternless
from support.trial import StartCluster


def start_long_refresh(cluster: Cluster) -> int:
    """Returns the version that waits for it."""
    assert put(cluster, "first/0", patternless(0, 2000)).status == 200
    settled(cluster)
    return int(put(cluster, "backlog/0", patternless(1, 500_000)).json()["version"])


def is_published(cluster: Cluster, version: int) -> bool:
    return bool(ask(cluster, "GET", "/v1/versions/latest").json()["version"] >= version)


def test_an_acknowledgement_does_not_wait_for_a_refresh(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=64)
    version = start_long_refresh(cluster)
    named: list[int] = []
    while not is_published(cluster, version):
        began = time.monotonic()
        reply = put(cluster, f"small/{len(named)}", patternless(len(named), 10))
        assert reply.status == 200
        assert time.monotonic() - began < 5
        named.append(reply.json()["version"])
        time.sleep(0.2)
    covers = ask(cluster, "GET", f"/v1/versions/{version}").json()["covers"]
    assert covers["small"] == [[0, named.count(version) - 1]]
