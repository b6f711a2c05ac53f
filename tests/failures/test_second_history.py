"""No timer starts a history: neither an old disk, nor `init` or `--join` in the wrong place."""

import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from promises.client import Client
from promises.nemesis import eventually, kill, start
from promises.workload import Workload
from support.machines import Machines, flag, machines_in, reboot, said
from support.trial import StartCluster, publish, run, tidecp


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def test_a_founder_that_returns_from_when_it_was_alone_waits_and_remembers_who_called(machines: Machines) -> None:
    nodes = machines.found(1)
    (founder,) = nodes
    machines.publish(founder, "alone")
    founder.back_up()
    others = [machines.grow(nodes), machines.grow(nodes)]
    machines.publish(founder, "grown")
    kill(others)
    reboot([founder])
    founder.roll_back()
    founder.start()
    machines.await_complaint(founder, "the only voter has rebooted")

    others[0].start()
    machines.await_complaint(founder, "node 1 has called with a newer log")
    assert run("resume", "--url", founder.url).returncode == 1
    kill([others[0]])
    reboot([founder])
    founder.argv.append("--trust-rebooted-disks")
    founder.start()
    machines.await_complaint(founder, "node 1 has called with a newer log")

    start(others)
    assert machines.publish(founder, "late") == {"alone", "grown", "late"}


@pytest.mark.parametrize("remedy", ["resume", "trust"])
def test_a_lone_node_goes_on_after_a_reboot_on_the_operators_word(machines: Machines, remedy: str) -> None:
    (node,) = machines.found(1)
    machines.publish(node, "early")
    reboot([node])
    node.start()
    machines.await_complaint(node, "tidecp resume")
    if remedy == "resume":
        tidecp("resume", "--url", node.url)
    else:
        kill([node])
        node.argv.append("--trust-rebooted-disks")
        node.start()
    assert machines.publish(node, "late") == {"early", "late"}


@pytest.mark.parametrize("fate", ["stays", "is removed", "loses its id"])
def test_a_snapshot_of_a_lone_node_does_not_go_on_beside_its_cluster(machines: Machines, fate: str) -> None:
    """It has the folder and the flags of a plain reboot, so only a call from the cluster can tell it."""
    nodes = machines.found(1)
    (founder,) = nodes
    machines.publish(founder, "alone")
    reboot([founder])
    founder.back_up()
    founder.start()
    machines.resume(nodes)
    others = [machines.grow(nodes) for _ in range(2)]
    if fate != "stays":
        tidecp("members", "--url", others[0].url, "remove", 0)
    reboot([founder])
    if fate == "loses its id":
        machines.grow(others)
    assert machines.publish(others[0], "grown") == {"alone", "grown"}
    founder.roll_back()
    founder.argv.append("--trust-rebooted-disks")
    founder.start()
    if fate == "stays":
        assert machines.publish(founder, "late") == {"alone", "grown", "late"}
        return
    machines.await_complaint(founder, "cluster has called with a newer log")
    assert run("resume", "--url", founder.url).returncode == 1
    assert machines.publish(others[0], "late") == {"alone", "grown", "late"}


@pytest.mark.parametrize("has_shrunk", [False, True])
def test_up_with_one_node_needs_no_operator_after_a_reboot(
    start_cluster: StartCluster, tmp_path: Path, has_shrunk: bool
) -> None:
    cluster = start_cluster(1, "--witness-dir", tmp_path / "memory")
    if has_shrunk:
        joined = cluster.join()
        cluster.await_repair()
        tidecp("members", "--url", cluster.urls[0], "remove", 1)
        kill([joined])
        cluster.disown(joined)
    client = Client(cluster.urls, cluster.transport)
    before = publish(client, "early", [Workload().batch(0)])
    cluster.down()
    kill(cluster.nodes)
    shutil.rmtree(tmp_path / "memory")
    cluster.up()
    assert publish(client, "late", [Workload().batch(1)]) > before


def test_init_fails_for_good_once_a_member_has_called_an_emptied_founder(machines: Machines) -> None:
    nodes = machines.found(1)
    founder, joined = nodes[0], machines.grow(nodes)
    kill([founder])
    founder.wipe()
    for member_runs in (True, False):
        founder.start()
        done = run("init", "--url", founder.url)
        assert done.returncode == 1
        assert "its node 1 has called" in done.stderr
        kill([founder, joined] if member_runs else [founder])


