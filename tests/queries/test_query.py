"""Queries give what a count of the sent rows gives, from every node."""

import csv
import io
import ipaddress
import json
import math
import random
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any

import numpy as np
import pytest

from promises.nemesis import Cluster, eventually, kill
from promises.record import Json
from promises.transport import Reply
from promises.workload import FIRST_HOUR
from support.api import ONE_MORE, SOURCES, ask, latest, put, rows
from support.queries import lines_of
from support.trial import ROOT, TIDECP, StartCluster, run
from support.trial import tidecp as output_of

sys.path.insert(0, str(ROOT / "python" / "src"))
import tidecp

MODES = ["src", "dst", "port", "hour"]
Cells = Counter[tuple[Any, ...]]


def post(cluster: Cluster, body: Json) -> Reply:
    return ask(cluster, "POST", "/v1/query", json.dumps(body))


def pages(cluster: Cluster, body: Json) -> tuple[int, list[Json]]:
    """The version and all rows. Each page comes from a random node."""
    found = [post(cluster, body).json()]
    while found[-1]["next"]:
        found.append(post(cluster, {**body, "after": found[-1]["next"]}).json())
    assert len({page["version"] for page in found}) == 1
    all_rows = [row for page in found for row in page["rows"]]
    assert len(all_rows) == found[0]["total"]
    return found[0]["version"], all_rows


def allows(wanted: Any, label: Any) -> bool:
    if isinstance(label, int):
        first, _, last = str(wanted).partition("-")
        return int(first) <= label <= int(last or first)
    (network, _, site), (address, _, own_site) = wanted.partition("@"), label.partition("@")
    return site == own_site and ipaddress.ip_address(address) in ipaddress.ip_network(network)


def counted(cells: Cells, body: Json) -> dict[tuple[Any, ...], tuple[int, int]]:
    groups: dict[tuple[Any, ...], list[int]] = {(): []} if body.get("group_by") == [] else {}
    for cell, count in cells.items():
        labels = dict(zip(MODES, cell, strict=True))
        is_in_time = body.get("from", 0) - 3600 < labels["hour"] < body.get("to", math.inf)
        if is_in_time and all(any(allows(it, labels[mode]) for it in body[mode]) for mode in MODES if mode in body):
            groups.setdefault(tuple(labels[mode] for mode in body.get("group_by", MODES)), []).append(count)
    return {group: (sum(counts), len(counts)) for group, counts in groups.items()}


def as_groups(found: list[Json]) -> dict[tuple[Any, ...], tuple[int, int]]:
    groups = {tuple(row.values())[:-3]: (row["count"], row["cells"]) for row in found}
    assert len(groups) == len(found)
    return groups


@pytest.fixture(scope="module")
def cells(cluster: Cluster) -> Cells:
    """Sends batches that repeat many cells, some of them from a site."""
    rng = random.Random(1)
    hosts = [f"10.{i % 3}.0.{i}" for i in range(30)] + ["8.8.8.8", "8.8.4.4", "2001:db8::1", "2001:db8:1::2", "fd00::7"]
    sent: Cells = Counter()
    for seq in range(8):
        site = "north" if seq % 4 == 3 else ""
        lines = []
        for _ in range(1500):
            pair, port = rng.sample(hosts, 2), rng.choice((22, 53, 443, 8080))
            hour, count = FIRST_HOUR + 3600 * rng.randrange(4), rng.randint(1, 9)
            lines.append(f"{pair[0]},{pair[1]},{port},{hour + rng.randrange(3600)},{count}\n")
            sent[*(f"{it}@{site}" if site and it[:2] in ("10", "fd") else it for it in pair), port, hour] += count
        ack = put(cluster, f"p/{seq}" + (f"?site={site}" if site else ""), "".join(lines))
    latest(cluster, ack.json()["version"])
    return sent


