"""Events, and lists that are longer than release 0.5.0 had room for."""

import json
import subprocess
import sys
from collections.abc import Iterable
from ipaddress import IPv4Address

import pytest

from promises.nemesis import eventually, kill, start
from support.backup import back_up, restore, resume, while_stopped
from support.trial import ROOT, TIDECP, StartCluster, let_expire, tidecp

sys.path.insert(0, str(ROOT / "python" / "src"))

from support.findings import START, Feed, Row, calls, port_scan
from tidecp import Client


def test_a_second_caller_and_a_scanner_that_moves_on_are_news(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(3, rank=2))
    feed.send(calls("10.0.0.1") + port_scan("198.51.100.1", "10.0.1.1"))
    opened = {it["finding"]["kind"]: it for it in feed.events(0, 2)}
    assert [it["type"] for it in opened.values()] == ["opened", "opened"]
    polled = feed.client.get("/v1/findings")["after"]

    feed.send(calls("10.0.0.2") + port_scan("198.51.100.1", "10.0.1.2"))
    grew = {it["finding"]["kind"]: it for it in feed.events(max(it["id"] for it in opened.values()), 2)}
    assert [it["type"] for it in grew.values()] == ["grew", "grew"]
    assert (grew["beacon"]["new"]["src"], grew["port_scan"]["new"]["dst"]) == (["10.0.0.2"], ["10.0.1.2"])
    assert grew["port_scan"]["new"]["counts"] == {"sources": 0, "destinations": 1, "ports": 0}
    again = feed.client.get(f"/v1/findings?after={polled}")
    assert {it["id"] for it in again["findings"]} == {it["finding"]["id"] for it in opened.values()}
    assert feed.client.get(f"/v1/findings?after={again['after']}")["findings"] == []
    Client(feed.cluster.urls[0]).get("/v1/findings")  # A node's metrics may lag, unless it has just confirmed a read.
    assert [feed.metric("new_findings_total", kind) for kind in ("beacon", "port_scan", "host_scan")] == [2, 2, 0]

    url = feed.cluster.urls[1]
    assert "grew beacon" in (line := tidecp("events", "--url", url, "--host", "10.0.0.2"))
    assert line.endswith("; new: src 10.0.0.2\n")
    printed = tidecp("events", "--url", url, "--json").splitlines()
    assert [json.loads(it) for it in printed] == list(feed.client.events(limit=1))


def test_events_say_why_a_finding_ended_and_outlast_every_node(start_cluster: StartCluster) -> None:
    feed = Feed(cluster := start_cluster(3, "--retain-hours", 6, rank=2))
    let_expire(cluster.urls)
    later = range(4, 8)
    feed.send(port_scan("198.51.100.1", "10.0.1.1", hour=2) + port_scan("198.51.100.2", "10.0.1.1", hour=7))
    feed.send(calls("10.0.0.1", hours=later))
    before = feed.events(0, 3)
    kill(cluster.nodes)
    start(cluster.nodes[1:])
    assert list(feed.client.events()) == before
    start(cluster.nodes[:1])

    eventually("a node", lambda: cluster.transport.get(f"{cluster.urls[0]}/v1/known-good").status == 200)
    tidecp("known-good", "--url", cluster.urls[0], "--add", "198.51.100.2")
    feed.send((f"10.9.0.{host}", "203.0.113.9", 80, 8, 1) for host in range(200))
    ended = feed.events(before[-1]["id"], 3)
    assert {it["finding"]["src"][0]: (it["type"], it["cause"]) for it in ended} == {
        "198.51.100.1": ("ended", "expired"),
        "198.51.100.2": ("ended", "known_good"),
        "10.0.0.1": ("ended", "no_longer_matches"),
    }
    for url in cluster.urls:
        assert list(Client(url).events()) == before + ended
    for event in ended:
        assert feed.client.get(f"/v1/findings/{event['finding']['id']}")["cause"] == event["cause"]


