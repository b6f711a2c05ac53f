"""A cluster whose stream stops, or only trickles, does what it had put off."""

import itertools

import pytest

from promises.client import Client
from promises.nemesis import eventually
from promises.workload import FIRST_HOUR, HEADER
from trial import StartCluster, publish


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
