"""`tidecp ingest` takes no unfinished line for a row, and gives the same entries however its input pauses."""

import gzip
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.sensor import Site
from support.trial import TIDECP, run

HEADER = "ts,src,dst,port\n"
ROW = "1767225600,10.0.0.1,10.0.0.2,"
NOBODY = 65534


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


def ports_in(csv: str) -> list[int]:
    return [int(line.split(",")[2]) for line in csv.splitlines()[1:]]


def dry_run(path: Path, status: int = 0) -> tuple[list[int], str]:
    done = run("ingest", "--dry-run", path)
    assert done.returncode == status, done.stderr
    return ports_in(done.stdout), done.stderr


@pytest.mark.parametrize(
    ("text", "ports"),
    [
        (f"{HEADER}{ROW}443", [443]),
        (f"{HEADER}{ROW}443\n{ROW}22", [443, 22]),
        (f"{HEADER}{ROW}80\n{ROW}8080\n{ROW}80", [80, 8080, 80]),
        (f"ts,src,dst,port,bytes\n{ROW}80,1500\n{ROW}80,15", [80, 80]),
        (HEADER + "\n".join(f"{ROW}{port}" for port in range(1, 45)), list(range(1, 45))),
        (json.dumps({"ts": 1767225600, "src": "::1", "dst": "::2", "port": 44}), [44]),
    ],
    ids=["one row", "another port", "a port that was whole before", "an unused column", "any ports", "JSON"],
)
def test_a_finished_file_needs_no_last_line_end(tmp_path: Path, text: str, ports: list[int]) -> None:
    (tmp_path / "a").write_text(text)
    assert dry_run(tmp_path / "a")[0] == ports


@pytest.mark.parametrize(
    "text",
    [
        f"{HEADER}{ROW}9200\n{ROW}92",
        f"{HEADER}{ROW}80\n{ROW}4",
        f"ts,src,dst,port,count\n{ROW}80,1500\n{ROW}80,15",
        f"ts,src,dst,port,count\n{ROW}80,1500\n{ROW}80,",
        f"ts,src,dst,port,proto\n{ROW}80,tcp\n{ROW}8,icm",
        "#fields\tts\tid.orig_h\tid.resp_h\tid.resp_p\n" + f"{ROW}80\n{ROW}61".replace(",", "\t"),
    ],
    ids=["a port above", "a usual port", "a count", "an empty count", "a protocol", "Zeek"],
)
def test_the_last_line_of_a_cut_copy_is_left(tmp_path: Path, text: str) -> None:
    (tmp_path / "a").write_text(text)
    ports, said = dry_run(tmp_path / "a")
    assert len(ports) == 1
    assert "1 left for a later run" in said


def test_a_cut_gzip_gives_only_its_whole_lines(tmp_path: Path) -> None:
    packer = zlib.compressobj(wbits=31)
    (tmp_path / "a.gz").write_bytes(
        packer.compress(f"{HEADER}{ROW}80\n{ROW}61".encode()) + packer.flush(zlib.Z_SYNC_FLUSH)
    )
    assert dry_run(tmp_path / "a.gz", status=1)[0] == [80]


def test_a_damaged_gzip_gives_nothing(tmp_path: Path) -> None:
    packed = gzip.compress((HEADER + f"{ROW}443\n" * 200_000).encode(), compresslevel=0)
    (tmp_path / "a.gz").write_bytes(packed.replace(b",443", b",442", 1))
    assert dry_run(tmp_path / "a.gz", status=1)[0] == []


def test_a_file_is_read_up_to_the_size_that_it_had(tmp_path: Path) -> None:
    """The dry run waits for its output to be taken, and the file grows meanwhile."""
    log = tmp_path / "a.csv"
    with log.open("w") as writer:
        print(HEADER + f"{ROW}443\n" * 300_000 + ROW[:1], end="", file=writer, flush=True)
        with subprocess.Popen([TIDECP, "ingest", "--dry-run", log], stdout=subprocess.PIPE, text=True) as reader:
            assert reader.stdout is not None
            first = "".join(reader.stdout.readline() for _ in range(10))
            print(f"{ROW[1:]}80\n{ROW}80", file=writer, flush=True)
            ports = ports_in(first + reader.stdout.read())
    assert (len(ports), set(ports)) == (300_000, {443})


@pytest.mark.skipif(os.geteuid() != 0, reason="it takes root to be two users")
def test_another_users_quiet_log_may_still_be_open() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        log = folder / "a.csv"
        log.write_text(f"{HEADER}{ROW}80\n{ROW}61")
        log.chmod(0o644)
        command = [shutil.copy(TIDECP, name), "ingest", "--dry-run", str(log)]
        for quiet_seconds, ports in ((70, [80]), (2 * 86400, [80, 61])):
            os.utime(log, (time.time() - quiet_seconds,) * 2)
            assert ports_in(subprocess.check_output(command, user=NOBODY, group=NOBODY, text=True)) == ports