@pytest.mark.parametrize(
    "body",
    [
        {},
        {"group_by": []},
        {"dst": ["8.8.8.8"], "limit": 77},
        {"dst": ["9.9.9.9"]},
        {"dst": ["9.9.9.9"], "group_by": []},
        {"src": ["10.1.0.1", "10.1.0.1"], "group_by": ["hour", "dst"]},
        {"src": ["10.1.0.0/16", "10.0.0.0/8"], "dst": ["2001:db8::/32", "8.8.4.0/24"], "group_by": ["src"]},
        {"src": ["10.0.0.0/8@north", "fd00::7@north"], "port": [22, "400-9000"], "limit": 10_000},
        {"src": ["10.0.0.0/8@nowhere"], "group_by": []},
        {"from": FIRST_HOUR + 3600, "to": FIRST_HOUR + 3 * 3600, "group_by": ["hour"]},
        {"from": FIRST_HOUR + 3601, "to": FIRST_HOUR + 2 * 3600 + 1, "group_by": ["hour", "port"]},
        {"to": 0},
        {"hour": [FIRST_HOUR, FIRST_HOUR + 2 * 3600], "group_by": ["hour"]},
    ],
    ids=str,
)
def test_rows_are_those_that_were_sent(cluster: Cluster, cells: Cells, body: Json) -> None:
    assert as_groups(pages(cluster, body)[1]) == counted(cells, body)


def test_rows_come_in_order(cluster: Cluster, cells: Cells) -> None:
    by_labels = [(row["hour"], row["port"]) for row in pages(cluster, {"group_by": ["hour", "port"], "limit": 3})[1]]
    assert by_labels == sorted({(hour, port) for _, _, port, hour in cells})
    assert [row["count"] for row in pages(cluster, {"order_by": "count"})[1]] == sorted(cells.values(), reverse=True)


def test_a_long_list_is_taken(cluster: Cluster, cells: Cells) -> None:
    listed = [str(ipaddress.ip_address("8.8.0.0") + 2 * i) for i in range(100_000)]
    assert as_groups(pages(cluster, {"dst": listed})[1]) == counted(cells, {"dst": ["8.8.8.8", "8.8.4.4"]})
    assert post(cluster, {"dst": listed * 4}).status == 413


@pytest.mark.usefixtures("cells")
@pytest.mark.parametrize(
    ("body", "cause"),
    [
        ({"dest": ["8.8.8.8"]}, "'dest'"),
        ({"dst": ["8.8.8.800"]}, "dst: '8.8.8.800'"),
        ({"dst": []}, "dst is empty"),
        ({"dst": ["8.8.8.8@north"]}, "is public"),
        ({"port": [65536]}, "port: '65536'"),
        ({"port": ["9-1"]}, "ends before it begins"),
        ({"from": 2, "to": 1}, "later than to"),
        ({"from": FIRST_HOUR * 1000}, "from: "),
        ({"group_by": ["host"]}, "only src, dst, port, hour"),
        ({"group_by": ["src", "src"]}, "twice"),
        ({"limit": 10_001}, "from 1 to 10000"),
        ({"after": "x"}, "a page's next"),
    ],
)
def test_bad_input_is_named(cluster: Cluster, body: Json, cause: str) -> None:
    reply = post(cluster, body)
    assert (reply.status, cause in reply.json()["error"]) == (400, True), reply.json()


@pytest.mark.usefixtures("cells")
def test_a_page_of_another_query_is_refused(cluster: Cluster) -> None:
    after = post(cluster, {"port": [22], "limit": 1}).json()["next"]
    assert post(cluster, {"port": [53], "after": after}).status == 400
    assert {row["port"] for row in post(cluster, {"after": after}).json()["rows"]} == {22}


def test_the_command_reads_a_saved_list(cluster: Cluster, cells: Cells, tmp_path: Path) -> None:
    (tmp_path / "list.txt").write_bytes(b'\xef\xbb\xbf8.8.8.8\r\n# A comment\r\n"2001:db8::/32"')
    command = [TIDECP, "query", "--url", cluster.urls[0], "--dst-file", tmp_path / "list.txt", "--group-by", "src,dst"]

    def run(*flags: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*map(str, command), *flags], check=True, capture_output=True, text=True)

    expected = counted(cells, {"dst": ["8.8.8.8", "2001:db8::/32"], "group_by": ["src", "dst"]})
    assert as_groups(json.loads(run("--json").stdout)["rows"]) == expected
    printed = csv.DictReader(io.StringIO(run("--csv").stdout))
    assert {(it["src"], it["dst"]): (int(it["count"]), int(it["cells"])) for it in printed} == expected
    table = run("--limit", "5")
    assert len(table.stdout.splitlines()) == 6
    assert f"has {len(expected)} such rows. These are the first 5" in table.stderr