def test_a_follower_goes_on_through_an_outage(start_cluster: StartCluster) -> None:
    feed = Feed(cluster := start_cluster(1, rank=1))
    command = [str(TIDECP), "events", "--url", cluster.urls[0], "--follow"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as follower:
        assert follower.stdout
        assert follower.stderr
        try:
            feed.send(port_scan("198.51.100.1", "10.0.1.1"))
            assert follower.stdout.readline().startswith("1 opened port_scan 1: src 198.51.100.1 dst 10.0.1.1")
            kill(cluster.nodes)
            assert follower.stderr.readline().startswith("Waiting")
            start(cluster.nodes)
            feed.send(port_scan("198.51.100.2", "10.0.1.1"))
            assert follower.stdout.readline().startswith("2 opened port_scan 2: src 198.51.100.2")
        finally:
            follower.kill()


def test_the_metrics_for_alerts_exist_before_the_first_batch(start_cluster: StartCluster) -> None:
    feed = Feed(cluster := start_cluster(1))
    assert [feed.metric(name, "beacon") for name in ("new_findings_total", "findings", "unlisted_findings")] == [0] * 3
    text = cluster.transport.get(f"{cluster.urls[0]}/metrics").text
    for name in ("staleness_seconds", "gate_closed", "recovering", "refusing", "batches_refused_total"):
        assert f"\ntidecp_{name} " in text
    assert 'status="503"' in text

    def staleness() -> float:
        scraped = cluster.transport.get(f"{cluster.urls[0]}/metrics").text
        return float(scraped.split("\ntidecp_staleness_seconds ")[1].split()[0])

    eventually("a staleness that raises no alert", lambda: staleness() < 300)
    assert feed.client.get("/v1/events") == {"events": [], "after": 0, "last": 0, "forgotten": 0}


def scanners(first: int, count: int, ports: int) -> Iterable[Row]:
    for source in range(first, first + count):
        yield from port_scan(IPv4Address((11 << 24) + source), "10.0.1.1", ports)


def test_thousands_of_scanners_push_out_no_beacon(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, rank=1))
    feed.send(calls("10.0.0.1", hours=range(3)))
    assert feed.surveyed()["total"] == 1
    feed.send(scanners(0, 4500, 40))
    reply = feed.surveyed("offset=4400")
    assert reply["kinds"] == {"port_scan": 4500, "host_scan": 0, "beacon": 1, "distributed_scan": 0}
    assert (len(reply["findings"]), "is_full" in reply) == (101, False)
    assert feed.client.get("/v1/findings/1")["ended"] is None
    assert [it["type"] for it in feed.client.events()] == ["opened"] * 4501


def test_a_full_list_says_what_it_dropped_and_a_poller_hears_that_it_fell_behind(start_cluster: StartCluster) -> None:
    feed = Feed(cluster := start_cluster(1, rank=1))
    url = cluster.urls[0]
    feed.send(calls("10.0.0.1", hours=range(3)) + port_scan("198.51.100.1", "10.0.1.1", 20))
    feed.send(port_scan("10.0.0.7", "10.0.1.1", 20), site="quiet")
    assert feed.surveyed()["total"] == 3
    for first in range(0, 125_000, 25_000):
        feed.send(scanners(first, 25_000, 21))
    reply = feed.surveyed("limit=1")
    assert (reply["total"], reply["is_full"], reply["unlisted"]["port_scan"]) == (125_000, True, 3)
    assert feed.surveyed("host=10.0.0.1,10.0.0.7@quiet")["total"] == 2
    [dropped] = feed.client.get("/v1/findings?host=198.51.100.1")["findings"]
    assert dropped["cause"] == "dropped_for_room"
    command = [str(TIDECP), "findings", "--url", url, "--host", "192.0.2.1"]
    assert "may be missing" in subprocess.run(command, capture_output=True, text=True, check=True).stderr

    for change, total in (("--add", 3), ("--remove", 125_000)):
        tidecp("known-good", "--url", url, change, "11.0.0.0/8")
        eventually(change, lambda total=total: feed.surveyed("limit=1")["total"] == total)  # type: ignore[misc]
    behind = cluster.transport.get(f"{url}/v1/events?after=1")
    oldest = feed.client.get("/v1/events?limit=1")
    assert behind.status == 410
    assert f"after={oldest['forgotten']}" in behind.text
    assert feed.client.get(f"/v1/events?limit=1&after={oldest['forgotten']}") == oldest
    elsewhere = feed.client.get("/v1/events?host=192.0.2.1&limit=1")
    assert (elsewhere["events"], [it["type"] for it in elsewhere["other_ends"]]) == ([], ["ended"])


