"""A scan of servers that have clients is listed, on any number of nodes."""

import random

import pytest

from support.findings import Feed
from support.trial import StartCluster

SCANNER = "10.99.0.1"


@pytest.mark.parametrize(
    ("port", "counts"),
    [(22, [1]), (443, [2]), (22, [1, 2, 3])],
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


@pytest.mark.parametrize(("port", "counts", "port_of_clients"), [(22, [1, 2, 3], 22), (9100, [1], 443)])
def test_other_callers_excuse_a_client_or_a_monitor_on_any_number_of_nodes(
    start_cluster: StartCluster, port: int, counts: list[int], port_of_clients: int
) -> None:
    """Each server has too few clients for any one of five nodes. The control's servers have none."""
    chance, control = random.Random(port), "10.99.0.2"
    servers = [f"10.{30 + i % 40}.{i // 40}.{chance.randrange(1, 255)}" for i in range(400)]
    rows = [(SCANNER if i % 2 else control, it, port, 12, chance.choice(counts)) for i, it in enumerate(servers)]
    rows += [
        (f"10.150.{client >> 8}.{client & 255}", it, port_of_clients, chance.randrange(24), chance.randrange(1, 30))
        for it in servers[1::2]
        for client in chance.sample(range(3000), 14)
    ]
    for nodes in 1, 5:
        (feed := Feed(start_cluster(nodes, rank=2))).send(rows)
        assert [it["src"] for it in feed.surveyed("kind=host_scan")["findings"]] == [[control]]
