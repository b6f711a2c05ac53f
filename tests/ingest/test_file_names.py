"""What a firewall's log gives does not depend on its name, or on where its lines end."""

import os
import random
import subprocess
from collections import Counter
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually
from support.sensor import Site
from support.trial import StartCluster, run
from support.upgrade import PREVIOUS

FORMS = {
    "asa": "{time} fw %ASA-6-302013: Built outbound TCP connection {port} for outside:198.51.100.7/{port}"
    " (198.51.100.7/{port}) to inside:{host}/40000 ({host}/40000)",
    "pfsense": "{time} fw filterlog[9]: 5,,,1000000103,igb0,match,block,in,4,0x0,,64,{port},0,DF,6,tcp,60,{host},"
    "198.51.100.7,40000,{port},0,S,{epoch},,64240,,mss;sackOK;TS;nop;wscale",
    "pfsense with no host": "{time} filterlog[9]: 5,,,1000000103,igb0,match,block,in,4,0x0,,64,1,0,DF,17,udp,60,{host},"
    "198.51.100.7,40000,{port},40",
    "ufw": "{time} fw kernel: [UFW BLOCK] IN=eth0 OUT= SRC={host} DST=198.51.100.7 PROTO=TCP SPT=40000 DPT={port}"
    " WINDOW=1024 RES=0x00 SYN URGP=0",
    "cef": "CEF:0|Maker|Wall|1|100|deny|3|rt={epoch}000 src={host}"
    " dst=198.51.100.7 spt=40000 dpt={port} proto=TCP act=deny",
}


def lines(form: str, ports: range, host: str = "192.0.2.1", time: str = "2026-01-01T00:{:02}:{:02}Z") -> list[str]:
    return [
        FORMS[form].format(time=time.format(*divmod(it, 60)), epoch=1767225600 + it, host=host, port=it) for it in ports
    ]


def write(folder: Path, texts: dict[str, str]) -> None:
    for number, (name, text) in enumerate(texts.items()):
        (folder / name).write_text(text)
        os.utime(folder / name, (1767229200 + number,) * 2)


def rows_of(folder: Path, *flags: object) -> list[list[str]]:
    done = run("ingest", "--dry-run", "--strict", *flags, folder)
    assert done.returncode == 0, done.stderr
    return [it.split(",") for it in done.stdout.splitlines()[1:]]


def ports_of(folder: Path) -> Counter[int]:
    return Counter(int(it[2]) for it in rows_of(folder))


