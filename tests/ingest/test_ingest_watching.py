"""A follower loses no row of logs that are linked, packed, wide, put away, or written out of order."""

import gzip
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from support.sensor import HEADER, Site
from support.trial import TIDECP, StartCluster, run, tidecp

LONG_AGO = (1767225600, 1767225600)


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    (tmp_path / "logs").mkdir()
    return Site(cluster, tmp_path / "logs")


def await_looks(site: Site, ports: range) -> None:
    """Each row of another log is sent by a later pass than the one before."""
    clock = Site(site.cluster, site.folder)
    log = clock.log("clock.csv")
    for port in ports:
        clock.append(log, clock.rows([port]))
        clock.await_rows(range(ports.start, port + 1))


@pytest.mark.parametrize("late", [1, 2])
def test_a_download_in_parts_waits_for_its_last(site: Site, late: int) -> None:
    text = (f"{HEADER.strip()},note\n" + site.rows(range(900)).replace("\n", f",{'x' * 100}\n")).encode()
    size, path = len(text) // 3 + 1, site.folder / "flows.csv"
    with path.open("wb", buffering=0) as file:
        file.truncate(len(text))
        for part in {0, 1, 2} - {late}:
            os.pwrite(file.fileno(), text[part * size :][:size], part * size)
        assert "holes" in site.ingest(path, status=1)
        with site.following(site.folder):
            await_looks(site, range(2))
            os.pwrite(file.fileno(), text[late * size :][:size], late * size)
            site.await_rows(range(900))


def test_a_download_waits_for_its_first_part(site: Site) -> None:
    with (path := site.folder / "flows.csv").open("wb", buffering=0) as file:
        os.pwrite(file.fileno(), (HEADER + site.rows([1, 2])).encode(), 1 << 16)
        assert "holes" in run("ingest", "--dry-run", path).stderr


def test_a_packed_live_log_is_followed_out_of_the_folder(site: Site, tmp_path: Path) -> None:
    log = site.folder / "flows.csv.gz"
    log.write_bytes(gzip.compress((HEADER + site.rows([1, 2])).encode()))
    os.utime(log, LONG_AGO)
    with site.following(site.folder):
        await_looks(site, range(3))
        with site.between_two_looks():
            with log.open("ab") as file:
                file.write(gzip.compress(site.rows([3]).encode()))
            log.rename(tmp_path / log.name)
        site.await_rows([1, 2, 3])


def test_finished_files_give_their_descriptors_to_a_new_log(site: Site, tmp_path: Path) -> None:
    """A calm log that is open in its writer keeps its own."""
    os.utime(calm := site.log("calm.csv", [82]), (0, 0))
    command = ["prlimit", "--nofile=128:128", str(TIDECP), *site.command, "--follow", str(site.folder)]
    with calm.open("a", buffering=1) as writer, subprocess.Popen(command) as site.follower:
        try:
            site.await_rows([82])
            with site.between_two_looks():
                for port in range(80):
                    os.utime(site.log(f"old{port}.csv", [port]), LONG_AGO)
            site.await_rows(range(80), [82])
            log = site.log("flows.csv", [80])
            await_looks(site, range(3))
            with site.between_two_looks():
                site.append(log, site.rows([81]))
                writer.write(site.rows([83]))
                for moved in (log, calm):
                    moved.rename(tmp_path / moved.name)
            site.await_rows(range(84))
        finally:
            site.follower.terminate()
    assert site.follower.returncode == 0


@pytest.mark.parametrize(
    "banner", ["", "# A remark that every file of this log has.\n" * 60], ids=["wide header", "long banner"]
)
def test_a_long_start_hides_no_log_that_was_never_seen_live(site: Site, banner: str) -> None:
    more = [f"one more column {number}" for number in range(80)]

    def write(*ports: int) -> Path:
        rows = site.rows(ports).replace("\n", ",0" * len(more) + "\n")
        return site.write("flows.csv", f"{banner}{HEADER.strip()},{','.join(more)}\n{rows}")

    log = write(1, 2)
    with site.following(log):
        site.await_rows([1, 2])
        with site.between_two_looks():
            log.rename(f"{log}.2")
            write(3, 4).rename(f"{log}.1")
            write(5, 6)
        site.await_rows(range(1, 7))