def test_sites_are_kept_apart(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, rank=1))
    feed.send(calls("192.168.1.5") + calls("192.168.1.5", "192.168.1.250"), site="a")
    assert feed.surveyed()["total"] == 2
    for number, site in enumerate("abcd"):
        targets = [f"192.168.1.{100 + 25 * number + host}" for host in range(25)]
        feed.send([(src, dst, 445, 3, 1) for src in ("192.168.1.9", "198.51.100.1") for dst in targets], site)
    servers = ("203.0.113.9", "192.168.1.250")
    feed.send([(f"192.168.1.{it}", dst, 443, it % 4, it) for it in range(1, 40) for dst in servers], site="b")
    named = sorted(it["src"] + it["dst"] for it in feed.surveyed()["findings"])
    assert named == [["192.168.1.5@a", "192.168.1.250@a"], ["192.168.1.5@a", "203.0.113.9"]]
    assert [it["type"] for it in feed.client.events()] == ["opened", "opened"]
    for query, total in (("host=192.168.0.0/16@a", 2), ("host=192.168.0.0/16", 0), ("host=192.168.1.5@nowhere", 0)):
        assert feed.surveyed(query)["total"] == total
    assert [feed.surveyed(f"hide=192.168.1.5@{site}")["total"] for site in "ab"] == [0, 2]

    url = feed.cluster.urls[0]
    tidecp("known-good", "--url", url, "--add", "192.168.1.5,192.168.1.5@b,192.168.1.250@a,10.0.0.0/8@later")
    [ended] = feed.events(2, 1)
    assert (ended["cause"], ended["finding"]["dst"]) == ("known_good", ["192.168.1.250@a"])
    assert len(tidecp("known-good", "--url", url, "--remove", "192.168.1.5/32@b").split()) == 3


def test_no_id_is_used_again_after_a_restore(start_cluster: StartCluster) -> None:
    feed = Feed(cluster := start_cluster(1, rank=1))
    feed.send(port_scan("198.51.100.1", "10.0.1.1"))
    kept = feed.events(0, 1)
    while_stopped(cluster, back_up)
    feed.send(port_scan("198.51.100.2", "10.0.1.1"))
    [lost] = feed.events(kept[0]["id"], 1)
    while_stopped(cluster, restore)
    resume(cluster)
    feed.send(port_scan("198.51.100.1", "10.0.1.2"))
    [grew] = feed.events(lost["id"], 1)
    assert (grew["type"], grew["finding"]["id"]) == ("grew", kept[0]["finding"]["id"])
    assert [it["id"] for it in feed.client.events()] == [kept[0]["id"], grew["id"]]


def divided_sweep(sources: range) -> list[Row]:
    return [(f"198.51.100.{it}", f"10.9.{it}.{host}", 22, 3, 1) for it in sources for host in range(50)]


def test_a_distributed_scan_is_a_finding_like_any_other(start_cluster: StartCluster) -> None:
    feed = Feed(cluster := start_cluster(3, rank=2))
    url = cluster.urls[0]
    feed.send(divided_sweep(range(100)))
    [opened] = feed.events(0, 1)
    feed.send(divided_sweep(range(100, 200)))
    [grew] = feed.events(opened["id"], 1)
    assert grew["new"]["counts"] == {"sources": 100, "destinations": 5000, "ports": 0}
    assert "grew distributed_scan" in tidecp("events", "--url", url, "--kind", "distributed_scan")
    [scan] = feed.surveyed("kind=distributed_scan&host=198.51.100.199&port=22")["findings"]
    assert (scan["id"], feed.metric("findings", "distributed_scan")) == (opened["finding"]["id"], 1)
    model = cluster.transport.request("POST", f"{url}/v1/decompose", '{"findings": true, "rank": 1}').json()
    assert model["nonzeros"] == 10_000

    tidecp("triage", scan["id"], "--url", url, "--status", "confirmed")
    while_stopped(cluster, back_up)
    while_stopped(cluster, restore)
    resume(cluster)
    [restored] = feed.surveyed()["findings"]
    assert (restored["id"], restored["counts"], restored["status"]) == (scan["id"], scan["counts"], "confirmed")
    tidecp("known-good", "--url", url, "--add", "198.51.100.0/24")
    assert [it["cause"] for it in feed.events(grew["id"], 1)] == ["known_good"]


