"""Pieces of logs and changed topics that the last release has partly sent go on with no row counted twice."""

import itertools
import json
import os
import subprocess
from contextlib import closing
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.broker import Batch, Broker
from support.plant import HOUR, consumer_command, running
from support.trial import TIDECP, StartCluster

PREVIOUS = Path(os.environ.get("TIDECP_PREVIOUS", TIDECP))
pytestmark = pytest.mark.previous

# The ranges of rows in each file. Row i has port i, and the time of row i % 10,000.
HISTORIES = {
    "a tail, and then its log": ([[range(1000)], [range(900, 1500)]], [[range(900, 1600)], [range(1700)]]),
    "overlapping exports": ([[range(300)], [range(260, 600)]], [[range(260, 600)], [range(560, 900)]]),
    "a piece that grows": ([[range(1000)], [range(300, 700)]], [[range(300, 1200)], [range(1300)]]),
    "a shared burst": (
        [[range(1100)], [range(10_000, 10_005), range(30, 430), range(10_430, 11_030)]],
        [[range(10_000, 10_005), range(30, 430), range(10_430, 11_300)], [range(1200)]],
    ),
    "two feeds": ([[range(100), range(10_000, 10_100)]], [[range(150), range(10_000, 10_150)]]),
}


def repeats(cluster: Cluster, ports: set[int]) -> dict[int, float]:
    """The ports that count more than once, as soon as all are stored."""

    def counts() -> dict[int, float] | None:
        get, url = cluster.transport.get, cluster.urls[0]
        latest = get(f"{url}/v1/versions/latest")
        if latest.status != 200 or latest.json()["staleness"]["batches_behind"]:
            return None
        rows = cluster.transport.request("POST", f"{url}/v1/query", '{"from": 0, "limit": 10000}').json()["rows"]
        return {it["port"]: it["count"] for it in rows} if {it["port"] for it in rows} == ports else None

    return {port: count for port, count in eventually("all ports", counts).items() if count > 1}


@pytest.mark.parametrize("name", HISTORIES)
def test_logs_that_share_rows(start_cluster: StartCluster, tmp_path: Path, name: str) -> None:
    cluster, log, sent = start_cluster(1, rank=2), tmp_path / "log.csv", set[int]()
    found = []
    for program, files in zip((PREVIOUS, TIDECP), HISTORIES[name], strict=True):
        for ranges in files:
            ports = list(itertools.chain(*ranges))
            log.write_text("src,dst,port,ts\n" + "".join(f"::1,::2,{it},{HOUR + it % 10_000}\n" for it in ports))
            subprocess.run([program, "ingest", "--url", cluster.urls[0], log], check=False)
            sent.update(ports)
        found.append(repeats(cluster, sent))
    assert found[1] == found[0]  # Release 0.7.0 itself counted the edges of a shared burst twice.


def test_a_topic_with_a_broken_end_that_then_forks(start_cluster: StartCluster, tmp_path: Path) -> None:
    def batch(port: int) -> Batch:
        return Batch((json.dumps({"src": "::1", "dst": "::2", "port": port, "ts": HOUR}).encode(),), 10 * port)

    cluster = start_cluster(1, rank=2)
    with closing(Broker(1)) as broker:
        log, command = broker.logs[0], consumer_command(cluster, broker)[1:]
        for program, batches, behind, end in [
            (PREVIOUS, [*map(batch, range(300)), Batch((b"junk",))], 0, 300),
            (TIDECP, list(map(batch, range(300, 400))), 301, 400),
            (PREVIOUS, list(map(batch, range(400, 600))), 401, 600),
            (TIDECP, list(map(batch, range(600, 900))), 350, 900),
        ]:
            log.write(batches, behind)
            with running(tmp_path / "log", program, *command, "--skip-gaps") as consumer:
                assert repeats(cluster, set(range(end))) == {}
                assert consumer.stop() == 0
