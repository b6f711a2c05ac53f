"""The messages of firewalls, and the times that syslog puts before them."""

import os
from datetime import datetime
from pathlib import Path

import pytest

from support.api import ask
from support.exporters import ASA, HOUR, A, B, T, entries, iso, pf, save, text, ufw
from support.failures import settled
from support.trial import StartCluster, run, tidecp

NEW_YORK = ["--time-zone", "America/New_York"]


def cell(port: int = 443, hours: int = 0, src: str = A, dst: str = B) -> str:
    return f"{src},{dst},{port},{HOUR + 3600 * hours},1"


def probe(time: str, port: int = 443) -> str:
    return ufw(time, f"PROTO=TCP SPT=50000 DPT={port} SYN URGP=0")


def fortigate(log_id: int, action: str, seconds: int, category: str = "traffic:forward", session: int = 77) -> str:
    return (
        f"Jan  1 09:00:00 fw CEF: 0|Fortinet|Fortigate|v7.2.0|{log_id:05}|{category} {action}|3|deviceExternalId=FG1 "
        f"FTNTFGTeventtime={T + seconds}000000000 FTNTFGTlogid={log_id:010} cat={category} src={A} spt=50001 "
        f"dst={B} dpt=443 externalId={session} proto=6 act={action} FTNTFGTduration={seconds}"
    )


def srx(event: str, words: str, port: int, rest: str, seconds: int = 0) -> str:
    ends = f"{A}/50000->{B}/{port}"
    return f"{iso(T + seconds)} fw RT_FLOW: RT_FLOW_SESSION_{event}: session {words} {ends} {rest.format(ends)}"


def asa(*messages: str) -> list[str]:
    return [ASA + it for it in messages]


NAT = "0x0 junos-https {} 0x0 source rule 1 N/A N/A 6 7 trust untrust"
GOFLOW = {"SrcAddr": A, "DstAddr": B, "SrcPort": 50000, "DstPort": 443, "Proto": 6, "TimeReceived": T + 3600}
VPC = f"2 1 eni-1 {A} {B} 50000 443 6 3 180 {T} {T} ACCEPT OK"
GATEWAY = f"6 TransitGateway {'- ' * 14}{A} {B} 50001 22 6 3 180 {T} {T} OK IPv4 0 0 0 0 2 region-1 ingress - -"

