"""A log that the last release has partly sent goes on with no row sent twice, though it is now read otherwise."""

import itertools
import json
import os
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from exporter_rows import CASES, UNSURE, A, B, Case, nfdump
from plant import Cell, Kafka, await_cells, consumer_command, running
from promises.nemesis import eventually
from trial import TIDECP, StartCluster

PREVIOUS = Path(os.environ.get("TIDECP_PREVIOUS", TIDECP))
pytestmark = pytest.mark.previous


def ingest(program: Path, log: Path, lines: list[str], *flags: object) -> subprocess.CompletedProcess[str]:
    log.write_text("".join(f"{line}\n" for line in lines))
    return subprocess.run([program, "ingest", *map(str, flags), log], capture_output=True, text=True, check=False)


def calls(program: Path, log: Path, lines: list[str], least_label: int = 0) -> Counter[str]:
    """The unsure ones are among them, under their plain ports."""
    rows = (row.split(",") for row in ingest(program, log, lines, "--dry-run").stdout.splitlines()[1:])
    return Counter(f"{src},{dst},{int(port) % UNSURE}" for src, dst, port, *_ in rows if int(port) >= least_label)


def test_only_the_new_rows_of_each_exporters_log_are_sent(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=2)

    taken_back: Counter[str] = Counter()  # Replies above the cut, whose requests below it take their place.

    def send(number: int, case: Case) -> Counter[str]:
        """Gives what the cluster must then have. A log that gave no entry has left no trace, and is read anew."""
        lines = [it.replace(A, f"10.1.{number}.1").replace(B, f"10.1.{number}.2") for it in case.lines]
        top, log = lines[: len(case.header) + (len(case.rows) + 1) // 2], tmp_path / f"{number}.log"
        flags = ["--url", cluster.urls[0], "--sensor", f"s{number}"]
        sent = calls(PREVIOUS, log, top)
        if len(case.rows) == 2:
            taken_back.update(calls(TIDECP, log, top, UNSURE))
        assert ingest(PREVIOUS, log, top, *flags).returncode == 0 or not sent
        for _ in range(2):
            done = ingest(TIDECP, log, lines, *flags)
            assert done.returncode == 0, done.stderr
        return sent + (calls(TIDECP, log, lines) - (calls(TIDECP, log, top) if sent else Counter()))

    with ThreadPoolExecutor(8) as pool:
        wanted = sum(pool.map(send, itertools.count(), CASES.values()), Counter[str]())

    def stored() -> Counter[str] | None:
        latest = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/latest")
        if latest.status != 200 or latest.json()["staleness"]["batches_behind"]:
            return None
        reply = cluster.transport.request("POST", f"{cluster.urls[0]}/v1/query", json.dumps({"from": 0, "limit": 9999}))
        counts: Counter[str] = Counter()
        for row in reply.json()["rows"]:
            counts[f"{row['src']},{row['dst']},{row['port']}"] += row["count"] + row["unsure"]
        return +counts

    found = eventually("a version with every batch", stored)
    assert (wanted - found, found - wanted - taken_back) == (Counter(), Counter())


def test_a_topic_goes_on_behind_what_was_sent(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=2)
    with closing(Kafka()) as kafka:
        stored: Counter[Cell] = Counter()
        for program, port in (PREVIOUS, 22), (TIDECP, 443):
            rows = [nfdump((A, 50000, B, port), input_snmp=it) for it in (1, 2)]
            stored[A, B, port] = calls(program, tmp_path / "alone.log", rows).total()
            kafka.produce(it.encode() for it in rows)
            with running(tmp_path / "consumer.txt", program, *consumer_command(cluster, kafka)[1:]):
                await_cells(cluster, stored.elements())
    assert stored[A, B, 443] == 1


def test_a_file_whose_sizes_were_sent_as_a_cell_goes_on(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, log = start_cluster(1, "--modes", 3, rank=2), tmp_path / "a.mtx"
    lines = [" %%MatrixMarket tensor coordinate real general", "50 50 50 30", *(f"1 2 {it} 1" for it in range(1, 31))]
    assert ingest(PREVIOUS, log, lines[:22], "--url", cluster.urls[0]).returncode == 0
    done = ingest(TIDECP, log, lines, "--url", cluster.urls[0])
    assert (done.returncode, " 10 sent" in done.stdout + done.stderr) == (0, True), done.stderr
