"""Patterns go on after hours that were far heavier than the later feed."""

import time

import pytest

from support.api import latest, put
from support.patterns import SCANNER, VICTIM, WORM, by_source, patterns, row, usual
from support.trial import StartCluster

MARK, CALLER = "10.0.0.8", "10.0.0.9"


def sweep(source: str, hour: int) -> str:
    return "".join(row(source, f"10.3.{hour}.{i}", 445, hour) for i in range(1, 101))


def sensor(hours: range, hosts: int) -> str:
    return "".join(
        row(f"10.100.{i // 250}.{i % 250 + 1}", "10.202.0.1", 443, hour, 1 + (i * hour + hour * hour) % 7)
        for hour in hours
        for i in range(hosts)
    )


def sources(start_cluster: StartCluster, rows: str) -> set[object]:
    """MARK's early sweep shows that a search has run, unless even that one is missed."""
    cluster = start_cluster(1)
    assert put(cluster, "p/0", rows).status == 200
    latest(cluster)
    deadline = time.monotonic() + 20
    while MARK not in by_source(patterns(cluster)) and time.monotonic() < deadline:
        time.sleep(0.2)
    return set(by_source(patterns(cluster)))


@pytest.mark.parametrize("hours", [range(0), range(4)], ids=["control", "sensor_removed"])
def test_patterns_go_on_after_a_large_sensor_has_stopped(start_cluster: StartCluster, hours: range) -> None:
    rows = usual(range(48)) + sensor(hours, 10_000) + sweep(MARK, 5) + sweep(WORM, 46)
    assert WORM in sources(start_cluster, rows)


@pytest.mark.parametrize("hour", [4, 0], ids=["control", "first_hour"])
def test_a_port_scan_in_the_first_hour_does_not_end_patterns(start_cluster: StartCluster, hour: int) -> None:
    scan = "".join(row(SCANNER, VICTIM, port, hour) for port in range(1, 20_001))
    assert WORM in sources(start_cluster, usual(range(48)) + scan + sweep(MARK, 5) + sweep(WORM, 46))


@pytest.mark.parametrize("end", [38, 26], ids=["control", "weekend"])
def test_a_recurring_fibre_shows_when_traffic_falls_to_a_seventh(start_cluster: StartCluster, end: int) -> None:
    calls = "".join(row(CALLER, "198.51.100.9", 8443, hour, 3) for hour in range(28, 38))
    assert CALLER in sources(start_cluster, usual(range(38)) + sensor(range(end), 500) + sweep(MARK, 5) + calls)
