"""The two kinds of factors: how a cluster gets its kind, and what an analyst reads in a nonnegative model."""

import itertools
import random
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.client import Client
from promises.nemesis import Cluster, eventually, kill, start
from promises.workload import FIRST_HOUR
from support.machines import Machines, machines_in
from support.model import flows, get
from support.trial import StartCluster, judge, publish

OTHER = {"signed": "nonnegative", "nonnegative": "signed"}
VICTIM = "198.51.100.1"


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def kind_of(cluster: Cluster) -> str:
    return str(eventually("the settings", cluster.describe)["factors"])


def attacks_on_one_host() -> list[tuple[str, int, int]]:
    """Sources, ports and hours. Each hour has a flood on port 80, and one scanner tries new ports all along."""
    rng = random.Random(1)
    floods = [(f"203.0.{hour}.{n}", 80, hour) for hour in range(8) for n in range(100 + 10 * hour)]
    scan = [("192.0.2.1", 1000 + 100 * hour + n, hour) for hour in range(8) for n in range(80)]
    strays = [(f"100.64.{n // 250}.{n % 250}", rng.randrange(2000, 60_000), n % 8) for n in range(2000)]
    return floods + scan + strays


@pytest.mark.parametrize("size", [1, 3])
def test_no_component_is_cancelled_and_each_describes_real_traffic(start_cluster: StartCluster, size: int) -> None:
    """A signed model makes the floods' components cancel, to fit the scan with them."""
    cluster = start_cluster(size, "--factors", "nonnegative")
    client = Client(cluster.urls, cluster.transport)
    attacks = attacks_on_one_host()
    lines = [f"{source},{VICTIM},{port},{FIRST_HOUR + 3600 * hour},1" for source, port, hour in attacks]
    version = publish(client, "p", [flows(lines)])
    components = get(cluster, f"{version}/components?top=1")["components"]
    assert [it["cancelled"] for it in components] == [False] * 8
    for component in components:
        top = {mode: labels[0]["label"] for mode, labels in component["top"].items()}
        assert (top["src"], top["port"], (top["hour"] - FIRST_HOUR) // 3600) in attacks
    judge(cluster, client.record, refits=1)


def test_a_generic_tensor_is_signed_unless_the_flag_says_otherwise(start_cluster: StartCluster) -> None:
    assert kind_of(start_cluster(1, "--modes", 3)) == "signed"
    cluster = start_cluster(1, "--modes", 3, "--values", "count", "--factors", "nonnegative", rank=2)
    assert kind_of(cluster) == "nonnegative"
    cube = list(itertools.product(range(10), repeat=3))
    lines = [f"{i},{j},{k},4" for i, j, k in cube] + [f"{10 + i},{j},{k},-3" for i, j, k in cube]
    body = "\n".join(["mode1,mode2,mode3,value", *lines, ""]).encode()
    eventually(
        "a 200", lambda: cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/p/0", body).status == 200
    )
    # The negative cells have 9/25 of the energy, and stay unexplained.
    assert get(cluster, "latest")["fit"] == pytest.approx(1 - 3 / 5, abs=1e-3)


@pytest.mark.parametrize("kind", OTHER)
def test_a_cluster_keeps_its_kind(start_cluster: StartCluster, kind: str) -> None:
    """Flags that name no kind start either, and a node that names the other one stops."""
    cluster = start_cluster(1, "--factors", kind)
    node, client = cluster.nodes[0], Client(cluster.urls, cluster.transport)
    publish(client, "p", [flows([f"10.0.0.1,{VICTIM},80,{FIRST_HOUR},1"])])
    kill([node], signal.SIGTERM)
    place = node.argv.index("--factors")
    del node.argv[place : place + 2]
    start([node])
    publish(client, "q", [flows([f"10.0.0.2,{VICTIM},80,{FIRST_HOUR},1"])])
    assert kind_of(cluster) == kind
    kill([node], signal.SIGTERM)
    node.set_flag("--factors", OTHER[kind])
    node.start()
    eventually("the node to stop", lambda: not node.is_running())
    kill([node])
    assert f"founded with {kind} factors" in node.log.read_text()