def test_the_copy_of_a_linked_log_lies_beside_its_target(site: Site, tmp_path: Path) -> None:
    log, link = site.log("flows.csv", [1, 2]), tmp_path / "current.csv"
    link.symlink_to(log)
    with site.following(link):
        site.await_rows([1, 2])
        with site.between_two_looks():
            site.append(log, site.rows([3]))
            shutil.copy2(log, f"{log}.1")
            log.write_text(site.rows([4]))
        site.await_rows([1, 2, 3, 4])


@pytest.mark.parametrize("name", ["current.csv", "fw-192.168.1.1.csv", "since-20260101.csv"])
@pytest.mark.parametrize("given", ["link", "folder"])
def test_a_linked_log_with_no_rows_is_copied(site: Site, tmp_path: Path, given: str, name: str) -> None:
    (links := tmp_path / "links").mkdir()
    log, link, other = site.log("flows.csv"), links / name, Site(site.cluster, tmp_path)
    link.symlink_to(log)
    site.log("flows.csv.2", [9])
    site.command += [str(other.log("other.csv", [1]))]
    with site.following(link if given == "link" else links):
        other.await_rows([1])
        with site.between_two_looks():
            site.append(log, site.rows([1, 2]))
            shutil.copy(log, f"{log}.1")
            site.log(log.name, [3])
        site.await_rows([1, 2, 3])


@pytest.mark.parametrize("name", ["current.csv", "fw-192.168.1.1.csv"])
@pytest.mark.parametrize(("target", "ports"), [("flows.csv", [5]), ("flows.csv.1", [3, 4])])
def test_a_run_through_a_link_sees_the_rotated_files(
    site: Site, tmp_path: Path, name: str, target: str, ports: list[int]
) -> None:
    """Rows 2 and 4 are split between two files, and count with the earlier one."""
    os.utime(site.write("flows.csv.2", HEADER + site.rows([1]) + site.rows([2])[:1]), (0, 0))
    os.utime(site.write("flows.csv.1", site.rows([2, 3])[1:] + site.rows([4])[:1]), LONG_AGO)
    site.write("flows.csv", site.rows([4, 5])[1:])
    (link := tmp_path / name).symlink_to(site.folder / target)
    site.ingest(link)
    site.await_rows(ports)


@pytest.mark.parametrize(
    ("older", "newer", "target"),
    [
        ("flows.csv.1", "flows.csv", "flows.csv"),
        ("flows.csv.1", "flows.csv", "flows.csv.1"),
        ("flows-20260101.csv", "flows-20260102.csv", "flows-20260102.csv"),
    ],
)
def test_a_link_in_a_folder_does_not_part_a_log(site: Site, older: str, newer: str, target: str) -> None:
    os.utime(site.log(older, [1, 2]), LONG_AGO)
    site.write(newer, site.rows([3, 4]))
    (site.folder / "current.csv").symlink_to(target)
    site.ingest(os.path.relpath(site.folder))
    site.await_rows([1, 2, 3, 4])


def point(link: Path, target: Path) -> None:
    (new := link.with_name(".next")).symlink_to(target)
    new.rename(link)


