"""Retention takes every member's word, and one node's flag drops no row."""

import signal
import time

import pytest

from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.workload import FIRST_HOUR, HEADER
from support.api import latest, put, rows
from support.storage import restart
from support.trial import StartCluster, let_expire

NOW = FIRST_HOUR + 100 * 3600


def hours(*ages: int, seed: int = 0) -> str:
    return "".join(rows(100, NOW - 3600 * age, seed) for age in ages)


def store(cluster: Cluster, batch: str, lines: str) -> Json:
    """The first version seen that has every row."""
    ack = put(cluster, batch, lines).json()
    assert ack["outside_window"] == 0
    return latest(cluster, ack["version"])


def test_a_paused_node_still_has_its_say(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    store(cluster, "p/0", hours(0, 5, 6))
    for node in cluster.nodes[:2]:
        restart(cluster, [node], 2)
    paused = cluster.nodes.pop()
    paused.signal(signal.SIGSTOP)
    try:
        cluster.await_repair()
        for seq in (1, 2, 3):
            store(cluster, f"p/{seq}", hours(0, seed=seq))
    finally:
        cluster.nodes.append(paused)
        paused.signal(signal.SIGCONT)
    cluster.await_repair()
    document = store(cluster, "p/4", hours(7))
    assert (document["nonzeros"], document["window_start"]) == (700, None)


def test_one_nodes_flag_drops_no_row_of_the_future(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    store(cluster, "p/0", hours(0))
    restart(cluster, cluster.nodes[:1], 24)
    body = f"{HEADER}\n{rows(100, int(time.time()) + 3 * 86400)}"
    url = f"{cluster.urls[0]}/v1/batches/p/1"
    eventually("a 200", lambda: cluster.transport.request("PUT", url, body).status == 200)
    assert store(cluster, "p/2", "")["nonzeros"] == 200


@pytest.mark.parametrize("retain_hours", [None, 24])
def test_old_rows_are_stored_again_once_retention_is_ended_or_lengthened(
    start_cluster: StartCluster, retain_hours: int | None
) -> None:
    """What has expired must not come back from the log, and what is sent again must outlive a restart."""
    cluster = start_cluster(3, "--retain-hours", 2, rank=2)
    store(cluster, "p/0", hours(0, 5, 6))
    let_expire(cluster.urls)
    eventually("the expiry", lambda: bool(latest(cluster)["nonzeros"] == 100))
    assert put(cluster, "p/1", hours(7)).json()["outside_window"] == 100

    restart(cluster, cluster.nodes, retain_hours)
    assert store(cluster, "p/2", hours(5, 10))["nonzeros"] == 300
    assert put(cluster, "p/1", hours(7)).json()["outside_window"] == 100, "a resend stores nothing"
    assert put(cluster, "p/2", hours(5, 10)).json()["outside_window"] == 0
    restart(cluster, cluster.nodes, retain_hours)
    document = store(cluster, "p/3", hours(11))
    assert document["nonzeros"] == 400
    assert retain_hours or document["window_start"] is None

    restart(cluster, cluster.nodes, 8)
    eventually("the next expiry", lambda: bool(latest(cluster)["nonzeros"] == 200))
