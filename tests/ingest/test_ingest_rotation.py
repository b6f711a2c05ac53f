"""`tidecp ingest` loses no row to a rotation, whatever the cluster does meanwhile."""

import gzip
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from support.sensor import HEADER, Site, tiny_copies
from support.trial import TIDECP, StartCluster, run

LOGROTATE = shutil.which("logrotate") or "/usr/sbin/logrotate"

# The watcher looks once a second, and nothing outside shows that it has.
ONE_LOOK_SECONDS = 1.5


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


@contextmanager
def paused(cluster: Cluster) -> Iterator[None]:
    for node in cluster.nodes:
        node.signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for node in cluster.nodes:
            node.signal(signal.SIGCONT)


class Writer:
    """Writes a log through a buffer, and has logrotate rotate it. The port comes last, so a cut line is still a row."""

    def __init__(self, site: Site, draw: random.Random, as_json: bool = False) -> None:
        self.site, self.draw, self.as_json = site, draw, as_json
        self.path = site.folder / "logs" / "flows.log"
        self.path.parent.mkdir()
        self.rows: Counter[tuple[str, int]] = Counter()
        self.header = "" if as_json else "ts,src,dst,port\n"
        self.open()

    def open(self) -> None:
        self.file, self.buffer = self.path.open("ab", buffering=0), self.header

    def flush(self, size: int) -> None:
        self.file.write(self.buffer[:size].encode())
        self.buffer = self.buffer[size:]

    def close(self) -> None:
        self.flush(len(self.buffer))
        self.file.close()

    def grow(self) -> None:
        for _ in range(self.draw.randint(1, 25)):
            number = len(self.rows)
            dst, port = f"198.51.{number // 250}.{number % 250}", self.draw.choice([53, 443, 3389])
            row = {"ts": 1767225600 + number, "src": self.site.host, "dst": dst, "port": port}
            self.buffer += (json.dumps(row) if self.as_json else ",".join(map(str, row.values()))) + "\n"
            self.rows[dst, port] += 1
        self.flush(len(self.buffer) - self.draw.choice([0, 1, 2, 2, self.draw.randint(3, 35), 35]))

    def rotate(self, directives: str) -> None:
        config = self.site.write(
            "logrotate.conf", f"{self.path} {{\nrotate 99\n{directives.replace(', ', chr(10))}\n}}\n"
        )
        config.chmod(0o644)
        time.sleep(0.02)  # A file's time has steps, and real rotations are further apart.
        subprocess.run([LOGROTATE, "--force", "--state", self.site.folder / "state", config], check=True)
        if "copytruncate" not in directives:
            self.close()
            self.open()

    def stored(self) -> Counter[tuple[str, int]] | None:
        """Nothing until a version covers every acknowledged batch. A row of another hour has port -1."""
        cells = self.site.cells()
        if cells is None:
            return None
        stored: Counter[tuple[str, int]] = Counter()
        for cell in cells:
            stored[cell["dst"], int(cell["port"]) if int(cell["hour"]) == 1767225600 else -1] += cell["count"]
        return stored

    def await_rows(self, lacking: int = 0) -> None:
        def enough() -> Counter[tuple[str, int]] | None:
            stored = self.stored()
            return stored if stored and stored.total() >= len(self.rows) - lacking else None

        assert not eventually("the rows", enough) - self.rows


@pytest.mark.parametrize(
    ("directives", "as_json", "by_folder"),
    [
        ("copytruncate", False, False),
        ("copytruncate, compress", True, False),
        ("copytruncate, compress, delaycompress", False, True),
        ("create, compress, delaycompress", False, False),
    ],
)
def test_logrotate_and_a_buffered_writer(site: Site, directives: str, as_json: bool, by_folder: bool) -> None:
    writer = Writer(site, random.Random(1), as_json)
    writer.grow()
    with site.following(writer.path.parent if by_folder else writer.path):
        writer.await_rows(lacking=1)
        for rotations in (1, 3):
            for _ in range(rotations):
                writer.rotate(directives)
                writer.grow()
            writer.await_rows(lacking=1)
        writer.close()
        writer.await_rows()
    assert " 0 sent" in run(*site.command, writer.path.parent).stdout


