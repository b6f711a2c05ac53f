"""Nodes and disks fail under load. Each test ends by checking all that the clients saw against every promise."""

import random
import signal
import time

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from support.trial import StartCluster, StartTrial, Trial


def lose_disks_and_restart_all(trial: Trial, cluster: Cluster, first: int) -> None:
    """Leaves nothing in memory, and nothing on a largest minority's disks: the rest must hold every batch."""
    kill(cluster.nodes)
    for node in cluster.nodes[first : first + (len(cluster.nodes) - 1) // 2]:
        node.wipe()
    start(cluster.nodes)
    trial.await_progress("after a restart of all nodes with a minority's disks empty")


@pytest.mark.parametrize("size", [1, 2, 5])
def test_without_faults_every_request_is_answered(
    start_cluster: StartCluster, start_trial: StartTrial, size: int
) -> None:
    trial = start_trial(start_cluster(size))
    trial.await_progress("with no fault", batches=30)
    record = trial.finish().history.record
    assert {put.status for put in record.puts} <= {200, 400, 409}
    assert {read.status for read in record.reads if read.min_version is None} <= {200, 404, 410}


@pytest.mark.parametrize("victim", ["leader", "follower"])
def test_one_node_is_killed_and_returns(start_cluster: StartCluster, start_trial: StartTrial, victim: str) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    node = cluster.leader() if victim == "leader" else cluster.followers()[0]
    kill([node])
    trial.await_progress(f"without {node}")
    node.start()
    cluster.await_repair()
    trial.await_progress(f"with {node} back")
    trial.finish()


def test_each_node_in_turn_restarts_before_it_is_missed(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    for node in cluster.nodes:
        kill([node])
        node.start()
        cluster.await_repair()
        trial.await_progress(f"after {node} restarted", batches=3)
    trial.finish(versions_may_be_lost=True)


@pytest.mark.parametrize("size", [3, 5])
def test_a_minority_with_the_leader_pauses(start_cluster: StartCluster, start_trial: StartTrial, size: int) -> None:
    """On waking, the old leader still believes that it leads, and has requests waiting in its sockets."""
    cluster = start_cluster(size)
    trial = start_trial(cluster)
    sleepers = cluster.largest_minority()
    for node in sleepers:
        node.signal(signal.SIGSTOP)
    trial.await_progress(f"with {sleepers} paused")
    for node in sleepers:
        node.signal(signal.SIGCONT)
    cluster.await_repair()
    trial.await_progress(f"with {sleepers} awake")
    trial.finish(versions_may_be_lost=len(sleepers) > 1)


def test_the_leader_stutters(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    """Pauses on either side of every timeout, with barely time to act between them."""
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    node = cluster.leader()
    for seconds in (0.3, 0.6, 0.9, 1.2, 1.6, 2.2):
        node.signal(signal.SIGSTOP)
        time.sleep(seconds)
        node.signal(signal.SIGCONT)
        time.sleep(0.05)
    cluster.await_repair()
    trial.await_progress("after the last pause")
    trial.finish()


@pytest.mark.parametrize("size", [4, 5, 9])
def test_a_minority_loses_its_disks_and_then_another(
    start_cluster: StartCluster, start_trial: StartTrial, size: int
) -> None:
    cluster = start_cluster(size)
    trial = start_trial(cluster)
    first = cluster.largest_minority()
    kill(first)
    trial.await_progress(f"without {first}")
    for node in first:
        node.wipe()
    start(first)
    cluster.await_repair()
    second = [node for node in cluster.nodes if node not in first][: len(first)]
    kill(second)
    trial.await_progress(f"without {second}")
    trial.finish(versions_may_be_lost=True)


def test_a_minority_returns_with_old_disks(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(5)
    trial = start_trial(cluster)
    for node in cluster.nodes[:2]:
        node.back_up()
    trial.await_progress("after the backup")
    kill(cluster.nodes[:2])
    for node in cluster.nodes[:2]:
        node.restore()
        node.start()
    cluster.await_repair()
    lose_disks_and_restart_all(trial, cluster, first=3)
    trial.finish(versions_may_be_lost=True)


def test_an_old_disk_cannot_elect_a_node_that_is_behind(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    """Batches are acknowledged by two nodes of three. One of those forgets them, and meets only the third.

    The keeper stays away for longer than a restarted cluster waits for silent nodes.
    """
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    keeper, (forgetful, behind) = cluster.leader(), cluster.followers()
    forgetful.back_up()
    kill([behind])
    trial.await_progress(f"without {behind}")
    kill([keeper, forgetful])
    forgetful.restore()
    start([forgetful, behind])
    time.sleep(8)
    keeper.start()
    trial.await_progress(f"with {keeper} back")
    trial.finish(versions_may_be_lost=True)


@pytest.mark.parametrize("damage", ["corrupt", "tear"])
def test_damaged_files_are_repaired(start_cluster: StartCluster, start_trial: StartTrial, damage: str) -> None:
    cluster = start_cluster(5)
    trial = start_trial(cluster)
    kill(cluster.nodes[:2])
    for node in cluster.nodes[:2]:
        getattr(node, damage)(random.Random(1))
        node.start()
    cluster.await_repair()
    lose_disks_and_restart_all(trial, cluster, first=2)
    trial.finish(versions_may_be_lost=True)


def test_files_rot_under_a_running_node(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(5)
    trial = start_trial(cluster)
    cluster.nodes[0].corrupt(random.Random(1))
    kill([cluster.nodes[1]])
    trial.await_progress("with one node rotten and one dead")
    trial.finish()


@pytest.mark.parametrize("size", [1, 2, 5])
def test_all_nodes_are_killed_at_once(start_cluster: StartCluster, start_trial: StartTrial, size: int) -> None:
    cluster = start_cluster(size)
    trial = start_trial(cluster)
    for _ in range(2):
        kill(cluster.nodes)
        start(cluster.nodes)
        trial.await_progress("after all were killed")
    trial.finish(versions_may_be_lost=True)


def test_all_nodes_are_killed_and_only_a_majority_returns(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(5)
    trial = start_trial(cluster)
    lost = cluster.largest_minority()
    kill(cluster.nodes)
    start(node for node in cluster.nodes if node not in lost)
    trial.await_progress(f"after all were killed, and {lost} stayed down")
    trial.finish(versions_may_be_lost=True)


@pytest.mark.parametrize("size", [2, 5])
def test_without_a_majority_it_refuses(start_cluster: StartCluster, start_trial: StartTrial, size: int) -> None:
    cluster = start_cluster(size)
    trial = start_trial(cluster)
    leader, victims = cluster.leader(), cluster.followers()[: (size + 1) // 2]
    kill(victims)
    assert trial.client.put(leader.url, ("alone", 0), "src,dst,port,ts\n10.0.0.1,10.0.0.2,1,1700002800\n").status != 200
    eventually("503 for latest", lambda: trial.client.read(leader.url)[0].status == 503)
    stale, _ = trial.client.read(leader.url, min_version=1)
    assert stale.status == 200
    assert stale.staleness
    start(victims)
    trial.await_progress("with a majority again")
    trial.finish(versions_may_be_lost=True)


@pytest.mark.parametrize("seed", [1, 2])
def test_random_faults_on_a_minority(start_cluster: StartCluster, start_trial: StartTrial, seed: int) -> None:
    """The second fault comes while the cluster is still dealing with the first."""
    rng = random.Random(seed)
    cluster = start_cluster(5)
    trial = start_trial(cluster)
    for _ in range(3):
        victims = rng.sample(cluster.nodes, 2)
        for node in victims:
            fault = rng.choice(["pause", "kill", "wipe", "corrupt", "tear"])
            trial.recorder.note(f"{fault} {node}")
            if fault == "pause":
                node.signal(signal.SIGSTOP)
            else:
                kill([node])
            if fault == "wipe":
                node.wipe()
            elif fault in ("corrupt", "tear"):
                getattr(node, fault)(rng)
            time.sleep(2 * rng.random())
        for node in victims:
            if node.pid is None:
                node.start()
            else:
                node.signal(signal.SIGCONT)
        cluster.await_repair()
    trial.await_progress("after the last fault")
    trial.finish(versions_may_be_lost=True)
