"""A restore is seen exactly when there was one, and the manual's commands for it work."""

import filecmp
import shutil
import subprocess
import tarfile
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

import pytest

from promises.client import Client
from promises.nemesis import Cluster, Node, eventually, kill, start
from promises.protocol import VERSION_JUMP
from promises.record import Json
from promises.workload import Workload
from support.backup import await_complaint, back_up, backup_of, latest, restore, resume, while_stopped
from support.trial import ROOT, StartCluster, deliver


@pytest.fixture(autouse=True)
def witnesses(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv("TIDECP_WITNESS_DIR", str(tmp_path / "witnesses"))
    return tmp_path / "witnesses"


def send(cluster: Cluster, producer: str, body: str | None = None) -> Json:
    """Returns a version that covers the batch."""
    deliver(Client(cluster.urls, cluster.transport), (producer, 0), body or Workload().batch(0))

    def covering() -> Json | None:
        version = latest(cluster)
        return version if version and producer in version["covers"] else None

    return eventually(f"a version with {producer}", covering)


def test_the_manuals_commands_restore_the_last_of_several_backups(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    days = ["monday", "tuesday", "wednesday"]
    for day in days:
        send(cluster, day)
        while_stopped(cluster, back_up)
    seen = send(cluster, "undone")["version"]
    while_stopped(cluster, restore)
    first = resume(cluster)
    assert first["version"] > seen
    assert sorted(first["covers"]) == days


def test_a_backup_with_another_inside_is_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    (node,) = cluster.nodes
    kill([node])
    backup_of(node).parent.mkdir()
    for _ in range(2):
        subprocess.run(["cp", "-a", node.folder, backup_of(node)], check=True)
    restore(node)
    done = subprocess.run(node.argv, capture_output=True, text=True, timeout=60, check=False)
    assert done.returncode != 0
    assert "another backup inside" in done.stderr


def copy_what_differs(node: Node) -> None:
    """As `rsync --checksum --inplace --delete` does."""
    for path in node.folder.iterdir():
        if not (backup_of(node) / path.name).exists():
            path.unlink()
    for saved in backup_of(node).iterdir():
        path = node.folder / saved.name
        if not path.exists() or not filecmp.cmp(saved, path, shallow=False):
            shutil.copy2(saved, path)


def copy_over(node: Node) -> None:
    subprocess.run(["cp", "-a", f"{backup_of(node)}/.", node.folder], check=True)


@pytest.mark.parametrize("put_back", [copy_what_differs, copy_over])
def test_a_restore_in_place_is_seen_after_a_reboot(
    start_cluster: StartCluster, witnesses: Path, put_back: Callable[[Node], None]
) -> None:
    cluster = start_cluster(3)
    send(cluster, "early")
    while_stopped(cluster, back_up)
    seen = send(cluster, "undone")["version"]
    kill(cluster.nodes)
    shutil.rmtree(witnesses)
    while_stopped(cluster, put_back)
    assert resume(cluster)["version"] > seen


def test_a_copy_is_seen_although_the_witness_matches(start_cluster: StartCluster) -> None:
    """The original may have gone on at another path."""
    cluster = start_cluster(1)
    send(cluster, "early")
    while_stopped(cluster, lambda node: (back_up(node), restore(node)))
    await_complaint(cluster)


def test_a_change_of_modes_makes_no_copy(start_cluster: StartCluster, witnesses: Path) -> None:
    cluster = start_cluster(3)
    send(cluster, "early")
    kill(cluster.nodes)
    shutil.rmtree(witnesses)
    while_stopped(cluster, lambda node: subprocess.run(["chmod", "-R", "go-rwx", node.folder], check=True))
    assert send(cluster, "late")["version"] < VERSION_JUMP


def test_folders_that_are_put_back_count_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    send(cluster, "early")
    unmounted = cluster.nodes[1:]
    while_stopped(cluster, lambda node: node in unmounted and node.folder.rename(node.folder.with_suffix(".aside")))
    await_complaint(cluster)
    kill(unmounted)
    for node in unmounted:
        shutil.rmtree(node.folder)
        node.folder.with_suffix(".aside").rename(node.folder)
    start(unmounted)
    version = send(cluster, "late")
    assert "early" in version["covers"]
    assert version["version"] < VERSION_JUMP


def scan(cluster: Cluster, number: int) -> list[int]:
    """Returns the numbers of a version that shows a new scan, of its component, and of its finding."""
    source = f"10.200.0.{number}"
    rows = (f"{source},172.{16 + number}.{i // 250}.{i % 250},{22 + number},{int(time.time())}\n" for i in range(3000))
    version = send(cluster, f"scan-{number}", "src,dst,port,ts\n" + "".join(rows))["version"]

    def id_among(kind: str) -> int | None:
        listed = (latest(cluster, f"/{kind}?top=1") or {kind: []})[kind]
        return max((one["id"] for one in listed if repr(source) in repr(one)), default=None)

    return [
        version,
        eventually("a component", lambda: id_among("components")),
        eventually("a finding", lambda: id_among("findings")),
    ]


def test_every_number_rises_whichever_backup_is_restored(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    send(cluster, "early")
    while_stopped(cluster, back_up)
    seen = scan(cluster, 0)
    for number in (1, 2, 3):
        if number == 2:  # From now on the backup is of a cluster that was resumed.
            while_stopped(cluster, back_up)
        while_stopped(cluster, restore)
        assert resume(cluster)["version"] > seen[0]
        numbers = scan(cluster, number)
        assert all(now > before for now, before in zip(numbers, seen, strict=True))
        seen = numbers


def number_at(second: int) -> int:
    """For a cluster that does not know when it was founded. See journal/restores.md."""
    age = second - int(datetime(2027, 1, 1, tzinfo=UTC).timestamp())
    stages = (min(max(age - (2**stage - 1) * 2**18, 0), 2 ** (18 + stage)) * (10**9 >> stage) for stage in range(10))
    return int(second * 10**6 + sum(stages))


def test_each_of_several_resumes_jumps_a_billion_and_an_older_backup_still_passes_them(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(1)
    seen = send(cluster, "early")["version"]
    while_stopped(cluster, back_up)
    for _ in range(2):
        cluster.nodes[0].back_up()
        while_stopped(cluster, Node.restore)
        before, seen = seen, resume(cluster)["version"]
        assert seen >= before + VERSION_JUMP
    while_stopped(cluster, restore)
    assert resume(cluster)["version"] > seen


def test_a_backup_of_a_release_follows_the_clock_with_a_node_away(start_cluster: StartCluster, tmp_path: Path) -> None:
    for name in ("cluster-0", "backup"):
        with tarfile.open(ROOT / "tests" / "released" / "0.4.0.tar.xz") as packed:
            packed.extractall(tmp_path / name)
    cluster = start_cluster(3)
    kill(cluster.nodes)
    present = cluster.nodes[:2]
    for node in present:
        shutil.rmtree(node.folder)
        (tmp_path / "backup" / node.folder.name).rename(node.folder)
    start(present)
    began = number_at(int(time.time()))
    eventually("the nodes to answer", lambda: cluster.transport.get(f"{cluster.urls[1]}/v1/cluster").status)
    url = f"{cluster.urls[0]}/v1/cluster/resume"
    eventually("a resume", lambda: cluster.transport.request("POST", url).status == 200)
    cluster.transport = cluster.transport.with_headers({"Tidecp-Cluster": cluster.describe()["trial"]["id"]})
    assert all(began <= number <= number_at(int(time.time()) + 1) for number in scan(cluster, 0))