def test_python_takes_its_own_types(cluster: Cluster, cells: Cells) -> None:
    client = tidecp.Client(cluster.urls)
    assert as_groups(client.query().rows) == counted(cells, {})
    result = client.query(
        src=ipaddress.ip_network("10.0.0.0/8"),
        port=np.array([22, 53]),
        from_=datetime.fromtimestamp(FIRST_HOUR + 3600, UTC),
        to=np.datetime64(FIRST_HOUR + 7200, "s"),
    )
    body = {"src": ["10.0.0.0/8"], "port": [22, 53], "from": FIRST_HOUR + 3600, "to": FIRST_HOUR + 7200}
    assert as_groups(result.rows) == counted(cells, body)
    first = client.query(limit=7)
    assert (len(first), first.total) == (7, len(cells))


def test_an_age_counts_back_from_now(cluster: Cluster, cells: Cells) -> None:
    client = tidecp.Client(cluster.urls)
    assert as_groups(client.query(from_="99999d").rows) == counted(cells, {})
    assert client.decompose(from_="99999d", rank=1)["nonzeros"] == len(cells)
    before = datetime.now(UTC).timestamp()
    reply = post(cluster, {"from": "7d", "to": "36h"}).json()
    after = datetime.now(UTC).timestamp()
    assert before - 3602 <= reply["from"] + 7 * 86_400 <= after
    assert before - 2 <= reply["to"] + 36 * 3600 <= after + 3600


