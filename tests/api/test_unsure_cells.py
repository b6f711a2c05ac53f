"""Unsure rows are stored apart, shown under their plain ports, and left out of findings and decompositions."""

import json
import random
from collections import Counter
from typing import Any

import numpy as np
import pytest

from promises.nemesis import Cluster, eventually, kill, start
from promises.workload import FIRST_HOUR, HEADER
from support.trial import StartCluster, tidecp
from tidecp import Client, Error

UNSURE = 65_536
MODES = ("src", "dst", "port", "hour")
Cell = tuple[str, str, int, int]


def send(client: Client, seq: int, plain: Counter[Cell], unsure: Counter[Cell]) -> None:
    cells = [*plain, *unsure]
    columns = dict(zip(("src", "dst", "port", "ts"), zip(*cells, strict=True), strict=True))
    marks = [False] * len(plain) + [True] * len(unsure)
    ack = client.send("p", seq, {**columns, "count": [*plain.values(), *unsure.values()]}, unsure=marks)
    client.query(limit=1, min_version=ack.version)


def drawn(seed: int, size: int, hours: range) -> Counter[Cell]:
    """Nearly all have one source, so that its cells lie on several nodes."""
    dice, cells = random.Random(seed), Counter[Cell]()
    for _ in range(size):
        source, port = f"10.0.0.{dice.choice([1] * 8 + [2, 3])}", dice.choice([0, 22, 443, 65_535, 1000 + seed])
        hour = FIRST_HOUR + 3600 * dice.choice(hours)
        cells[source, f"192.0.2.{dice.randrange(100, 250)}", port, hour] += dice.randrange(1, 1000)
    return cells


def rows_of(plain: Counter[Cell], unsure: Counter[Cell], modes: list[str], ports: range) -> list[dict[str, Any]]:
    rows: dict[tuple[Any, ...], dict[str, Any]] = {}
    for cell in sorted(it for it in plain | unsure if it[2] in ports):
        labels = {mode: cell[MODES.index(mode)] for mode in modes}
        row = rows.setdefault(tuple(labels.values()), {**labels, "count": 0, "cells": 0, "unsure": 0})
        row["count"] += plain[cell]
        row["cells"] += cell in plain
        row["unsure"] += unsure[cell]
    return [rows[it] for it in sorted(rows)]


def check_queries(client: Client, plain: Counter[Cell], unsure: Counter[Cell]) -> None:
    for modes in map(str.split, ("", "port", "dst", "hour port", " ".join(MODES))):
        for ports in (range(UNSURE), range(1), range(22, 1002), range(65_535, UNSURE)):
            chosen: dict[str, Any] = {} if len(ports) == UNSURE else {"port": f"{ports[0]}-{ports[-1]}"}
            expected = rows_of(plain, unsure, modes, ports)
            assert client.query(from_=FIRST_HOUR, group_by=modes, limit=None, **chosen).rows == expected
            for order in ("count", "cells", "unsure"):
                found = client.query(from_=FIRST_HOUR, group_by=modes, order_by=order, limit=7, **chosen)
                assert (found.rows, found.total) == (
                    sorted(expected, key=lambda it: -int(it[order]))[:7],
                    len(expected),
                )


def as_cells(rows: list[dict[str, Any]]) -> list[tuple[Any, ...]]:
    return [tuple(it[name] for name in (*MODES, "count", "unsure")) for it in rows]


