"""With `hide`, an event has the figures that its version's list has."""

from collections.abc import Callable
from ipaddress import IPv4Address

import pytest

from promises.nemesis import eventually, kill, start
from promises.record import Json
from support.api import ask, latest, put
from support.findings import listed
from support.trial import StartCluster

START = 1_700_002_800
HIDE = "hide=10.8.0.0/28,10.8.0.64/26,10.8.0.128/27"


def callers(sources: range) -> str:
    return "".join(f"10.8.0.{i},203.0.113.1,443,{START + 3600 * hour},{12 + i}\n" for i in sources for hour in range(8))


def scanners(sources: range) -> str:
    return "".join(f"10.8.0.{i},10.5.{j}.{i},3389,{START},1\n" for i in sources for j in range(40))


def figures(finding: Json) -> Json:
    return {name: finding[name] for name in ("counts", "reason", "score", "src", "dst", "port", "hours")}


@pytest.mark.parametrize(("rows_of", "targets_each"), [(callers, 0), (scanners, 40)])
def test_hide_corrects_the_figures_of_events(
    start_cluster: StartCluster, rows_of: Callable[[range], str], targets_each: int
) -> None:
    cluster = start_cluster(1, rank=2)

    def add(sources: range) -> Json:
        latest(cluster, put(cluster, f"p{sources.start}/0", rows_of(sources)).json()["version"])
        eventually("all sources", lambda: [it["counts"]["sources"] for it in listed(cluster, "")] == [sources.stop])
        (finding,) = listed(cluster, HIDE)
        return figures(finding)

    # The second batch has only hidden sources, and the third begins with more of them than an event lists.
    opened, _, grown = add(range(64)), add(range(64, 80)), add(range(80, 163))
    assert [it["counts"]["sources"] for it in (opened, grown)] == [48, 51]
    events = ask(cluster, "GET", f"/v1/events?{HIDE}").json()["events"]
    assert [(it["type"], figures(it["finding"])) for it in events] == [("opened", opened), ("grew", grown)]
    assert events[1]["new"]["src"] == ["10.8.0.160", "10.8.0.161", "10.8.0.162"]
    assert events[1]["new"]["counts"] == {"sources": 3, "destinations": 3 * targets_each, "ports": 0}
    plain = ask(cluster, "GET", "/v1/events").json()["events"][-1]["new"]
    assert (len(plain["src"]), plain["counts"]["sources"]) == (64, 83)

    kill(cluster.nodes)
    start(cluster.nodes)
    eventually(
        "the same events", lambda: list(ask(cluster, "GET", f"/v1/events?{HIDE}").json()["events"]) == list(events)
    )


def test_hide_gives_null_for_the_figures_that_it_cannot_correct(start_cluster: StartCluster) -> None:
    """A scan of so many hosts has no room for each source's share."""
    cluster = start_cluster(1, rank=2)
    rows = "".join(f"10.8.0.{10 + i % 20},{IPv4Address((11 << 24) + 200 * i)},3389,{START},1\n" for i in range(70_000))
    latest(cluster, put(cluster, "p/0", rows).json()["version"])
    (whole,) = eventually("the scan", lambda: listed(cluster, "kind=distributed_scan"))
    assert whole["counts"] == {"sources": 20, "destinations": 70_000, "ports": 1, "flows": 70_000}
    assert listed(cluster, "kind=distributed_scan&hide=10.9.0.0/16") == [whole]
    (event,) = ask(cluster, "GET", f"/v1/events?kind=distributed_scan&{HIDE}").json()["events"]
    for finding in (event["finding"], *listed(cluster, f"kind=distributed_scan&{HIDE}")):
        assert finding["counts"] == {"sources": 14, "destinations": None, "ports": 1, "flows": None}
        assert (finding["dst"], "dst" in finding["cut"], "70,000" in finding["reason"]) == ([], True, False)
