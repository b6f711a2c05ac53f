"""A record that may be a further one of a connection never counts, and a scan's or a beacon's does."""

import random
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import pytest

from support.exporter_rows import ARGUS, AWS, CALL, PORTS, REPLY, UNSURE, A, B, Ends, T, argus, aws, iso, nfdump, nprobe
from support.trial import run

OTHER = ("192.0.2.9", 50000, "198.51.100.9", 443)
SYN_TO_FIN, FIN_ACK, ACK, RST_ACK = 27, 17, 16, 20


def stored(folder: Path, lines: Iterable[str]) -> tuple[int, int]:
    """The count and the unsure rows from A to B."""
    (folder / "a.log").write_text("".join(f"{line}\n" for line in lines))
    done = run("ingest", "--dry-run", "--strict", folder / "a.log")
    assert done.returncode == 0, done.stderr
    rows = (line.split(",") for line in done.stdout.splitlines()[1:])
    kinds = Counter(int(port) >= UNSURE for src, dst, port, *_ in rows if (src, dst) == (A, B))
    return kinds[False], kinds[True]


def udp(ends: Ends, time: int, seconds: int) -> str:
    return nfdump(ends, time, last=iso(time + seconds), proto=17, in_packets=30)


def lead() -> list[str]:
    """A busy five minutes."""
    return [udp(OTHER, T + it, 0) for it in range(300)]


@pytest.mark.parametrize(("flags", "packets"), [(ACK, 1), (FIN_ACK, 1), (FIN_ACK, 2)])
def test_a_row_with_both_ways_is_no_probe_if_the_server_acknowledged_it(
    tmp_path: Path, flags: int, packets: int
) -> None:
    call = nprobe(OTHER, TCP_FLAGS=SYN_TO_FIN, IN_PKTS=9, OUT_PKTS=8)
    assert stored(tmp_path, [call, nprobe(TCP_FLAGS=flags, IN_PKTS=packets, OUT_PKTS=packets)]) == (0, 1)


@pytest.mark.parametrize(
    ("state", "wanted"), [("A_A", (0, 1)), ("RA_", (0, 1)), ("FA_FA", (0, 1)), ("A_R", (1, 0)), ("FA_", (1, 0))]
)
def test_argus_shows_whether_the_server_acknowledged(tmp_path: Path, state: str, wanted: tuple[int, int]) -> None:
    earlier = (
        f"{T - 30},0.01,tcp,192.0.2.9,50001,->,{B},22,FSPA_FSPA,9"  # So the row is of no connection before its log.
    )
    assert stored(tmp_path, [*ARGUS, earlier, f"{T},0.01,tcp,{A},50000,->,{B},443,{state},2"]) == wanted


@pytest.mark.parametrize("state", ["A_R", "FA_"])
def test_a_bare_ack_at_the_start_of_a_tiny_log_may_end_an_earlier_connection(tmp_path: Path, state: str) -> None:
    assert stored(tmp_path, [*ARGUS, f"{T},0.01,tcp,{A},50000,->,{B},443,{state},2"]) == (0, 1)


def test_a_scan_counts_where_a_router_repeats_its_count_as_the_answers(tmp_path: Path) -> None:
    rows = [nprobe((A, 50000, B, it), TCP_FLAGS=ACK, IN_PKTS=1, OUT_PKTS=1) for it in PORTS]
    assert stored(tmp_path, rows) == (len(PORTS), 0)


@pytest.mark.parametrize("flags", [RST_ACK, RST_ACK | FIN_ACK])
def test_an_unknown_exporters_probe_counts_with_its_answer(tmp_path: Path, flags: int) -> None:
    rows = [f"{T},{A},50000,{B},{it},tcp,2,{flags}" for it in PORTS]
    assert stored(tmp_path, ["ts,src,src_port,dst,port,proto,packets,tcp_flags", *rows]) == (len(PORTS), 0)


