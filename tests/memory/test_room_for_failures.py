"""No failure takes a survivor past its memory limit, and a full cluster publishes what it has acknowledged."""

import functools
import itertools
import random
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes
from promises.nemesis import Node, eventually, kill, start
from promises.workload import FIRST_HOUR, HEADER
from support.api import latest, put, rows
from support.machines import Machines, machines_in
from support.memory import hosts
from support.trial import TIDECP, StartCluster, tidecp

SMALL_MB = 80


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def load(machines: Machines, nodes: list[Node]) -> None:
    """Founds a cluster with more rows than a small node could hold."""
    tidecp("init", "--url", nodes[0].url)
    machines.await_up(nodes)
    url, body = f"{nodes[0].url}/v1/batches/all/0", f"{HEADER}\n{hosts(0, 600_000)}"
    eventually("a 200", lambda: machines.transport.request("PUT", url, body).status == 200)
    machines.publish(nodes[0], "alone")


def start_large(machines: Machines) -> Node:
    large = machines.make("--memory-limit-mb", 4000)
    large.set_flag("--rank", 32)
    large.start()
    return large


def join_small(machines: Machines, nodes: list[Node]) -> None:
    nodes.append(machines.joiner(nodes, "--memory-limit-mb", SMALL_MB))
    nodes[-1].set_flag("--rank", 32)
    nodes[-1].start()
    machines.await_up(nodes)


def test_small_members_take_neither_the_rows_nor_the_tiles_of_a_large_one(machines: Machines) -> None:
    large = start_large(machines)
    load(machines, nodes := [large])
    join_small(machines, nodes)
    join_small(machines, nodes)
    machines.publish(large, "joined")
    assert max(map(peak_bytes, nodes[1:])) < SMALL_MB * MIB

    for how in (signal.SIGKILL, signal.SIGTERM):
        kill([large], how)
        eventually("a refusal", lambda: "lack the memory" in (machines.describe(nodes[1]).get("refusal") or ""))
        large.start()
        assert "all" in machines.publish(large, "back")
        machines.await_up(nodes)
    assert max(map(peak_bytes, nodes[1:])) < SMALL_MB * MIB


def test_a_small_member_gives_back_the_tiles_that_fill_it(machines: Machines) -> None:
    """It gets them by a restart with more memory, which is surer than a failure that it just has the room for."""
    load(machines, nodes := [start_large(machines)])
    join_small(machines, nodes)
    large, small = nodes

    def restart_small(limit_mb: int) -> None:
        kill([small])
        small.set_flag("--memory-limit-mb", limit_mb)
        small.start()
        machines.await_up(nodes)

    def has_cells() -> bool:
        return bool(machines.describe(large)["nodes"][1]["nonzeros"])

    restart_small(4000)
    eventually("it to get tiles", lambda: machines.publish(large, "more") and has_cells())
    restart_small(SMALL_MB)
    for seq in range(1000):
        url, body = f"{large.url}/v1/batches/fill/{seq}", f"{HEADER}\n{hosts(600_000 + seq * 20_000, 20_000)}"
        eventually("a 200", lambda: machines.transport.request("PUT", url, body).status == 200)  # noqa: B023
        assert "all" in machines.publish(large, "after")
        if not has_cells():
            break
    assert not has_cells()


def test_a_small_member_serves_a_pinned_version_that_it_could_not_hold(machines: Machines) -> None:
    load(machines, nodes := [start_large(machines)])
    join_small(machines, nodes)
    join_small(machines, nodes)
    machines.publish(nodes[0], "joined")
    pin = f"{nodes[0].url}/v1/versions/latest/pin?seconds=600"
    version: int = eventually("a pin", lambda: machines.transport.request("POST", pin).json().get("version"))

    def read(node: Node, path: str) -> str | None:
        reply = machines.transport.get(f"{node.url}/v1/versions/{version}/{path}")
        return reply.text if reply.status == 200 else None

    def answers(node: Node) -> list[str]:
        paths = ("components?top=20", "rows/src/10.3.2.1", "factors/dst")
        return [eventually(path, functools.partial(read, node, path)) for path in paths]

    expected = answers(nodes[0])
    kill(nodes[:1])
    assert answers(nodes[1]) == expected
    assert peak_bytes(nodes[1]) < SMALL_MB * MIB


def test_a_small_member_does_not_write_a_pin_for_a_large_one_that_pauses(machines: Machines) -> None:
    """Its peak rises by about 4 MB as it stores fragments, and by about 18 if it fetches the share."""
    load(machines, nodes := [start_large(machines)])
    join_small(machines, nodes)
    join_small(machines, nodes)
    large, small, _ = nodes
    machines.publish(large, "joined")
    large.signal(signal.SIGSTOP)
    eventually("a refusal", lambda: "lack the memory" in (machines.describe(small).get("refusal") or ""))
    before = peak_bytes(small)
    with ThreadPoolExecutor() as pool:
        url = f"{small.url}/v1/versions/latest/pin?seconds=600"
        pin = pool.submit(lambda: eventually("a pin", lambda: machines.transport.request("POST", url).status == 200))
        time.sleep(4)  # Longer than the small one waits for the usual writer.
        large.signal(signal.SIGCONT)
        pin.result()
    assert peak_bytes(small) < before + 10 * MIB


