"""A follower of a named pipe reads one writer after another, and tells truly what became of their rows."""

import gzip
import json
import os
import signal
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from support.sensor import HEADER, Site
from support.trial import TIDECP, StartCluster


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


def lines(site: Site, ports: Iterable[int], **members: object) -> str:
    """JSON Lines, so any part of them can be read as a log."""
    flow = {"src": site.host, "dst": "::1"} | members
    return "".join(json.dumps({"ts": 1767225600 + port} | flow | {"port": port}) + "\n" for port in ports)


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


@pytest.mark.parametrize(("half_line", "status"), [("", 0), ('{"ts": 17', 1)], ids=["whole lines", "half a line"])
def test_a_stopped_follower_sends_the_rows_that_wait(site: Site, pipe: Path, half_line: str, status: int) -> None:
    """The flow to port 3 is between like ports, so it and those below it wait for its opposite."""
    sources = ([1, 2], 40000), ([3], 999), ([4, 5], 40000)
    text = "".join(lines(site, ports, sport=sport, proto="udp") for ports, sport in sources)
    site.command.append("--one-way")
    with site.following(pipe, status), pipe.open("wb", buffering=0) as writer:
        writer.write((text + half_line).encode())
        site.await_rows([1, 2])
        site.follower.terminate()
        site.follower.wait(30)
    site.await_rows(range(1, 6))


def test_a_removed_pipe_is_read_to_its_end(site: Site, pipe: Path) -> None:
    with site.following(pipe):
        write(pipe, HEADER + site.rows([1, 2]))
        site.await_rows([1, 2])
        with site.between_two_looks():
            write(pipe, HEADER + site.rows([3, 4]))
            pipe.unlink()
            os.mkfifo(pipe)
        write(pipe, HEADER + site.rows([5, 6]))
        site.await_rows(range(1, 7))


def test_a_removed_pipe_waits_for_the_writer_that_has_it_open(site: Site, pipe: Path) -> None:
    with site.following(pipe):
        with pipe.open("w") as writer:
            pipe.unlink()
            os.mkfifo(pipe)
            write(pipe, HEADER + site.rows([1, 2]))
            site.await_rows([1, 2])
            writer.write(HEADER + site.rows([3, 4]))
        site.await_rows([1, 2, 3, 4])


def test_a_pipe_that_is_removed_while_it_is_read_is_no_failure(site: Site, pipe: Path) -> None:
    with site.following(pipe):
        with pipe.open("w", buffering=1) as writer:
            writer.write(HEADER + site.rows([1, 2]))
            site.await_rows([1, 2])
            os.utime(pipe, (0, 0))
            with pytest.raises(subprocess.TimeoutExpired):
                site.follower.wait(2)
            pipe.unlink()
            writer.write(site.rows([3]))
        site.await_rows([1, 2, 3])


def test_a_pipe_that_is_made_late_outlasts_the_patience(site: Site, pipe: Path) -> None:
    pipe.unlink()
    said = site.folder / "said"
    command = [str(TIDECP), *site.command, "--patience", "1", "-f", str(pipe)]
    with said.open("w") as stderr, subprocess.Popen(command, stderr=stderr) as follower:
        try:
            eventually("the first look", lambda: "waiting" in said.read_text())
            os.mkfifo(pipe)
            with pipe.open("w", buffering=1) as writer:
                writer.write(HEADER + site.rows([1, 2]))
                site.await_rows([1, 2])
                kill(site.cluster.nodes)
                writer.write(site.rows([3]))
                with pytest.raises(subprocess.TimeoutExpired):
                    follower.wait(4)
                start(site.cluster.nodes)
                writer.write(site.rows([4]))
            site.await_rows([1, 2, 3, 4])
        finally:
            follower.terminate()
    assert follower.returncode == 0


def test_a_refusal_under_a_writer_ends_the_follower(site: Site, pipe: Path) -> None:
    """What that writer has yet to write would pass for a new log."""
    for end in 21, 41:
        site.ingest(site.write("sent.json", lines(site, range(1, end))))
    with site.following(pipe, status=1), pipe.open("wb", buffering=0) as writer:
        writer.write(lines(site, [*range(1, 12), *range(13, 42)]).encode())
        site.follower.wait(30)
        with pytest.raises(BrokenPipeError):
            writer.write(lines(site, range(42, 50)).encode())
    site.await_rows(range(1, 41))


