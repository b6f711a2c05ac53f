"""`tidecp ingest --follow` stores each row once when the cluster is restored from a backup, or says that it cannot."""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from sensor import HEADER, Site
from trial import TIDECP, StartCluster, run

# A follower pauses a second after its last row, and nothing outside shows that it has.
PAUSE_SECONDS = 1.5


@pytest.fixture
def site(start_cluster: StartCluster, tmp_path: Path) -> Site:
    return Site(start_cluster(1), tmp_path)


def back_up(site: Site) -> None:
    (node,) = site.cluster.nodes
    kill([node], signal.SIGTERM)
    node.back_up()
    start([node])


@contextmanager
def restoring(site: Site) -> Iterator[None]:
    (node,) = site.cluster.nodes
    kill([node], signal.SIGTERM)
    yield
    node.restore()
    start([node])
    eventually("the resume", lambda: run("resume", "--url", node.url).returncode == 0)


def test_a_lost_part_is_sent_although_the_cluster_has_many_later_ones(site: Site) -> None:
    """A follower leaves this state if it is working through the parts at the restore. Here another run does."""
    later = "".join(HEADER + site.rows([port, port + 1]) for port in range(10, 50, 2))
    back_up(site)
    log = site.log("flows.csv", [1, 2, 3])
    with site.following(log):
        site.await_rows([1, 2, 3])
        site.append(log, later)
        site.await_rows([1, 2, 3], range(10, 50))
        with site.between_two_looks():
            with restoring(site):
                site.append(log, HEADER + site.rows([4, 5]))
            site.ingest(site.write("later.csv", later))
        site.await_rows(range(1, 6), range(10, 50))


def test_a_rerun_that_takes_the_lost_seqs_doubles_no_rows(site: Site) -> None:
    log = site.log("flows.csv", [1, 2, 3])
    with site.following(log):
        site.await_rows([1, 2, 3])
        back_up(site)
        for port in (4, 5, 6):  # As many batches as a rerun makes.
            site.append(log, site.rows([port]))
            site.await_rows(range(1, port + 1))
        time.sleep(PAUSE_SECONDS)
        with site.between_two_looks():
            with restoring(site):
                site.append(log, site.rows([7, 8]))
            site.ingest(log)
            site.append(log, site.rows([9]))
        site.await_rows(range(1, 10))


def json_rows(site: Site, ports: Iterable[int]) -> str:
    return "".join(json.dumps({"ts": 1767225600, "src": site.host, "dst": "::1", "port": p}) + "\n" for p in ports)


@contextmanager
def teeing(site: Site, log: Path, *flags: str, status: int) -> Iterator[Callable[[str], None]]:
    """`tee log | tidecp ingest`."""
    with subprocess.Popen([TIDECP, *site.command, *flags], stdin=subprocess.PIPE, bufsize=0) as site.follower:

        def write(text: str) -> None:
            assert site.follower.stdin
            site.append(log, text)
            with suppress(BrokenPipeError):
                site.follower.stdin.write(text.encode())

        try:
            yield write
        except BaseException:
            site.follower.kill()
            raise
    assert site.follower.returncode == status


@pytest.mark.parametrize("is_sending", [False, True], ids=["idle", "sending"])
@pytest.mark.parametrize("flags", [[], ["--follow"]], ids=["plain", "followed"])
def test_a_rerun_completes_a_pipe_that_a_restore_stopped(site: Site, flags: list[str], is_sending: bool) -> None:
    log = site.folder / "flows.csv"
    with teeing(site, log, *flags, status=1) as write:
        write(HEADER + site.rows([1, 2, 3]))
        site.await_rows([1, 2, 3])
        back_up(site)
        write(site.rows([4, 5]))
        site.await_rows(range(1, 6))
        time.sleep(PAUSE_SECONDS)
        with restoring(site):
            if is_sending:
                write(site.rows([6]))
                time.sleep(PAUSE_SECONDS)
        if not is_sending:
            write(site.rows([6]))
    site.ingest(log)
    site.await_rows(range(1, 7))


def test_a_rerun_completes_a_pipe_that_never_paused(site: Site) -> None:
    log, done = site.folder / "flows.csv", threading.Event()
    back_up(site)
    with teeing(site, log, status=1) as write, ThreadPoolExecutor() as pool:

        def trickle() -> int:
            port = 4
            while port < 900 and not done.wait(0.02):
                write(site.rows([port]))
                port += 1
            return port

        write(HEADER + site.rows([1, 2, 3]))
        site.await_rows([1, 2, 3])
        writer = pool.submit(trickle)
        eventually("a second lot", lambda: (held := site.held()) and held.total() > 3)
        with site.between_two_looks(), restoring(site):
            pass
        done.set()
        write(site.rows([last := writer.result()]))
    site.ingest(log)
    site.await_rows(range(1, last + 1))