@pytest.mark.xfail(reason="no node that runs can tell: see journal/unseen-rollbacks.md", raises=AssertionError)
def test_a_snapshot_with_memory_loses_nothing(machines: Machines) -> None:
    keeper, forgetful, laggard = nodes = machines.found(3)
    machines.publish(keeper, "early")
    kill([laggard])
    memory = Path(flag(forgetful, "--witness-dir"))
    witness = {path: path.read_bytes() for path in memory.iterdir()}
    forgetful.back_up()  # A disk that is ahead of its witness is sound.
    machines.publish(keeper, "acknowledged")
    kill(nodes)
    forgetful.roll_back()
    for path, content in witness.items():
        path.write_bytes(content)
    start([forgetful, laggard])
    assert "acknowledged" in machines.publish(laggard, "late")


def test_join_stops_in_the_folder_of_another_cluster(machines: Machines) -> None:
    contacts, (trial,) = machines.found(1), machines.found(1)
    kill([trial])
    trial.set_flag("--join", contacts[0].url)
    trial.start()
    eventually("it to stop", lambda: not trial.is_running(), 40)
    assert "holds another cluster" in said(trial)


def test_a_member_that_has_caught_up_outlives_its_contact(machines: Machines) -> None:
    nodes, (stranger,) = machines.found(1), machines.found(1)
    member = machines.grow(nodes)
    machines.publish(member, "early")
    kill([member, stranger])
    for confirmation in member.folder.glob("joined-*"):
        confirmation.unlink()
    member.set_flag("--join", stranger.url)
    member.start()
    eventually("it to stop asking", lambda: any(member.folder.glob("joined-*")))
    kill([member])
    stranger.start()
    machines.publish(stranger, "other")
    member.start()
    assert machines.publish(member, "late") == {"early", "late"}


@pytest.mark.parametrize("how", ["snapshot", "copy"])
def test_up_does_not_resume_a_lone_folder_from_before_its_cluster_grew(
    start_cluster: StartCluster, tmp_path: Path, how: str
) -> None:
    cluster = start_cluster(1, "--witness-dir", tmp_path / "memory")
    (founder,) = cluster.nodes
    founder.back_up()
    others = []
    for _ in range(2):
        others.append(cluster.join())
        cluster.await_repair()
    client = Client(cluster.urls, cluster.transport)
    publish(client, "grown", [Workload().batch(0)])
    cluster.down()
    kill(cluster.nodes)
    founder.roll_back() if how == "snapshot" else founder.restore()
    shutil.rmtree(tmp_path / "memory")

    def answer_to_up() -> str | None:
        reply = cluster.transport.request("POST", f"{founder.url}/v1/cluster/resume?only_copies=true")
        assert reply.status != 200
        return reply.text if "is from before the cluster grew" in reply.text else None

    with ThreadPoolExecutor() as pool:
        up = pool.submit(cluster.up)
        eventually("a refusal", answer_to_up)
        start(others)
        up.result()
    cluster.nodes += others
    publish(client, "late", [Workload().batch(1)])
    assert set(cluster.transport.get(f"{founder.url}/v1/versions/latest").json()["covers"]) == {"grown", "late"}


def test_join_stops_a_trial_of_three_although_the_contact_answers_late(machines: Machines) -> None:
    (contact,), trial = machines.found(1), machines.found(3)
    kill([contact, *trial])
    for node in trial:
        node.argv[node.argv.index("--peers")] = "--join"
        node.set_flag("--join", contact.url)
    start(trial)
    machines.await_up(trial)
    time.sleep(3)  # In which they ask again, as members of a running cluster.
    contact.start()
    eventually("them to stop", lambda: not any(node.is_running() for node in trial))
    assert all("holds another cluster" in said(node) for node in trial)


def test_a_cluster_with_no_batch_takes_one_after_a_resume(machines: Machines) -> None:
    *two, _ = nodes = machines.found(3)
    before = machines.transport.get(f"{two[0].url}/v1/versions/latest").status
    reboot(nodes)
    start(two)
    machines.resume(two)
    eventually("the same answer", lambda: machines.transport.get(f"{two[0].url}/v1/versions/latest").status == before)
    assert machines.publish(two[1], "first") == {"first"}