def test_a_link_that_moves_twice_between_two_looks_names_the_file_between(
    site: Site, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    point(link := tmp_path / "current.csv", site.log("flows-20260101.csv", [1]))
    with site.following(link, status=1):
        site.await_rows([1])
        with site.between_two_looks():
            point(link, site.log("flows-20260102.csv", [2]))
            point(link, site.log("flows-20260103.csv", [3]))
        eventually("the new target", lambda: 3 in (site.held() or ()))
    assert "flows-20260102.csv, which is not sent" in capfd.readouterr().err
    site.ingest(site.folder)
    site.await_rows([1, 2, 3])


def test_a_link_that_moves_on_brings_no_other_sensors_file(site: Site, tmp_path: Path) -> None:
    point(link := tmp_path / "current.csv", site.log("flows-20260101.csv", [1]))
    with site.following(link):
        site.await_rows([1])
        with site.between_two_looks():
            for day in (1, 2):
                site.log(f"flows-2026010{day}-2.csv", [90 + day])
            point(link, site.log("flows-20260102.csv", [2]))
        site.await_rows([1, 2])
        site.append(link, site.rows([3]))
        site.await_rows([1, 2, 3])
    site.await_rows([1, 2, 3])


def test_another_sensors_log_before_a_links_target_is_not_sent(site: Site, tmp_path: Path) -> None:
    os.utime(other := site.log("fw-20260101-1.csv", [91, 92]), LONG_AGO)
    point(link := tmp_path / "current.csv", site.log("fw-20260101-2.csv", [1]))
    with site.following(link):
        site.await_rows([1])
        with site.between_two_looks():
            site.log(other.name, [93])
            site.append(link, site.rows([2]))
        site.await_rows([1, 2])
        site.append(link, site.rows([3]))
        site.await_rows([1, 2, 3])
    site.await_rows([1, 2, 3])


def link_two_days(site: Site, links: Path) -> Path:
    """Row 29 is split between them, and counts with the first. Its end would pass for row 9."""
    links.mkdir()
    rest = f",{site.host},198.51.100.7,{LONG_AGO[0]}\n"
    os.utime(first := site.write("flows-20260101.csv", f"1{rest}2"), LONG_AGO)
    (links / "yesterday.csv").symlink_to(first)
    (links / "today.csv").symlink_to(site.write("flows-20260102.csv", f"9{rest}3{rest}"))
    site.command += ["--fields", "port,src,dst,ts"]
    return links


def test_links_to_dated_files_are_joined(site: Site, tmp_path: Path) -> None:
    site.ingest(link_two_days(site, tmp_path / "links"))
    eventually("both files", lambda: {1, 3} <= set(site.held() or ()))
    assert eventually("the cells", site.held) == Counter([1, 29, 3])


@pytest.mark.parametrize("name", ["fw-10.0.0.{}.csv", "fw-192.168.1.{}", "fw-100{}-20260101.csv"])
@pytest.mark.parametrize("follow", [False, True])
def test_a_link_is_not_joined_to_another_sensors_half_line(site: Site, tmp_path: Path, name: str, follow: bool) -> None:
    rest = f",{site.host},198.51.100.7,{LONG_AGO[0]}\n"
    os.utime(site.write(name.format(1), f"91{rest}9"), LONG_AGO)
    point(link := tmp_path / "current.csv", site.write(name.format(2), f"1{rest}2{rest}"))
    site.command += ["--fields", "port,src,dst,ts"]
    if follow:
        with site.following(link):
            site.await_rows([1, 2])
    else:
        site.ingest(link)
    site.await_rows([1, 2])


def test_dated_links_into_several_folders_stay_joined(site: Site, tmp_path: Path) -> None:
    (links := tmp_path / "links").mkdir()
    os.utime(first := site.log("flows-20260101.csv", [1, 2]), LONG_AGO)
    (second := tmp_path / "flows-20260102.csv").write_text(site.rows([3, 4]))
    for file in (first, second):
        (links / file.name).symlink_to(file)
    site.ingest(links)
    site.await_rows([1, 2, 3, 4])


def test_links_that_are_named_as_one_log_stay_joined(site: Site, tmp_path: Path) -> None:
    (links := tmp_path / "links").mkdir()
    os.utime(old := site.log("other.csv.1", [1, 2]), LONG_AGO)
    site.log("other.csv", [9])
    (links / "flows.csv.1").symlink_to(old)
    (links / "flows.csv").symlink_to(site.write("new.csv", site.rows([3, 4])))
    site.ingest(links)
    site.await_rows([1, 2, 3, 4])


@pytest.mark.parametrize("ending", [".bak", "_last"])
def test_a_log_with_no_rows_is_copied_under_an_unusual_name(
    site: Site, ending: str, capfd: pytest.CaptureFixture[str]
) -> None:
    log, other = site.log("flows.csv"), Site(site.cluster, site.folder)
    site.command += [str(other.log("other.csv", [1]))]
    with site.following(log, status=1):
        other.await_rows([1])
        with site.between_two_looks():
            site.append(log, site.rows([1, 2]))
            shutil.copy(log, f"{log}{ending}")
            site.log(log.name, [3])
        eventually("the new log", lambda: 3 in (site.held() or ()))
        site.append(log, site.rows([4]))
        eventually("a later pass", lambda: 4 in (site.held() or ()))
    assert f"{log}{ending} has come up beside it with rows that it lacks" in capfd.readouterr().err
    site.ingest(f"{log}{ending}")
    site.await_rows([1, 2, 3, 4])


def test_a_backup_beside_a_followed_log_is_not_sent(site: Site) -> None:
    log, old = site.log("flows.csv", [1]), site.log("flows.csv.1", [9])
    with site.following(log):
        site.await_rows([1])
        with site.between_two_looks():
            shutil.copy(old, f"{log}.bak")
            site.append(log, site.rows([2]))
        site.await_rows([1, 2])
        site.append(log, site.rows([3]))
        site.await_rows([1, 2, 3])
    site.await_rows([1, 2, 3])


def test_a_file_with_a_longer_name_is_not_sent_with_a_new_log(site: Site) -> None:
    log, other = site.log("flows-eth1"), Site(site.cluster, site.folder)
    site.command += [str(other.log("other.csv", [1]))]
    with site.following(log):
        other.await_rows([1])
        with site.between_two_looks():
            site.append(log, site.rows([1]))
            site.log("flows-eth10", [9])
        site.await_rows([1])
        site.append(log, site.rows([2]))
        site.await_rows([1, 2])


def test_the_hole_that_a_truncation_left_holds_a_new_log_back_only_for_moments(site: Site) -> None:
    with (log := site.folder / "flows.csv").open("w", buffering=1) as writer:
        writer.seek(1 << 16)
        writer.write(HEADER + site.rows([1, 2]))
        with site.following(log):
            site.await_rows([1, 2])


def test_a_short_array_that_grows_in_place_has_lost_nothing(site: Site) -> None:
    def array(*ports: int) -> str:
        return json.dumps(
            [{"src": site.host, "dst": "::2", "port": port, "ts": LONG_AGO[0]} for port in ports], indent=1
        )

    log = site.write("flows.json", array(1, 2))
    with site.following(log):
        site.await_rows([1, 2])
        with site.between_two_looks():
            log.write_text(array(1, 2, 3))
        site.await_rows([1, 2, 3])


@pytest.mark.parametrize("name", ["flows.csv.1", "flows.csv"])
def test_a_log_that_is_put_in_a_subfolder_passes_its_header_on(site: Site, name: str) -> None:
    log = site.log("flows.csv", [1, 2])
    (site.folder / "old").mkdir()
    with site.following(site.folder):
        site.await_rows([1, 2])
        with site.between_two_looks():
            log.rename(site.folder / "old" / name)
            log.write_text(site.rows([3, 4]))
        site.await_rows([1, 2, 3, 4])


def test_a_later_run_asks_for_the_header_that_went_into_a_subfolder(site: Site) -> None:
    (site.folder / "old").mkdir()
    site.log("old/flows.csv.1", [1, 2])
    log = site.write("flows.csv", site.rows([3, 4]))
    assert "--fields" in site.ingest(site.folder, status=1)
    site.ingest("--fields", HEADER.strip(), log)
    site.await_rows([1, 2, 3, 4])


def test_a_follower_sends_the_first_part_of_a_download_however_late_it_comes(site: Site) -> None:
    """After ten seconds the hole is taken for one that a truncation left."""
    rows = [
        json.dumps({"ts": LONG_AGO[0], "src": site.host, "dst": "::1", "port": port}).ljust(127) + "\n"
        for port in range(600)
    ]
    with (site.folder / "flows.json").open("wb", buffering=0) as file, site.following(site.folder):
        os.pwrite(file.fileno(), "".join(rows[512:]).encode(), 512 * 128)
        site.await_rows(range(512, 600))
        os.pwrite(file.fileno(), "".join(rows[:512]).encode(), 0)
        site.await_rows(range(600))


def test_a_socket_among_the_paths_stops_no_follower(site: Site) -> None:
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"/proc/self/fd/{(folder := os.open(site.folder, os.O_RDONLY))}/control")
        os.close(folder)
        site.command += [str(site.folder / "control")]
        with site.following(site.log("flows.csv", [1]), status=1):
            site.await_rows([1])