# A log's lines, its entries, and flags.
READ: dict[str, tuple[list[str], list[str], list[str]]] = {
    "offsets": (
        [probe("2026-01-01 00:00:05 -0500"), probe("Jan  1 2026 00:00:05 +02:00", 22), probe(iso(T) + " EST", 23)],
        [cell(443, 5), cell(22, -2), cell(23)],
        [],
    ),
    "named zones": (
        [
            probe("Jan 01 2026 00:00:05 EST:"),
            probe("Jan  1 00:00:05 EDT 2026", 22),
            probe("2026-01-01 00:00:05 UTC", 23),
        ],
        [cell(443, 5), cell(22, 4), cell(23)],
        NEW_YORK,
    ),
    "a zone with no name of its own": ([probe("Jan 01 2026 08:00:05 SGT:")], [cell()], ["--time-zone", "Etc/GMT-8"]),
    "a host that is named like a zone": ([probe("Jan 01 2026 00:00:05 WEST")], [cell()], []),
    "new year": (
        [probe(time, port) for port, time in enumerate(["Dec 31 23:59:58", "Jan  1 00:00:01"] * 2)],
        [cell(0, -1), cell(1), cell(2, -1), cell(3)],
        ["--year", "2025"],
    ),
    "asa's denials": (
        asa(
            f"106010: Deny inbound tcp src outside:{A}/40000 dst inside:{B}/1",
            f"106011: Deny inbound (No xlate) udp src outside:{A}/40000 dst outside:{B}/2",
            f"710005: TCP request discarded from {A}/40000 to outside:{B}/3",
            f"106102: access-list vpn denied tcp for user 'a' outside/{A}(40000) -> inside/{B}(4) hit-cnt 1 first hit",
            f"106014: Deny inbound icmp src outside:{A} dst inside:{B}(type 8, code 0)",
            f"106015: Deny TCP (no connection) from {B}/443 to {A}/40000 flags RST  on interface inside",
        ),
        [cell(port) for port in range(5)],
        ["--portless"],
    ),
    "asa's other connections": (
        asa(
            f"302303: Built TCP state-bypass connection 7 from in:{A}/40000 ({A}/40000) to out:{B}/1 ({B}/1)",
            f"302304: Teardown TCP state-bypass connection 7 from in:{A}/40000 to out:{B}/1 duration 0:00:00 bytes 9",
            f"302035: Built outbound SCTP connection 8 for out:{B}/2 ({B}/2) to in:{A}/40000 ({A}/40000)",
            f"302020: Built outbound ICMP connection for faddr {B}/0 gaddr {A}/1 laddr {A}/1",
            f"106100: access-list a permitted tcp in/{A}(40000) -> out/{B}(3) hit-cnt 1 first hit [0x0, 0x0]",
            f"302013: Built outbound TCP connection 9 for out:{B}/3 ({B}/3) to in:{A}/40000 ({A}/40000)",
            f"106100: access-list a permitted udp in/{A}(40000) -> out/{B}(4) hit-cnt 1 first hit [0x0, 0x0]",
            f"106100: access-list a permitted udp in/{A}(40000) -> out/{B}(5) hit-cnt 2 300-second interval",
        ),
        [cell(port) for port in range(5)],
        ["--portless"],
    ),
    "asa's interfaces": (
        asa(
            f"106023: Deny tcp src wan:isp1:{A}/40000 dst Gi0/1:{B}/22 by access-group",
            "106023: Deny tcp src dc:2001:db8::1/40000 dst lan:floor:2001:db8::2/23 by access-group",
        ),
        [cell(22), cell(23, 0, "2001:db8::1", "2001:db8::2")],
        [],
    ),
    "fortigate's cef": (
        [
            *(fortigate(20, "accept", 120 * turn) for turn in range(1, 40)),
            fortigate(316013056, "blocked", 9, "utm:webfilter"),
            fortigate(13, "close", 4800),
            fortigate(13, "deny", 0, session=78),
        ],
        [cell()] * 2,
        [],
    ),
    "srx's plain syslog": (
        [
            srx("CREATE", "created", 443, NAT + " 5 N/A(N/A) ge-0/0/1.0"),
            srx("DENY", "denied", 23, "0x0 junos-telnet 6(0) deny-all untrust trust UNKNOWN UNKNOWN N/A(N/A)"),
            srx("CREATE", "created", 9, "icmp {} None None 1 ping trust untrust 7 N/A(N/A) ge-0/0/1.0"),
            srx("CLOSE", "closed TCP FIN:", 443, NAT + " 5 9(900) 8(800) 4000 UNKNOWN UNKNOWN", 4000),
            srx("CLOSE", "closed idle Timeout:", 53, "None {} None None 17 dns a b 6 1(70) 1(90) 4000 N/A(N/A)", 4000),
        ],
        [cell(), cell(23), cell(65536 + 53)],
        [],
    ),
    "pf's options of ipv6": (
        [
            pf(T, "block", "6,0xe0,0x00000,1,Options,0,32,fe80::1,ff02::1,HBH,RTALERT,0x0000,PADN,"),
            pf(T, "block", "6,0x00,0x526c3,255,UDP,17,86,fe80::1,ff02::fb,5353,5353,86"),
        ],
        [cell(5353, 0, "fe80::1", "ff02::fb")],
        [],
    ),
    "a gateway's rows among a vpc's": (
        [GATEWAY, VPC, GATEWAY.replace(" 22 ", " 23 ")],
        [cell(), cell(22), cell(23)],
        [],
    ),
    "a start in milliseconds": ([text(GOFLOW | {"TimeFlowStartMs": T * 1000})], [cell()], []),
    "a round time that is taken as it is": (
        ["src,dst,port,ts", f"{A},{B},443,1.7672e9"],
        [cell(443, -8)],
        ["--column", "ts=ts"],
    ),
}

REFUSED: dict[str, tuple[list[str], str, list[str]]] = {
    "a named zone": ([probe("Jan 01 2026 00:00:05 EST:")], "--time-zone", []),
    "another zone": ([probe("2026-01-01 00:00:05 CET")], "names a zone", NEW_YORK),
    "a year that is not the first": (
        [probe("Dec 31 23:59:58"), probe("Jan  1 00:00:01")],
        "future",
        ["--year", "2999"],
    ),
    "a rounded time": (["src,dst,port,ts", f"{A},{B},443,1.7672e9"], "rounded", []),
}


@pytest.mark.parametrize("name", READ)
def test_a_log_is_read_rightly(name: str, tmp_path: Path) -> None:
    lines, cells, flags = READ[name]
    assert entries(*flags, "--", save(tmp_path, text(*lines))) == sorted(cells)


@pytest.mark.parametrize("name", REFUSED)
def test_a_time_is_not_guessed(name: str, tmp_path: Path) -> None:
    lines, cause, flags = REFUSED[name]
    done = run("ingest", "--dry-run", "--strict", *flags, save(tmp_path, text(*lines)))
    assert (done.returncode, cause in done.stderr) == (1, True)


