"""Cursors that never expire lie on the disk, if that has room for them."""

from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes
from promises.nemesis import Cluster, eventually, kill, start
from promises.workload import FIRST_HOUR
from support.api import put
from support.history import restart
from support.ingest import cursor_of, send_logs
from support.trial import TAKE_OVER, StartCluster, tidecp

LIMIT_MB = 80


def check_logs(cluster: Cluster, logs: int) -> None:
    for node, log in product(cluster.nodes, range(0, logs, logs // 100)):
        (found,) = cluster.transport.get(f"{node.url}/v1/cursors?prefix=log-{log}:").json()["cursors"]
        assert found["cursor"] == cursor_of(log)


def test_a_small_node_keeps_more_cursors_than_its_memory_has_room_for(start_cluster: StartCluster) -> None:
    cluster, logs = start_cluster(1, "--memory-limit-mb", LIMIT_MB, rank=2), 16_000
    send_logs(cluster, range(logs))
    restart(cluster, cluster.nodes, {})
    send_logs(cluster, range(logs, logs + 100))
    check_logs(cluster, logs)


@pytest.mark.usefixtures("at_scale")
def test_an_emptied_node_gets_back_more_cursors_than_its_memory_has_room_for(start_cluster: StartCluster) -> None:
    cluster, logs = start_cluster(3, "--memory-limit-mb", LIMIT_MB, rank=2), 30_000
    send_logs(cluster, range(logs))
    node = cluster.leader()
    kill([node])
    node.wipe()
    start([node])
    cluster.await_repair()
    send_logs(cluster, range(logs, logs + 100))
    check_logs(cluster, logs)


@pytest.mark.usefixtures("at_scale")
def test_cursors_do_not_fill_a_node(start_cluster: StartCluster) -> None:
    """The tensor has one cell."""
    limit_mb, step = 80, 2000
    cluster = start_cluster(1, "--memory-limit-mb", limit_mb, rank=2)

    def send(log: int) -> None:
        batch, row = f"log-{log}/0?cursor={'c' * 1000}", f"10.0.0.1,10.0.0.2,443,{FIRST_HOUR},1\n"
        eventually(f"room for log {log}", lambda: put(cluster, batch, row).status == 200, patience=10)

    with ThreadPoolExecutor(32) as pool:
        for first in range(0, 100_000, step):
            list(pool.map(send, range(first, first + step)))
            assert peak_bytes(cluster.nodes[0]) / MIB <= limit_mb, f"after {first + step} logs"


@pytest.mark.usefixtures("at_scale")
def test_a_restore_of_many_cursors_keeps_within_the_limit(start_cluster: StartCluster, tmp_path: Path) -> None:
    limit_mb, logs = 120, 84_000
    source, target = start_cluster(1, rank=2), start_cluster(3, "--memory-limit-mb", limit_mb, rank=2)
    send_logs(source, range(logs))
    tidecp("backup", "--url", source.urls[0], tmp_path / "backup")
    tidecp("restore", *TAKE_OVER, "--url", target.urls[0], tmp_path / "backup")
    check_logs(target, logs)
    assert max(map(peak_bytes, target.nodes)) / MIB <= limit_mb
