"""A listed scan stays when further traffic spoils its rule."""

from promises.nemesis import kill, start
from test_campaigns import campaigns
from test_events import Feed, Row
from trial import StartCluster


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
