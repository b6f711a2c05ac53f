"""Ingest, saves and expiry go on for as long as a node is down."""

import pytest

from promises.nemesis import eventually, kill, start
from promises.transport import Transport
from support.failures import settled
from support.trial import StartCluster, tidecp


def test_what_an_outage_wrote_outlives_the_disks_that_took_it(
    start_cluster: StartCluster, pytestconfig: pytest.Config
) -> None:
    """Release 0.5.0 refused every batch from about 400 million entries on. `--outage-entries` sends that many."""
    entries = pytestconfig.getoption("outage_entries")
    cluster = start_cluster(3, rank=2, transport=Transport(timeout=30))
    first, second, absent = cluster.nodes
    cluster.await_repair()
    kill([absent])
    for part in range(4):
        span = ("--from", entries * part // 4, "--to", entries * (part + 1) // 4)
        tidecp("generate", "--url", f"{first.url},{second.url}", "--entries", entries, *span)
    written = settled(cluster)
    cells = int(written["nonzeros"])
    eventually("a save during the outage", lambda: int(cluster.entry_of(first)["checkpoints"]))

    start([absent])
    cluster.await_repair()
    eventually("the cells to be coded over all nodes", lambda: absent.disk_bytes() > 2 * cells, 600)
    kill(cluster.nodes)
    first.wipe()
    start([second, absent])
    eventually("the cells", lambda: sum(int(n["nonzeros"]) for n in cluster.describe()["nodes"]) == cells, 600)
    assert settled(cluster)["cell_digest"] == written["cell_digest"]