@pytest.mark.parametrize("form", FORMS)
def test_a_rotation_at_any_byte_and_a_missing_last_line_ending_lose_no_row(tmp_path: Path, form: str) -> None:
    chance = random.Random(form)
    for _ in range(40):
        rows = lines(form, range(1, 31))
        first, second = "\n".join(rows[:10]), "\n".join(rows[10:]) + "\n"
        cut = chance.randrange(len(second) // 3, 2 * len(second) // 3)
        write(tmp_path, {"fw-20260101.log": first, "fw-20260102.log": second[:cut], "fw-20260103.log": second[cut:]})
        assert ports_of(tmp_path) == Counter(range(1, 31)), cut


@pytest.mark.parametrize("form", FORMS)
def test_copies_of_a_growing_log_may_end_at_any_byte(cluster: Cluster, tmp_path: Path, form: str) -> None:
    site, chance = Site(cluster, tmp_path), random.Random(form)
    tails = [""] if "pfsense" in form else ["", " app=web", " msg=some words in a row"]
    rows = [f"{it}{chance.choice(tails)}\n" for it in lines(form, range(1, 61), site.host)]
    for whole in 1, 2, 3, *range(5, 60, 3):
        cut = chance.randrange(len(rows[whole]) // 2, len(rows[whole]))
        site.ingest(site.write("fw.log", "".join(rows[:whole]) + rows[whole][:cut]))
    site.ingest(site.write("fw.log", "".join(rows)))
    site.await_rows(range(1, 61))


def test_a_copy_may_end_in_the_first_line(cluster: Cluster, tmp_path: Path) -> None:
    site = Site(cluster, tmp_path)
    text = "\n".join([*lines("ufw", range(1, 21), site.host), ""])
    for copy in text.partition(" URGP")[0], text:
        site.ingest(site.write("fw.log", copy))
    assert eventually("the rows", site.held) == Counter(range(1, 21))


def test_a_header_is_carried_on_without_its_byte_order_mark(tmp_path: Path) -> None:
    first, second = (f"192.0.2.1,192.0.2.2,{it},1767225600\n" for it in (1, 2))
    write(tmp_path, {"flows.csv.1": f"\ufeffsrc,dst,port,ts\n{first}", "flows.csv": second})
    assert ports_of(tmp_path) == {1: 1, 2: 1}


def test_logs_that_are_named_by_address_are_of_different_devices(tmp_path: Path) -> None:
    texts = {
        f"192.168.10.{number}.log": "".join(f"{it}\n" for it in lines("asa", range(1, 9), f"10.0.0.{number}", time))
        for number, time in enumerate(["Dec 30 00:{:02}:{:02}", "Jan 30 00:{:02}:{:02}", "Jul 30 00:{:02}:{:02}"], 1)
    }
    write(tmp_path, texts)
    together = rows_of(tmp_path, "--year", 2025)
    assert sorted(together) == sorted(row for it in texts for row in rows_of(tmp_path / it, "--year", 2025))


@pytest.mark.parametrize("name", ["syslog.log", "stdout.log.1", "ssh.log"])
def test_a_fault_is_named_although_zeek_has_a_log_of_that_name(tmp_path: Path, name: str) -> None:
    undated = lines("ufw", range(1, 9), time="Oct  9 00:{:02}:{:02}")
    write(tmp_path, {"fw.log": "\n".join([*lines("asa", range(1, 9)), ""]), name: "\n".join([*undated, ""])})
    done = run("ingest", "--dry-run", tmp_path)
    assert (done.returncode, name in done.stderr, "--year" in done.stderr) == (1, True, True)


def test_a_table_is_read_although_its_name_is_like_that_of_long_connections(tmp_path: Path) -> None:
    write(tmp_path, {"open_conns.csv": "src,dst,port,ts\n192.0.2.1,192.0.2.2,80,1767225600\n"})
    assert ports_of(tmp_path) == {80: 1}


def test_a_syslog_is_read_although_its_name_is_that_of_long_connections(tmp_path: Path) -> None:
    write(tmp_path, {"open_conn.log": "".join(f"{it}\n" for it in lines("ufw", range(1, 4)))})
    assert ports_of(tmp_path) == {1: 1, 2: 1, 3: 1}


def test_connections_outlast_a_rotation_of_a_log_with_such_a_name(tmp_path: Path) -> None:
    """A packet log shows each connection in both files."""
    found = []
    for log in "fw.log", "syslog.log":
        (folder := tmp_path / log).mkdir()
        first, second = ("\n".join([*lines("ufw", range(1, 21), time=f"2026-01-01T00:00:0{it}Z"), ""]) for it in (1, 2))
        write(folder, {f"{log}.1": first, log: second.replace("SYN", "ACK")})
        found.append(sorted(rows_of(folder)))
    assert found[0] == found[1]


@pytest.mark.previous
@pytest.mark.skipif("TIDECP_PREVIOUS" not in os.environ, reason="only the real 0.8.0 joins such lines")
def test_no_row_comes_twice_after_the_last_release_joined_two_lines(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    (folder := tmp_path / "logs").mkdir()
    site = Site(start_cluster(1, rank=2), folder)
    days = {f"fw-2026010{it}.log": range(100 * it, 100 * it + 100) for it in (1, 2, 3)}
    write(folder, {name: "\n".join(lines("asa", ports, site.host)) for name, ports in days.items()})
    subprocess.run([PREVIOUS, *site.command, folder], check=True)
    assert "line 1 is not sent" in site.ingest(folder, status=1)
    site.await_rows(set(range(100, 400)) - {200, 300})