PROBES: dict[str, dict[str, object]] = {
    "with a payload": {"tcp_flags": "...AP...", "in_bytes": 140},
    "by RST": {"tcp_flags": ".....R..", "in_bytes": 40},
    "by FIN and ACK, twice": {"tcp_flags": "...A...F", "in_packets": 2, "in_bytes": 80},
    "by ACK, with slow retries": {"tcp_flags": "...A....", "in_packets": 3, "in_bytes": 120, "last": iso(T + 6)},
}


@pytest.mark.parametrize("name", PROBES)
@pytest.mark.parametrize("answer", [None, ".....R..", "...A...."])
@pytest.mark.parametrize("order", [1, -1])
def test_a_volley_of_segments_is_a_scan_unless_it_is_acknowledged(
    tmp_path: Path, name: str, answer: str | None, order: int
) -> None:
    rows = []
    for port in PORTS:
        rows.append(nfdump((A, 50000, B, port), T, **PROBES[name]))
        rows += [nfdump((B, port, A, 50000), tcp_flags=answer)] * bool(answer)
    assert stored(tmp_path, rows[::order]) == ((0, len(PORTS)) if answer == "...A...." else (len(PORTS), 0))


@pytest.mark.parametrize("name", [*PROBES, "with no counts"])
@pytest.mark.parametrize("answer", [None, ".....R..", "...A...."])
def test_a_scan_of_one_host_counts_from_any_ports_and_in_any_sizes(
    tmp_path: Path, name: str, answer: str | None
) -> None:
    rows = []
    for port in PORTS:
        probe = PROBES.get(name, {"tcp_flags": "...AP...", "in_packets": 0, "in_bytes": 0})
        if name == "with a payload":
            probe = probe | {"in_bytes": 100 + port % 97}
        rows.append(nfdump((A, 40000 + port, B, port), T, **probe))
        rows += [nfdump((B, port, A, 40000 + port), tcp_flags=answer)] * bool(answer)
    assert stored(tmp_path, rows) == ((0, len(PORTS)) if answer == "...A...." else (len(PORTS), 0))


@pytest.mark.parametrize(
    ("flags", "packets", "is_busy", "counts"),
    [
        ("...AP...", 1, False, True),
        ("...AP...", 1, True, False),
        ("...AP...", 2, False, False),
        ("...A.R..", 1, False, False),
    ],
    ids=["a sweep", "a gateway that also has large flows", "polls, which acknowledge", "a browser that closes"],
)
def test_segments_to_many_hosts_count_only_if_no_client_would_send_them(
    tmp_path: Path, flags: str, packets: int, is_busy: bool, counts: bool
) -> None:
    rows = []
    for host in range(1, 61):
        size = packets * (100 + host)
        rows.append(
            nfdump((A, 40000 + host, f"10.7.7.{host}", 443), tcp_flags=flags, in_packets=packets, in_bytes=size)
        )
        if is_busy and host % 5 == 0:
            rows.append(nfdump((A, 50000 + host, B, 443), tcp_flags="...AP...", in_packets=99, in_bytes=50_000))
    (tmp_path / "a.log").write_text("".join(f"{row}\n" for row in rows))
    assert run("ingest", "--dry-run", tmp_path / "a.log").stdout.count(",443,") == (60 if counts else 0)


def test_a_beacon_counts_in_a_log_that_has_become_quiet(tmp_path: Path) -> None:
    """The first silence may be a gap."""
    beacon = [udp((A, 40000 + it, B, 443), T + 600 + 300 * it, 20) for it in range(50)]
    assert stored(tmp_path, lead() + beacon) == (49, 1)


@pytest.mark.parametrize("seed", range(4))
def test_tunnels_count_at_most_once_in_a_log_of_no_order(tmp_path: Path, seed: int) -> None:
    rows = [udp((A, 40000 + it, B, 443), T + 60 * minute, 59) for it in range(20) for minute in range(5, 55)]
    random.Random(seed).shuffle(rows)
    count, unsure = stored(tmp_path, [udp(OTHER, T, 0), *rows])
    assert count <= 20 <= count + unsure


