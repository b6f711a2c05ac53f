"""An ASA's connection counts once, whichever of its events are logged, and however its logs are sent."""

from collections.abc import Iterable
from pathlib import Path

import pytest

from support.exporters import iso
from support.sensor import Site
from support.trial import StartCluster

START = 1767225600
CLIENT, SERVER = "192.0.2.1", "198.51.100.7"
Events = list[tuple[int, str]]

# What release 0.6.0 stored for BEGUN, under the sensor "asa".
OLD_PRODUCER = "asa:b9910bc02cb64763:0"
OLD_CURSOR = "AQSGuqGa_fWohP0BlrG-yea-qYLYAQAE5_WW8ATFo_WiAdTy7PQO2s3B9g8C5_WW8ATazcH2DwAAAOShrH8AAA"


def call(port: int, start: int, lasts: int = 2, firewall: int = 1) -> Events:
    ends = f"TCP connection {firewall}{port} for outside:{CLIENT}/40000 to inside:{SERVER}/{port}"
    return [
        (start, f"302013: Built inbound {ends}"),
        (start + lasts, f"302014: Teardown {ends} duration {iso(lasts, '%H:%M:%S')} bytes 9"),
    ]


def permitted(port: int, start: int, lasts: int = 2) -> Events:
    permit = f"106100: access-list a permitted tcp outside/{CLIENT}(40000) -> inside/{SERVER}({port})"
    return [(start, f"{permit} hit-cnt 1 first hit"), call(port, start, lasts)[1]]


def log(events: Iterable[tuple[int, str]]) -> str:
    return "".join(f"{iso(START + time)} fw %ASA-6-{message}\n" for time, message in sorted(events))


def rotated(site: Site, events: Events) -> list[Path]:
    return [
        site.write("asa.log.1", log(it for it in events if it[0] < 500)),
        site.write("asa.log", log(it for it in events if it[0] >= 500)),
    ]


BEGUN = call(1, 0) + call(2, 60)[1:] + call(3, 120, 600)[:1]


@pytest.fixture
def site(start_cluster: StartCluster, tmp_path: Path) -> Site:
    site = Site(start_cluster(1), tmp_path)
    site.host = CLIENT
    site.command += ["--sensor", "asa"]
    return site


def test_a_log_that_0_6_0_read_otherwise_goes_on(site: Site) -> None:
    url = f"{site.cluster.urls[0]}/v1/batches/{OLD_PRODUCER}/0?cursor={OLD_CURSOR}&time={START}"
    assert site.cluster.transport.request("PUT", url, site.log("sent", [1, 3]).read_text()).status == 200
    site.ingest(site.write("asa.log", log(BEGUN + call(3, 120, 600)[1:] + call(4, 800))))
    site.await_rows([1, 3, 4])


@pytest.mark.parametrize("order", [1, -1], ids=["oldest first", "newest first"])
def test_logs_are_sent_in_either_order(site: Site, order: int) -> None:
    events = call(1, 0) + call(2, 100, 500) + call(2, 101, 498, firewall=2) + permitted(3, 200, 600) + call(4, 1200)
    for path in rotated(site, events)[::order]:
        site.ingest(path)
    site.await_rows([1, 2, 2, 3, 4])


def test_connections_stay_open_through_quiet_hours(site: Site) -> None:
    for path in rotated(site, call(1, 0) + call(2, 100, 9000)):
        if path.name == "asa.log":
            denial = (8000, f"106023: Deny tcp src outside:{CLIENT}/40000 dst inside:{SERVER}/3")
            path.write_text(log([denial]) + path.read_text())
        site.ingest(path)
    site.await_rows([1, 2, 3])


def test_a_connection_counts_once_for_each_firewall_that_builds_it(site: Site) -> None:
    site.ingest(site.write("asa.log", log(call(1, 0) + call(2, 100, 50) + call(2, 101, 48, firewall=2))))
    site.await_rows([1, 2, 2])


def test_a_permit_stands_for_one_teardown(site: Site) -> None:
    site.ingest(site.write("asa.log", log(permitted(1, 0) + permitted(2, 100, 50) + call(2, 200, firewall=2)[1:])))
    site.await_rows([1, 2, 2])


def test_teardowns_alone_count_in_each_log(site: Site) -> None:
    for path in rotated(site, [call(port, 100 * port, 150)[1] for port in range(1, 9)]):
        site.ingest(path)
    site.await_rows(range(1, 9))