def test_a_version_made_beside_only_a_small_member_is_not_lost_once_all_are_up(machines: Machines) -> None:
    load(machines, nodes := [start_large(machines)])
    nodes.append(machines.joiner(nodes, "--memory-limit-mb", 4000))
    nodes[-1].set_flag("--rank", 32)
    nodes[-1].start()
    machines.await_up(nodes)
    join_small(machines, nodes)
    away, holder, _ = nodes
    kill([away], signal.SIGTERM)
    urls = []
    for _ in range(3):  # The first may be saved with the tensor.
        machines.publish(holder, "without")
        version = machines.transport.get(f"{holder.url}/v1/versions/latest").json()["version"]
        urls.append(f"{away.url}/v1/versions/{version}")
    away.start()
    machines.await_up(nodes)
    retained = [url for url in urls if machines.transport.get(url).status != 410]
    kill([holder])
    for url in retained:
        assert machines.transport.get(f"{url}/factors/port").status == 200


def test_a_small_replacement_is_not_sent_the_rows_of_a_large_one(machines: Machines) -> None:
    """Versions of which the old machine held rows are still readable when the new one joins."""
    nodes = machines.peers(3, "--memory-limit-mb", 4000)
    for node in nodes:
        node.set_flag("--rank", 64)
    start(nodes)
    tidecp("init", "--url", nodes[0].url)
    machines.await_up(nodes)
    pick = random.Random(1).randrange  # Flows with no pattern give dense rows.
    sources = [f"10.{i >> 16}.{i >> 8 & 255}.{i & 255}" for i in range(330_000)]
    flows = "".join(f"{source},11.0.0.{pick(12)},{pick(12)},{FIRST_HOUR},1\n" for source in sources * 2)
    url, body = f"{nodes[0].url}/v1/batches/all/0", f"{HEADER}\n{flows}"
    eventually("a 200", lambda: machines.transport.request("PUT", url, body).status == 200)
    machines.publish(nodes[0], "with")
    old = nodes.pop()
    (replaced,) = (entry["id"] for entry in machines.describe(old)["nodes"] if entry["url"] == old.url)
    kill([old])
    machines.publish(nodes[0], "without")
    nodes.append(small := machines.joiner(nodes, "--memory-limit-mb", SMALL_MB, "--replace", replaced))
    small.set_flag("--rank", 64)
    small.start()
    machines.await_up(nodes)
    assert peak_bytes(small) < 56 * MIB  # It takes about 35 MB, and 77 with the rows.


def test_a_full_cluster_publishes_after_losing_two_of_five(start_cluster: StartCluster) -> None:
    """Retention lets the batch of a new hour into a full cluster."""
    limit_mb, size = 120, 10_000
    cluster = start_cluster(5, "--memory-limit-mb", limit_mb, "--retain-hours", 24, rank=16)
    for seq in range(0, 32, 8):  # Each batch takes a refresh, so the first are large.
        body = hosts(seq * size, 8 * size)
        latest(cluster, eventually("a 200", lambda: put(cluster, f"fill/{seq}", body).json().get("version")))  # noqa: B023
    for seq in itertools.count(32):
        if (reply := put(cluster, f"fill/{seq}", hosts(seq * size, size))).status == 200:
            continue
        assert reply.status == 429
        if "memory limit" in reply.json()["error"]:
            break
        time.sleep(0.1)

    def acknowledged() -> int | None:
        reply = put(cluster, "late/0", rows(100, FIRST_HOUR + 3600))
        return reply.json()["version"] if reply.status == 200 else None

    eventually("a 200", acknowledged)
    kill(cluster.nodes[3:])
    before = latest(cluster)["version"]
    assert "late" in latest(cluster, before + 1)["covers"] or "late" in latest(cluster, before + 2)["covers"]
    assert max(map(peak_bytes, cluster.nodes[:3])) < limit_mb * MIB


def test_a_full_cluster_that_restarts_without_two_nodes_stays_within_its_limits(
    start_cluster: StartCluster, pytestconfig: pytest.Config
) -> None:
    if not pytestconfig.getoption("issues_at_scale"):
        pytest.skip("give --issues-at-scale")
    limit_mb = 600
    cluster = start_cluster(5, "--memory-limit-mb", limit_mb, rank=32)
    stream = [str(TIDECP), "generate", "--url", ",".join(cluster.urls), "--entries", "2G", "--hours", "8"]
    with subprocess.Popen(stream) as feed:
        try:
            eventually("a full cluster", lambda: "memory" in cluster.describe().get("refusal", ""), 1800)
        finally:
            feed.kill()
    kill(cluster.nodes)
    start(survivors := cluster.nodes[:3])
    tidecp("verify", "--url", ",".join(node.url for node in survivors))
    assert max(map(peak_bytes, survivors)) <= limit_mb * MIB
