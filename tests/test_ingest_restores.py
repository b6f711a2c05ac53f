"""`tidecp ingest --follow` stores each row once when the cluster is restored from a backup, or says that it cannot."""

import json
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from sensor import HEADER, Site
from trial import StartCluster, run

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


@pytest.mark.parametrize("is_sending", [False, True], ids=["idle", "sending"])
@pytest.mark.parametrize("form", ["csv", "json"])
def test_a_follower_of_a_pipe_stores_later_rows_and_fails(site: Site, form: str, is_sending: bool) -> None:
    def rows(*ports: int) -> str:
        flow = {"ts": 1767225600, "src": site.host, "dst": "::1"}
        return site.rows(ports) if form == "csv" else "".join(json.dumps(flow | {"port": p}) + "\n" for p in ports)

    os.mkfifo(pipe := site.folder / "flows.pipe")
    with site.following(pipe, status=1), pipe.open("w", buffering=1) as writer:
        writer.write((HEADER if form == "csv" else "") + rows(1, 2, 3))
        site.await_rows([1, 2, 3])
        back_up(site)
        writer.write(rows(4, 5))
        site.await_rows(range(1, 6))
        time.sleep(PAUSE_SECONDS)
        with restoring(site):
            if is_sending:
                writer.write(rows(6))
                time.sleep(PAUSE_SECONDS)
        if not is_sending:
            writer.write(rows(6))
        site.await_rows([1, 2, 3, 6])
        kill(site.cluster.nodes, signal.SIGTERM)  # The gap must not end it at a later outage.
        writer.write(rows(7, 8))
        start(site.cluster.nodes)
        site.await_rows([1, 2, 3, 6, 7, 8])
