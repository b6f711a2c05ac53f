"""Whatever work a node does, its resident size keeps within its memory limit."""

import itertools
import random
from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes
from promises.nemesis import Cluster, eventually, kill, start
from promises.workload import FIRST_HOUR, host
from support.api import ask, latest, put
from support.failures import settled
from support.history import restart
from support.memory import fill
from support.model import patternless
from support.storage import admit, store, strangers
from support.trial import TAKE_OVER, StartCluster, run, tidecp

AMPLE_DISK_MB = 1000


def peak_mb(cluster: Cluster) -> float:
    return max(map(peak_bytes, cluster.nodes)) / MIB


@pytest.mark.parametrize(("nodes", "disk_mb"), [(3, 140), (3, 200), (1, 200), (1, AMPLE_DISK_MB)])
def test_a_verification_spills_or_is_refused(
    start_cluster: StartCluster, request: pytest.FixtureRequest, nodes: int, disk_mb: int
) -> None:
    """Only the last node is short of disk."""
    if disk_mb > 140:
        request.getfixturevalue("at_scale")
    cluster, limit_mb = start_cluster(nodes, rank=32), 150
    store(cluster, "p/0", "".join(f"{host(i)},{host(i % 4)},443,{FIRST_HOUR},1\n" for i in range(250_000 * nodes)))
    cluster.nodes[-1].set_flag("--disk-limit-mb", disk_mb)
    kill(cluster.nodes)
    for node in cluster.nodes:
        node.set_flag("--memory-limit-mb", limit_mb)
    start(cluster.nodes)
    latest(cluster)
    done = run("verify", "--url", cluster.urls[0])
    assert peak_mb(cluster) <= limit_mb
    assert done.returncode == 0 or (disk_mb < AMPLE_DISK_MB and "too little memory" in done.stderr)


def test_a_small_node_on_a_machine_with_many_cores(start_cluster: StartCluster) -> None:
    limit_mb = 120
    cluster = start_cluster(1, "--memory-limit-mb", limit_mb, rank=16)
    restart(cluster, cluster.nodes, {"--threads": 128})
    tidecp("generate", "--url", cluster.urls[0], "--entries", "20M", "--hours", 200, "--to", "400k")
    settled(cluster)
    assert ask(cluster, "POST", "/v1/query", '{"group_by": ["src"]}').status == 200
    assert peak_mb(cluster) <= limit_mb


@pytest.mark.usefixtures("at_scale")
def test_the_first_flush_after_a_restart(start_cluster: StartCluster) -> None:
    """It solves the third mode too, which has 210,000 labels here."""
    cluster, draw = start_cluster(1, "--modes", 4, "--memory-limit-mb", 500, rank=128), random.Random(1).randrange

    def send(hour: int, most: int | None = None) -> int:
        blocks = enumerate([500] * 4 + [20] * 100)
        cells = [(2500 * k + i, 100 * k + j, 443) for k, size in blocks for i in range(size) for j in range(10)]
        cells += [(10**6 + draw(5000), 10**6 + draw(5000), draw(1 << 28)) for _ in range(10_500)]
        lines = "".join(f"{i},{j},{k},{hour},1\n" for i, j, k in random.sample(cells, most or len(cells)))
        path, body = f"/v1/batches/p/{hour}", f"mode1,mode2,mode3,mode4,value\n{lines}"
        return int(eventually("a 200", lambda: ask(cluster, "PUT", path, body).json().get("version")))

    for hour in range(20):
        send(hour)
    eventually("a refresh", lambda: bool(settled(cluster)["fit_is_exact"]), patience=600)
    version = latest(cluster, send(20, 1200))["version"]
    restart(cluster, cluster.nodes, {})
    eventually("a refresh", lambda: bool(latest(cluster, version + 1)["fit_is_exact"]), patience=600)
    assert peak_mb(cluster) <= 500


