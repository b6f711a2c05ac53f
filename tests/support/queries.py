"""Cells to ask for, and campaigns to find."""

import random
from collections import Counter

from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.api import ask, latest
from support.findings import START, Feed, Row

TOGETHER = [f"198.51.100.{i}" for i in range(1, 5)]
IN_TURNS = [f"203.0.113.{i}" for i in range(1, 6)]
CAMPAIGNS = [TOGETHER, IN_TURNS, ["192.0.2.1"], ["192.0.2.2"], ["10.9.9.9"]]
Cell = tuple[str, str, int, int]


def attacks() -> Counter[Cell]:
    """Two campaigns, a large and a slow port scan, and a beacon, beside a service that outweighs them all."""
    rng, hours = random.Random(1), [FIRST_HOUR + 3600 * i for i in range(8)]
    cells = Counter((src, f"10.1.0.{i}", 22, hours[1]) for src in TOGETHER for i in range(100))
    for src, hour in zip(IN_TURNS, hours, strict=False):
        cells.update((src, f"10.2.0.{i}", 3389, hour) for i in rng.sample(range(200), 140))
    cells.update(("192.0.2.1", "10.3.0.1", port, hours[2]) for port in range(1, 900))
    cells.update(("192.0.2.2", "10.3.0.2", port, hours[port % 8]) for port in range(1, 300))
    cells.update({("10.9.9.9", "192.0.2.99", 8443, hour): 12 for hour in hours})
    for hour in hours:
        cells.update({(f"10.4.0.{i}", "10.5.0.1", 443, hour): 2 ** rng.randrange(2, 12) for i in range(100)})
    return cells


def lines_of(cells: Counter[Cell]) -> str:
    return "".join(f"{','.join(map(str, cell))},{count}\n" for cell, count in cells.items())


def sources_by_id(cluster: Cluster) -> dict[int, str] | None:
    findings = ask(cluster, "GET", "/v1/versions/latest/findings").json().get("findings", [])
    sources = {it["id"]: it["src"][0] for it in findings}
    return sources if len(sources) == sum(map(len, CAMPAIGNS)) else None


def campaigns(feed: Feed, rows: list[Row]) -> tuple[dict[int, Json], Json]:
    feed.send(rows)
    listed = feed.surveyed("top=256")
    findings = {it["id"]: it for it in listed["findings"]}
    model = feed.client.decompose(findings=True, top=1000, min_version=listed["version"])
    placed = {id for it in model["components"] for id in it["findings"]}
    assert sorted([*placed, *model["left_out"]]) == sorted(findings)
    for it in model["components"]:
        for mode in ("src", "dst"):
            assert {top["label"] for top in it["top"][mode]} == {
                key for id in it["findings"] for key in findings[id][mode]
            }
    return findings, model


def await_window(feed: Feed, hour: int) -> None:
    eventually("the window", lambda: bool(latest(feed.cluster)["window_start"] == START + 3600 * hour))