def test_a_second_routers_beginning_may_come_after_the_rest(tmp_path: Path) -> None:
    rows = [
        nfdump(time=T + 60 * minute, last=iso(T + 60 * minute + 59), tcp_flags=flags, in_packets=99, ip4_router=router)
        for minute, flags in ((2, "...AP..F"), (1, "...AP..."), (0, "...AP.S."))
        for router in ("10.9.9.1", "10.9.9.2")[:: 1 if minute else -1]
    ]
    assert stored(tmp_path, rows)[0] == 1


def test_keep_alives_with_no_flags_are_no_beacon(tmp_path: Path) -> None:
    rows = [
        nfdump(ends, T + 400 * it, in_packets=1 if it else 9, in_bytes=52 if it else 900)
        for it in range(6)
        for ends in (CALL, REPLY)
    ]
    assert stored(tmp_path, rows) == (1, 5)


def test_a_refused_beacon_with_no_flags_counts(tmp_path: Path) -> None:
    rows = [nfdump(ends, T + 400 * it, in_bytes=60) for it in range(6) for ends in (CALL, REPLY)]
    assert stored(tmp_path, rows) == (6, 0)


@pytest.mark.parametrize("first", [T, T + 2])
@pytest.mark.parametrize("others", [0, 1])
def test_a_call_stands_for_only_one_at_another_interface(tmp_path: Path, first: int, others: int) -> None:
    """With a later call at the first interface, the earlier one has been set aside."""
    rows = [aws(1, first), *[aws(1, T + 200)] * others, aws(2, T + 1), aws(2, T + 31)]
    assert stored(tmp_path, AWS + rows) == (1 + others, 1)


def test_an_open_connection_may_idle_between_reports(tmp_path: Path) -> None:
    """It was open at the log's start. Only flags could show that the later reports are of no new call."""
    assert stored(tmp_path, ARGUS + argus(21 * "CON ")[::10]) == (0, 3)


def test_a_call_between_like_ports_may_have_two_records_above_its_reply(tmp_path: Path) -> None:
    call, reply = (A, 10000, B, 8443), (B, 8443, A, 10000)
    rows = [
        nfdump(call, T, last=iso(T + 0.3), tcp_flags="...AP.SF", in_packets=9),
        nfdump(call, T + 0.35, tcp_flags="...A...."),
        nfdump(reply, T + 0.02, last=iso(T + 0.32), tcp_flags="...AP.SF", in_packets=9),
    ]
    assert stored(tmp_path, rows) == (1, 0)


def test_a_keep_alive_waits_for_an_answer_that_lies_far_below(tmp_path: Path) -> None:
    calls = [(A, 40000 + it, B, 443) for it in range(400)]
    rows = [nfdump(it, tcp_flags="...A....") for it in calls + [(B, 443, A, it[1]) for it in calls]]
    assert stored(tmp_path, rows) == (0, 400)


@pytest.mark.parametrize("has_others", [False, True])
def test_the_beacon_of_an_idle_interface_counts(tmp_path: Path, has_others: bool) -> None:
    """Two in three of its files have only rows which say that it had no flow."""
    for number in range(30):
        rows = ["interface-id srcaddr dstaddr srcport dstport protocol packets start end log-status"]
        for minute in range(5):
            times = f"{T + 300 * number + 60 * minute} {T + 300 * number + 60 * minute + 55}"
            calls = minute == 0 and number % 3 == 1
            rows += [f"eni-2 {OTHER[0]} {OTHER[2]} {40000 + 5 * number + minute} 22 6 12 {times} OK"] * has_others
            rows.append(
                f"eni-1 {A} {B} {40000 + number} 443 6 12 {times} OK" if calls else f"eni-1 - - - - - - {times} NODATA"
            )
        (tmp_path / f"{number:02}.log").write_text("".join(f"{it}\n" for it in rows))
    assert run("ingest", "--dry-run", tmp_path).stdout.count(f"{B},443,") == 10