@pytest.mark.xfail(strict=True, reason="a rerun could not tell them from the lost ones")
def test_a_pipe_stores_the_rows_behind_those_that_a_restore_lost(site: Site) -> None:
    back_up(site)
    with teeing(site, site.folder / "flows.csv", "--follow", status=1) as write:
        write(HEADER + site.rows([1, 2, 3]))
        site.await_rows([1, 2, 3])
        time.sleep(PAUSE_SECONDS)
        with restoring(site):
            pass
        write(site.rows([4]))
    site.ingest(site.log("other.csv", [5]))
    assert 4 in eventually("a version", site.held)


def test_a_follower_of_a_named_pipe_ends_if_a_restore_lost_its_rows(site: Site) -> None:
    os.mkfifo(pipe := site.folder / "flows.pipe")
    back_up(site)
    with site.following(pipe, status=1), pipe.open("w", buffering=1) as writer:
        writer.write(json_rows(site, [1, 2, 3]))
        site.await_rows([1, 2, 3])
        time.sleep(PAUSE_SECONDS)
        with restoring(site):
            pass
        writer.write(json_rows(site, [4]))
        eventually("the follower's end", lambda: site.follower.poll() is not None)
    site.ingest(site.write("flows.json", json_rows(site, range(1, 5))))
    site.await_rows(range(1, 5))


def test_a_join_completes_a_pipe_that_began_after_the_backup(site: Site) -> None:
    site.ingest(site.write("monday.json", json_rows(site, range(1, 11))))
    back_up(site)
    with teeing(site, site.folder / "tuesday.json", "--follow", status=1) as write:
        write(json_rows(site, range(11, 21)))
        site.await_rows(range(1, 21))
        time.sleep(PAUSE_SECONDS)
        with restoring(site):
            pass
        write(json_rows(site, range(21, 31)))
    site.ingest(site.write("both.json", json_rows(site, range(1, 31))))
    site.await_rows(range(1, 31))


@pytest.mark.parametrize("lots", [[[4, 5, 6]], [[4], [5], [6], [7]]], ids=["more_batches", "fewer_batches"])
def test_a_pipe_goes_on_if_a_rerun_has_sent_its_lost_rows(site: Site, lots: list[list[int]]) -> None:
    log, last = site.folder / "flows.csv", lots[-1][-1]
    with teeing(site, log, "--follow", status=0) as write:
        write(HEADER + site.rows([1, 2, 3]))
        site.await_rows([1, 2, 3])
        back_up(site)
        for lot in lots:
            write(site.rows(lot))
            site.await_rows(range(1, lot[-1] + 1))
        time.sleep(PAUSE_SECONDS)
        with restoring(site):
            pass
        site.ingest(log)
        write(site.rows([last + 1]))
    site.ingest(log)
    site.await_rows(range(1, last + 2))


def test_a_pipe_doubles_no_rows_that_a_rerun_has_sent_ahead_of_it(site: Site) -> None:
    log = site.folder / "flows.csv"
    with teeing(site, log, "--follow", status=1) as write:
        write(HEADER + site.rows([1, 2, 3]))
        site.await_rows([1, 2, 3])
        back_up(site)
        for port in (4, 5, 6):  # As many batches as a rerun makes.
            write(site.rows([port]))
            site.await_rows(range(1, port + 1))
        time.sleep(PAUSE_SECONDS)
        with site.between_two_looks():
            with restoring(site):
                write(site.rows([7, 8]))
            site.ingest(log)
    site.await_rows(range(1, 9))


@pytest.mark.parametrize("is_sending", [False, True], ids=["idle", "sending"])
def test_a_pipe_goes_on_after_a_restore_that_lost_none_of_its_rows(site: Site, is_sending: bool) -> None:
    with teeing(site, site.folder / "flows.csv", status=0) as write:
        write(HEADER + site.rows([1, 2, 3]))
        site.await_rows([1, 2, 3])
        back_up(site)
        with restoring(site):
            if is_sending:
                write(site.rows([4]))
                time.sleep(PAUSE_SECONDS)
        write(site.rows([5]))
    site.await_rows([1, 2, 3, 5], [4] * is_sending)


def test_a_joined_log_that_lacks_its_first_batch_is_not_sent_again(site: Site) -> None:
    """A follower of release 0.4.0 left such a gap when the backup was older than its log."""
    url, transport = site.cluster.urls[0], site.cluster.transport
    back_up(site)
    site.ingest(site.write("tuesday.json", json_rows(site, range(11, 21))))
    (producer,) = transport.get(f"{url}/v1/producers?prefix=log").json()["producers"]
    with restoring(site):
        pass
    site.ingest(site.write("monday.json", json_rows(site, range(1, 11))))
    assert transport.request("PUT", f"{url}/v1/batches/{producer}/3", HEADER + site.rows([21])).status == 200
    both = site.write("both.json", json_rows(site, range(1, 22)))
    assert "a restore lost its rows from line 11 on" in site.ingest(both, status=1)
    site.await_rows(range(1, 11), [21])