def test_queries_give_them_under_the_plain_port_in_the_window_and_the_history(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--retain-hours", 4, "--history-hours", 100, rank=2)
    client = Client(cluster.urls)
    plain, unsure = Counter[Cell](), Counter[Cell]()
    for seq, hours in enumerate((range(4), range(4, 8), range(8))):  # The last has late rows.
        more = drawn(2 * seq, 6000, hours), drawn(2 * seq + 1, 2000, hours)
        send(client, seq, *more)
        plain, unsure = plain + more[0], unsure + more[1]
    eventually("a history", lambda: bool(client.get("/v1/versions/latest")["window_start"] == FIRST_HOUR + 4 * 3600))
    check_queries(client, plain, unsure)
    kill(cluster.nodes)
    start(cluster.nodes)
    check_queries(client, plain, unsure)

    ask = ("query", "--url", cluster.urls[0], "--from", 0, "--port", "22,1001", "--group-by", "port")
    rows = [it for it in rows_of(plain, unsure, ["port"], range(UNSURE)) if it["port"] in (22, 1001)]
    expected = [["port", "count", "cells", "unsure"], *([str(value) for value in it.values()] for it in rows)]
    assert [it.split(",") for it in tidecp(*ask, "--csv").splitlines()] == expected
    assert [it.split() for it in tidecp(*ask).splitlines()] == expected
    # The first page of these has none.
    send(client, 3, Counter(("9.0.0.1", "9.0.0.2", port, FIRST_HOUR) for port in range(10_000)), Counter())
    assert tidecp(*ask[:5], "--csv").startswith("src,dst,port,hour,count,cells,unsure\n")
    assert tidecp(*ask[:5], "--src", "9.0.0.1", "--csv").startswith("src,dst,port,hour,count,cells\n")


def test_cells_have_both_counts_and_the_model_has_both_labels(start_cluster: StartCluster) -> None:
    client = Client(start_cluster(3, rank=4).urls)
    plain, unsure = drawn(0, 6000, range(3)), drawn(1, 3000, range(3))
    send(client, 0, plain, unsure)
    every = as_cells(rows_of(plain, unsure, list(MODES), range(UNSURE)))
    own = [it for it in every if it[0] == "10.0.0.1"]
    for port, expected in (("", own), ("&port=22,1001", [it for it in own if it[2] in (22, 1001)])):
        paged: list[dict[str, Any]] = []
        after: str | None = ""
        while after is not None:
            page = client.get(f"/v1/hosts/10.0.0.1/cells?limit=97{port}&after={after}")
            paged, after = paged + page["cells"], page["next"]
        assert as_cells(paged) == expected
        for top in (5, 1000):
            found = as_cells(client.get(f"/v1/versions/latest/cells?src=10.0.0.1&top={top}{port}")["cells"])
            assert set(found) <= set(expected)
            assert [it[4] for it in found] == sorted((it[4] for it in expected), reverse=True)[:top]

    model = client.read()
    assert set(model.labels["port"].tolist()) == {it[2] for it in plain} | {it[2] + UNSURE for it in unsure}
    assert client.get(f"/v1/versions/latest/rows/port/{UNSURE + 1001}")["label"] == UNSURE + 1001
    drilled = [client.get(f"/v1/versions/latest/components/{it}/cells")["cells"] for it in model.component_ids]
    assert any(drilled)
    assert all(set(as_cells(it)) <= set(every) for it in drilled)
    with pytest.raises(Error, match="has not seen 1001"):
        client.get("/v1/versions/latest/lookup/1001")
    patterns = client.decompose(top=100)
    assert patterns["nonzeros"] == len(plain)
    assert {top["label"] for it in patterns["components"] for top in it["top"]["port"]} <= {it[2] for it in plain}


def test_the_largest_cells_have_both_counts_from_different_nodes(start_cluster: StartCluster) -> None:
    cluster, dice = start_cluster(3, rank=2), random.Random(1)
    client = Client(cluster.urls)
    cells = [("10.0.0.1", f"192.0.2.{host}", port, FIRST_HOUR) for host in range(100, 250) for port in range(200)]
    plain, unsure = (Counter(dict(zip(cells, dice.sample(range(1, 10**6), len(cells)), strict=True))) for _ in "ab")
    send(client, 0, plain, unsure)
    eventually("the source on all nodes", lambda: all(it["nonzeros"] > 5000 for it in cluster.describe()["nodes"]))
    expected = [(*cell, count, unsure[cell]) for cell, count in plain.most_common(100)]
    for url in cluster.urls:
        assert as_cells(Client(url).get("/v1/versions/latest/cells?src=10.0.0.1&top=100")["cells"]) == expected


def test_they_make_no_finding_and_add_to_none(start_cluster: StartCluster) -> None:
    def attacks(net: int) -> Counter[Cell]:
        cells = Counter((f"198.51.{net}.1", f"10.{net}.0.1", port, FIRST_HOUR) for port in range(1, 301))
        cells.update((f"198.51.{net}.2", f"10.{net}.1.{host}", 22, FIRST_HOUR) for host in range(250))
        cells.update({(f"10.{net}.2.1", f"203.0.{net}.1", 443, FIRST_HOUR + 3600 * hour): 12 for hour in range(24)})
        return cells

    client = Client(start_cluster(3, rank=4).urls)
    beside = Counter(("198.51.1.1", "10.1.0.1", port, FIRST_HOUR) for port in range(200, 900))
    send(client, 0, Counter(), attacks(2) + beside)
    send(client, 1, attacks(1), attacks(1))

    def surveyed() -> list[dict[str, Any]] | None:
        reply = client.get("/v1/versions/latest/findings")
        return reply["findings"] if reply["surveyed_batches"] == 2 else None

    findings = eventually("a full survey", surveyed)
    assert sorted((it["kind"], it["src"], it["counts"]["flows"]) for it in findings) == [
        ("beacon", ["10.1.2.1"], 288),
        ("host_scan", ["198.51.1.2"], 250),
        ("port_scan", ["198.51.1.1"], 300),
    ]
    assert client.decompose(findings=True)["nonzeros"] == 574
    assert client.query(findings=True, group_by=[]).rows == [{"count": 838, "cells": 574, "unsure": 838 + 101}]


def put(cluster: Cluster, query: str, port: int) -> tuple[int, str]:
    body = f"{HEADER}\n10.0.0.1,10.0.0.2,{port},{FIRST_HOUR},1\n"
    reply = cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/p/0{query}", body)
    return reply.status, json.loads(reply.text).get("error", "")


def test_a_batch_has_to_say_that_it_holds_them(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    client = Client(cluster.urls)
    assert put(cluster, "", UNSURE) == (400, "line 2: port '65536' is not a port from 0 to 65535")
    assert put(cluster, "?unsure=true", 2 * UNSURE)[0] == 400
    columns = {"src": ["10.0.0.1"], "dst": ["10.0.0.2"], "port": np.array([80], np.uint8), "ts": [FIRST_HOUR]}
    client.send("p", 0, columns, unsure=True)
    assert put(cluster, "?unsure=true", UNSURE + 80) == (200, "")
    assert put(cluster, "?unsure=true", 80)[0] == 409
    for marks in ([1], [True, False], "yes"):
        with pytest.raises(ValueError, match="unsure must be"):
            client.send("p", 1, columns, unsure=np.array(marks))
    with pytest.raises(ValueError, match="port must hold"):
        client.send("p", 1, {**columns, "port": [UNSURE]}, unsure=False)
    with pytest.raises(Error, match="beyond 65535"):
        client.send("p", 1, {**columns, "port": [UNSURE]})
