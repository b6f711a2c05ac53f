"""A follower outlasts an outage on a pipe too, and tells a new file from a truncated one."""

import gzip
import os
import subprocess
import time
from pathlib import Path

import pytest

from promises.nemesis import Cluster, kill, start
from support.sensor import HEADER, Site
from support.trial import TIDECP, StartCluster


def test_a_follower_of_a_pipe_waits_past_its_patience(start_cluster: StartCluster, tmp_path: Path) -> None:
    site = Site(start_cluster(1), tmp_path)
    command: list[str | Path] = [TIDECP, *site.command, "--follow", "--patience", "1", "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as follower:
        try:
            print(HEADER + site.rows([1, 2, 3]), end="", file=follower.stdin, flush=True)
            site.await_rows([1, 2, 3])
            kill(site.cluster.nodes)
            print(site.rows([4]), end="", file=follower.stdin, flush=True)
            with pytest.raises(subprocess.TimeoutExpired):
                follower.wait(4)
            start(site.cluster.nodes)
            site.await_rows([1, 2, 3, 4])
            follower.communicate()
        finally:
            follower.kill()
    assert follower.returncode == 0


def test_a_new_log_gets_the_inode_of_a_deleted_archive(cluster: Cluster, tmp_path: Path) -> None:
    site = Site(cluster, tmp_path)
    archive = site.folder / "inside.csv.1.gz"
    archive.write_bytes(gzip.compress((HEADER + site.rows([1, 2])).encode()))
    os.utime(archive, (1767225600, 1767225600))
    log = site.log("inside.csv", [3])
    with site.following(site.folder):
        # By the third pass, the archive has been closed.
        for port in (4, 5, 6):
            site.await_rows(range(1, port))
            site.append(log, site.rows([port]))
        with site.between_two_looks():
            archive.rename(site.folder / "outside.csv")
            site.log("outside.csv", [7])
        site.await_rows(range(1, 8))


def test_a_line_is_finished_after_its_file_was_moved_to_another_folder(cluster: Cluster, tmp_path: Path) -> None:
    """The two names are also those of one log's rotations."""
    site = Site(cluster, tmp_path)
    site.command += ["--fields", f"note,{HEADER.strip()}"]

    def rows(*ports: int) -> str:
        return "".join(f"ab,{site.rows([port])}" for port in ports)

    first, second = (site.folder / f"fw-192.168.1.{number}.csv" for number in (1, 2))
    (site.folder / "old").mkdir()
    with first.open("wb", buffering=0) as writer:
        writer.write(rows(1, 2).encode())
        second.write_text(rows(4))
        with site.following(site.folder):
            site.await_rows([1, 2, 4])
            with site.between_two_looks():
                writer.write(b"a")
                os.utime(first, (time.time() - 5,) * 2)
                site.append(second, rows(7))
            site.await_rows([1, 2, 4, 7])
            with site.between_two_looks():
                for log in (first, second):
                    log.rename(site.folder / "old" / f"{log.name}.1")
                writer.write(rows(3)[1:].encode())
                writer.close()
                first.write_text(rows(5, 6))
            site.await_rows(range(1, 8))
