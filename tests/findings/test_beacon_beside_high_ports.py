"""A beacon is listed though its source also calls many high ports of that host, as RPC or passive FTP do."""

import random

import pytest

from support.findings import Feed
from support.trial import StartCluster

CLIENT, SERVER = "10.99.0.1", "198.51.100.9"


@pytest.mark.parametrize("ports", [0, 100], ids=["control", "high_ports"])
def test_a_beacon_does_not_vanish_into_a_scan_that_may_be_replies(start_cluster: StartCluster, ports: int) -> None:
    rng = random.Random(1)
    rows = [
        (CLIENT, SERVER, 50_000 + i, h, rng.randint(2, 4))
        for i in range(ports)
        for h in range(24)
        if rng.random() < 0.5
    ]
    feed = Feed(start_cluster(1))
    feed.send(rows + [(CLIENT, SERVER, 4444, hour, 3) for hour in range(30)])
    found = [(it["kind"], it["port"][0], round(it["score"], 2)) for it in feed.surveyed()["findings"]]
    assert ("beacon", 4444) in [it[:2] for it in found], found
