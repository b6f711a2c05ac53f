"""A connection counts once, although separate runs send its records."""

import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.exporter_rows import A, B, T, iso, nfdump
from support.plant import running
from support.trial import TIDECP, StartCluster


def stored(cluster: Cluster) -> tuple[int, int]:
    """The count and the unsure rows."""
    url = cluster.urls[0]

    def is_current() -> bool:
        latest = cluster.transport.get(f"{url}/v1/versions/latest")
        return latest.status == 200 and not latest.json()["staleness"]["batches_behind"]

    eventually("a version with every batch", is_current)
    cells = cluster.transport.request("POST", f"{url}/v1/query", '{"from":0}').json()["rows"]
    return sum(it["count"] for it in cells), sum(it["unsure"] for it in cells)


def stored_after(
    start_cluster: StartCluster, folder: Path, *runs: tuple[Path, list[str]], sends_folder: bool = False
) -> tuple[int, int]:
    cluster = start_cluster(1, rank=2)
    url = cluster.urls[0]
    for number, (program, rows) in enumerate(runs):
        log = folder / "logs" / f"{number}.log"
        log.parent.mkdir(exist_ok=True)
        log.write_text("".join(f"{row}\n" for row in rows))
        subprocess.run([program, "ingest", "--url", url, log.parent if sends_folder else log], check=True)

    return stored(cluster)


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


Write = Callable[..., tuple[int, int]]


@pytest.fixture
def write(start_cluster: StartCluster, tmp_path: Path) -> Iterator[Write]:
    """Adds calls from these ports to two routers' logs, which each have a follower, and gives what is stored then."""
    cluster, logs = start_cluster(1, rank=2), {it: tmp_path / f"{it}.log" for it in ("10.9.9.1", "10.9.9.2")}
    written = 0

    def add(*ports: range) -> tuple[int, int]:
        nonlocal written
        for (router, log), own in zip(logs.items(), ports, strict=True):
            with log.open("a") as file:
                row = {"tcp_flags": "...AP.SF", "in_packets": 9, "ip4_router": router}
                file.writelines(nfdump((A, it, B, 443), T + it % 10000 // 100, **row) + "\n" for it in own)
            written += len(own)
        eventually("the rows", lambda: sum(stored(cluster)) >= written)
        return stored(cluster)

    with ExitStack() as followers:
        for router, log in logs.items():
            log.touch()
            command = TIDECP, "ingest", "--url", cluster.urls[0], "--follow", log
            followers.enter_context(running(tmp_path / router, *command))
        add(range(30000, 30001), range(20000, 20001))
        yield add


def test_a_flow_counts_once_though_each_routers_log_has_its_own_follower(write: Write) -> None:
    assert write(range(40000, 40001), range(0)) == (3, 0)
    assert write(range(0), range(40000, 40002)) == (4, 1)


def test_a_follower_whose_router_repeats_anothers_flows_stores_them_as_unsure(write: Write) -> None:
    assert write(range(40000, 42000), range(0)) == (2002, 0)
    assert write(range(0), range(40000, 42000)) == (2002, 2000)
    assert write(range(0), range(42000, 44000)) == (2002, 4000)
    assert write(range(42000, 44000), range(0)) == (4002, 4000)


def test_followers_that_get_the_same_flows_at_once_count_none_twice(write: Write) -> None:
    for end in range(40500, 43000, 500):
        count, _ = write(*[range(end - 500, end)] * 2)
        assert count <= 2 + end - 40000


def test_followers_of_routers_that_share_few_flows_stay_sure(write: Write) -> None:
    assert write(range(40000, 40003), range(0)) == (5, 0)
    assert write(range(0), range(40000, 40003)) == (5, 3)
    assert write(range(40003, 42000), range(50003, 52000)) == (5 + 2 * 1997, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="busy followers see only a sample of each other's flows")
def test_busy_followers_count_their_first_shared_flow_once(write: Write) -> None:
    write(range(40000, 42000), range(50000, 52000))
    write(range(42000, 42001), range(0))
    assert write(range(0), range(42000, 42001))[0] == 4003


def test_a_restarted_follower_does_not_yield_to_its_own_old_sample(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, logs = start_cluster(1, rank=2), [tmp_path / f"{it}.log" for it in (0, 1)]
    seen: set[int] = set()

    def add(router: int, ports: range) -> None:
        row = {"tcp_flags": "...AP.SF", "in_packets": 9, "ip4_router": f"10.9.9.{router + 1}"}
        with logs[router].open("a") as file:
            file.writelines(nfdump((A, it, B, 443), T + it % 10000 // 100, **row) + "\n" for it in ports)
        seen.update(ports)
        eventually("the rows", lambda: sum(stored(cluster)) >= len(seen))

    for log in logs:
        log.touch()
    command = TIDECP, "ingest", "--url", cluster.urls[0], "--follow", *logs
    with running(tmp_path / "first", *command):
        add(1, range(40000, 41000))
        add(0, range(40000, 41001))
    with running(tmp_path / "second", *command):
        add(0, range(41001, 43000))
    assert stored(cluster) == (3000, 0)
