"""Two builds in one cluster. TIDECP_PREVIOUS and TIDECP_NEXT name builds whose protocols are one lower and higher."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.nemesis import Cluster, Node, eventually, kill
from promises.transport import Transport
from support.trial import TIDECP, StartCluster, StartTrial, Trial, print_logs
from support.upgrade import PREVIOUS, await_up, restart

NEXT = Path(os.environ.get("TIDECP_NEXT", TIDECP.with_name("tidecp_next")))


def level(cluster: Cluster) -> int:
    return int(eventually("the protocol", lambda: cluster.describe().get("protocol")))


def change(trial: Trial, node: Node, program: Path, newer: Path = TIDECP) -> None:
    cluster = trial.cluster
    restart(node, program)
    await_up(cluster, newer)
    trial.await_progress(f"with {program} on {node}")

    def programs_at_work() -> set[str]:
        entries = cluster.describe()["nodes"]
        busy = {entry["url"] for entry in entries if entry.get("nonzeros")}
        return {node.argv[0] for node in cluster.nodes if node.url in busy}

    assert len(eventually("nodes that hold cells", programs_at_work)) == 1


@pytest.fixture
def old_cluster(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(PREVIOUS, tmp_path / "cluster", request.param, ["--rank", 8, "--threads", 1], Transport())
    try:
        cluster.up()
        await_up(cluster, TIDECP)
        yield cluster
    finally:
        cluster.close()
        print_logs(cluster.folder)


@pytest.mark.parametrize("old_cluster", [3, 4, 5], indirect=True)
@pytest.mark.previous
def test_an_upgrade_under_load_fails_no_read(old_cluster: Cluster, start_trial: StartTrial) -> None:
    trial = start_trial(old_cluster)
    old = level(old_cluster)
    for node in [*old_cluster.followers(), old_cluster.leader()]:
        assert level(old_cluster) == old
        change(trial, node, TIDECP)
    assert level(old_cluster) == old + 1
    trial.finish(refits=1, only_planned_stops=True)


@pytest.mark.parametrize("old_cluster", [3], indirect=True)
@pytest.mark.previous
def test_nodes_may_crash_and_go_back_before_the_last_is_upgraded(old_cluster: Cluster, start_trial: StartTrial) -> None:
    trial = start_trial(old_cluster)
    first, second, last = old_cluster.nodes
    change(trial, first, TIDECP)
    change(trial, second, TIDECP)
    kill([first])
    trial.await_progress("with one node of each release")
    first.argv[0] = str(PREVIOUS)
    first.start()
    await_up(old_cluster, TIDECP)
    kill([last])
    trial.await_progress("with one node of each release again")
    last.start()
    await_up(old_cluster, TIDECP)
    change(trial, second, PREVIOUS)
    trial.finish(refits=1, versions_may_be_lost=True)


def test_no_node_goes_back_once_all_are_upgraded(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    old = level(cluster)
    first, second, last = cluster.nodes
    for node, program in [(first, NEXT), (second, NEXT), (second, TIDECP), (last, NEXT)]:
        change(trial, node, program, NEXT)
        assert level(cluster) == old
    change(trial, second, NEXT, NEXT)
    assert level(cluster) == old + 1

    restart(first, TIDECP)
    eventually("the old build to give up", lambda: not first.is_running())
    assert f"the cluster has moved on to protocol {old + 1}" in first.log.read_text()
    change(trial, first, NEXT, NEXT)
    assert level(cluster) == old + 1
    trial.finish(refits=0, only_planned_stops=True)
