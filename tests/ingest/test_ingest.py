"""`tidecp ingest` sends each row once, whatever happens to the log, the sender or the cluster."""

import gzip
import signal
import subprocess
from functools import partial
from pathlib import Path

from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Settings
from promises.tensor import Entries
from promises.workload import HEADER, Workload
from support.model import ONE_HOST, needs_captures, zeek_flows
from support.trial import TIDECP, StartCluster, run, tidecp

ROWS = Workload(batch_entries=60_000).batch(1).splitlines()[1:]


def log_of(rows: list[str]) -> str:
    return "\n".join([HEADER, *rows, ""])


def await_cells(cluster: Cluster, rows: list[str]) -> None:
    """Waits until the cluster has nothing left to publish, and holds exactly those rows."""
    digest = Entries([(1, log_of(rows))], Settings(rank=8)).digests({1: 0})[1]

    def matches() -> bool:
        reply = cluster.transport.get(f"{cluster.running()[0].url}/v1/versions/latest")
        latest = reply.json() if reply.status == 200 else {}
        return latest.get("cell_digest") == f"{digest:016x}" and not latest["staleness"]["batches_behind"]

    eventually(f"exactly {len(rows)} rows", matches)


def test_a_log_grows_and_is_renamed_and_gzipped(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, log = start_cluster(3), tmp_path / "flows.csv"
    for size in (2500, 2500, 7001):
        log.write_text(log_of(ROWS[:size]))
        tidecp("ingest", "--url", cluster.urls[size % 3], log)
        await_cells(cluster, ROWS[:size])
    kill([cluster.leader()])
    renamed = tmp_path / "old.gz"
    renamed.write_bytes(gzip.compress(log_of(ROWS[:9000]).encode()))
    tidecp("ingest", "--url", ",".join(cluster.urls), renamed, log)
    await_cells(cluster, ROWS[:9000])


def test_a_follower_is_killed_and_its_log_rotates(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, folder = start_cluster(3), tmp_path / "logs"
    folder.mkdir()
    log = folder / "flows.csv"
    log.write_text(log_of(ROWS[:40_000]))
    command = [str(TIDECP), "ingest", "--url", ",".join(cluster.urls), "--follow", str(folder)]
    with subprocess.Popen(command) as first:
        try:
            eventually("a version", lambda: cluster.describe().get("version"))
        finally:
            first.kill()
    with subprocess.Popen(command) as second:
        try:
            await_cells(cluster, ROWS[:40_000])
            with log.open("a") as file:
                file.write("\n".join([*ROWS[40_000:50_000], ""]))
            log.rename(folder / "flows.csv.1")
            log.write_text(log_of(ROWS[50_000:]))
            await_cells(cluster, ROWS)
        finally:
            second.send_signal(signal.SIGTERM)
    assert second.returncode == 0
    await_cells(cluster, ROWS)


@needs_captures
def test_real_logs_and_a_rotating_one_arrive_while_the_leader_is_killed(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, folder = start_cluster(3), tmp_path / "logs"
    folder.mkdir()
    (log := folder / "flows.csv").write_text(log_of([]))
    command = [str(TIDECP), "ingest", "--url", ",".join(cluster.urls)]

    def has_moved_on(version: int, sender: subprocess.Popen[bytes]) -> bool:
        return cluster.describe().get("version", 0) > version or sender.poll() is not None

    with subprocess.Popen([*command, "--follow", log]) as follower:
        try:
            with log.open("a") as file:
                file.write("\n".join([*ROWS[:5000], ""]))
            await_cells(cluster, ROWS[:5000])
            leader = cluster.leader()
            with subprocess.Popen([*command, "--jobs", "2", ONE_HOST]) as backfill:
                for rotation, first in enumerate(range(5000, len(ROWS), 5000)):
                    log.rename(folder / f"flows.csv-202601{rotation + 1:02}")
                    log.write_text(log_of(ROWS[first : first + 5000]))
                    eventually("a version", partial(has_moved_on, cluster.describe().get("version", 0), backfill))
                    if rotation == 2:
                        kill([leader])
            assert backfill.returncode == 0
            start([leader])
            await_cells(cluster, [*ROWS, *(f"{flow},1" for flow in zeek_flows(ONE_HOST)[1:])])
        finally:
            follower.terminate()
    assert follower.returncode == 0


def test_runs_that_race_send_each_row_once(start_cluster: StartCluster, tmp_path: Path) -> None:
    """All logs begin with the same row, so the runs also race for their producers' numbers."""
    cluster, folder = start_cluster(3), tmp_path / "logs"
    folder.mkdir()
    logs = [[ROWS[0], *ROWS[first : first + 1000]] for first in range(1, 10_000, 1000)]
    for number, rows in enumerate(logs):
        (folder / f"{number}.csv").write_text(log_of(rows))
    files = sorted(folder.iterdir())
    runs = [
        subprocess.Popen([TIDECP, "ingest", "--url", url, *files[3 * i :], *files[: 3 * i]])
        for i, url in enumerate(cluster.urls)
    ]
    assert [sender.wait() for sender in runs] == [0, 0, 0]
    await_cells(cluster, [row for rows in logs for row in rows])


def test_broken_rows_and_files_are_reported(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, log, junk = start_cluster(1), tmp_path / "flows.csv", tmp_path / "junk.txt"
    log.write_text(log_of([*ROWS[:5], "10.0.0.256,10.0.0.1,80,1700002800,1", *ROWS[5:10]]))
    junk.write_text("nothing to see\nhere\n")
    cases: list[tuple[list[object], int]] = [([junk], 1), ([], 0), (["--strict"], 1)]
    for extra, status in cases:
        done = run("ingest", "--url", cluster.urls[0], log, *extra)
        assert done.returncode == status
        assert f"{log}: line 7: " in done.stderr
        await_cells(cluster, ROWS[:10])


def test_a_time_format_that_would_lose_the_date_is_refused(tmp_path: Path) -> None:
    log = tmp_path / "flows.csv"
    log.write_text("src,dst,port,ts\n10.0.0.1,10.0.0.2,80,2024065\n")
    done = run("ingest", "--dry-run", "--time-format", "%Y%j", log)
    assert done.returncode != 0
    assert "cannot take the date from %j" in done.stderr
