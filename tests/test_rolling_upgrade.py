"""Two builds in one cluster. TIDECP_NEXT names the newer, whose protocol must be one level higher."""

import os
import signal
from pathlib import Path

from promises.nemesis import Cluster, Node, eventually, kill
from trial import TIDECP, StartCluster, StartTrial

NEXT = Path(os.environ.get("TIDECP_NEXT", TIDECP.with_name("tidecp_next")))


def restart(node: Node, program: Path) -> None:
    kill([node], signal.SIGTERM)
    node.argv[0] = str(program)
    node.start()


def level(cluster: Cluster) -> int:
    return int(cluster.describe()["protocol"])


def test_a_cluster_is_upgraded_one_node_at_a_time_under_load(
    start_cluster: StartCluster, start_trial: StartTrial
) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    trial.await_progress("at first")
    old = level(cluster)

    def change(node: Node, program: Path) -> None:
        restart(node, program)
        cluster.await_repair()
        trial.await_progress(f"with {program.name} on {node}")

    # Until the last node has the new build, the others may go back to the old.
    first, second, last = cluster.nodes
    for node, program in [(first, NEXT), (second, NEXT), (second, TIDECP), (last, NEXT)]:
        change(node, program)
        assert level(cluster) == old
    change(second, NEXT)
    assert level(cluster) == old + 1

    restart(first, TIDECP)
    eventually("the old build to give up", lambda: not first.is_running())
    # A release stops at the first record that it cannot read, if that comes before it has caught up.
    causes = (f"the cluster has moved on to protocol {old + 1}", f"the newest that this release reads is {old}")
    assert any(cause in first.log.read_text() for cause in causes)
    change(first, NEXT)
    assert level(cluster) == old + 1
    trial.finish(refits=0, only_planned_stops=True)
