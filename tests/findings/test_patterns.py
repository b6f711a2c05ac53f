"""Patterns of what is new, on real nodes."""

import json
import math
from pathlib import Path

from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Json
from promises.workload import FIRST_HOUR, HEADER
from support.access import Secured, client_for, secured
from support.api import ask, latest, put
from support.patterns import (
    ATTACKS,
    GUESSER,
    SCANNER,
    VICTIM,
    WORM,
    attacked,
    await_sources,
    by_source,
    labels,
    patterns,
    row,
    usual,
)
from support.trial import TAKE_OVER, StartCluster, tidecp

__all__ = ["secured"]


def test_attacks_get_patterns_that_every_node_serves_alike(start_cluster: StartCluster) -> None:
    cluster, found = attacked(start_cluster)
    scan, guess, worm = found[SCANNER], found[GUESSER], found[WORM]
    assert scan["counts"] == {"src": 1, "dst": 1, "port": 200, "hour": 1, "cells": 200, "flows": 200}
    assert (labels(scan, "dst"), scan["ranges"]["port"]) == ([VICTIM], [1, 200])
    assert scan["first_seen"] == scan["last_seen"] == FIRST_HOUR + 3 * 3600
    cell = worm["weight"] * math.prod(it[0]["value"] for it in worm["top"].values())
    assert math.isclose(cell, math.log1p(3), rel_tol=0.01)

    (linked,) = eventually("the finding", lambda: patterns(cluster, "kind=port_scan") or None)
    assert ask(cluster, "GET", f"/v1/findings/{linked['findings'][0]}").json()["src"] == [SCANNER]
    version = ask(cluster, "POST", "/v1/versions/latest/pin?seconds=600").json()["version"]
    path = f"/v1/versions/{version}/patterns?top=300"
    (text,) = {cluster.transport.request("GET", it.url + path).text for it in cluster.nodes}
    scores = [it["score"] for it in json.loads(text)["patterns"]]
    assert scores == sorted(scores, reverse=True)

    filters: dict[str, list[Json]] = {
        "host=10.3.0.0/24": [worm],
        "port=150": [scan],
        "direction=internal": [worm],
        f"hide={SCANNER},{WORM}": [guess],
        f"since={version}": [],
        "min_score=1": [],
    }
    for query, wanted in filters.items():
        assert [it["id"] for it in patterns(cluster, query)] == [it["id"] for it in wanted], query
    assert patterns(cluster, "limit=1&offset=1") == patterns(cluster)[1:2]
    assert ask(cluster, "GET", "/v1/versions/latest/patterns?top=0").status == 400
    printed = tidecp("patterns", "--url", cluster.urls[0], "--host", SCANNER)
    assert "has 1 pattern." in printed
    assert "... 200 in all" in printed

    assert ask(cluster, "POST", f"/v1/known-good?add={SCANNER}").status == 200
    assert await_sources(cluster, GUESSER, WORM)[WORM]["id"] == worm["id"]
    assert ask(cluster, "GET", path).text == text