@contextmanager
def slow_batches(url: str) -> Iterator[str]:
    """The URL of a proxy that holds each batch back for a second."""
    host, port = url.removeprefix("http://").split(":")

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while piece := source.recv(65536):
                if piece.startswith(b"PUT "):
                    time.sleep(1)
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection((host, int(port))) as far:
                threading.Thread(target=pump, args=(self.request, far), daemon=True).start()
                pump(far, self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy) as proxy:
        proxy.daemon_threads = True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()


def test_a_stopped_follower_goes_on_while_batches_are_acknowledged(site: Site, pipe: Path) -> None:
    """With one job, the six logs go in turn."""
    with slow_batches(site.cluster.urls[0]) as url:
        site.command = ["ingest", "--url", url, "--jobs", "1"]
        with site.following(pipe):
            with pipe.open("w") as writer, site.between_two_looks():
                writer.write("".join(HEADER + site.rows([port]) for port in range(1, 7)))
                writer.close()
                site.follower.terminate()
            site.follower.wait(60)
    site.await_rows(range(1, 7))


def spools_of(follower: subprocess.Popen[bytes]) -> int:
    links = []
    for descriptor in Path(f"/proc/{follower.pid}/fd").iterdir():
        with suppress(OSError):
            links.append(str(descriptor.readlink()))
    return sum("tidecp-spool" in link for link in links)


def await_writers_end(site: Site, pipe: Path, write_to_it: Callable[[], object]) -> None:
    """The follower opens a pipe anew once it has seen a writer leave, and then has another descriptor of it."""

    def descriptors() -> set[str]:
        found = set()
        for descriptor in Path(f"/proc/{site.follower.pid}/fd").iterdir():
            with suppress(OSError):
                found |= {descriptor.name} if descriptor.readlink() == pipe else set()
        return found

    before = eventually("the follower to open the pipe", lambda: found if len(found := descriptors()) == 1 else None)
    write_to_it()
    eventually("the writer's end", lambda: not descriptors() & before)


def test_writers_that_come_in_an_outage_stay_apart(site: Site, pipe: Path) -> None:
    first, second = lines(site, range(1, 11)), lines(site, range(11, 21))
    kill(site.cluster.nodes)
    with site.following(pipe):
        for log in (first, second):
            await_writers_end(site, pipe, partial(write, pipe, log))
        start(site.cluster.nodes)
        site.await_rows(range(1, 21))
        write(pipe, second + lines(site, [21]))
        site.await_rows(range(1, 22))


def test_pipes_that_are_made_and_removed_in_an_outage_are_read(site: Site, pipe: Path) -> None:
    kill(site.cluster.nodes)
    with site.following(pipe):
        for job in range(3):
            descriptor = os.open(pipe, os.O_RDWR)
            os.write(descriptor, lines(site, range(10 * job, 10 * job + 10)).encode())
            eventually("the job's spool", lambda count=job + 1: spools_of(site.follower) == count)  # type: ignore[misc]
            os.close(descriptor)
            pipe.unlink()
            os.mkfifo(pipe)
        start(site.cluster.nodes)
        site.await_rows(range(30))


def test_a_large_damaged_log_holds_up_no_later_writer(site: Site, pipe: Path) -> None:
    packed = bytearray(gzip.compress((HEADER + site.rows(range(1000, 60000))).encode(), 0))
    packed[-6] ^= 1
    with site.following(pipe, status=1):
        await_writers_end(site, pipe, partial(write, pipe, bytes(2 * packed)))
        write(pipe, HEADER + site.rows([1, 2]))
        eventually("the later writer's rows", lambda: 2 in (site.held() or ()))


def test_a_lasting_pipe_knows_a_log_that_another_run_has_sent_since_it_began(site: Site) -> None:
    with subprocess.Popen([TIDECP, *site.command], stdin=subprocess.PIPE, text=True) as sender:
        print(lines(site, range(1, 11)), end="", file=sender.stdin, flush=True)
        site.await_rows(range(1, 11))
        site.ingest(other := site.write("other.json", lines(site, range(20, 40))))
        sender.communicate(other.read_text() + lines(site, [40]))
    assert sender.returncode == 0
    site.await_rows(range(1, 11), range(20, 41))
