"""`similar` lists the sources that behave like a host."""

import json
import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import clusters_in
from promises.nemesis import eventually, kill
from support.api import ask, latest, put
from support.browser import Browser
from support.console import browser as browser
from support.findings import START, Feed, Row, calls
from support.trial import StartCluster, tidecp
from tidecp import Client

DESKS = [f"10.0.{i >> 8}.{i & 255}" for i in range(1, 601)]
BOTS = DESKS[7::50]
CONTROLLER, PROXY = "203.0.113.9", "10.9.9.9"
SCANNERS = [f"198.51.100.{i}" for i in range(12)]


def office() -> list[Row]:
    """All call the same servers, and some sites of their own choice. A proxy calls everything."""
    draw = random.Random(1)
    sites = [f"11.{draw.randrange(256)}.{i >> 8}.{i & 255}" for i in range(3000)]
    rows: list[Row] = [(desk, f"10.1.0.{i}", 445, hour, 20) for desk in DESKS for i in range(3) for hour in range(8)]
    rows += [(desk, site, 443, draw.randrange(8), 2) for desk in DESKS for site in draw.sample(sites, 20)]
    rows += [row for source in (*BOTS, PROXY) for row in calls(source, CONTROLLER, range(8))]
    return rows + [(PROXY, site, 443, hour, 2) for site in sites for hour in range(2)]


def shared_scan(sources: list[str], network: str, port: int) -> list[Row]:
    return [(sources[i % len(sources)], f"{network}.{i >> 8}.{i & 255}", port, 2, 1) for i in range(600)]


def settle(feed: Feed) -> None:
    eventually("all batches", lambda: bool(latest(feed.cluster)["covers"] == {"rows": [[0, feed.batches - 1]]}))


@pytest.fixture(scope="module")
def feed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Feed]:
    with clusters_in(tmp_path_factory.mktemp("similar")) as start_cluster:
        feed = Feed(start_cluster(3, rank=2))
        others = [f"192.0.2.{i}" for i in range(12)]
        feed.send(office() + shared_scan(SCANNERS, "10.2", 22))
        feed.send(shared_scan(others, "10.2", 23) + shared_scan(others, "10.3", 22))
        feed.send(shared_scan(["10.5.0.1", "10.5.0.2"], "10.2", 22), site="north")
        settle(feed)
        yield feed


def test_a_bots_fellows_come_before_other_desks_and_the_proxy(feed: Feed) -> None:
    similar = feed.client.similar(BOTS[0], top=len(BOTS) - 1)
    assert {it["label"] for it in similar} == set(BOTS[1:])
    assert all(it["shared"][0] == {"dst": CONTROLLER, "port": None} for it in similar)
    scores = [it["score"] for it in feed.client.similar(BOTS[0], top=1000)]
    assert (len(scores), scores, scores[0] <= 1) == (len(DESKS), sorted(scores, reverse=True), True)


def test_scanners_that_share_out_a_network_and_a_port_find_each_other(feed: Feed) -> None:
    similar = feed.client.similar(SCANNERS[0])
    assert {it["label"] for it in similar} == set(SCANNERS[1:])
    assert similar[0]["shared"] == [{"dst": "10.2.0.0/16", "port": 22}]
    ((label, shared),) = ((it["label"], it["shared"]) for it in feed.client.similar("10.5.0.1@north"))
    assert (label, shared) == ("10.5.0.2@north", [{"dst": "10.2.0.0/16@north", "port": 22}])


def test_every_node_and_the_command_give_the_same(feed: Feed) -> None:
    cluster = feed.cluster
    lists = [cluster.transport.get(f"{url}/v1/hosts/{BOTS[1]}/similar").json()["similar"] for url in cluster.urls]
    printed = json.loads(tidecp("similar", "--url", cluster.urls[0], BOTS[1], "--json"))["similar"]
    assert (len(printed), lists) == (20, 3 * [printed])
    assert "10.2.0.0/16 port 22" in tidecp("similar", "--url", cluster.urls[0], SCANNERS[0], "--top", 1)


def test_a_host_that_sent_nothing_has_none_and_bad_input_is_named(feed: Feed) -> None:
    assert feed.client.similar(CONTROLLER) == feed.client.similar("10.5.0.1@nowhere") == []
    for path, cause in (("nonsense/similar", "nonsense"), (f"{PROXY}/similar?top=1001", "top")):
        reply = ask(feed.cluster, "GET", f"/v1/hosts/{path}")
        assert (reply.status, cause in reply.json()["error"]) == (400, True)