@pytest.mark.parametrize("directives", ["copytruncate", "create"])
def test_logs_are_begun_and_rotated_while_the_cluster_is_away(site: Site, directives: str) -> None:
    writer = Writer(site, random.Random(2))
    writer.grow()
    with site.following(writer.path):
        writer.await_rows(lacking=1)
        with paused(site.cluster):
            for _ in range(2):
                writer.grow()
                time.sleep(ONE_LOOK_SECONDS)
                writer.rotate(directives)
            writer.close()
        writer.await_rows()


def test_a_log_is_filled_and_truncated_between_two_looks(site: Site) -> None:
    log = site.log("flows.csv", [1])
    with site.following(log):
        site.await_rows([1])
        for ports in ([2], [3]):
            with site.between_two_looks():
                shutil.copy(log, site.folder / f"flows.csv.{ports[0]}0")
                log.write_text(HEADER + site.rows(ports))
                shutil.copy(log, site.folder / f"flows.csv.{ports[0]}1")
                log.write_text(HEADER)
            site.await_rows(range(1, ports[0] + 1))


def test_halves_of_different_lines_are_not_joined(site: Site) -> None:
    """Rows come between the copy and the truncation, and so are in neither file."""
    start = f"1767225600,{site.host},198.51.100.7,"
    log = site.write("flows.csv", f"ts,src,dst,port\n{start}1\n{start}44")
    with site.following(log, status=1), log.open("ab", buffering=0) as writer:
        site.await_rows([1])
        shutil.copy(log, site.folder / "flows.csv.1")
        writer.write(f"3\n{start}8".encode())
        site.await_rows([1, 443])
        writer.truncate(0)
        writer.write(f"0\n{start}2\n".encode())
        site.await_rows([1, 443, 2])
    site.await_rows([1, 443, 2])


@pytest.mark.parametrize(
    ("first", "was_sent", "status", "cause"),
    [
        ("ts", True, 0, "lost digits"),
        ("ts", False, 0, "lost digits"),
        ("src", True, 1, "line 1 is not sent"),
        ("note", True, 1, "line 1 is not sent"),
    ],
)
def test_the_end_of_a_split_line_is_no_row_once_its_start_has_expired(
    site: Site, first: str, was_sent: bool, status: int, cause: str
) -> None:
    fields = {"ts": "1767225600", "src": site.host, "note": "eth0", "dst": "::1"}
    names = sorted(fields, key=lambda name: name != first)
    lines = [",".join([*map(fields.__getitem__, names), f"{port}\n"]) for port in range(1, 21)]
    old = site.write("flows.csv.1", "".join(lines[:10]) + lines[10][0])
    site.write("flows.csv", "".join(lines[10:])[1:])
    flags = ["--sensor", site.host, "--fields", ",".join([*names, "port"])]
    if was_sent:
        site.ingest(*flags, site.folder)
    old.unlink()
    site.append(site.folder / "flows.csv", lines[0].replace(",1\n", ",21\n"))
    assert cause in site.ingest(*flags, site.folder, status=status)
    site.await_rows(range(1 if was_sent else 12, 22))
    url, get = f"{site.cluster.urls[0]}/v1/cursors", site.cluster.transport.get
    assert len(get(f"{url}?prefix={site.host}:&from=1").json()["cursors"]) == 1 + was_sent


def test_files_with_dates_in_their_names_are_not_taken_for_halves(site: Site) -> None:
    for day in (1, 2):
        row = json.dumps({"ts": 1767225600, "src": site.host, "dst": "::1", "port": day})
        site.write(f"conn.2026-01-0{day}.log", f"\ufeff{row}")
        site.write(f"conn-summary.2026-01-0{day}.log", f">== Total === day {day}\nmore words")
        site.write(f"flows-2026010{day}.csv", f"Flows of day {day}\n{HEADER}{site.rows([10 + day])}".strip())
    site.ingest(site.folder)
    site.await_rows([1, 2, 11, 12])


@pytest.mark.parametrize("follows", [False, True], ids=["a plain run", "a follower"])
@pytest.mark.parametrize("is_replaced", [False, True], ids=["renamed", "renamed and replaced"])
def test_a_file_is_renamed_while_it_waits_for_its_turn(site: Site, follows: bool, is_replaced: bool) -> None:
    """The dry run of the first file waits for its output to be taken."""
    site.log("a.csv", itertools.repeat(1, 20_000))
    waiting = site.log("b.csv", [2])
    command: list[str | Path] = [TIDECP, "ingest", "--dry-run", *["--follow"] * follows, site.folder]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as sender:
        assert sender.stdout is not None
        sender.stdout.readline()
        waiting.rename(site.folder / "b.csv.1")
        if is_replaced:
            site.log("b.csv", [3])
        try:
            ports = (line.split(",")[2] for line in sender.stdout)
            assert next((port for port in ports if port != "1"), None) == "2"
        finally:
            sender.kill()


