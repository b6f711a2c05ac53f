"""A scan of servers that have clients is listed, on any number of nodes."""

import random

import pytest

from support.findings import Feed
from support.trial import StartCluster

SCANNER = "10.99.0.1"
UNEVEN = pytest.mark.xfail(reason="it passes for a client where a node has five other callers", raises=AssertionError)


@pytest.mark.parametrize(
    ("port", "counts"),
    [(22, [1]), (443, [2]), pytest.param(22, [1, 2, 3], marks=UNEVEN)],
    ids=["once", "twice", "uneven"],
)
def test_the_number_of_nodes_changes_nothing(start_cluster: StartCluster, port: int, counts: list[int]) -> None:
    chance, size = random.Random(port), 1200 if port == 443 else 200
    servers = [f"10.{30 + i % 40}.{i // 40}.{chance.randrange(1, 255)}" for i in range(size)]
    rows = [(SCANNER, it, port, 12, chance.choice(counts)) for it in servers]
    rows += [
        (f"10.150.{client >> 8}.{client & 255}", it, 443, chance.randrange(24), chance.choice([1, 2, 3, 5, 14]))
        for it in servers
        for client in chance.sample(range(3000), 16)
    ]
    for nodes in 1, 5:
        (feed := Feed(start_cluster(nodes, rank=2))).send(rows)
        assert [it["counts"]["destinations"] for it in feed.surveyed(f"host={SCANNER}")["findings"]] == [size]
