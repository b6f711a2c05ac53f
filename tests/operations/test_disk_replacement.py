"""Every disk is replaced in turn, as the manual says, beside a stream, a backfill of the history and readers."""

import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest

from promises.nemesis import Cluster, eventually, kill
from promises.workload import HEADER
from support.api import ask, latest, put
from support.findings import DATA
from support.trial import StartCluster, tidecp

DAY = 86_400
TODAY = 1_713_744_000  # The day after the real logs.
NODES = 5
BATCH_ROWS = 2000
BY_HOUR = json.dumps({"from": 0, "group_by": ["hour"], "limit": 1000})


def day_of_traffic(start: int, entries: int, counts: Counter[int]) -> list[str]:
    """Generated rows, whose counts it adds to those of their hours."""
    lines = tidecp("generate", "--entries", entries, "--scenario", "classic", "--seed", start // DAY).splitlines()
    rows = []
    for line in lines[1:]:
        fibre, time, count = line.rsplit(",", 2)
        moved = start + int(time) % DAY
        counts[moved - moved % 3600] += int(count)
        rows.append(f"{fibre},{moved},{count}\n")
    return rows


def store(cluster: Cluster, seq: int, rows: list[str]) -> int:
    version: int = eventually("a 200", lambda: put(cluster, f"live/{seq}", "".join(rows)).json().get("version"))
    return version


def hours(cluster: Cluster) -> tuple[int, Counter[int]] | None:
    if (reply := ask(cluster, "POST", "/v1/query", BY_HOUR)).status != 200:
        return None
    return reply.json()["version"], Counter({row["hour"]: row["count"] for row in reply.json()["rows"]})


def final_hours(cluster: Cluster) -> Counter[int]:
    latest(cluster, put(cluster, "last/0", "").json()["version"])
    return eventually("an answer", lambda: hours(cluster))[1]


def read_until(done: Event, cluster: Cluster) -> list[tuple[int, Counter[int]]]:
    answers = []
    while not done.wait(0.2):
        answers.append(hours(cluster))
    return [it for it in answers if it]


def test_every_hour_stays_exact(start_cluster: StartCluster, tmp_path: Path, pytestconfig: pytest.Config) -> None:
    entries, expected = pytestconfig.getoption("--replacement-entries"), Counter[int]()
    stream = day_of_traffic(TODAY, entries, expected)
    backfills = [[tmp_path / f"day-{turn}.csv"] for turn in range(NODES)]
    for turn, (path,) in enumerate(backfills):
        path.write_text(
            "".join([f"{HEADER}\n", *day_of_traffic(TODAY - (10 + turn) * DAY, entries // NODES, expected)])
        )
    if (logs := DATA / "one-host-72h").exists():
        backfills[0].append(logs)
        undisturbed = start_cluster(1, rank=2)
        tidecp("ingest", "--url", undisturbed.urls[0], logs)
        expected += final_hours(undisturbed)
    else:
        print(f"skipped the real logs, since {logs} is absent")

    cluster, done = start_cluster(NODES, "--retain-hours", 6, "--history-hours", 720, rank=4), Event()
    batches = list(enumerate(stream[first : first + BATCH_ROWS] for first in range(0, len(stream), BATCH_ROWS)))
    latest(cluster, store(cluster, *batches.pop(0)))
    with ThreadPoolExecutor(4) as pool, ThreadPoolExecutor(1) as sender:
        readers = [pool.submit(read_until, done, cluster) for _ in range(2)]
        try:
            for turn, node in enumerate(cluster.nodes):
                part = batches[turn * len(batches) // NODES : (turn + 1) * len(batches) // NODES]
                sent = [sender.submit(store, cluster, *batch) for batch in part]
                tidecp("ingest", "--url", ",".join(cluster.urls), *backfills[turn])
                for replaced in node, cluster.nodes[(turn + 2) % NODES], cluster.nodes[(turn + 3) % NODES]:
                    kill([replaced])
                    replaced.wipe()
                    replaced.start()
                    cluster.await_repair()
                assert all(it.result() for it in sent)
        finally:
            done.set()

    assert final_hours(cluster) == expected
    answers = sorted((answer for reader in readers for answer in reader.result()), key=lambda it: it[0])
    assert len({version for version, _ in answers}) > 1
    for (version, counts), (later, more) in zip(answers, [*answers[1:], (None, expected)], strict=True):
        assert counts == more if version == later else counts <= more, version
    print(f"{len(expected)} hours with {expected.total()} flows, and {len(answers)} answers")
