"""A URL that a sender knows may come to serve another cluster."""

import shutil
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill
from support.backup import found_anew
from support.sensor import Site
from support.trial import StartCluster, tidecp


def resume(cluster: Cluster) -> None:
    cluster.nodes[0].start()
    url = f"{cluster.urls[0]}/v1/cluster/resume"
    eventually("a resume", lambda: cluster.transport.request("POST", url).status == 200)


def test_a_follower_sends_nothing_to_the_new_cluster_of_a_removed_machine(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(2)
    site, removed = Site(cluster, tmp_path), cluster.nodes[1]
    (tmp_path / "logs").mkdir()
    site.log("logs/1.csv", [1])
    ports = [1]

    def was_turned_away() -> bool:
        ports.append(len(ports) + 1)
        site.log(f"logs/{ports[-1]}.csv", ports[-1:])
        site.await_rows(ports)
        return b'"421"' in cluster.transport.get(f"{removed.url}/metrics").body

    with site.following(tmp_path / "logs"):
        site.await_rows(ports)
        tidecp("members", "--url", cluster.urls[0], "remove", cluster.id_of(removed))
        found_anew(cluster, removed)
        eventually("a request to the removed machine", was_turned_away)
    assert cluster.transport.get(f"{removed.url}/v1/producers").json()["producers"] == []


def test_a_follower_waits_for_its_own_cluster_and_says_so(
    start_cluster: StartCluster, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    cluster = start_cluster(1)
    site, node = Site(cluster, tmp_path), cluster.nodes[0]
    (tmp_path / "logs").mkdir()
    site.log("logs/old.csv", [1])
    with site.following(tmp_path / "logs"):
        site.await_rows([1])
        kill([node])
        own = node.folder.rename(tmp_path / "own")
        node.folder.mkdir()
        found_anew(cluster, node)
        site.log("logs/new.csv", [2])
        eventually("a warning", lambda: "serves another cluster" in capfd.readouterr().err)
        assert cluster.transport.get(f"{node.url}/v1/producers").json()["producers"] == []
        kill([node])
        node.wipe()
        own.rename(node.folder)
        resume(cluster)
        site.await_rows([1, 2])


def test_a_follower_goes_on_after_the_restore_of_a_backup_from_before_a_resume(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1)
    site, node = Site(cluster, tmp_path), cluster.nodes[0]
    cluster.await_repair()
    kill([node])
    backup = shutil.copytree(node.folder, tmp_path / "backup")

    def restore() -> None:
        kill([node])
        node.wipe()
        shutil.copytree(backup, node.folder)
        resume(cluster)

    restore()
    (tmp_path / "logs").mkdir()
    old = site.log("logs/old.csv", [1])
    with site.following(tmp_path / "logs"):
        site.await_rows([1])
        old.unlink()
        restore()
        site.log("logs/new.csv", [2])
        site.await_rows([1, 2])  # The follower still has the deleted file open.