def test_pages_are_of_one_version_under_load_and_a_crash(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    first_covering = [put(cluster, "p/0", ONE_MORE).json()["version"]]
    latest(cluster, first_covering[0])
    is_over = Event()

    def read(url: str) -> list[tidecp.Result]:
        client, seen = tidecp.Client(url), []
        while not is_over.is_set():
            seen.append(client.query(dst="10.1.0.1"))
        return [*seen, client.query(dst="10.1.0.1")]

    def send(batches: int) -> None:
        for _ in range(batches):
            first_covering.append(put(cluster, f"p/{len(first_covering)}", ONE_MORE).json()["version"])

    def first_page() -> Json | None:
        reply = cluster.transport.request("POST", f"{cluster.urls[2]}/v1/query", '{"limit": 3}')
        return reply.json() if reply.status == 200 else None

    with ThreadPoolExecutor(2) as pool:
        readers = pool.map(read, cluster.urls[:2])
        try:
            send(40)
            first = eventually("a first page", first_page)
            send(1)
            latest(cluster, first_covering[-1])
            rest = post(cluster, {"after": first["next"]}).json()
            kill([cluster.nodes[2]])
            send(20)
        finally:
            is_over.set()
        results = [result for seen in readers for result in seen]
    assert post(cluster, {"after": first["next"]}).status == 410
    assert rest["version"] == first["version"]
    for version, found in [(first["version"], first["rows"] + rest["rows"]), *((r.version, r.rows) for r in results)]:
        assert [row["count"] for row in found] == [sum(it <= version for it in first_covering)] * len(SOURCES)


def test_the_history_is_read_with_its_late_rows_and_a_node_down(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--retain-hours", 2, "--history-hours", 6, rank=2)
    rng = random.Random(1)
    sent: Cells = Counter()

    def send(seq: int, hours: range) -> None:
        batch = Counter(
            (f"10.0.0.{rng.randrange(20)}", f"10.1.0.{rng.randrange(20)}", 80, FIRST_HOUR + 3600 * rng.choice(hours))
            for _ in range(300)
        )
        sent.update(batch)
        latest(cluster, put(cluster, f"p/{seq}", lines_of(batch)).json()["version"])

    def check() -> None:
        assert as_groups(pages(cluster, {})[1]) == counted(sent, {"from": FIRST_HOUR + 6 * 3600})
        oldest = FIRST_HOUR + 2 * 3600
        bodies: list[Json] = [{}, {"dst": ["10.1.0.7"]}, {"src": ["10.0.0.3"], "to": oldest + 7200}, {"group_by": []}]
        for body in bodies:
            assert as_groups(pages(cluster, {**body, "from": 0})[1]) == counted(sent, {**body, "from": oldest})
        with pytest.warns(UserWarning, match="nothing is stored from before"):
            tidecp.Client(cluster.urls).query(from_=0)
        assert "nothing is stored from before" in post(cluster, {"to": oldest}).json().get("warning", "")

    for hour in range(8):
        send(hour, range(hour, hour + 1))
    eventually("the last expiry", lambda: bool(latest(cluster)["history_start"] == FIRST_HOUR + 2 * 3600))
    send(8, range(8))
    check()
    kill([cluster.nodes[0]])
    send(9, range(8))
    check()


def test_of_too_many_rows_only_the_first_are_given(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--memory-limit-mb", 400, rank=2)

    def send(seq: int) -> int:
        return int(put(cluster, f"p/{seq}", rows(10_000, FIRST_HOUR, seq)).json().get("version", 0))

    nonzeros = latest(cluster, max(eventually("room", partial(send, seq)) for seq in range(20)))["nonzeros"]
    for reply in (post(cluster, {}), post(cluster, {"src": ["10.0.0.0/8"]})):
        assert (reply.status, "more than 104857 rows" in reply.json()["error"]) == (413, True), reply.json()
    halves = [pages(cluster, {"port": [it], "limit": 10_000})[1] for it in ("0-127", "128-255")]
    assert sum(map(len, halves)) == nonzeros

    first = post(cluster, {"limit": 1000}).json()
    assert first["total"] is None
    assert post(cluster, {"after": first["next"]}).status == 413
    client = tidecp.Client(cluster.urls)
    with pytest.raises(tidecp.Error, match="more than 104857 rows"):
        client.query()
    for modes in (["src", "dst", "port", "hour"], ["port", "dst", "src"], ["dst", "port"]):
        sums: Counter[tuple[object, ...]] = Counter()
        for row in halves[0] + halves[1]:
            sums[tuple(ipaddress.ip_address(row[it]) if it in ("src", "dst") else row[it] for it in modes)] += row[
                "count"
            ]
        for order, key in ("labels", lambda it: it[0]), ("count", lambda it: (-it[1], it[0])):
            wanted = [([*map(str, labels)], count) for labels, count in sorted(sums.items(), key=key)[:1200]]
            found = client.query(group_by=modes, order_by=order, limit=1200)
            assert [([str(row[it]) for it in modes], row["count"]) for row in found] == wanted
    longer = client.query(group_by=["dst", "port"], order_by="count", limit=25_000)
    assert (len(longer), list(longer)[:1200]) == (25_000, list(found))
    assert run("query", "--url", cluster.urls[1], "--limit", 25_000, "--csv").stdout.count("\n") == 25_001
    assert "too many such rows" in run("query", "--url", cluster.urls[1], "--limit", 5).stderr


def test_a_generic_tensor_is_summed_without_rounding(start_cluster: StartCluster) -> None:
    client = tidecp.Client(start_cluster(3, "--modes", 3, "--values", "count", rank=2).urls)
    rng = np.random.default_rng(1)
    values = rng.normal(size=600) * 10.0 ** rng.integers(-9, 9, 600)
    index = np.arange(600, dtype=np.uint64)
    columns = {"mode1": index, "mode2": np.uint64(2**64 - 1) - index % np.uint64(2), "mode3": index // np.uint64(100)}
    client.query(min_version=client.send("p", 0, {**columns, "value": values}).version)
    ack = client.send("p", 1, {**{mode: it[:150] for mode, it in columns.items()}, "value": -values[:150]})
    result = client.query(mode1="0-449", from_=1, group_by="mode2", min_version=ack.version)
    assert result.rows == [
        {"mode2": 2**64 - 1 - odd, "count": math.fsum(values[150 + odd : 450 : 2]), "cells": 150} for odd in (1, 0)
    ]
    assert client.query(to=1).rows == []


@pytest.mark.parametrize("body", [{"from": 20251001}, {"to": "20251101"}, {"hour": "20251010"}])
def test_a_date_without_dashes_is_not_taken_for_1970(cluster: Cluster, body: Json) -> None:
    reply = post(cluster, body)
    assert (reply.status, "looks like a date" in reply.text) == (400, True)


def test_the_command_takes_any_line_end_and_prints_plain_counts(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1)
    latest(cluster, put(cluster, "p/0", f"10.0.0.1,192.0.2.2,80,{FIRST_HOUR},100000\n").json()["version"])
    (path := tmp_path / "list.txt").write_bytes(b"192.0.2.1\r# A comment\r192.0.2.2\r")
    printed = output_of("query", "--url", cluster.urls[0], "--dst-file", path, "--group-by", "dst", "--csv")
    assert printed.splitlines() == ["dst,count,cells", "192.0.2.2,100000,1"]
