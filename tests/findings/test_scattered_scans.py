"""Scattered probes fill no block, so they are judged by their share of a source's traffic, and by a sample."""

from support.findings import Feed, Row
from support.trial import StartCluster

SCANNER = "10.99.0.1"


def probes(network: int, port: int, hour: int, flows: int = 1, hosts: int = 200) -> list[Row]:
    return [(SCANNER, f"{network}.{i % 200}.{i // 200}.9", port, hour, flows) for i in range(hosts)]


def test_a_scan_is_listed_though_its_load_has_later_traffic_of_its_source(start_cluster: StartCluster) -> None:
    (feed := Feed(start_cluster(1))).send(probes(20, 22, 0) + probes(30, 25, 3, flows=20, hosts=1000))
    assert feed.surveyed("kind=host_scan")["total"] == 1


def test_a_scan_is_new_if_its_ports_swap_their_hosts(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 24))
    for hour in range(0, 54, 6):
        rows: list[Row] = [(f"10.1.0.{i}", "10.2.0.1", 443, hour + i % 6, 1 + hour * i % 5) for i in range(240)]
        if hour in (0, 48):
            rows += probes(20, 22 if hour else 23, hour) + probes(30, 23 if hour else 22, hour)
        feed.send(rows)
        scans = feed.surveyed("kind=host_scan")["findings"]
    assert [it["seen_before"] for it in scans] == [None]
