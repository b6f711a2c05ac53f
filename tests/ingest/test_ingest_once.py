"""Logs that overlap, rotate or were sent by an earlier release, through `tidecp ingest` on a running cluster."""

import gzip
import json
import os
import random
import shutil
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.sensor import HEADER, Site
from support.trial import TIDECP, StartCluster, tidecp


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


@pytest.mark.parametrize("header", [HEADER, ""], ids=["with its header", "with none"])
@pytest.mark.parametrize("sent_before", ["ab", "a", "b", ""])
def test_joined_logs(site: Site, header: str, sent_before: str) -> None:
    parts = {"a": site.log("a.csv", range(1, 8)), "b": site.log("b.csv", range(8, 15))}
    site.write("day.csv", parts["a"].read_text() + header + site.rows(range(8, 15)))
    for part in sent_before:
        site.ingest(parts[part])
    site.ingest(site.folder / "day.csv" if sent_before == "ab" else site.folder)
    site.await_rows(range(1, 15))


def test_the_parts_of_a_joined_log_that_was_sent_first(site: Site) -> None:
    site.ingest(site.write("day.csv", HEADER + site.rows(range(1, 8)) + HEADER + site.rows(range(8, 15))))
    site.ingest(site.log("a.csv", range(1, 8)), site.log("b.csv", range(8, 15)))
    site.await_rows(range(1, 15))


def test_a_piece_of_a_sent_log_is_refused_beside_it(site: Site) -> None:
    site.ingest(site.log("day.csv", range(1, 41)))
    site.log("tail.csv", range(21, 41))
    assert "tail.csv: error: from line 2 on it repeats rows" in site.ingest(site.folder, status=1)
    site.await_rows(range(1, 41))


def test_a_run_ends_between_a_reply_and_its_request(site: Site) -> None:
    def flows(*ports: int) -> str:
        return "".join(f"1767225600,{site.host},198.51.100.7,40000,{port},udp\n" for port in ports)

    reply = f"1767225600.5,{site.host},198.51.100.7,50001,50000,udp\n"
    request = f"1767225600.1,198.51.100.7,{site.host},50000,50001,udp\n"
    log = site.write("a.csv", "ts,sa,da,sp,dp,pr\n" + flows(1, 2, 3) + reply + flows(4))
    site.ingest(log)
    site.append(log, request + flows(5))
    assert "above line 7 now give other flows than were sent" in site.ingest(log)
    site.await_rows(range(1, 6), [50000])


def test_an_older_copy_is_refused(site: Site) -> None:
    site.ingest(site.log("a.csv", range(1, 7)))
    assert "may be an older copy" in site.ingest(site.log("backup.csv", range(1, 5)), status=1)
    site.await_rows(range(1, 7))


def test_an_older_copy_beside_its_log_passes_at_every_run(site: Site) -> None:
    site.log("a.csv", range(1, 70))
    (site.folder / "backup.gz").write_bytes(gzip.compress((HEADER + site.rows(range(1, 50))).encode()))
    assert site.ingest(site.folder) == site.ingest(site.folder) == ""
    site.await_rows(range(1, 70))


def test_a_first_line_that_was_cut_counts_once(site: Site) -> None:
    text = f"ts,src,dst,port\n1767225600,{site.host},198.51.100.7,"
    assert "line 2: it may be cut short" in site.ingest(site.write("a.csv", text + "44"))
    assert site.ingest(site.write("a.csv", text + "443\n")) == ""
    site.ingest(site.write("b.csv", text + "61"))  # Nothing shows that this one is cut.
    assert "line 2 was sent before it was whole" in site.ingest(site.write("b.csv", text + "613\n"))
    site.await_rows([443, 61])


def test_a_line_that_is_still_being_written_is_not_sent(site: Site) -> None:
    row = f"1767225600,{site.host},198.51.100.7,"
    path = site.write("a.csv", f"ts,src,dst,port\n{row}80\n")
    with path.open("a", buffering=1) as writer:
        print(row + "44", end="", file=writer, flush=True)
        assert "line 3: it is still being written" in site.ingest(path)
        print("3", file=writer)
        assert site.ingest(path) == ""
    site.await_rows([80, 443])


def test_a_whole_first_line_is_not_taken_for_a_cut_one(site: Site) -> None:
    text = f"ts,src,dst,port\n1767225600,{site.host},198.51.100.7,"
    site.ingest(site.write("a.csv", f"{text}44\n1767225600,{site.host},198.51.100.7,80\n"))
    site.ingest(site.write("b.csv", text + "443\n"))
    site.await_rows([44, 80, 443])


def test_a_second_log_that_begins_like_the_first_is_refused_until_it_is_parted(site: Site) -> None:
    site.ingest(site.log("a.csv", range(1, 901)))
    site.ingest(site.log("a.csv", range(1, 911)))
    assert "a file of their own" in site.ingest(site.log("b.csv", range(1, 901), range(2001, 2006)), status=1)
    site.await_rows(range(1, 911))
    site.log("b.csv", range(2001, 2006))
    assert site.ingest(site.folder) == ""
    site.await_rows(range(1, 911), range(2001, 2006))


