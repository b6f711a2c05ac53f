"""Findings, events and cells by site, tag, direction and least score."""

import itertools
import json
import random
from collections import Counter
from collections.abc import Iterator

import pytest

from conftest import clusters_in
from promises.nemesis import Cluster
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.access import await_findings, port_scan
from support.api import ask, latest, put
from support.browser import Browser
from support.console import browser
from support.receivers import Plant, plant
from support.trial import StartCluster, run, tidecp
from tidecp import Client

__all__ = ["browser", "plant"]

TABLE = """network,name,site,tags
198.51.100.0/24,,north,
198.51.100.128/25,,south,
10.0.0.0/24@north,,,servers
203.0.113.0/28,Bad hosting,,threat
"""
INBOUND, OUTBOUND, INTERNAL, EXTERNAL, PRIVATE = (
    "203.0.113.1",
    "198.51.100.200",
    "10.1.0.1@north",
    "192.0.2.1",
    "10.5.0.1",
)


@pytest.fixture(scope="module")
def scanned(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with clusters_in(tmp_path_factory.mktemp("scanned")) as start:
        cluster = start(1, rank=2)
        Client(cluster.urls).replace_networks(TABLE)
        put(cluster, "p/0?site=north", port_scan("10.1.0.1", "10.0.0.7", 3000))
        rows = port_scan(INBOUND, "198.51.100.1") + port_scan(OUTBOUND, "203.0.113.2")
        put(cluster, "p/1", rows + port_scan(EXTERNAL, "192.0.2.2") + port_scan(PRIVATE, "192.0.2.2"))
        await_findings(cluster, 5)
        yield cluster


def sources(findings: list[Json]) -> set[str]:
    return {it["src"][0] for it in findings}


@pytest.mark.parametrize(
    ("filters", "expected"),
    [
        ({"site": "north"}, {INBOUND, INTERNAL}),
        ({"site": "south,north"}, {INBOUND, INTERNAL, OUTBOUND}),
        ({"site": "west"}, set()),
        ({"tag": "threat"}, {INBOUND, OUTBOUND}),
        ({"tag": "servers,absent"}, {INTERNAL}),
        ({"tag": "threat", "site": "south"}, {OUTBOUND}),
        ({"direction": "inbound"}, {INBOUND}),
        ({"direction": "outbound"}, {OUTBOUND, PRIVATE}),
        ({"direction": "internal"}, {INTERNAL}),
        ({"direction": "external"}, {EXTERNAL}),
    ],
)
def test_every_interface_takes_a_filter(scanned: Cluster, filters: dict[str, str], expected: set[str]) -> None:
    client = Client(scanned.urls)
    assert sources(client.findings(**filters)) == expected
    assert sources([it["finding"] for it in client.events(0, follow=False, **filters)]) == expected
    listed: Json = {name: it if name == "direction" else it.split(",") for name, it in filters.items()}
    assert {it["src"] for it in client.query(group_by=["src"], **listed)} == expected
    flags = ["--url", scanned.urls[0], "--json", *(word for name, it in filters.items() for word in (f"--{name}", it))]
    assert sources(json.loads(tidecp("findings", *flags))["findings"]) == expected
    assert sources([json.loads(it)["finding"] for it in tidecp("events", *flags).splitlines()]) == expected
    assert {it["src"] for it in json.loads(tidecp("query", "--group-by", "src", *flags))["rows"]} == expected
    components = json.loads(tidecp("decompose", *flags))["components"]
    assert {it["label"] for component in components for it in component["top"]["src"]} == expected


def test_the_least_score_is_kept_and_bad_filters_are_named(scanned: Cluster) -> None:
    client = Client(scanned.urls)
    best, second, *_ = client.findings()
    assert best["score"] > second["score"]
    assert client.findings(min_score=best["score"]) == [best]
    assert len(client.findings(min_score=second["score"])) == 5
    assert {it["finding"]["id"] for it in client.events(min_score=best["score"])} == {best["id"]}
    for name, value in (("site", "a%20b"), ("direction", "up"), ("min_score", "2"), ("min_score", "nan"), ("tag", "")):
        for path in ("versions/latest/findings", "findings", "events"):
            reply = ask(scanned, "GET", f"/v1/{path}?{name}={value}")
            assert (reply.status, name in reply.json()["error"]) == (400, True)
    assert ask(scanned, "POST", "/v1/query", '{"site": []}').status == 400
    assert run("forward", "--url", scanned.urls[0], "--min-score", "2").returncode != 0


def test_alerts_and_the_console_take_filters(scanned: Cluster, plant: Plant, browser: Browser) -> None:
    hook = plant.webhook()
    flags = ("--site", "south", "--tag", "threat", "--direction", "outbound", "--min-score", "0.1")
    plant.forward(scanned, "--webhook", hook.url, *flags)
    assert "dst 203.0.113.2 (Bad hosting)" in hook.await_source(OUTBOUND)["summary"]

    browser.open(scanned.urls[0])
    for name, value, total in (("site", "north, south", 3), ("tag", "threat", 2)):
        browser.enter(f"[name={name}]", value)
        browser.wait_for(".tabs button", f"All{total}")
    browser.press("[name=direction]", "Inbound")
    browser.wait_for(".tabs button", "All1")
    browser.wait_for("tbody tr", INBOUND)
    browser.enter("[name=min_score]", "1")
    browser.wait_for(".tabs button", "All0")
    browser.open(f"{scanned.urls[0]}/#/query?group_by=src&direction=outbound")
    browser.wait_for(".toolbar", "of 2")
    browser.enter("[name=site]", "south")
    browser.wait_for(".toolbar", "of 1")
    assert sources([it["finding"] for it in hook.events]) == {OUTBOUND}


def test_a_cell_counts_once_whichever_ends_match(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--retain-hours", 2, "--history-hours", 48, rank=2)
    client, dice = Client(cluster.urls), random.Random(5)
    sites = {f"198.51.100.{it}": dice.choice(["north", "south", None]) for it in range(40)}
    tagged = set(dice.sample(sorted(sites), 15))
    client.replace_networks({"network": it, "site": site, "tags": "x" * (it in tagged)} for it, site in sites.items())
    cells = [
        (dice.choice(list(sites)), dice.choice(list(sites)), FIRST_HOUR + 3600 * dice.randrange(6)) for _ in range(2000)
    ]
    latest(cluster, put(cluster, "p/0", "".join(f"{a},{b},443,{at},1\n" for a, b, at in cells)).json()["version"])
    for site, tag in itertools.product(["north", None], ["x", None]):
        expected = Counter(
            (a, b) for a, b, _ in cells if (not site or site in (sites[a], sites[b])) and (not tag or tagged & {a, b})
        )
        rows = client.query(site=site, tag=tag, from_=FIRST_HOUR, group_by=["src", "dst"])
        assert {(it["src"], it["dst"]): it["count"] for it in rows} == expected
        assert client.query(site=site, tag=tag, from_=FIRST_HOUR, group_by=[]).rows[0]["count"] == expected.total()