@pytest.mark.usefixtures("at_scale")
def test_a_worm_and_all_its_events(start_cluster: StartCluster) -> None:
    """Each of 20,000 sources tries about 100 hosts an hour."""
    cluster, draw = start_cluster(3, "--memory-limit-mb", 400, rank=1), random.Random(1).choices
    sources, targets = [host(i) for i in range(20_000)], [f"11.0.{i // 256}.{i % 256}" for i in range(2500)]
    for seq in range(120):
        rest = f"445,{FIRST_HOUR + seq // 5 * 3600},1\n"
        admit(cluster, f"p/{seq}", "".join(f"{src},{dst},{rest}" for src in sources for dst in draw(targets, k=20)))
        settled(cluster)
        assert peak_mb(cluster) <= 400
    events = ask(cluster, "GET", "/v1/events?limit=1").json()
    assert events["last"] > 50_000
    assert events["forgotten"] <= max(events["last"] - 300_000, 0)
    restart(cluster, cluster.nodes, {})
    assert ask(cluster, "GET", f"/v1/events?after={events['last'] - 50_000}").json()["events"]
    assert peak_mb(cluster) <= 400


@pytest.mark.usefixtures("at_scale")
def test_a_restore_into_too_small_a_node(start_cluster: StartCluster, tmp_path: Path) -> None:
    source = start_cluster(1, rank=64)
    for seq in range(4):
        admit(source, f"p/{seq}", strangers(200_000 * seq, 200_000, 0))
    settled(source)
    tidecp("backup", "--url", source.urls[0], tmp_path / "backup")
    target = start_cluster(1, "--memory-limit-mb", 500, rank=64)
    tidecp("restore", *TAKE_OVER, "--url", target.urls[0], tmp_path / "backup")
    assert peak_bytes(target.nodes[0]) / MIB <= 500


@pytest.mark.parametrize(
    ("nodes", "limit_mb", "rank", "hosts", "rows"),
    [(1, 90, 8, 200_000, 5000), (1, 100, 32, 20_000, 10**5), (3, 300, 32, 180_000, 400_000)],
)
def test_flows_with_no_pattern_until_it_is_full(
    start_cluster: StartCluster,
    request: pytest.FixtureRequest,
    nodes: int,
    limit_mb: int,
    rank: int,
    hosts: int,
    rows: int,
) -> None:
    """Or until it has taken a hundred batches."""
    if rank == 32:
        request.getfixturevalue("at_scale")
    cluster = start_cluster(nodes, "--memory-limit-mb", limit_mb, rank=rank)
    for seq in range(100):
        reply = put(cluster, f"fill/{seq}", patternless(seq, rows, hosts=hosts))
        if reply.json().get("code") == "only_smaller_batches" and rows > 50_000:
            rows //= 2
        elif reply.status != 200 and "memory" in reply.text:
            break
        settled(cluster)
    assert seq >= 3, reply.text
    assert peak_mb(cluster) <= limit_mb


def cells_when_full(cluster: Cluster) -> int:
    stream, step = ("generate", "--entries", "200M", "--hours", 8), 20_000
    fill(cluster, (tidecp(*stream, "--from", first, "--to", first + step) for first in itertools.count(0, step)))
    return int(settled(cluster)["nonzeros"])


def test_a_node_that_is_filled_before_and_after_a_restart(start_cluster: StartCluster) -> None:
    limit_mb = 120
    cluster = start_cluster(1, "--memory-limit-mb", limit_mb, rank=16)
    for _ in range(2):
        assert cells_when_full(cluster) > 0
        assert peak_mb(cluster) <= limit_mb
        restart(cluster, cluster.nodes, {})


@pytest.mark.usefixtures("at_scale")
def test_no_restart_lets_a_full_node_take_more(start_cluster: StartCluster) -> None:
    """restart_ends_memory_refusal, which showed on about one node in five."""
    for _ in range(15):
        cluster = start_cluster(1, "--memory-limit-mb", 300, rank=16)
        before = cells_when_full(cluster)
        cluster.down()
        cluster.up()
        assert cells_when_full(cluster) <= 1.05 * before
        cluster.down()
