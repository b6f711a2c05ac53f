"""`tidecp ingest --follow` stores each row once when the cluster is restored from a backup, or says that it cannot."""

import json
import os
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from promises.nemesis import eventually
from support.ingest import back_up, restoring, teeing
from support.sensor import HEADER, Site
from support.trial import StartCluster

# A follower pauses a second after its last row, and nothing outside shows that it has.
PAUSE_SECONDS = 1.5


@pytest.fixture
def site(start_cluster: StartCluster, tmp_path: Path) -> Site:
    return Site(start_cluster(1), tmp_path)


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


@pytest.mark.parametrize("is_sending", [False, True], ids=["idle", "sending"])
@pytest.mark.parametrize("flags", [[], ["--follow"]], ids=["plain", "followed"])
def test_a_pipe_sends_again_what_a_restore_lost(site: Site, flags: list[str], is_sending: bool) -> None:
    log = site.folder / "flows.csv"
    with teeing(site, log, *flags, status=0) as write:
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
    site.await_rows(range(1, 7))
    site.ingest(log)
    site.await_rows(range(1, 7))


def test_a_pipe_that_never_pauses_sends_again_what_a_restore_lost(site: Site) -> None:
    log, done = site.folder / "flows.csv", threading.Event()
    back_up(site)
    with teeing(site, log, status=0) as write, ThreadPoolExecutor() as pool:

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
    site.await_rows(range(1, last + 1))
    site.ingest(log)
    site.await_rows(range(1, last + 1))


def test_a_pipe_that_cannot_be_read_again_stops_at_a_restore(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    """With no folder for its spool, a short pipe fares as a long one does."""
    back_up(site)
    log = site.folder / "flows.csv"
    with monkeypatch.context() as patch:
        patch.setenv("TMPDIR", str(site.folder / "missing"))
        with teeing(site, log, "--follow", status=1) as write:
            patch.undo()
            write(HEADER + site.rows([1, 2, 3]))
            site.await_rows([1, 2, 3])
            with restoring(site):
                pass
            write(site.rows([4]))
            site.follower.wait(60)
    site.ingest(log)
    site.await_rows(range(1, 5))


def test_a_follower_fails_if_a_restore_lost_the_rows_of_an_earlier_writer(site: Site) -> None:
    os.mkfifo(pipe := site.folder / "flows.pipe")
    back_up(site)
    with site.following(pipe, status=1):
        pipe.write_text(json_rows(site, [1, 2, 3]))
        site.await_rows([1, 2, 3])
        pipe.write_text(json_rows(site, [4]))
        site.await_rows([1, 2, 3, 4])
        with restoring(site):
            pass
        pipe.write_text(json_rows(site, [5]))
        eventually("the last writer's row", lambda: 5 in (site.held() or ()))


def test_a_follower_of_a_named_pipe_sends_again_what_a_restore_lost(site: Site) -> None:
    os.mkfifo(pipe := site.folder / "flows.pipe")
    back_up(site)
    with site.following(pipe), pipe.open("w", buffering=1) as writer:
        writer.write(json_rows(site, [1, 2, 3]))
        site.await_rows([1, 2, 3])
        time.sleep(PAUSE_SECONDS)
        with restoring(site):
            pass
        writer.write(json_rows(site, [4]))
        site.await_rows(range(1, 5))
    site.ingest(site.write("flows.json", json_rows(site, range(1, 5))))
    site.await_rows(range(1, 5))


def test_a_join_adds_nothing_to_a_pipe_that_began_after_the_backup(site: Site) -> None:
    site.ingest(site.write("monday.json", json_rows(site, range(1, 11))))
    back_up(site)
    with teeing(site, site.folder / "tuesday.json", "--follow", status=0) as write:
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
    with teeing(site, log, "--follow", status=0) as write:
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
