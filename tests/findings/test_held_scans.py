"""A listed scan stays when further traffic spoils its rule."""

from promises.nemesis import kill, start
from support.findings import Feed, Row, port_scan
from support.queries import campaigns
from support.trial import StartCluster


def test_a_scan_that_turns_heavy_keeps_its_id_counts_and_campaign(start_cluster: StartCluster) -> None:
    def sweep(hour: int, flows: int) -> list[Row]:
        return [("10.9.0.1", f"{20 + i}.0.0.9", 22, hour, flows) for i in range(100)]

    feed = Feed(cluster := start_cluster(3, rank=2))
    feed.send(sweep(0, 1))
    [scan] = feed.surveyed()["findings"]
    feed.send(sweep(1, 40))
    assert [(it["id"], it["counts"]["flows"]) for it in feed.surveyed()["findings"]] == [(scan["id"], 4100)]
    kill(cluster.nodes)
    start(cluster.nodes)
    findings, model = campaigns(feed, sweep(2, 90))
    assert (findings[scan["id"]]["counts"]["flows"], model["nonzeros"]) == (13_100, 300)
    assert [it["type"] for it in feed.client.events()] == ["opened"]


def test_scans_keep_the_victims_that_are_attacked_and_the_scanners_that_browse(start_cluster: StartCluster) -> None:
    def sizes() -> dict[str, list[int]]:
        return {
            it["kind"]: [it["counts"][name] for name in ("sources", "destinations", "ports", "flows")]
            for it in feed.surveyed()["findings"]
        }

    feed = Feed(start_cluster(3, rank=2))
    feed.send(
        [("10.1.0.1", f"10.9.0.{i}", 22, 0, 1) for i in range(250)]
        + [(f"10.2.0.{i % 24}", "10.8.0.1", 1 + i, 0, 1) for i in range(432)]
    )
    assert sizes() == {"host_scan": [1, 250, 1, 250], "distributed_scan": [24, 1, 432, 432]}
    logins: list[Row] = [("10.1.0.1", f"10.9.0.{i}", 22, 1, 50) for i in range(40)]
    feed.send(
        logins
        + [
            (f"10.2.0.{source}", f"{20 + i % 90}.{i // 90}.3.7", 443, 1, 1 + i % 5)
            for source in range(4)
            for i in range(700)
        ]
    )
    assert sizes() == {"host_scan": [1, 250, 1, 2250], "distributed_scan": [24, 1, 432, 432]}


def test_a_scan_that_comes_to_look_ordinary_stays_and_says_so(start_cluster: StartCluster) -> None:
    def polls(hours: range, flows: int) -> list[Row]:
        return [("10.0.0.8", f"10.4.4.{i}", 161, hour, flows) for i in range(100) for hour in hours]

    feed = Feed(cluster := start_cluster(3, rank=2))
    feed.send(polls(range(1), 1) + port_scan("198.51.100.1", "10.0.1.1", ports=20))
    monitor, narrowest = feed.surveyed()["findings"]
    assert (monitor["kind"], monitor.get("looks_like")) == ("host_scan", None)
    feed.send(polls(range(1, 24), 6))
    feed.surveyed()
    kill(cluster.nodes)
    start(cluster.nodes)
    feed.send(polls(range(24, 25), 6))
    first, last = feed.surveyed()["findings"]
    assert (first["id"], last["id"], last["looks_like"]) == (narrowest["id"], monitor["id"], "monitor")
    assert last["counts"]["flows"] == 100 * (1 + 24 * 6)
    assert last["reason"].endswith("It now looks like a monitor.")
    assert [it["type"] for it in feed.client.events()] == ["opened", "opened"]


def test_one_older_cell_on_any_node_shows_that_an_attack_is_new(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(3, rank=2))
    sweeps: list[Row] = [("10.1.0.1", f"10.9.0.{i}", port, 5, 1) for i in range(200) for port in (22, 445)]
    others: list[Row] = [(f"10.3.{i >> 8}.{i & 255}", "10.4.0.1", 443, 5, 1) for i in range(60_000)]
    feed.send([("10.2.0.3", "10.4.0.1", 443, 0, 1), *others, *sweeps, ("10.1.0.1", "10.9.0.7", 22, 5, 900)])
    assert [it["counts"]["flows"] for it in feed.surveyed()["findings"]] == [1300]