def test_a_follower_waits_for_a_cluster_at_its_start_and_ends_at_a_signal(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    site = Site(start_cluster(1), tmp_path)
    kill(site.cluster.nodes)
    log = site.log("followed.csv", [1])
    with ExitStack() as stack:

        def begin(*words: str | Path) -> subprocess.Popen[str]:
            process = stack.enter_context(
                subprocess.Popen([TIDECP, *site.command, *words], stderr=subprocess.PIPE, text=True)
            )
            stack.callback(process.kill)
            return process

        follower, plain = begin("--follow", log), begin(site.log("once.csv", [2]))
        for process in (follower, plain):
            assert process.stderr is not None
            assert process.stderr.readline().startswith("waiting: ")
        start(site.cluster.nodes)
        site.await_rows([1, 2])
        assert plain.wait() == 0

        kill(site.cluster.nodes)
        site.append(log, site.rows([3]))
        log.rename(tmp_path / "followed.csv.1")
        follower.terminate()
        assert "followed.csv.1: error: not all of it" in follower.communicate(timeout=60)[1]
        assert follower.returncode == 1


@pytest.mark.parametrize("is_sending", [False, True], ids=["idle", "sending"])
def test_a_backup_is_restored_under_a_follower(start_cluster: StartCluster, tmp_path: Path, is_sending: bool) -> None:
    site = Site(start_cluster(1), tmp_path)
    (node,), log = site.cluster.nodes, site.log("flows.csv", [1, 2, 3])
    with site.following(log):
        site.await_rows([1, 2, 3])
        kill([node], signal.SIGTERM)
        node.back_up()
        start([node])
        site.append(log, site.rows([4, 5]))
        site.await_rows(range(1, 6))
        kill([node], signal.SIGTERM)
        if is_sending:
            site.append(log, site.rows([6]))
            time.sleep(ONE_LOOK_SECONDS)
        node.restore()
        start([node])
        eventually("the resume", lambda: run("resume", "--url", node.url).returncode == 0)
        if not is_sending:
            site.append(log, site.rows([6]))
        site.await_rows(range(1, 7))


@pytest.mark.parametrize("header", ["", HEADER], ids=["one-part", "parts"])
@pytest.mark.parametrize("sender", ["follower", "earlier-run"])
def test_a_follower_sends_every_part_that_a_restore_lost(
    start_cluster: StartCluster, tmp_path: Path, header: str, sender: str
) -> None:
    site = Site(start_cluster(1), tmp_path)
    (node,), log = site.cluster.nodes, site.log("flows.csv", [1, 2, 3])
    site.ingest(log)
    kill([node], signal.SIGTERM)
    node.back_up()
    start([node])
    site.append(log, header + site.rows([4, 5]))
    if sender == "earlier-run":
        site.ingest(log)
    with site.following(log):
        site.await_rows(range(1, 6))
        time.sleep(ONE_LOOK_SECONDS)
        kill([node], signal.SIGTERM)
        node.restore()
        start([node])
        eventually("the resume", lambda: run("resume", "--url", node.url).returncode == 0)
        site.append(log, header + site.rows([6, 7]))
        site.await_rows(range(1, 8))


def json_rows(site: Site, *ports: Iterable[int]) -> list[str]:
    flow = {"ts": 1767225600, "src": site.host, "dst": "::1"}
    return [json.dumps(flow | {"port": port}) for port in itertools.chain(*ports)]


@pytest.mark.parametrize("end", ["\n]\n", "]"], ids=["line", "bracket"])
def test_two_states_of_an_array_that_grew_from_one_row_go_in_turn(site: Site, end: str) -> None:
    for size in (1, 2, 50):
        site.write(f"state-{size}.json", "[\n" + ",\n".join(json_rows(site, range(1, size + 1))) + end)
    assert tiny_copies(site.ingest("--strict", site.folder, status=1)) == ["state-1.json", "state-2.json"]
    site.await_rows(range(1, 51))


def test_a_copy_that_ends_with_its_first_row_counts_once(site: Site) -> None:
    os.utime(site.write("copy.csv", HEADER + site.rows([1]).rstrip()), (1767225600, 1767225600))
    site.log("flows.csv", range(1, 9))
    assert tiny_copies(site.ingest("--strict", site.folder, status=1)) == ["copy.csv"]
    site.await_rows(range(1, 9))


@pytest.mark.parametrize("is_late", [False, True], ids=["at-once", "flushed-late"])
def test_a_follower_sends_the_end_of_a_log_that_has_the_next_ones_first_flows(site: Site, is_late: bool) -> None:
    def lines(*ports: Iterable[int]) -> str:
        return "".join(f"{row}\n" for row in json_rows(site, *ports))

    old, tail, new = range(1, 201), [500, 501, *range(201, 211)], range(500, 700)
    log, rotated = site.write("flows.json", lines(old)), site.folder / "flows.json.1"
    with site.following(log):
        site.await_rows(old)
        with site.between_two_looks():
            site.append(log, "" if is_late else lines(tail))
            log.rename(rotated)
            log.write_text(lines(new))
        eventually("the new log", lambda: (site.held() or Counter())[new[-1]])
        site.append(rotated, lines(tail) if is_late else "")
    site.await_rows(old, tail, new)


def test_a_stopped_follower_fails_for_a_file_with_only_broken_rows(
    site: Site, capfd: pytest.CaptureFixture[str]
) -> None:
    site.write("headless.csv", site.rows([1, 2, 3]))
    log = site.log("sound.csv", [4])
    with site.following(site.folder, status=1):
        site.await_rows([4])
        site.append(log, site.rows([5]))  # A second pass shows that the first has ended.
        site.await_rows([4, 5])
    assert "headless.csv: error: " in capfd.readouterr().err


@pytest.mark.parametrize("seed", range(4))
def test_random_histories_store_the_rows_that_were_written(site: Site, seed: int) -> None:
    """No run stores a false row, or one twice. The last has all the files at hand, and must leave none out."""
    draw = random.Random(seed)
    writer = Writer(site, draw, as_json=seed % 4 == 3)
    folder, whole_logs = writer.path.parent, list[str]()
    is_whole = True  # The live log has not been truncated.
    with ExitStack() as outage, ExitStack() as senders:
        for step in range(30):
            writer.grow()
            action = draw.choice(["rename", "truncate", "join", "copy", "run", "follow", "kill", "outage", "return"])
            if action == "rename":
                whole_logs += [writer.path.read_text() + writer.buffer] * is_whole
                writer.rotate("create, compress, delaycompress")
                is_whole = True
            elif action == "truncate":
                writer.rotate("copytruncate, compress, delaycompress")
                is_whole = False
            elif action == "join" and len(whole_logs) > 1:
                first, second = draw.sample(whole_logs, 2)
                (folder / ".join").write_text(first + second.removeprefix(draw.choice([writer.header, ""])))
                (folder / ".join").rename(folder / f"join{step}")
            elif action in ("copy", "run"):
                outage.close()
                run(*site.command, shutil.copy(writer.path, site.folder / "copy") if action == "copy" else folder)
            elif action == "follow":
                path = draw.choice([folder, writer.path])
                senders.callback(
                    senders.enter_context(subprocess.Popen([TIDECP, *site.command, "--follow", path])).kill
                )
            elif action == "kill":
                senders.close()
            elif action == "outage":
                outage.enter_context(paused(site.cluster))
            elif action == "return":
                outage.close()
            time.sleep(draw.uniform(0, 0.2))
    writer.close()
    last = run(*site.command, folder)
    assert eventually("a version", writer.stored) == writer.rows, last.stderr
    assert last.returncode == 0, last.stderr


@pytest.mark.parametrize("archive", ["flows.csv.1.gz", "flows.csv-20260101.gz"])
def test_a_log_that_goes_by_name_is_packed_and_deleted_under_a_follower(site: Site, archive: str) -> None:
    site.command.append("--by-name")
    log = site.log("flows.csv", range(1, 21))
    with site.following(site.folder):
        site.await_rows(range(1, 21))
        with site.between_two_looks():
            site.append(log, site.rows([21]))
            (site.folder / archive).write_bytes(gzip.compress(log.read_bytes()))
            log.unlink()
            site.log("flows.csv", range(22, 30))
        site.await_rows(range(1, 30))
    assert site.ingest(site.folder) == ""
    site.await_rows(range(1, 30))
