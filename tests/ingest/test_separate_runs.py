"""A connection counts once, although separate runs send its records."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from promises.nemesis import eventually
from support.exporter_rows import A, B, T, iso, nfdump
from support.plant import Cell, await_cells, running
from support.trial import TIDECP, StartCluster


def stored_after(
    start_cluster: StartCluster, folder: Path, *runs: tuple[Path, list[str]], sends_folder: bool = False
) -> tuple[int, int]:
    """The count and the unsure rows."""
    cluster = start_cluster(1, rank=2)
    url = cluster.urls[0]
    for number, (program, rows) in enumerate(runs):
        log = folder / "logs" / f"{number}.log"
        log.parent.mkdir(exist_ok=True)
        log.write_text("".join(f"{row}\n" for row in rows))
        subprocess.run([program, "ingest", "--url", url, log.parent if sends_folder else log], check=True)

    def is_current() -> bool:
        latest = cluster.transport.get(f"{url}/v1/versions/latest")
        return latest.status == 200 and not latest.json()["staleness"]["batches_behind"]

    eventually("a version with every batch", is_current)
    cells = cluster.transport.request("POST", f"{url}/v1/query", '{"from":0}').json()["rows"]
    return sum(it["count"] for it in cells), sum(it["unsure"] for it in cells)


def calls(router: str, ports: range) -> list[str]:
    """Ten calls a second."""
    return [
        nfdump((A, it, B, 443), T + (it - ports.start) // 10, tcp_flags="...AP.SF", in_packets=9, ip4_router=router)
        for it in ports
    ]


def test_a_flow_counts_once_though_each_routers_log_has_its_own_run(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    runs = ((TIDECP, calls(router, range(40000, 43000))) for router in ("10.9.9.1", "10.9.9.2"))
    assert stored_after(start_cluster, tmp_path, *runs) == (3000, 0)


def test_copies_that_the_first_run_had_no_room_to_list_are_unsure(start_cluster: StartCluster, tmp_path: Path) -> None:
    runs = ((TIDECP, calls(router, range(40000, 50000))) for router in ("10.9.9.1", "10.9.9.2"))
    count, unsure = stored_after(start_cluster, tmp_path, *runs)
    assert count == 10_000
    assert 0 < unsure < 10_000


def test_routers_that_share_no_flow_stay_exact(start_cluster: StartCluster, tmp_path: Path) -> None:
    first, second = calls("10.9.9.1", range(40000, 50000)), calls("10.9.9.2", range(50000, 60000))
    assert stored_after(start_cluster, tmp_path, (TIDECP, first), (TIDECP, second)) == (20_000, 0)


@pytest.mark.previous
@pytest.mark.skipif("TIDECP_PREVIOUS" not in os.environ, reason="it needs the last release")
@pytest.mark.parametrize("is_given_again", [False, True])
def test_a_backfill_may_go_on_after_the_upgrade(
    start_cluster: StartCluster, tmp_path: Path, is_given_again: bool
) -> None:
    """0.7.0 counts what is open at the start of the newest log, and later releases store it as unsure."""
    first, second = (
        [nfdump(time=time, last=iso(time + 299), tcp_flags=flags, in_packets=99)]
        for time, flags in ((T, "...AP.S."), (T + 300, "...AP..."))
    )
    runs = (Path(os.environ["TIDECP_PREVIOUS"]), second), (TIDECP, first)
    is_070 = "0.7.0" in subprocess.run([runs[0][0], "--version"], capture_output=True, text=True, check=True).stdout
    assert stored_after(start_cluster, tmp_path, *runs, sends_folder=is_given_again) == (1, 0 if is_070 else 1)


@pytest.mark.previous
@pytest.mark.skipif("TIDECP_PREVIOUS" not in os.environ, reason="it needs the last release")
@pytest.mark.parametrize("releases", ["old new new", "old new old new"])
def test_open_connections_are_handed_on_across_the_upgrade(
    start_cluster: StartCluster, tmp_path: Path, releases: str
) -> None:
    """The last release cannot read the new rosters, but still finds its own."""
    programs = [Path(os.environ["TIDECP_PREVIOUS"]) if it == "old" else TIDECP for it in releases.split()]
    logs = (
        [
            nfdump(
                (A, 40000 + it, B, 22),
                T + 300 * turn + it,
                tcp_flags="...A...." if turn else "...AP.S.",
                in_packets=1 if turn else 9,
            )
            for it in range(300)
        ]
        for turn in range(len(programs))
    )
    assert stored_after(start_cluster, tmp_path, *zip(programs, logs, strict=True)) == (300, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="separate followers do not know of each other's rows")
def test_a_flow_counts_once_though_each_routers_log_has_its_own_follower(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(1, rank=2)
    logs = {router: tmp_path / f"{router}.log" for router in ("10.9.9.1", "10.9.9.2")}
    cells: list[Cell] = []
    with ExitStack() as followers:
        for router, log in logs.items():
            log.touch()
            followers.enter_context(
                running(tmp_path / router, TIDECP, "ingest", "--url", cluster.urls[0], "--follow", log)
            )
        for turn in range(2):
            for number, (router, log) in enumerate(logs.items()):
                ports = [100 + 2 * turn + number] + [443] * turn
                with log.open("a") as file:
                    file.writelines(
                        nfdump((A, 50000, B, it), tcp_flags="......S.", ip4_router=router) + "\n" for it in ports
                    )
                cells += [(A, B, it) for it in ports if (A, B, it) not in cells]
                await_cells(cluster, cells)
