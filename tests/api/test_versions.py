"""Versions stay readable, and say how stale they are, through restarts, moves and full disks."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from promises.nemesis import Cluster, eventually, kill, start
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put, rows
from support.machines import machines_in, reboot
from support.trial import StartCluster, StartTrial


def publish(cluster: Cluster, seq: int, count: int = 300) -> int:
    first = put(cluster, f"p/{seq}", rows(count, FIRST_HOUR, seq)).json()["version"]
    return int(latest(cluster, first)["version"])


def pin(cluster: Cluster) -> tuple[str, bytes]:
    version = ask(cluster, "POST", "/v1/versions/latest/pin?seconds=600").json()["version"]
    path = f"/v1/versions/{version}/factors/src?format=csv"
    return path, ask(cluster, "GET", path).body


def test_a_pin_and_its_staleness_outlast_a_restart_of_all(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    publish(cluster, 0)
    path, factor = pin(cluster)
    publish(cluster, 1)
    overtaken = time.monotonic()
    kill(cluster.nodes)
    start(cluster.nodes)
    cluster.await_repair()
    for url in cluster.urls:
        reply = cluster.transport.get(f"{url}{path}&allow_stale=true")
        assert reply.body == factor
        assert reply.start - overtaken <= float(reply.headers["tidecp-staleness-seconds"]) < 1000


def test_stale_reads_go_on_while_the_cluster_waits(tmp_path: Path) -> None:
    with machines_in(tmp_path) as machines:
        nodes = machines.found(3)
        for producer in "abc":
            machines.publish(nodes[0], producer)
        reboot(nodes)
        start(nodes[:1])
        url = f"{nodes[0].url}/v1/versions/latest?allow_stale=true"
        eventually("a stale version", lambda: machines.transport.get(url).status == 200, 30)
        staleness = machines.transport.get(url).json()["staleness"]
        assert (staleness["confirmed"], staleness["batches_behind"]) == (False, None)


def test_the_latest_rows_are_written_before_they_are_published(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=64)
    for seq in range(3):
        lines = "".join(
            f"10.{seq}.{i >> 8}.{i & 255},11.{seq}.{i >> 8}.{i & 255},80,{FIRST_HOUR},1\n" for i in range(50_000)
        )
        version = put(cluster, f"p/{seq}", lines).json()["version"]
        while ask(cluster, "GET", f"/v1/versions/{version}?covers=false").status != 200:
            pass
        kill(cluster.nodes)
        start(cluster.nodes)
        assert ask(cluster, "GET", f"/v1/versions/latest/rows/src/10.{seq}.0.1").status == 200


def test_a_pin_with_no_room_is_refused_and_the_others_stay(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    publish(cluster, 0)
    path, factor = pin(cluster)
    publish(cluster, 1)
    kill(cluster.nodes)
    cluster.nodes[0].set_flag("--disk-limit-mb", 50)
    start(cluster.nodes)
    cluster.await_repair()
    refusal = ask(cluster, "POST", "/v1/versions/latest/pin")
    assert (refusal.status, "no room" in refusal.text) == (429, True)
    assert ask(cluster, "GET", path).body == factor


def test_a_rolling_restart_fails_no_read(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(3, "--freshness-seconds", 0.05)
    trial = start_trial(cluster)
    cells = "/v1/versions/latest/cells?top=1&src=" + ",".join(f"10.0.0.{i}" for i in range(64))
    done = Event()

    def read_cells() -> set[str]:
        failures = set()
        while not done.is_set():
            reply = cluster.transport.get(cluster.urls[0] + cells)
            if reply.status != 200:
                failures.add(reply.text)
        return failures

    with ThreadPoolExecutor(2) as pool:
        readers = [pool.submit(read_cells) for _ in range(2)]
        try:
            for node in cluster.nodes[1:]:
                kill([node], signal.SIGTERM)
                node.start()
                cluster.await_repair()
        finally:
            done.set()
    assert [reader.result() for reader in readers] == [set(), set()]
    trial.finish(refits=0, only_planned_stops=True)