def test_a_follower_of_a_pipe_of_parts_goes_on_after_a_restore(start_cluster: StartCluster, tmp_path: Path) -> None:
    site, pipe = Site(start_cluster(1), tmp_path), tmp_path / "flows.pipe"
    (node,) = site.cluster.nodes
    os.mkfifo(pipe)
    with site.following(pipe), pipe.open("w", buffering=1) as writer:
        writer.write(HEADER + site.rows([1, 2, 3]))
        site.await_rows([1, 2, 3])
        kill([node], signal.SIGTERM)
        node.back_up()
        start([node])
        writer.write(HEADER + site.rows([4, 5, 6]))
        site.await_rows(range(1, 7))
        time.sleep(2)
        kill([node], signal.SIGTERM)
        node.restore()
        start([node])
        eventually("the resume", lambda: run("resume", "--url", node.url).returncode == 0)
        writer.write(HEADER + site.rows([7, 8, 9]))
        site.await_rows(range(1, 10))


def test_a_follower_of_a_named_pipe_waits_past_its_patience(start_cluster: StartCluster, tmp_path: Path) -> None:
    site, pipe = Site(start_cluster(1), tmp_path), tmp_path / "flows.pipe"
    site.command += ["--patience", "1"]
    os.mkfifo(pipe)
    with site.following(pipe), pipe.open("w", buffering=1) as writer:
        writer.write(HEADER + site.rows([1, 2, 3]))
        site.await_rows([1, 2, 3])
        kill(site.cluster.nodes)
        writer.write(site.rows([4]))
        with pytest.raises(subprocess.TimeoutExpired):
            site.follower.wait(6)
        start(site.cluster.nodes)
        site.await_rows([1, 2, 3, 4])