def test_a_row_of_another_kind_that_was_sent_cut_does_not_block_its_log(site: Site) -> None:
    def flows(*rows: str) -> str:
        return "".join(f"\n1767225600,{site.host},198.51.100.7,{row}" for row in rows)

    start = "ts,src,dst,port,proto" + flows("1,tcp", "2,tcp", "3,tcp", "4,es")
    site.ingest(site.write("a.csv", start))
    assert "was sent before it was whole" in site.ingest(site.write("a.csv", start + "p\n"))
    site.ingest(site.write("a.csv", start + "p" + flows("5,tcp") + "\n"))
    site.await_rows(range(1, 6))


@pytest.mark.parametrize(("port", "stored"), [(443, 443), (613, 61)], ids=["seen to be cut", "not seen"])
def test_a_cut_first_line_does_not_hide_its_log_in_a_join(site: Site, port: int, stored: int) -> None:
    def flows(*ports: int) -> str:
        return "".join(f"1767225600,{site.host},198.51.100.7,{port}\n" for port in ports)

    site.ingest(site.write("b.csv", HEADER + flows(port)[:-2]))
    site.ingest(site.write("b.csv", HEADER + flows(port, 3, 4)))
    joined = site.write("all.csv", HEADER + flows(1, 2, port, 3, 4))
    assert "from line 4 to line 6 it equals a short log" in site.ingest(joined, status=1)
    site.await_rows([1, 2, 3, 4, stored])


def test_a_last_line_that_was_sent_may_be_left_by_a_later_run(site: Site) -> None:
    log = site.write("a.csv", "src,dst,port,ts,count\n" + site.rows(range(1, 9)).strip())
    site.ingest(log)
    with log.open("a"):
        assert "still being written" in site.ingest(log)
    site.await_rows(range(1, 9))


def one_way(site: Site) -> tuple[str, str]:
    """The first part ends with a reply, and the second has its request."""
    start = f"ts,sa,da,sp,dp,pr\n1767225600,{site.host},198.51.100.7,40000,53,udp\n"
    reply = f"1767225602,198.51.100.7,{site.host},8080,2000,udp\n"
    return start + reply, f"1767225601,{site.host},198.51.100.7,2000,8080,udp\n"


def test_a_flow_waits_for_its_opposite_while_its_log_is_open(site: Site) -> None:
    first, second = one_way(site)
    with (site.folder / "a.csv").open("w", buffering=1) as writer:
        writer.write(first)
        site.ingest(site.folder)
        writer.write(second)
    site.ingest(site.folder)
    site.await_rows([53, 8080])


def test_a_flow_waits_for_its_opposite_while_a_pipe_pauses(site: Site) -> None:
    first, second = one_way(site)
    with subprocess.Popen([TIDECP, *site.command], stdin=subprocess.PIPE, text=True) as sender:
        print(first, end="", file=sender.stdin, flush=True)
        site.await_rows([53])
        sender.communicate(second)
    site.await_rows([53, 8080])


def test_a_stopped_follower_does_not_call_waiting_flows_replies(site: Site) -> None:
    command: list[str | Path] = [TIDECP, *site.command, "--follow", site.write("a.csv", one_way(site)[0])]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            site.await_rows([53])
        finally:
            follower.terminate()
        assert "1 sent, 1 left for a later run" in follower.communicate()[0]


def test_a_flow_in_a_pipe_is_sent_while_other_events_follow(site: Site) -> None:
    event = {"timestamp": "2026-01-01T00:00:00Z", "src_ip": site.host, "dest_ip": "198.51.100.7", "dest_port": 53}
    flow, other = (json.dumps(event | {"flow_id": 1, "event_type": kind}) for kind in ("flow", "dns"))
    script = f"import time\nprint({flow!r})\nwhile True: print({other!r}, flush=True); time.sleep(0.002)"
    with (
        subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as sensor,
        subprocess.Popen([TIDECP, *site.command], stdin=sensor.stdout),
    ):
        try:
            eventually("the flow", site.held)
        finally:
            sensor.kill()


def test_a_dry_run_notices_that_its_output_is_lost(tmp_path: Path) -> None:
    small, large = tmp_path / "small.csv", tmp_path / "large.csv"
    small.write_text(f"{HEADER}{ROW}443\n")
    large.write_text(HEADER + f"{ROW}443\n" * 50_000)
    with Path("/dev/full").open("w") as full:
        assert subprocess.run([TIDECP, "ingest", "--dry-run", small], stdout=full, check=False).returncode == 1
    with subprocess.Popen([TIDECP, "ingest", "--dry-run", large], stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        process.stdout.close()
    assert process.returncode == -signal.SIGPIPE


def test_sending_goes_on_when_messages_cannot_be_written(site: Site) -> None:
    log = site.log("a.csv", [1])
    site.append(log, "broken\n" + site.rows([2]))
    with Path("/dev/full").open("w") as full:
        subprocess.run([TIDECP, *site.command, "--progress", log], stdout=full, stderr=full, check=True)
    site.await_rows([1, 2])


def test_a_pipe_needs_no_room_for_a_temporary_file(site: Site) -> None:
    script = 'trap "" XFSZ; ulimit -f 1; exec "$@"'
    text = "src,dst,port,ts,count\n" + site.rows(range(1, 200))
    command: list[str | Path] = ["sh", "-c", script, "sh", TIDECP, *site.command]
    subprocess.run(command, input=text, capture_output=True, text=True, check=True)
    site.await_rows(range(1, 200))
