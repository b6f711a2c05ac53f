"""Folders that a release wrote open whole. released/make.py says how each archive was made."""

import json
import os
import shutil
import tarfile
import time
from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes
from promises.client import Client
from promises.nemesis import PATIENCE, Cluster, eventually, kill, start
from promises.record import Json
from promises.workload import Workload
from support.machines import machines_in
from support.trial import StartCluster, deliver, judge, publish
from support.upgrade import PREVIOUS, PROMISED_FIT, RELEASED

ARCHIVES = sorted(RELEASED.glob("*.tar.xz"))
assert ARCHIVES


def crash_while_saving(cluster: Cluster, old_files: set[str]) -> None:
    """The first save replaces the release's checkpoints. This kills every node once it has begun to write."""
    deadline = time.monotonic() + PATIENCE
    while {path.name for path in cluster.folder.glob("node-*/log-*")} <= old_files:
        assert time.monotonic() < deadline, "the release's checkpoints are never saved again"
    kill(cluster.nodes)
    cluster.down()
    cluster.up()


@pytest.mark.parametrize("crash", [False, True], ids=["calm", "crash"])
@pytest.mark.parametrize("archive", ARCHIVES, ids=[path.name for path in ARCHIVES])
def test_the_folders_of_a_release_open_whole(
    archive: Path, crash: bool, start_cluster: StartCluster, tmp_path: Path
) -> None:
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path / "cluster-0")
    held = json.loads((tmp_path / "cluster-0" / "held.json").read_text())
    old_files = {path.name for path in tmp_path.glob("cluster-0/node-*/log-*")}
    cluster = start_cluster(3)
    if crash:
        crash_while_saving(cluster, old_files)
    cluster.promote()

    # A later version is published only from cells that were read back from the disks.
    latest = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/latest").json()
    assert latest["version"] > held["latest"]["version"]
    for field in ("covers", "nonzeros", "cell_digest"):
        assert latest[field] == held["latest"][field]

    client = Client(cluster.urls, cluster.transport)
    for reply, body in held["acknowledged"]:
        batch = reply["producer"], reply["seq"]
        assert deliver(client, batch, body).reply.items() >= reply.items()
        assert client.put(client.good_node(), batch, Workload().batch(0)).status == 409

    publish(client, "new", map(Workload(batch_entries=400).batch, range(30, 36)))
    kill(cluster.nodes)
    cluster.down()
    cluster.up()
    publish(client, "newer", [Workload().batch(200)])
    judge(cluster, client.record, versions_may_be_lost=True)


@pytest.mark.parametrize("archive", ARCHIVES, ids=[path.name for path in ARCHIVES])
def test_they_do_so_although_one_member_never_starts_again(archive: Path, tmp_path: Path) -> None:
    """The ledger still has that member at the old release's protocol."""
    with tarfile.open(archive) as packed:
        packed.extractall(tmp_path / "released")
    held = json.loads((tmp_path / "released" / "held.json").read_text())
    with machines_in(tmp_path) as machines:
        present = machines.peers(3, "--moved")[:2]
        for number, node in enumerate(present):
            shutil.copytree(tmp_path / "released" / f"node-{number}", node.folder)
            node.set_flag("--rank", 8)
        start(present)
        machines.resume(present)
        assert machines.publish(present[0], "new", to_trial=True) == {"new", *held["latest"]["covers"]}


def test_a_pin_that_a_release_lost_keeps_no_node_from_being_up(start_cluster: StartCluster, tmp_path: Path) -> None:
    with tarfile.open(RELEASED / "lost_pins" / "0.4.0.tar.xz") as packed:
        packed.extractall(tmp_path / "cluster-0")
    pinned = json.loads((tmp_path / "cluster-0" / "held.json").read_text())["pinned"]
    cluster = start_cluster(3)
    cluster.promote()
    cluster.await_repair()
    urls = [f"{cluster.urls[0]}/v1/versions/{version}/factors/port" for version in pinned]
    eventually("a lost pin", lambda: any(cluster.transport.get(url).status == 410 for url in urls))


def unpack_poor_model(name: str, tmp_path: Path) -> Json:
    """Returns the last version of release 0.4.0."""
    with tarfile.open(RELEASED / "poor_model" / f"{name}.tar.xz") as packed:
        packed.extractall(tmp_path / "cluster-0")
    return dict(json.loads((tmp_path / "cluster-0" / "held.json").read_text())["latest"])


def version_of(cluster: Cluster, name: int | str) -> Json:
    url = f"{cluster.urls[0]}/v1/versions/{name}"
    return eventually("a version", lambda: it.json() if (it := cluster.transport.get(url)).status == 200 else None)


def test_an_inherited_model_is_searched_once_and_before_any_version(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    last = unpack_poor_model("day", tmp_path)
    assert last["fit"] < PROMISED_FIT
    cluster = start_cluster(3)
    cluster.promote()
    newest = version_of(cluster, "latest")["version"]
    assert newest > last["version"]
    for version in range(newest, max(newest - 20, last["version"]), -1):
        reply = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/{version}")
        assert reply.status == 410 or reply.json()["fit"] >= PROMISED_FIT
    assert version_of(cluster, "latest")["fit"] >= PROMISED_FIT
    cluster.down()
    cluster.up()
    assert version_of(cluster, "latest")["fit"] >= PROMISED_FIT
    assert not any(node["refreshes"] for node in cluster.describe()["nodes"])


def test_that_search_waits_for_a_limit_that_holds_it_and_reads_go_on(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    last = unpack_poor_model("hosts", tmp_path)
    cluster = start_cluster(3, "--memory-limit-mb", 60)
    cluster.promote()
    eventually("a refusal", lambda: "needs a higher limit" in cluster.describe().get("refusal", ""))
    assert version_of(cluster, f"{last['version']}/components")["components"]
    assert not any(node["refreshes"] for node in cluster.describe()["nodes"])
    assert max(map(peak_bytes, cluster.nodes)) < 60 * MIB

    kill(cluster.nodes)
    for node in cluster.nodes:
        node.set_flag("--memory-limit-mb", 1000)
        node.start()
    eventually("a new version", lambda: bool(version_of(cluster, "latest")["version"] > last["version"]))
    assert version_of(cluster, "latest")["nonzeros"] == last["nonzeros"]
    eventually("the refusal to end", lambda: not cluster.describe().get("refusal"))


@pytest.mark.previous
@pytest.mark.skipif("TIDECP_PREVIOUS" not in os.environ, reason="only the real 0.8.0 works at protocol 7")
def test_a_cluster_that_still_runs_at_protocol_7_is_refused_until_all_its_nodes_stop(tmp_path: Path) -> None:
    with tarfile.open(RELEASED / "0.7.0.tar.xz") as packed:
        packed.extractall(tmp_path / "released")
    with machines_in(tmp_path) as machines:
        *running, last = nodes = machines.peers(3, "--moved")
        for number, node in enumerate(nodes):
            shutil.copytree(tmp_path / "released" / f"node-{number}", node.folder)
            node.set_flag("--rank", 8)
        for node in running:
            node.argv[0] = str(PREVIOUS)
        start(running)
        machines.resume(running)
        machines.publish(running[0], "old", to_trial=True)
        last.start()
        eventually("the refusal", lambda: "still runs at protocol 7" in last.log.read_text())
        kill([last])
        machines.publish(running[0], "undisturbed", to_trial=True)
        kill(running)
        for node in running:
            node.argv[0] = last.argv[0]
        start(running)
        assert machines.publish(running[0], "new", to_trial=True) >= {"old", "undisturbed", "new"}
        assert machines.describe(running[0])["protocol"] == 9