def test_a_named_pipe_is_not_followed_beside_files(site: Site) -> None:
    os.mkfifo(pipe := site.folder / "flows.pipe")
    done = run(*site.command, "--follow", pipe, site.log("flows.csv", [1]))
    assert done.returncode != 0
    assert "either files or one pipe" in done.stderr


def test_a_tensors_header_does_not_end_the_last_value_of_the_day_before(tmp_path: Path) -> None:
    for day, rows in enumerate(["1 1 1 1\n2 2 2 4", "3 1 1 1\n4 2 2 4"], start=1):
        (path := tmp_path / f"day-2026010{day}.tns").write_text(f"3\n9 9 9\n{rows}")
        os.utime(path, (day, day))
    printed = tidecp("ingest", "--dry-run", "--modes", 3, tmp_path)
    assert [line.split(",")[-1] for line in printed.split()[1:]] == ["1", "4", "1", "4"]


def test_followed_links_to_two_sensors_logs_are_both_live(site: Site, tmp_path: Path) -> None:
    """Both are named as rotated from fw.csv, but the truncation of one must still be told."""
    (links := tmp_path / "links").mkdir()
    point(links / "a.csv", log := site.log("fw-10.0.0.1.csv", [1, 2]))
    point(links / "b.csv", other := site.log("fw-10.0.0.2.csv", [3]))
    with site.following(links, status=1):
        site.await_rows([1, 2, 3])
        for port in (4, 5):
            site.append(other, site.rows([port]))
            site.await_rows(range(1, port + 1))
        with site.between_two_looks():
            site.append(log, site.rows([9]))
            site.log(log.name, [6])
        site.await_rows(range(1, 7))


@pytest.mark.parametrize("lost", [[], [3]], ids=["whole", "lossy"])
@pytest.mark.parametrize("rotator", ["shell", "logrotate"])
def test_a_write_comes_just_before_the_truncation(site: Site, rotator: str, lost: list[int]) -> None:
    log = site.log("flows.csv", [1])
    with site.following(log, status=len(lost)), log.open("ab", buffering=0) as writer:
        site.await_rows([1])
        with site.between_two_looks():
            writer.write(site.rows([2]).encode())
            if rotator == "shell":
                shutil.copy(log, site.folder / "flows.csv.1")
                writer.write(site.rows(lost).encode())
                log.write_text("")
            else:
                with log.open("r+b", buffering=0) as held:
                    (site.folder / "flows.csv.1").write_bytes(held.read())
                    writer.write(site.rows(lost).encode())
                    held.truncate(0)
                writer.write(site.rows([4]).encode())
        if rotator == "shell":
            site.await_rows([1, 2])
            writer.write(site.rows([4]).encode())
        site.await_rows([1, 2, 4])


