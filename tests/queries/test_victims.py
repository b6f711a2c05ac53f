"""A query by findings, of a scan that lasts longer than the window."""

import json
from ipaddress import IPv4Address

from promises.nemesis import eventually
from promises.record import Json
from support.findings import START, Feed, Row
from support.trial import StartCluster


def sweep(network: int, hour: int) -> list[Row]:
    return [("10.1.1.1", f"10.{network}.0.{i}", 445, hour, 1) for i in range(100)]


def post(feed: Feed, path: str, body: Json) -> Json:
    reply = feed.cluster.transport.request("POST", feed.cluster.urls[0] + path, json.dumps(body).encode())
    assert reply.status == 200, reply.text
    return reply.json()


def victims_after(feed: Feed, rows: list[Row]) -> dict[str, int]:
    feed.send(rows)
    [scan] = feed.surveyed("kind=host_scan")["findings"]
    reply = post(feed, "/v1/query", {"findings": [scan["id"]], "from": START, "group_by": ["dst"], "limit": 1000})
    return {it["dst"]: it["count"] for it in reply["rows"]}


def await_expiry(feed: Feed, flows_sent: int) -> None:
    def flows() -> int:
        return int(feed.surveyed("kind=host_scan")["findings"][0]["counts"]["flows"])

    eventually("a bin's expiry", lambda: flows() < flows_sent)


def test_an_expired_target_is_no_victim_of_later_use(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 3, "--history-hours", 720, rank=2))
    victims_after(feed, sweep(8, 0))
    for hour in range(1, 7):
        victims_after(feed, sweep(9, hour))
    await_expiry(feed, 700)
    victims = victims_after(feed, [*sweep(9, 7), ("10.1.1.1", "10.8.0.7", 445, 7, 900)])
    assert (len(victims), victims["10.8.0.7"], victims["10.9.0.7"]) == (200, 1, 7)


def test_excused_targets_are_no_victims(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 3, "--history-hours", 720, rank=2))
    for hour in range(7):
        assert len(victims_after(feed, sweep(8, hour) + sweep(9, hour))) == 200
    await_expiry(feed, 1400)
    post(feed, "/v1/known-good", {"add": [{"host": "10.1.1.1", "peer": "10.8.0.0/24"}]})
    assert set(victims_after(feed, sweep(8, 7) + sweep(9, 7))) == {row[1] for row in sweep(9, 7)}


def test_a_scan_that_knows_its_hosts_roughly_has_victims_only_on_request(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, rank=2))
    hosts = 135_000
    feed.send(("10.1.1.1", IPv4Address((20 << 24) + 5 * i), 445, 0, 1) for i in range(hosts))
    [scan] = feed.surveyed("kind=host_scan")["findings"]
    body = {"findings": [scan["id"]], "group_by": []}
    refusal = feed.cluster.transport.request("POST", f"{feed.cluster.urls[0]}/v1/query", json.dumps(body).encode())
    assert (refusal.status, "rough" in refusal.json()["error"]) == (413, True)
    reply = post(feed, "/v1/query", body | {"rough": True})
    assert (reply["rows"][0]["count"], "only roughly" in reply["warning"]) == (hosts, True)
