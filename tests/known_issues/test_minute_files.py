"""One router's complete feed has unsure rows long after its start."""

import random
from collections import defaultdict
from pathlib import Path

import pytest

from ingest.test_separate_runs import stored
from support.exporter_rows import B, T, iso, nfdump
from support.trial import StartCluster, tidecp


def feed(seed: int, rate: float, flush: int, rotation: int) -> dict[int, list[str]]:
    """An hour of UDP calls. The idle timeout is 60 s, and the cache is flushed at even intervals."""
    chance, time, records = random.Random(seed), float(T), []
    while time < T + 3600:
        time += chance.expovariate(rate)
        seconds, n = chance.choice([0.1] * 7 + [0.2, 1, 3, 8, 20, 100]), len(records)
        ends = f"10.{int(time > T + 600)}.{n >> 8}.{n & 255}", 40000 + n, B, 443
        exported = (int(time + seconds + 60) // flush + 1) * flush
        row = nfdump(
            ends, time, last=iso(time + seconds), received=iso(exported), proto=17, in_packets=int(5 + seconds)
        )
        records.append((exported, time, row))
    logs = defaultdict(list)
    for exported, _, row in sorted(records):
        logs[(exported - T) // rotation].append(row + "\n")
    return logs


def write(folder: Path, logs: dict[int, list[str]]) -> None:
    folder.mkdir()
    for number, rows in logs.items():
        (folder / f"{number:04}.json").write_text("".join(rows))


@pytest.mark.parametrize(
    "rotation", [pytest.param(60, marks=pytest.mark.xfail(reason="a known issue", raises=AssertionError)), 300]
)
def test_a_complete_feed_is_exact_after_its_start(start_cluster: StartCluster, tmp_path: Path, rotation: int) -> None:
    cluster = start_cluster(1, rank=2)
    write(tmp_path / "logs", feed(5, 1, 60, rotation))
    tidecp("ingest", "--url", cluster.urls[0], "--time-zone", "UTC", tmp_path / "logs")
    stored(cluster)
    query = '{"from": 0, "src": ["10.1.0.0/16"], "group_by": []}'  # After the first ten minutes.
    (row,) = cluster.transport.request("POST", f"{cluster.urls[0]}/v1/query", query).json()["rows"]
    assert row["unsure"] == 0, row