def test_patterns_keep_their_ids_through_failures_and_a_backup(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, before = attacked(start_cluster)
    ids = {source: it["id"] for source, it in before.items()}

    def goes_on(on: Cluster, hour: int) -> None:
        more = "".join(row(WORM, f"10.3.{hour}.{i}", 445, hour, 3) for i in range(1, 26))
        assert put(on, f"p/{hour}", usual(range(hour, hour + 1)) + more).status == 200
        eventually("the new hour", lambda: bool(by_source(patterns(on))[WORM]["counts"]["dst"] == 25 * (hour - 4)))
        assert {source: it["id"] for source, it in by_source(patterns(on)).items()} == ids

    kill(cluster.nodes[:1])
    goes_on(cluster, 6)
    kill(cluster.running())
    start(cluster.nodes)
    goes_on(cluster, 7)
    tidecp("backup", "--url", cluster.urls[0], tmp_path / "backup")
    other = start_cluster(1)
    tidecp("restore", "--url", other.urls[0], *TAKE_OVER, tmp_path / "backup")
    goes_on(other, 8)


def test_a_pattern_leaves_with_the_version_that_expires_its_hours(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--retain-hours", 6)
    assert put(cluster, "p/0", usual(range(6)) + ATTACKS).status == 200
    await_sources(cluster, SCANNER, GUESSER, WORM)
    assert put(cluster, "p/1", usual(range(6, 11))).status == 200
    eventually("the window to move", lambda: bool(latest(cluster)["window_start"] == FIRST_HOUR + 5 * 3600))
    assert set(by_source(patterns(cluster))) == {WORM}


def test_a_bound_token_sees_only_its_sites_part(secured: Secured) -> None:
    cluster = secured.cluster
    table = "network,site\n198.51.100.0/25,north\n198.51.100.128/25,south\n"
    assert ask(cluster, "PUT", "/v1/networks", table).status == 200
    sweep = "".join(row("192.0.2.5", f"198.51.100.{i}", 23, 4) for i in range(100, 200))
    other = "".join(row("192.0.2.6", "198.51.100.200", port, 4) for port in range(1, 100))
    for batch, rows in (("n/0?site=north", ATTACKS), ("s/0?site=south", ATTACKS), ("p/0", sweep + other)):
        assert ask(cluster, "PUT", f"/v1/batches/{batch}", f"{HEADER}\n{usual(range(6))}{rows}").status == 200
    latest(cluster)
    eventually("all patterns", lambda: len(patterns(cluster)) == 8)

    token = tidecp("tokens", "add", "ann", "--role", "read", "--site", "north", *secured.as_admin).strip()
    secured.await_everywhere(token, 200)
    reply = secured.ask(token, "GET", "/v1/versions/latest/patterns?top=300")
    assert "south" not in reply.text
    found = by_source(reply.json()["patterns"])
    assert set(found) == {SCANNER, GUESSER, f"{WORM}@north", "192.0.2.5"}
    assert found[SCANNER]["counts"]["port"] == 200
    shared = found["192.0.2.5"]
    assert set(labels(shared, "dst")) == {f"198.51.100.{i}" for i in range(100, 128)}
    assert (shared["shared"], shared["counts"]["flows"], shared["surprise"]) == (True, None, None)
    as_ann = ("--ca-file", secured.keys / "ca.pem", "--token-file", secured.keys / "ann.token")
    as_ann[-1].write_text(token)
    assert "of an unknown number" in tidecp("patterns", "--url", cluster.urls[0], *as_ann, "--host", "192.0.2.5")


def test_a_sweep_of_public_and_own_hosts_is_whole_for_each_site(secured: Secured) -> None:
    cluster, sites = secured.cluster, ("north", "south")
    sweep = "".join(row(WORM, f"{first}.3.{i >> 8}.{i & 255}", 445, 5) for first in (10, 11) for i in range(300))
    for site in sites:
        reply = ask(cluster, "PUT", f"/v1/batches/{site}/0?site={site}", f"{HEADER}\n{usual(range(6))}{sweep}")
        assert reply.status == 200
    await_sources(cluster, *(f"{WORM}@{it}" for it in sites))
    for site in sites:
        wanted = [it["counts"] for it in patterns(cluster, f"host={WORM}@{site}")]
        assert [it["counts"] for it in client_for(cluster, secured.keys, site, "read").patterns()] == wanted


def test_late_flows_count_and_silence_lowers_a_score_whatever_strays_come(start_cluster: StartCluster) -> None:
    cluster, before = attacked(start_cluster)
    assert put(cluster, "p/1", row(WORM, "10.3.0.1", 445, 5, 1000)).status == 200
    eventually("the late flows", lambda: bool(by_source(patterns(cluster))[WORM]["counts"]["flows"] == 1075))

    strays = row(WORM, VICTIM, 22, 90_000) + row(WORM, VICTIM, 22, 90_001)
    assert put(cluster, "p/2", usual(range(6, 40)) + strays).status == 200
    fresh = before[SCANNER]["score"]
    eventually("a lower score", lambda: bool(by_source(patterns(cluster))[SCANNER]["score"] < fresh / 3))
    assert by_source(patterns(cluster))[SCANNER]["id"] == before[SCANNER]["id"]
