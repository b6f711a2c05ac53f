"""`tidecp up` and `tidecp keys` either work or fail with the cause, and harm nothing that is running."""

import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from promises.nemesis import PATIENCE, PORTS, Cluster, eventually, kill, reserve_ports
from promises.transport import Transport
from support.api import BATCH
from support.trial import TIDECP, StartCluster, run, tidecp


def start_up(held: ExitStack, folder: Path, ignored: str, nodes: int = 1) -> tuple[subprocess.Popen[bytes], int]:
    """Starts `up` with that signal ignored, and returns it and its first port."""
    port = held.enter_context(reserve_ports(PORTS)).getsockname()[1] + 1
    flags = ["--nodes", nodes, "--dir", folder, "--port", port, "--rank", 2, "--threads", 1]
    up = subprocess.Popen(["sh", "-c", f'trap "" {ignored}; exec "$@"', "sh", str(TIDECP), "up", *map(str, flags)])
    held.callback(up.wait)
    held.callback(up.kill)
    return up, port


def takes_a_batch(url: str) -> bool:
    return Transport().request("PUT", f"{url}/v1/batches/p/0", BATCH).status == 200


@pytest.mark.parametrize("value", ["true", "false"])
def test_a_switch_is_passed_on_with_its_value(start_cluster: StartCluster, value: str) -> None:
    node = start_cluster(1, f"--trust-rebooted-disks={value}").nodes[0]
    assert ("--trust-rebooted-disks" in node.argv) == (value == "true")


def test_a_hang_up_that_is_ignored_stops_nothing(held: ExitStack, tmp_path: Path) -> None:
    up, port = start_up(held, tmp_path, "HUP")
    eventually("cluster.json", (tmp_path / "cluster.json").exists)
    up.send_signal(signal.SIGHUP)
    eventually(
        "the signal to be gone", lambda: "ShdPnd:\t0000000000000000" in Path(f"/proc/{up.pid}/status").read_text()
    )
    eventually("a batch", lambda: up.poll() is not None or takes_a_batch(f"http://127.0.0.1:{port}"))
    assert up.poll() is None


def test_nodes_that_are_still_starting_are_stopped(tmp_path: Path) -> None:
    for turn in range(5):
        with ExitStack() as stack:
            up, _ = start_up(stack, folder := tmp_path / str(turn), "INT", nodes=3)
            while not (folder / "node-0.log").exists():
                assert up.poll() is None
            up.terminate()
            assert up.wait(PATIENCE) == 0


def test_a_port_that_is_taken_is_named_and_spoils_nothing(cluster: Cluster, tmp_path: Path) -> None:
    port = cluster.urls[0].split(":")[-1]
    assert f"cannot listen on 127.0.0.1:{port}" in run("up", "--dir", tmp_path, "--port", port).stderr
    assert not list(tmp_path.iterdir())


def test_a_second_up_harms_nothing(cluster: Cluster) -> None:
    listing = (cluster.folder / "cluster.json").read_text()
    second = run("up", "--dir", cluster.folder, "--port", cluster.urls[0].split(":")[-1])
    assert (cluster.folder / "cluster.json").read_text() == listing
    assert "in use" in second.stderr


@pytest.mark.parametrize("how", ["removed", "replaced"])
def test_only_its_own_members_are_awaited_and_listed(start_cluster: StartCluster, how: str) -> None:
    cluster = start_cluster(3, rank=2)
    gone, *others = cluster.nodes
    if how == "removed":
        tidecp("members", "--url", others[0].url, "remove", 0)
    else:
        kill([gone])
        eventually("the node to be down", lambda: not cluster.entry_of(gone)["up"])
        replacement = cluster.join(replaces=0)
        cluster.await_repair()
        kill([replacement])
    cluster.down()
    cluster.up()
    assert cluster.urls == [node.url for node in others]
    assert (cluster.folder / "up.log").read_text().split()[-1] == others[0].url
    eventually("a batch", lambda: takes_a_batch(others[0].url))


@pytest.mark.parametrize("hosts", ["*", "n*", ",".join(f"n{i}" for i in range(1100))], ids=["star", "prefix", "many"])
def test_keys_that_nobody_would_accept_are_refused(tmp_path: Path, hosts: str) -> None:
    assert "no client would accept" in run("keys", "--dir", tmp_path, "--host", hosts).stderr
    tidecp("keys", "--dir", tmp_path, "--host", "*.example.org")
    before = {file.name: file.read_bytes() for file in tmp_path.iterdir()}
    assert "no client would accept" in run("keys", "--dir", tmp_path, "--renew", "--host", hosts).stderr
    assert {file.name: file.read_bytes() for file in tmp_path.iterdir()} == before


def test_a_second_renewal_recalls_the_authority_of_the_first(tmp_path: Path) -> None:
    tidecp("keys", "--dir", tmp_path, "--host", "n1")
    assert "new authority" in tidecp("keys", "--dir", tmp_path, "--renew", "--host", "n2")
    assert "ca.pem" in tidecp("keys", "--dir", tmp_path, "--renew")
