"""Planned stops, on real processes."""

import signal

from promises.nemesis import Node, eventually, kill
from support.trial import StartCluster, StartTrial


def test_a_rolling_restart_rebuilds_nothing_and_keeps_pins(
    start_cluster: StartCluster, start_trial: StartTrial
) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    trial.await_progress("at first")
    version = cluster.transport.request("POST", f"{cluster.urls[0]}/v1/versions/latest/pin?seconds=600").json()[
        "version"
    ]

    def pinned_rows(node: Node) -> bytes:
        reply = cluster.transport.get(f"{node.url}/v1/versions/{version}/factors/src?format=csv")
        assert reply.status == 200, reply.body
        return reply.body

    before = pinned_rows(cluster.nodes[0])
    for node in cluster.nodes:
        kill([node], signal.SIGTERM)
        assert "handed over its work" in node.log.read_text()
        assert pinned_rows(cluster.running()[0]) == before
        node.start()
        cluster.await_repair()
    assert [pinned_rows(node) for node in cluster.nodes] == [before] * 3
    assert not any("lost tiles" in node.log.read_text() for node in cluster.nodes)
    trial.await_progress("afterwards")
    eventually("every node to have cells", lambda: all(node["nonzeros"] for node in cluster.describe()["nodes"]))
    trial.finish(refits=0)


def test_nodes_that_are_all_terminated_end_and_lose_nothing(
    start_cluster: StartCluster, start_trial: StartTrial
) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    trial.await_progress("at first")
    kill(cluster.nodes, signal.SIGTERM)
    for node in cluster.nodes:
        assert "without a hand-over" in node.log.read_text()
        node.start()
    trial.await_progress("afterwards")
    trial.finish(refits=0, versions_may_be_lost=True)
