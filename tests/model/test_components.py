"""What a component's replies say about the traffic, and that its id lasts."""

import itertools
import time

from promises.client import Client
from promises.nemesis import PATIENCE, eventually, kill, start
from promises.workload import FIRST_HOUR
from support.model import flows, get
from support.trial import StartCluster, deliver, publish


def test_components_that_cancel_are_marked(start_cluster: StartCluster) -> None:
    """Two components fit three scans that cross in one cell only by cancelling there."""
    cluster = start_cluster(1, "--factors", "signed", rank=3)
    lines = [f"10.0.0.0,11.0.{n // 250}.{n % 250},22,{FIRST_HOUR},1" for n in range(1000)]
    lines += [f"10.0.{n // 250}.{n % 250},11.0.0.0,22,{FIRST_HOUR},1" for n in range(1000)]
    lines += [f"10.0.0.0,11.0.0.0,{100 + n},{FIRST_HOUR},1" for n in range(1000)]
    lines += [f"12.0.0.{n // 40},13.0.0.{n % 40},443,{FIRST_HOUR + 3600},3" for n in range(2000)]
    publish(Client(cluster.urls, cluster.transport), "p", [flows(lines)])
    components = get(cluster, "latest/components?top=1")["components"]
    marks = sorted((it["top"]["src"][0]["label"].startswith("10."), it["cancelled"]) for it in components)
    assert marks == [(False, False), (True, True), (True, True)]


def test_the_strongest_cells_of_a_negative_component_come_first(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2, "--modes", 3, "--values", "count", rank=1)
    lines = [f"{i},{j},{k},{-i * j * k}" for i, j, k in itertools.product(range(20, 35), repeat=3)]
    body = "\n".join(["mode1,mode2,mode3,value", *lines, ""]).encode()
    eventually(
        "a 200", lambda: cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/p/0", body).status == 200
    )
    component = get(cluster, "latest")["components"][0]
    assert get(cluster, f"latest/components/{component['id']}/cells?top=1")["cells"][0]["count"] == -(34**3)


def test_a_new_component_keeps_its_id_through_a_crash_of_the_only_node(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=4)
    client = Client(cluster.urls, cluster.transport)
    service = [f"10.0.0.{n // 10},10.1.0.{n % 10},443,{FIRST_HOUR},1" for n in range(2000)]
    publish(client, "service", [flows(service)])
    flood = [f"70.{n >> 16}.{n >> 8 & 255}.{n & 255},33.0.0.1,80,{FIRST_HOUR},1" for n in range(400_000)]
    version = deliver(client, ("flood", 0), flows(flood)).reply["version"]
    # The crash must follow the version closely, so this does not sleep.
    deadline = time.monotonic() + PATIENCE
    while (reply := cluster.transport.get(f"{cluster.urls[0]}/v1/versions/{version}")).status != 200:
        assert time.monotonic() < deadline
    kill(cluster.nodes)
    start(cluster.nodes)
    later = deliver(client, ("service", 1), flows(service[:1])).reply["version"]
    holder = get(cluster, f"{later}/lookup/33.0.0.1")["modes"]["dst"][0]["id"]
    assert holder in [it["id"] for it in reply.json()["components"]]
