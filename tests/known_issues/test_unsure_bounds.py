"""Connections that count twice, and a scan that does not count."""

import os
import subprocess
from pathlib import Path

import pytest

from exporter_rows import PORTS, A, B, T, iso, nfdump
from promises.nemesis import eventually
from trial import TIDECP, StartCluster, run

pytestmark = pytest.mark.xfail(reason="a known issue")


def count_after(start_cluster: StartCluster, folder: Path, *runs: tuple[Path, list[str]]) -> float:
    cluster = start_cluster(1, rank=2)
    url = cluster.urls[0]
    for number, (program, rows) in enumerate(runs):
        (folder / f"{number}.log").write_text("".join(f"{row}\n" for row in rows))
        subprocess.run([program, "ingest", "--url", url, folder / f"{number}.log"], check=True)

    def is_current() -> bool:
        latest = cluster.transport.get(f"{url}/v1/versions/latest")
        return latest.status == 200 and not latest.json()["staleness"]["batches_behind"]

    eventually("a version with every batch", is_current)
    return float(
        sum(it["count"] for it in cluster.transport.request("POST", f"{url}/v1/query", '{"from":0}').json()["rows"])
    )


def test_a_flow_counts_once_though_each_routers_log_has_its_own_run(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """copies_in_separate_runs_count_twice"""
    calls = [(A, 40000 + it, B, 443) for it in range(600)]
    logs = [
        [
            nfdump(it, T + second, tcp_flags="...AP.SF", in_packets=9, ip4_router=router)
            for second, it in enumerate(calls)
        ]
        for router in ("10.9.9.1", "10.9.9.2")
    ]
    assert count_after(start_cluster, tmp_path, *((TIDECP, it) for it in logs)) == len(calls)


@pytest.mark.previous
@pytest.mark.skipif("TIDECP_PREVIOUS" not in os.environ, reason="it needs release 0.7.0")
def test_a_backfill_may_go_on_after_the_upgrade(start_cluster: StartCluster, tmp_path: Path) -> None:
    """backfill_across_the_upgrade_counts_twice"""
    first, second = (
        [nfdump(time=time, last=iso(time + 299), tcp_flags=flags, in_packets=99)]
        for time, flags in ((T, "...AP.S."), (T + 300, "...AP..."))
    )
    assert count_after(start_cluster, tmp_path, (Path(os.environ["TIDECP_PREVIOUS"]), second), (TIDECP, first)) == 1


def test_a_scan_by_segments_with_data_counts_from_any_ports(tmp_path: Path) -> None:
    """forged_segments_hide_a_scan"""
    rows = (nfdump((A, 40000 + it, B, it), tcp_flags="...AP...", in_bytes=140) for it in PORTS)
    (tmp_path / "a.log").write_text("".join(f"{row}\n" for row in rows))
    stored = run("ingest", "--dry-run", tmp_path / "a.log").stdout.splitlines()[1:]
    assert [int(row.split(",")[2]) for row in stored] == list(PORTS)