@pytest.mark.parametrize(("rotator", "writes", "status"), [("shell", 1, 0), ("shell", 3, 1), ("logrotate", 3, 0)])
def test_writes_just_after_the_truncation_are_sent(site: Site, rotator: str, writes: int, status: int) -> None:
    """Of several, the first may as well have come before it, unless the rotator has closed the log in between."""
    log = site.log("flows.csv", [1])
    with site.following(log, status):
        site.await_rows([1])
        with site.between_two_looks(), log.open("ab", buffering=0) as writer:
            if rotator == "shell":
                shutil.copy(log, site.folder / "flows.csv.1")
                os.truncate(log, 0)
            else:
                with log.open("r+b", buffering=0) as held:
                    (site.folder / "flows.csv.1").write_bytes(held.read())
                    held.truncate(0)
            for port in range(2, 2 + writes):
                writer.write(site.rows([port]).encode())
        site.await_rows(range(1, 2 + writes))


@pytest.mark.parametrize("disguise", ["a reader", "a packer", "a header"])
def test_nothing_else_hides_a_write_before_the_truncation(site: Site, disguise: str) -> None:
    log = site.log("flows.csv", [1])
    with site.following(log, status=1), log.open("ab", buffering=0) as writer:
        site.await_rows([1])
        with site.between_two_looks():
            with log.open("r+b", buffering=0) as held:
                (site.folder / "flows.csv.1").write_bytes(held.read())
                writer.write(site.rows([2]).encode())
                if disguise == "a reader":
                    log.read_bytes()
                held.truncate(held.seek(0))
                if disguise == "a header":
                    held.write(HEADER.encode())
            if disguise == "a packer":
                subprocess.run(["gzip", site.folder / "flows.csv.1"], check=True)


def test_a_rotator_may_write_the_new_header(site: Site) -> None:
    log = site.log("flows.csv", [1])
    with site.following(log):
        site.await_rows([1])
        with site.between_two_looks():
            site.append(log, site.rows([2]))
            with log.open("r+b", buffering=0) as held:
                (site.folder / "flows.csv.1").write_bytes(held.read())
                held.truncate(held.seek(0))
                held.write(HEADER.encode())
        site.await_rows([1, 2])


def test_a_log_that_is_touched_just_after_its_truncation_is_in_doubt(site: Site) -> None:
    """Its events are those of a write and a truncation."""
    log = site.log("flows.csv", [1])
    with site.following(log, status=1):
        site.await_rows([1])
        with site.between_two_looks():
            site.append(log, site.rows([2]))
            shutil.copy(log, site.folder / "flows.csv.1")
            os.truncate(log, 0)
            subprocess.run(["touch", "-m", log], check=True)
        site.await_rows([1, 2])


def test_a_row_just_after_the_rotators_header_is_in_doubt(site: Site) -> None:
    """Its events are those of a truncation between two writes."""
    log = site.log("flows.csv", [1])
    with site.following(log, status=1), log.open("ab", buffering=0) as writer:
        site.await_rows([1])
        with site.between_two_looks():
            with log.open("r+b", buffering=0) as held:
                (site.folder / "flows.csv.1").write_bytes(held.read())
                held.truncate(held.seek(0))
                held.write(HEADER.encode())
            writer.write(site.rows([2]).encode())
        site.await_rows([1, 2])


@pytest.mark.parametrize("start", ["", HEADER], ids=["empty", "header"])
def test_a_log_is_filled_and_copied_to_an_unrelated_name(site: Site, tmp_path: Path, start: str) -> None:
    log = site.write("flows.csv", start)
    with site.following(site.folder, status=1):
        await_looks(site, range(2))
        with site.between_two_looks():
            site.append(log, HEADER.removeprefix(start) + site.rows([1, 2]))
            shutil.copy(log, tmp_path / "archive")
            log.write_text(start)


def test_unseen_writes_come_on_both_sides_of_the_truncation(site: Site) -> None:
    log = site.log("flows.csv", [1])
    with site.following(log, status=1):
        site.await_rows([1])
        with site.between_two_looks():
            shutil.copy(log, site.folder / "flows.csv.1")
            site.append(log, site.rows([2]))
            log.write_text("")
            site.append(log, site.rows([3]))
        site.await_rows([1, 3])
