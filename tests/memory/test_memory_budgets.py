"""A cluster's room follows from its limits and its tensor alone, whatever it has been through."""

import itertools
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes
from promises.nemesis import PATIENCE, Node, eventually, kill, start
from promises.workload import FIRST_HOUR
from support.api import latest, put, rows
from support.machines import Machines, machines_in
from support.memory import BATCH, found, has_room_for, hosts, obstacle, refusal_for_memory
from support.trial import StartCluster, tidecp


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def assert_room_for(machines: Machines, nodes: list[Node], batch: str, lines: str) -> None:
    """A full cluster shows its refusal even while it publishes a batch, which may take long on a slow machine."""
    assert obstacle(machines, nodes, batch, lines, PATIENCE) is None


def test_a_cluster_that_filled_without_its_smaller_node_outlasts_a_crash_once_that_is_back(machines: Machines) -> None:
    """Retention lets the batch of a new hour into a full cluster."""
    nodes = found(machines, 200, 200, 120)
    kill(nodes[2:], signal.SIGTERM)
    assert_room_for(machines, nodes[:2], "load/0", hosts(0, 15 * BATCH))
    for seq in itertools.count(15, 2):
        has_room = has_room_for(machines, nodes[:2], f"fill/{seq}", hosts(seq * BATCH, 2 * BATCH - 200))
        if not has_room or refusal_for_memory(machines, nodes[0]):
            break
    nodes[2].start()
    machines.await_up(nodes)
    kill([nodes.pop(1)])
    assert_room_for(machines, nodes, "late/0", rows(100, FIRST_HOUR + 3600))
    assert peak_bytes(nodes[0]) < 200 * MIB
    assert peak_bytes(nodes[1]) < 120 * MIB


def test_batches_are_taken_after_the_restart_of_a_far_smaller_node(machines: Machines) -> None:
    nodes = found(machines, 460, 460, 235)
    for seq in range(5):
        assert_room_for(machines, nodes, f"load/{seq}", hosts(seq * 4 * BATCH, 4 * BATCH))
    kill(nodes[2:], signal.SIGTERM)
    nodes[2].start()
    machines.await_up(nodes)
    for seq in range(3):  # One batch may get in before the nodes have judged their memory anew.
        assert_room_for(machines, nodes, f"trickle/{seq}", hosts(100 * seq, 100))


def test_three_small_nodes_hold_more_than_a_million_cells(start_cluster: StartCluster) -> None:
    """Release 0.5.0 refused for good at 660,000 to 860,000."""
    cluster = start_cluster(3, "--memory-limit-mb", 300, rank=32)
    tidecp("generate", "--url", ",".join(cluster.urls), "--entries", "200M", "--hours", 8, "--to", "1100k")
    eventually("all to be published", lambda: not latest(cluster)["staleness"]["batches_behind"])
    assert latest(cluster)["nonzeros"] > 1_000_000
    assert max(map(peak_bytes, cluster.nodes)) < 300 * MIB


def test_nodes_that_come_back_from_outages_refuse_nothing(start_cluster: StartCluster) -> None:
    cluster, seqs = start_cluster(5, "--memory-limit-mb", 250, rank=32), itertools.count()
    latest(cluster, put(cluster, "load/0", hosts(0, 150_000)).json()["version"])

    def store() -> None:
        reply = put(cluster, f"more/{next(seqs)}", hosts(0, 4 * BATCH))
        assert reply.status == 200, reply.text
        latest(cluster, reply.json()["version"])

    for _ in range(4):
        kill(away := cluster.nodes[:2])
        store()
        start(away)
        store()
        cluster.await_repair()
