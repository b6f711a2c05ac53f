"""A follower of a named pipe reads one writer after another, and tells truly what became of their rows."""

import gzip
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from sensor import HEADER, Site
from trial import TIDECP, StartCluster


@pytest.fixture
def site(start_cluster: StartCluster, tmp_path: Path) -> Site:
    return Site(start_cluster(1), tmp_path)


@pytest.fixture
def pipe(tmp_path: Path) -> Path:
    os.mkfifo(tmp_path / "flows.pipe")
    return tmp_path / "flows.pipe"


def write(pipe: Path, text: str | bytes) -> None:
    data = text.encode() if isinstance(text, str) else text
    subprocess.run(["dd", f"of={pipe}", "status=none"], input=data, timeout=30, check=True)


@contextmanager
def first_writer_unacknowledged(site: Site, pipe: Path) -> Iterator[None]:
    """The follower has read ports 1 to 3 to the pipe's end, and waits for a cluster that is down."""
    with pipe.open("w", buffering=1) as writer:
        writer.write(HEADER + site.rows([1, 2]))
        site.await_rows([1, 2])
        kill(site.cluster.nodes)
        with site.between_two_looks():
            writer.write(site.rows([3]))
            writer.close()
    with pytest.raises(subprocess.TimeoutExpired):
        site.follower.wait(2)
    yield
    start(site.cluster.nodes)


def test_writers_that_come_before_the_last_ones_acknowledgement_are_read(site: Site, pipe: Path) -> None:
    with site.following(pipe):
        with first_writer_unacknowledged(site, pipe):
            write(pipe, HEADER + site.rows([4, 5]))
            write(pipe, HEADER + site.rows([6, 7]))
        site.await_rows(range(1, 8))


def test_a_writer_with_no_output_holds_up_no_other(site: Site, pipe: Path) -> None:
    with site.following(pipe):
        write(pipe, "")
        with pytest.raises(subprocess.TimeoutExpired):
            site.follower.wait(2)
        write(pipe, HEADER + site.rows([1, 2]))
        site.await_rows([1, 2])
        write(pipe, gzip.compress((HEADER + site.rows([3, 4])).encode()))
        site.await_rows([1, 2, 3, 4])


def test_a_follower_with_no_writer_stops_with_success(site: Site, pipe: Path) -> None:
    with site.following(pipe):
        write(pipe, HEADER + site.rows([1, 2]))
        site.await_rows([1, 2])
        with pytest.raises(subprocess.TimeoutExpired):
            site.follower.wait(3)


def test_a_stopped_follower_sends_what_a_finished_writer_left(site: Site, pipe: Path) -> None:
    with site.following(pipe):
        write(pipe, HEADER + site.rows([1, 2]))
        site.await_rows([1, 2])
        with site.between_two_looks():
            write(pipe, HEADER + site.rows([3, 4]))
            site.follower.send_signal(signal.SIGINT)
        site.follower.wait(30)
    site.await_rows([1, 2, 3, 4])


def test_a_refused_writer_fails_the_follower_and_the_next_is_read(site: Site, pipe: Path) -> None:
    said = site.folder / "said"
    with said.open("w") as stderr, subprocess.Popen([TIDECP, *site.command, "-f", pipe], stderr=stderr) as follower:
        try:
            write(pipe, "BZh91AY\n")
            eventually("the refusal", lambda: "bzip2" in said.read_text())
            with pytest.raises(subprocess.TimeoutExpired):
                follower.wait(2)
            write(pipe, HEADER + site.rows([1, 2]))
            site.await_rows([1, 2])
        finally:
            follower.terminate()
    assert follower.returncode == 1
    assert "waiting for the cluster" not in said.read_text()
