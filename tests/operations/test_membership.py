"""Nodes are added, replaced and removed under load."""

import pytest

from promises.nemesis import eventually, kill, start
from promises.workload import FIRST_HOUR, HEADER
from support.trial import StartCluster, StartTrial, tidecp


def test_five_grow_to_nine_and_lose_the_four_oldest(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(5)
    trial = start_trial(cluster)
    trial.grow(4)
    kill(cluster.nodes[:4])
    trial.await_progress("without the four oldest")
    trial.finish(versions_may_be_lost=True)


def test_one_grows_to_three_and_loses_the_founder(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(1)
    trial = start_trial(cluster)
    trial.grow(2)
    trial.await_progress("on three nodes")
    kill(cluster.nodes[:1])
    trial.await_progress("without the founder")
    trial.finish(versions_may_be_lost=True)


@pytest.mark.parametrize("founders", [1, 3])
def test_founders_return_with_disks_from_before_it_grew(
    start_cluster: StartCluster, start_trial: StartTrial, founders: int
) -> None:
    """They are a minority now, and all the voters that their disks know of."""
    cluster = start_cluster(founders)
    trial = start_trial(cluster)
    for node in cluster.nodes:
        node.back_up()
    trial.grow(founders + 1)
    trial.await_progress("on the grown cluster")
    kill(cluster.nodes[:founders])
    trial.await_progress("without the founders")
    for node in cluster.nodes[:founders]:
        node.roll_back()
    start(cluster.nodes[:founders])
    cluster.await_repair()
    trial.await_progress("with the founders back")
    trial.finish(versions_may_be_lost=True)


def test_a_new_node_takes_a_share_of_the_cells(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    new = trial.join()
    cluster.await_repair()
    eventually("cells to move", lambda: any(n["url"] == new.url and n["nonzeros"] for n in cluster.describe()["nodes"]))
    trial.await_progress("after the move")
    trial.finish(only_planned_stops=True)


def test_a_dead_node_is_replaced_and_another_dies(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    dead = cluster.leader()
    identity = cluster.id_of(dead)
    kill([dead])
    cluster.disown(dead)
    trial.join(replaces=identity)
    cluster.await_repair()
    assert sorted(node["url"] for node in cluster.describe()["nodes"]) == sorted(cluster.urls)
    kill(cluster.nodes[:1])
    trial.await_progress("on one old node and the new one")
    trial.finish(versions_may_be_lost=True)


def test_a_running_node_is_not_replaced(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    follower = cluster.followers()[0]
    address = cluster.entry_of(follower)["address"]
    usurper = cluster.join(replaces=cluster.id_of(follower))
    cluster.disown(usurper)
    try:
        eventually("the new node to stop", lambda: not usurper.is_running())
    finally:
        kill([usurper])
    assert "still running" in usurper.log.read_text()
    assert cluster.entry_of(follower)["address"] == address
    cluster.await_repair()
    trial.finish(refits=0)


def test_five_shrink_to_three_and_lose_one(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(5)
    trial = start_trial(cluster)
    trial.remove(cluster.leader())
    dead = cluster.followers()[0]
    kill([dead])
    trial.remove(dead)
    trial.await_progress("on three nodes")
    kill([cluster.leader()])
    trial.await_progress("on two of three")
    trial.finish(versions_may_be_lost=True)


def test_the_leader_of_two_is_removed(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    """It is killed as soon as the command returns, and the other must by then be able to go on alone."""
    cluster = start_cluster(2)
    trial = start_trial(cluster)
    trial.remove(cluster.leader())
    trial.await_progress("on one node")
    kill(cluster.nodes)
    start(cluster.nodes)
    trial.await_progress("after its restart")
    trial.finish(refits=0, versions_may_be_lost=True)


def test_a_removed_node_tells_clients_so(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(4)
    trial = start_trial(cluster)
    trial.stop()
    node = cluster.followers()[0]
    tidecp("members", "--url", cluster.leader().url, "remove", cluster.id_of(node))
    url = f"{node.url}/v1/versions/latest"
    eventually("the refusal", lambda: "has been removed" in cluster.transport.get(url).text)
    assert cluster.transport.get(url).status == 503
    body = f"{HEADER}\n10.9.0.1,10.9.0.2,443,{FIRST_HOUR},1\n"
    refusal = cluster.transport.request("PUT", f"{node.url}/v1/batches/late/0", body)
    assert (refusal.status, "has been removed" in refusal.text) == (503, True), refusal.text