def test_a_hosts_page_leads_to_its_fellows_and_their_cells(feed: Feed, browser: Browser) -> None:
    browser.open(f"{feed.cluster.urls[0]}/#/lookup/{SCANNERS[0]}")
    browser.wait_for(".similar:not([hidden]) button", "Find them")
    browser.click(".similar button")
    browser.wait_for(".similar tbody tr", "10.2.0.0/16 port 22")
    assert set(browser.texts(".similar tbody td:first-child")) == set(SCANNERS[1:])
    browser.click(".similar tbody a[href^='#/query']")
    browser.wait_for("main", "Rows 1 to 100 of 100")


def test_tiny_counts_and_ipv6_networks_are_compared_too(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    rows = [f"{host},10.1.0.1,443,{START},1e-18\n" for host in BOTS[:2]]
    rows += [f"{SCANNERS[i % 2]},2001:db8::ffff:{i}:1,22,{START},1\n" for i in range(1, 21)]
    version = put(cluster, "p/0", "".join(rows)).json()["version"]
    client = Client(cluster.urls)
    assert [(it["label"], it["score"]) for it in client.similar(BOTS[0], min_version=version)] == [(BOTS[1], 1)]
    assert client.similar(SCANNERS[0])[0]["shared"] == [{"dst": "2001:db8::/64", "port": 22}]


def test_a_flood_that_exceeds_the_memory_still_gives_fellows(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--memory-limit-mb", 200, rank=2))
    flood = [f"11.{i >> 16}.{i >> 8 & 255}.{i & 255}" for i in range(80_000)]
    for first in range(0, len(flood), 20_000):
        feed.send((source, "10.1.0.1", 443, 0, 30) for source in flood[first : first + 20_000])
    settle(feed)
    assert [(it["label"], it["score"]) for it in feed.client.similar(flood[-1], top=3)] == [(it, 1) for it in flood[:3]]


def test_each_answer_is_of_one_version_while_batches_come_and_a_node_fails(start_cluster: StartCluster) -> None:
    """Each batch gives both hosts the same new cell, so any mix of two versions would score below 1."""
    feed = Feed(start_cluster(3, rank=2))

    def send() -> None:
        for number in range(40):
            feed.send((host, f"11.{number}.0.1", 443, 0, 5) for host in BOTS[:2])
            settle(feed)
            if number == 20:
                kill(feed.cluster.nodes[2:])

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(send)
        latest(feed.cluster)
        while not sending.done():
            assert [it["score"] for it in feed.client.similar(BOTS[0])] in ([], [pytest.approx(1)])
        sending.result()
    assert [it["label"] for it in feed.client.similar(BOTS[0])] == [BOTS[1]]


def test_unsure_rows_count_as_sure_ones_do(start_cluster: StartCluster) -> None:
    draw = random.Random(2)
    rows = office() + shared_scan(SCANNERS, "10.2", 22)
    scores = []
    for share in 0, 0.5:
        feed = Feed(start_cluster(1, rank=2))
        unsure = {it for it in (*DESKS, *SCANNERS, PROXY) if draw.random() < share} | ({BOTS[0]} if share else set())
        lines = (f"{a},{b},{port + 65536 * (a in unsure)},{START + 3600 * hour},{n}\n" for a, b, port, hour, n in rows)
        latest(feed.cluster, put(feed.cluster, "rows/0?unsure=true", "".join(lines)).json()["version"])
        scores.append([feed.client.similar(it, top=50) for it in (BOTS[0], SCANNERS[0])])
    assert scores[0] == scores[1]


def test_a_fellow_is_found_in_any_of_a_bots_networks(start_cluster: StartCluster) -> None:
    """The first network has too many hosts to be read."""
    feed, bot = Feed(start_cluster(1, "--memory-limit-mb", 400, rank=2)), "198.51.100.200"
    feed.send((f"192.0.2.{i % 200}", f"10.0.{i >> 8}.{i & 255}", 22, 2, 1) for i in range(30_000))
    feed.send((bot, f"10.{network}.0.{i}", 22, 2, 1) for network in range(13) for i in range(40 - network))
    feed.send((it, f"10.{network}.1.{i}", 22, 2, 1) for network, it in enumerate(SCANNERS, 1) for i in range(30))
    settle(feed)
    assert {it["label"] for it in feed.client.similar(bot, top=100)} >= set(SCANNERS)
