"""A cluster whose stream stops, or only trickles, does what it had put off."""

import itertools
import time
from pathlib import Path

import pytest

from promises.client import Client
from promises.nemesis import Node, eventually, kill, start
from promises.record import Json
from promises.workload import FIRST_HOUR, HEADER
from support.machines import machines_in
from support.trial import StartCluster, deliver, publish, tidecp


@pytest.mark.parametrize("trickle", [False, True])
def test_a_scan_too_small_for_the_gate_gets_its_component(start_cluster: StartCluster, trickle: bool) -> None:
    cluster = start_cluster(2, rank=4)
    client = Client(cluster.urls, cluster.transport)
    service = [f"10.0.{n // 200}.{n % 200},10.1.0.{s},443,{FIRST_HOUR},1" for n in range(1000) for s in range(20)]
    strays = [f"11.0.{n // 200}.{n % 200},12.0.{n // 200}.{n % 200},{n + 1000},{FIRST_HOUR},1" for n in range(8000)]
    busy = f"13.0.0.1,14.0.0.1,80,{FIRST_HOUR}"  # More flows hardly raise the logarithm of its count.
    scan = [f"70.0.0.1,71.0.0.{n},445,{FIRST_HOUR},1" for n in range(30)]
    for producer, lines in (("usual", [*service, *strays, f"{busy},1000000"]), ("scan", scan)):
        publish(client, producer, ["\n".join([HEADER, *lines, ""])])

    drops = itertools.count()

    def scanner_has_a_component() -> bool:
        if trickle:
            publish(client, f"drop{next(drops)}", [f"{HEADER}\n{busy},1\n"])
        reply = cluster.transport.get(f"{client.good_node()}/v1/versions/latest/lookup/70.0.0.1")
        return reply.status == 200 and any(it["strength"] > 3 for it in reply.json()["modes"]["src"])

    eventually("a component for the scan", scanner_has_a_component)


def test_changes_that_waited_at_a_crash_reach_their_rows(start_cluster: StartCluster) -> None:
    """Changes wait only from a million cells on, and only in memory."""
    cluster = start_cluster(1, rank=2)
    client = Client(cluster.urls, cluster.transport)

    def calls(clients: int, service: int, count: int, first: int = 0) -> str:
        cells = itertools.product(range(first, first + count), range(40), range(8))
        lines = (
            f"1{clients}.0.{n // 250}.{n % 250},20.{service}.0.{s},443,{FIRST_HOUR + 3600 * h},1" for n, s, h in cells
        )
        return "\n".join([HEADER, *lines, ""])

    def latest(path: str = "") -> Json:
        reply = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/latest{path}")
        return reply.json() if reply.status == 200 else {}

    def strong_components() -> int:
        return sum(it["strength"] > 5 for it in latest("/lookup/10.0.0.0").get("modes", {}).get("src", []))

    publish(client, "usual", [calls(k, k, 400, first) for k in (0, 1) for first in range(0, 2000, 400)])
    strays = [f"30.0.{n // 250}.{n % 250},31.0.{n // 250}.{n % 250},{n},{FIRST_HOUR},1000" for n in range(10_000)]
    publish(client, "strays", ["\n".join([HEADER, *strays, ""])])
    eventually("an exact version", lambda: bool(latest().get("fit_is_exact")))
    assert strong_components() == 1
    version = deliver(client, ("switch", 0), calls(0, 1, 2)).reply["version"]
    eventually("its version", lambda: bool(latest().get("version", 0) >= version))
    kill(cluster.nodes)
    start(cluster.nodes)
    eventually("a row in both services", lambda: strong_components() == 2)


def test_nodes_that_waited_long_to_be_founded_stop_copying_their_messages(tmp_path: Path) -> None:
    """After 5 s without a quorum, a node sends its requests through its peers as well."""
    with machines_in(tmp_path) as machines:
        late = machines.peers(7)
        start(late)
        prompt = machines.found(7)
        time.sleep(7)
        tidecp("init", "--url", late[0].url)
        machines.await_up(late)

        def sent(nodes: list[Node]) -> int:
            return sum(entry["control_bytes_sent"] for entry in machines.describe(nodes[0])["nodes"])

        def send_alike() -> bool:
            before = sent(late), sent(prompt)
            for node in (late + prompt) * 30:
                machines.transport.get(f"{node.url}/v1/versions/latest")
            return sent(late) - before[0] < 1.5 * (sent(prompt) - before[1])

        eventually("both clusters to send alike", send_alike)