def test_a_log_that_was_read_in_another_way_is_refused(site: Site) -> None:
    flow = {"timestamp": "2026-01-01T02:01:10Z", "event_type": "flow", "src_ip": site.host, "dest_ip": "198.51.100.7"}
    log = site.write("eve.json", json.dumps(flow | {"dest_port": 1, "flow": {"start": "2026-01-01T00:00:05Z"}}) + "\n")
    tidecp(*site.command, "--column", "ts=timestamp", log)
    assert "sent with other flags" in site.ingest(log, status=1)
    site.await_rows([1])


@pytest.mark.parametrize("by_folder", [False, True], ids=["by name", "by folder"])
def test_a_quiet_log_gets_rows_and_is_rotated_away(site: Site, by_folder: bool) -> None:
    (site.folder / "current").mkdir()
    log = site.log("current/conn.csv", [1, 2])
    os.utime(log, (time.time() - 61, time.time() - 61))
    with site.following(log.parent if by_folder else log):
        site.await_rows([1, 2])
        with site.between_two_looks():
            site.append(log, site.rows([3, 4]))
            old = log.rename(site.folder / "old.csv")
            site.log("current/conn.csv", [5, 6])
        site.await_rows(range(1, 7))
        site.append(old, site.rows([7]))
        site.await_rows(range(1, 8))


@pytest.mark.parametrize("quiet_seconds", [0, 61])
def test_a_log_is_copied_and_truncated(site: Site, quiet_seconds: int) -> None:
    log = site.log("conn.csv", [1, 2])
    os.utime(log, (time.time() - quiet_seconds, time.time() - quiet_seconds))
    with site.following(log):
        site.await_rows([1, 2])
        with site.between_two_looks():
            site.append(log, site.rows([3, 4]))
            shutil.copy(log, site.folder / "conn.csv.1")
            hole = "\0" * log.stat().st_size  # As a writer leaves it that did not open the file to append.
            log.write_text(hole + site.rows([5]))
        site.await_rows(range(1, 6))


@pytest.mark.parametrize("quiet_seconds", [0, 61])
def test_a_log_is_truncated_with_no_copy(site: Site, quiet_seconds: int, capfd: pytest.CaptureFixture[str]) -> None:
    """Rows may be missing then, so the follower fails. It still sends all that comes later."""
    log = site.log("conn.csv", [1, 2])
    os.utime(log, (time.time() - quiet_seconds, time.time() - quiet_seconds))
    with site.following(log, status=1):
        site.await_rows([1, 2])
        with site.between_two_looks():
            log.write_text(site.rows([3, 4]))
        site.await_rows(range(1, 5))
        with site.between_two_looks():
            site.append(log, site.rows([5, 6]))
            shutil.copy(log, site.folder / "conn.csv.1")
            log.write_text("\0" * log.stat().st_size + site.rows([7]))
        site.await_rows(range(1, 8))
    (error,) = (line for line in capfd.readouterr().err.splitlines() if "error" in line)
    assert error.startswith(f"{log}: error: ")
    assert "no copy" in error


@pytest.mark.parametrize("seed", range(3))
def test_random_histories_count_each_row_once(site: Site, seed: int) -> None:
    """The unit tests run many more seeds against a model of the cluster."""
    draw, live, finished, end = random.Random(seed), site.log("live.csv"), [], 1
    for step in range(16):
        ports = range(end, end := end + draw.randint(1, 40))
        site.append(live, site.rows(ports))
        action = draw.choice(["rename", "gzip", "copy", "join", "join", "grow"])
        if action in ("rename", "gzip"):
            finished.append(live.read_text())
            if action == "gzip":
                (site.folder / f"{step}.gz").write_bytes(gzip.compress(live.read_bytes()))
            else:
                live.rename(site.folder / f"{step}.csv")
            live.write_text(HEADER)
        elif action == "copy":
            shutil.copy(live, site.folder / f"{step}.csv")
        elif action == "join" and len(finished) > 1:
            first, second = draw.sample(finished, 2)
            site.write(f"{step}.csv", first + second.removeprefix(draw.choice([HEADER, ""])))
        if draw.random() < 0.5:
            with subprocess.Popen([TIDECP, *site.command, site.folder]) as sender:
                time.sleep(draw.uniform(0, 0.1))
                sender.kill()
    site.ingest(site.folder)
    site.await_rows(range(1, end))


def test_rows_that_retention_leaves_out_are_counted(start_cluster: StartCluster, tmp_path: Path) -> None:
    site = Site(start_cluster(1, "--retain-hours", 2), tmp_path)
    ahead = site.write("ahead.csv", HEADER + site.rows([2, 3, 4]).replace("1767225600", "4000000000"))
    assert "3 sent, 3 of them outside the window" in tidecp(*site.command, ahead)


def test_a_trickle_moves_the_window_and_a_lone_row_does_not(start_cluster: StartCluster, tmp_path: Path) -> None:
    site = Site(start_cluster(1, "--retain-hours", 2), tmp_path)

    def send(hour: int, ports: range) -> None:
        site.ingest(site.write("a.csv", HEADER + site.rows(ports).replace("1767225600", str(1767225600 + 3600 * hour))))

    send(0, range(1, 2))
    send(62, range(2, 3))
    site.await_rows([1, 2])
    for hour in range(63, 67):
        send(hour, range(3 * hour, 3 * hour + 3))
    kept = Counter([2, *range(3 * 63, 3 * 67)])
    eventually("the old row's expiry", lambda: site.held() == kept)
