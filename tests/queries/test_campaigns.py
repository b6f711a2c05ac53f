"""A campaign holds its findings' cells alone, joins only findings that share targets, and names what it lacks."""

import random
from collections.abc import Iterable
from itertools import combinations

import pytest

from promises.nemesis import eventually
from support.api import latest
from support.findings import START, Feed, Row, calls, port_scan
from support.queries import await_window, campaigns
from support.trial import StartCluster


def sweep(source: str, network: str, hosts: Iterable[int], port: int) -> list[Row]:
    return [(source, f"{network}.{i}", port, 0, 1) for i in hosts]


@pytest.fixture
def feed(start_cluster: StartCluster) -> Feed:
    return Feed(start_cluster(1, rank=2))


def test_a_scanners_ordinary_traffic_is_no_part_of_its_campaign(feed: Feed) -> None:
    scans = sweep("10.7.0.1", "10.7.1", range(100), 22) + sweep("10.7.0.1", "10.7.2", range(100), 445)
    scans += port_scan("10.7.0.2", "10.8.0.1", 100) + port_scan("10.7.0.2", "10.8.0.2", 500)
    use = [("10.7.0.1", "10.7.1.5", 445, 0, 2), ("10.7.0.2", "10.8.0.1", 443, 3, 5000)]
    # If sweeps were most of what the source does, any light call on their ports would be part of the finding.
    use += [("10.7.0.1", f"10.{20 + i}.0.1", 443, 0, 50) for i in range(200)]
    assert campaigns(feed, [*scans, *use])[1]["nonzeros"] == len(scans)


def test_one_hosts_beacons_to_two_servers_are_apart(feed: Feed) -> None:
    _, model = campaigns(feed, calls("10.9.0.1", "198.51.100.1") + calls("10.9.0.1", "203.0.113.7"))
    assert [len(it["findings"]) for it in model["components"]] == [1, 1]


def test_a_wide_scan_does_not_join_two_that_share_nothing(feed: Feed) -> None:
    rows = [row for i in range(40) for row in sweep(f"10.9.1.{i}", f"10.4.{i}", range(100), 1000 + i)]
    for i, hosts in enumerate([range(100), range(150, 250), range(254)]):
        rows += sweep(f"10.9.0.{i}", "10.2.0", hosts, 22)
    findings, model = campaigns(feed, rows)
    assert len(model["components"]) == 32
    for it in model["components"]:
        assert all(set(findings[a]["dst"]) & set(findings[b]["dst"]) for a, b in combinations(it["findings"], 2))


@pytest.mark.parametrize(("shared", "sizes"), [(42, [1, 1]), (49, [1, 1]), (52, [2])])
def test_a_campaign_has_most_targets_in_common(shared: int, sizes: list[int], feed: Feed) -> None:
    rows = sweep("10.9.0.1", "10.2.0", range(100), 22) + sweep(
        "10.9.0.2", "10.2.0", range(100 - shared, 200 - shared), 22
    )
    assert [len(it["findings"]) for it in campaigns(feed, rows)[1]["components"]] == sizes


def test_a_worm_at_the_limit_of_findings_is_one_campaign(feed: Feed) -> None:
    draw = random.Random(1)
    feed.send(
        row
        for i in range(9900)
        for row in sweep(f"10.9.{i >> 8}.{i & 255}", "10.3.0", draw.sample(range(140), 100), 22)
    )
    model = feed.client.decompose(findings=True, rank=1, min_version=feed.surveyed()["version"])
    assert [len(it["findings"]) for it in model["components"]] == [9900]


def test_a_distributed_scan_is_one_campaign(feed: Feed) -> None:
    findings, model = campaigns(feed, [(f"10.8.0.{i % 16}", f"10.6.0.{i}", 3389, 0, 1) for i in range(256)])
    assert [it["findings"] for it in model["components"]] == [list(findings)]


def test_all_bins_of_a_long_beacon_count_against_the_room(feed: Feed) -> None:
    for fleet in range(2):
        feed.send(row for i in range(250) for row in calls(f"10.{fleet}.0.{i}", f"203.0.{fleet}.7", range(2010)))
    model = feed.client.decompose(findings=True, min_version=feed.surveyed()["version"], src=["10.0.0.1", "10.1.0.1"])
    assert (model["findings"], len(model["left_out"])) == (1, 1)


def test_findings_that_expire_bin_by_bin_are_in_the_historys_campaigns(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 4, "--history-hours", 720, rank=2))
    rows = calls("10.9.0.1") + [("10.9.1.1", "10.3.0.1", 1 + port, port // 10, 1) for port in range(40)]
    ids = sorted(campaigns(feed, rows)[0])
    for hour in range(4, 7):
        feed.send((f"10.0.{hour}.{i}", f"10.1.{hour}.{i}", 443, hour, 1) for i in range(50))
        await_window(feed, hour - 3)
        feed.surveyed()
    ended = [it for it in feed.events(0, 4) if it["type"] == "ended"]
    assert [it["cause"] for it in ended] == ["expired", "expired"]
    eventually("an empty list", lambda: not feed.surveyed()["findings"])
    model = feed.client.decompose(findings=True, from_=START, min_version=latest(feed.cluster)["version"])
    assert sorted(id for it in model["components"] for id in it["findings"]) == ids
    assert model["nonzeros"] == len(rows)


def test_a_scans_campaign_has_the_targets_of_its_expired_bins(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 3, "--history-hours", 720, rank=2))
    rows = [row for hour in range(3) for row in port_scan("10.9.0.1", f"10.3.0.{hour}", 100, hour)]
    rows += [("10.9.0.2", f"10.4.{hour}.{i}", 22 + hour, hour, 1) for hour in range(3) for i in range(100)]
    rows += [(f"10.8.{hour}.{i % 16}", f"10.6.0.{i}", 3389, hour, 1) for hour in range(3) for i in range(256)]
    feed.send(rows)
    assert len(feed.surveyed()["findings"]) == 3
    for hour in range(3, 6):
        feed.send((f"10.0.{hour}.{i}", f"10.1.{hour}.{i}", 443, hour, 1) for i in range(200))
        await_window(feed, hour - 2)
        eventually("the expiry", lambda: all(len(it["hours"]) == 5 - hour for it in feed.surveyed()["findings"]))  # noqa: B023
        model = feed.client.decompose(findings=True, from_=START, min_version=latest(feed.cluster)["version"])
        assert model["nonzeros"] == len(rows)
