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

from promises.nemesis import eventually
from support.exporter_rows import CASES, UNSURE, A, B, Case, T, iso, nfdump
from support.plant import Cell, Kafka, await_cells, consumer_command, running
from support.trial import TIDECP, StartCluster

PREVIOUS = Path(os.environ.get("TIDECP_PREVIOUS", TIDECP))
pytestmark = pytest.mark.previous


def ingest(program: Path, log: Path, lines: list[str], *flags: object) -> subprocess.CompletedProcess[str]:
    log.write_text("".join(f"{line}\n" for line in lines))
    return subprocess.run([program, "ingest", *map(str, flags), log], capture_output=True, text=True, check=False)


def calls(program: Path, log: Path, lines: list[str]) -> Counter[str]:
    return Counter(row.rsplit(",", 2)[0] for row in ingest(program, log, lines, "--dry-run").stdout.splitlines()[1:])


def plain(labels: Counter[str], are_unsure: bool) -> Counter[str]:
    """The calls of one kind, under their plain ports."""
    ends = (label.rsplit(",", 1) for label in labels.elements())
    return Counter(f"{hosts},{int(port) % UNSURE}" for hosts, port in ends if (int(port) >= UNSURE) == are_unsure)


def test_only_the_new_rows_of_each_exporters_log_are_sent(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=2)

    def send(number: int, case: Case) -> tuple[Counter[str], Counter[str]]:
        """Gives what the first run sent and what is new. A log that gave no entry left no trace, and is read anew."""
        lines = [it.replace(A, f"10.1.{number}.1").replace(B, f"10.1.{number}.2") for it in case.lines]
        top, log = lines[: len(case.header) + (len(case.rows) + 1) // 2], tmp_path / f"{number}.log"
        flags = ["--url", cluster.urls[0], "--sensor", f"s{number}"]
        sent = calls(PREVIOUS, log, top)
        assert ingest(PREVIOUS, log, top, *flags).returncode == 0 or not sent
        for _ in range(2):
            done = ingest(TIDECP, log, lines, *flags)
            assert done.returncode == 0, done.stderr
        return sent, calls(TIDECP, log, lines) - (calls(TIDECP, log, top) if sent else Counter())

    with ThreadPoolExecutor(8) as pool:
        sent, new = (
            sum(it, Counter[str]()) for it in zip(*pool.map(send, itertools.count(), CASES.values()), strict=True)
        )

    def stored() -> Counter[str] | None:
        latest = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/latest")
        if latest.status != 200 or latest.json()["staleness"]["batches_behind"]:
            return None
        reply = cluster.transport.request("POST", f"{cluster.urls[0]}/v1/query", json.dumps({"from": 0, "limit": 9999}))
        counts: Counter[str] = Counter()
        for row in reply.json()["rows"]:
            counts[f"{row['src']},{row['dst']},{row['port']}"] += int(row["count"])
            counts[f"{row['src']},{row['dst']},{row['port'] + UNSURE}"] += int(row["unsure"])
        return +counts

    found = eventually("a version with every batch", stored)
    assert found - (sent + new) == Counter()
    # A row that was sent as unsure stays so, though the whole log shows that it counts.
    lacking = sent + new - found
    assert (plain(lacking, are_unsure=True), plain(lacking, are_unsure=False) - plain(sent, are_unsure=True)) == (
        Counter(),
        Counter(),
    )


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


def test_palo_altos_cef_goes_on_though_its_threat_logs_no_longer_count(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, log = start_cluster(1, rank=2), tmp_path / "a.log"
    lines = [
        f"{iso(T + it)}Z pa CEF:0|Palo Alto Networks|PAN-OS|10|{kind}|1|src={A} dst={B} cn1={it + 1} cnt=1 spt=50000 "
        f"dpt={2000 + it} proto=tcp cn3=0"
        for it in range(30)
        for kind in ("url|THREAT", "end|TRAFFIC")
    ]
    assert ingest(PREVIOUS, log, lines[:40], "--url", cluster.urls[0]).returncode == 0
    done = ingest(TIDECP, log, lines, "--url", cluster.urls[0])
    assert (done.returncode, " 10 sent" in done.stdout + done.stderr) == (0, True), done.stderr