@pytest.mark.parametrize(
    "days",
    [
        "2023-09-10 2023-01-01 2023-09-10",
        "2023-03-10 2023-12-31 2023-01-01 2023-03-10",
        "2023-03-10 2023-11-05 2023-03-10",
        "2023-09-30 2024-02-05 2023-10-01",
        "2023-12-10 2024-01-01 2023-12-10 2024-01-02",
        "2023-01-10 2023-12-31 2023-01-10",
        "2023-09-10 2024-01-05 2024-02-01 2024-09-10",
    ],
)
def test_a_stray_date_does_not_move_the_dates_after_it(days: str, tmp_path: Path) -> None:
    times = [datetime.fromisoformat(f"{day}T00:00:05+00:00") for day in days.split()]
    log = save(tmp_path, text(*(probe(f"{time:%b %e %H:%M:%S}", port) for port, time in enumerate(times))))
    hours = [(int(time.timestamp()) - HOUR) // 3600 for time in times]
    assert entries("--year", 2023, log) == [cell(port, hour) for port, hour in enumerate(hours)]


def test_years_go_on_in_a_log_that_several_threads_parse(tmp_path: Path) -> None:
    hours = range(-25_000, 100)
    log = save(tmp_path, text(*(probe(iso(T + 3600 * hour, "%b %e %H:%M:%S"), hour % 30_000) for hour in hours)))
    assert entries("--year", 2023, log) == sorted(cell(hour % 30_000, hour) for hour in hours)


def write_at(path: Path, day: str, port: int, written: str | None = None) -> None:
    path.parent.mkdir(exist_ok=True)
    with path.open("a") as file:
        file.write(text(probe(f"{datetime.fromisoformat(day):%b %e} 00:00:05", port)))
    os.utime(path, (0, datetime.fromisoformat(f"{written or day}T12:00:00+00:00").timestamp()))


@pytest.mark.parametrize(
    ("names", "written"),
    [
        ("fw.log.2 fw.log.1 fw.log", "2026-06-0{}"),
        ("b/fw.log a/fw.log c/fw.log", None),
        ("fw.log.10 fw.log.9 fw.log.8", "2026-06-0{}"),
    ],
    ids=["rotated", "in folders", "rotated ten times"],
)
def test_the_year_goes_on_from_file_to_file(tmp_path: Path, names: str, written: str | None) -> None:
    for port, (name, day) in enumerate(zip(names.split(), ["2025-12-31", "2026-01-01", "2026-01-02"], strict=True)):
        write_at(tmp_path / name, day, port, written and written.format(port + 1))
    assert entries("--year", 2025, tmp_path) == [cell(0, -24), cell(1), cell(2, 24)]


@pytest.mark.parametrize("stray", ["2026-01-01", "2026-03-01"])
def test_a_stray_last_line_does_not_move_the_next_file(tmp_path: Path, stray: str) -> None:
    write_at(tmp_path / "fw.log.1", "2025-12-29", 0)
    write_at(tmp_path / "fw.log.1", stray, 1, "2025-12-29")
    write_at(tmp_path / "fw.log", "2025-12-30", 2)
    assert cell(2, -48) in entries("--year", 2025, tmp_path)


def test_a_file_that_was_unpacked_a_year_later_keeps_its_year(tmp_path: Path) -> None:
    write_at(tmp_path / "first", "2025-01-02", 1, "2026-01-09")
    write_at(tmp_path / "october", "2025-10-07", 2)
    assert cell(1, -364 * 24) in entries("--year", 2025, tmp_path)


def test_a_file_that_may_be_of_either_year_fails(tmp_path: Path) -> None:
    write_at(tmp_path / "december", "2025-12-31", 1, "2026-06-01")
    write_at(tmp_path / "january", "2025-01-01", 2, "2026-06-02")
    done = run("ingest", "--dry-run", "--year", 2025, tmp_path)
    assert (done.returncode, done.stdout.splitlines()[1:]) == (1, [cell(1, -24)])
    write_at(tmp_path / "june", "2025-06-01", 3, "2026-06-03")
    assert cell(2, -365 * 24) in entries("--year", 2025, tmp_path)


def test_a_file_keeps_its_year_once_the_one_before_is_gone(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, logs = start_cluster(1, rank=2), tmp_path / "logs"
    write_at(logs / "fw.log.1", "2025-12-31", 0)
    for port in 1, 2:
        write_at(logs / "fw.log", "2026-01-01", port)
        tidecp("ingest", "--url", cluster.urls[0], "--year", 2025, logs)
        (logs / "fw.log.1").unlink(missing_ok=True)
    settled(cluster)
    assert len(ask(cluster, "POST", "/v1/query", f'{{"from": {HOUR}}}').json()["rows"]) == 2


def test_a_gateways_rows_do_not_change_which_log_a_vpcs_are(tmp_path: Path) -> None:
    rows = [VPC.replace(" 443 ", f" {port} ").replace(str(T), str(T + port)) for port in range(100, 120)]
    logs = {"a.log": text(*rows), "b.log": text(*rows[:3], GATEWAY, *rows[3:])}
    assert entries(save(tmp_path, logs)) == [cell(port) for port in [*range(100, 120), 22]]