def test_what_a_backfilled_history_has_comes_after_what_is_new(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(3, "--retain-hours", 24, "--history-hours", 720, rank=2))

    def day(first: int) -> list[Row]:
        agent = calls("10.0.0.1", hours=range(first, first + 24))
        return agent + port_scan("198.51.100.1", "10.0.1.1", 200, first + 3)

    def order() -> list[tuple[str, int | None]]:
        return [(it["src"][0], it["seen_before"]) for it in feed.surveyed("kind=port_scan")["findings"]]

    feed.send(day(168) + port_scan("198.51.100.2", "10.0.1.1", 40, 180))
    assert order() == [("198.51.100.1", None), ("198.51.100.2", None)]
    feed.send(day(0))
    eventually("the new order", lambda: order() == [("198.51.100.2", None), ("198.51.100.1", START + 3 * 3600)])
    assert [it["seen_before"] for it in feed.surveyed("kind=beacon")["findings"]] == [START]


@pytest.mark.parametrize("flags", [(), ("--retain-hours", 24)])
def test_a_daily_audit_comes_after_what_is_new_with_no_history(
    start_cluster: StartCluster, flags: tuple[object, ...]
) -> None:
    feed = Feed(start_cluster(1, *flags, rank=2))

    def order() -> list[tuple[str, int | None]]:
        return [(it["src"][0], it["seen_before"]) for it in feed.surveyed()["findings"]]

    feed.send(port_scan("198.51.100.1", "10.0.1.1", 200, 3))
    assert order() == [("198.51.100.1", None)]
    feed.send(port_scan("198.51.100.1", "10.0.1.1", 200, 27) + port_scan("198.51.100.2", "10.0.1.1", 40, 30))
    eventually("the new order", lambda: order() == [("198.51.100.2", None), ("198.51.100.1", START + 3 * 3600)])


def test_a_history_knows_a_scan_of_two_days_ago_but_not_its_new_victims(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 24, "--history-hours", 720, rank=2))

    def seen_before() -> list[int | None]:
        return [it["seen_before"] for it in feed.surveyed("kind=port_scan")["findings"]]

    feed.send(port_scan("198.51.100.1", "10.0.1.1", 200, 240))
    assert seen_before() == [None]
    feed.send(calls("10.0.0.1", hours=range(48, 240, 12)) + port_scan("198.51.100.1", "10.0.1.1", 200, 192))
    eventually("the precedent", lambda: seen_before() == [START + 192 * 3600])
    feed.send(port_scan("198.51.100.1", "10.0.1.2", 200, 240))
    assert seen_before() == [None]


def test_a_filter_gets_past_many_ends_that_it_leaves_out(start_cluster: StartCluster) -> None:
    cluster, scans = start_cluster(1, rank=2), 50_000
    feed, url = Feed(cluster), cluster.urls[0]

    def await_events(count: int) -> None:
        eventually("events", lambda: int(cluster.transport.get(f"{url}/v1/events?limit=1").json()["last"]) >= count)

    pairs = [(str(IPv4Address((16 << 24) + it)), str(IPv4Address((17 << 24) + 256 * it))) for it in range(scans)]
    feed.send((*pair, port, 0, 1) for pair in pairs for port in range(1, 21))
    await_events(scans)
    for turn, change in enumerate(["--add", "--remove", "--add"]):
        tidecp("known-good", "--url", url, change, "16.0.0.0/8")
        await_events((turn + 2) * scans)
    feed.send(("198.51.100.2", "10.0.0.1", port, 0, 1) for port in range(1, 101))
    await_events(4 * scans + 1)
    reply = cluster.transport.get(f"{url}/v1/events?host=198.51.100.0/24")
    assert reply.status == 200
    assert [it["finding"]["src"] for it in reply.json()["events"]] == [["198.51.100.2"]]
