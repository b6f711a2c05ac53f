"""Logs that are easy to misread. Each is read rightly, or refused with its true cause."""

import json
from pathlib import Path

import pytest

from support.exporters import (
    HOUR,
    STATS,
    A,
    B,
    Logs,
    Record,
    T,
    both_ways,
    entry,
    eve,
    save,
    table,
    text,
    unsure,
    zeek,
    zeek_table,
)
from support.trial import run

ISO = "2026-01-01 00:00:05"
PMACCT: Record = {"event_type": "purge", "ip_src": A, "ip_dst": B, "port_src": 80, "port_dst": 443, "ip_proto": "tcp"}
SYN: Record = PMACCT | {"tcp_flags": "2", "stamp_inserted": ISO}
FLOW = eve("flow", proto="TCP")
ENDS = {name: value for name, value in zeek().items() if name != "proto"}
NO_UID = {name: value for name, value in ENDS.items() if name != "uid"}
NPROBE = "IPV4_SRC_ADDR|IPV4_DST_ADDR|IPV6_SRC_ADDR|IPV6_DST_ADDR|L4_SRC_PORT|L4_DST_PORT|PROTOCOL|FIRST_SWITCHED"
AWS_ENDS = "srcaddr dstaddr srcport dstport"
AT_TIME = "time,src,dst,port\n{},192.0.2.1,198.51.100.7,443\n"

# A log's text or a folder of logs, its entries, and flags.
READ: dict[str, tuple[Logs, list[str], list[str]]] = {
    "json with spaces after a cut line": (text(json.dumps(SYN)[9:], SYN, SYN), [entry()] * 2, []),
    "json in an array with spaces": (f"[ {json.dumps(SYN)},\n  {json.dumps(SYN)} ]\n", [entry()] * 2, ["--strict"]),
    "braces in strings": (
        json.dumps([FLOW, eve("alert", text='f(x) { "\\'), FLOW | {"note": "}"}, FLOW], indent=2),
        [entry()] * 3,
        ["--strict"],
    ),
    "zeek's open connections": (
        {
            "a.log": zeek_table("conn", zeek(history="S")),
            "b.log": zeek_table("open_conn", zeek(history="S")),
            "open_conn.00:00:00-01:00:00.log": text(zeek(history="S")),
        },
        [entry()],
        ["--strict"],
    ),
    "zeek's rows with every own field unset": (
        text(zeek(conn_state="SF"), ENDS, ENDS | {"service": "krbtgt"}),
        [entry()],
        ["--strict"],
    ),
    "zeek's connections, cut down": (
        text(ENDS, ENDS | {"orig_bytes": 5}, ENDS | {"service": "ssl"}),
        [entry()] * 3,
        ["--strict"],
    ),
    "bare rows before the first that tells": (
        {"conn.log": text(zeek(conn_state="SF")), "auth.json": text(ENDS, ENDS, ENDS | {"request_type": "AS"})},
        [entry()],
        ["--strict"],
    ),
    "a count of null": (
        text(*({"src": A, "dst": B, "port": 443, "ts": T, "count": count} for count in (1, None, 0))),
        [entry()],
        ["--strict"],
    ),
    "bytes of null": (
        text(*({"src": A, "dst": B, "port": 443, "ts": T, "bytes": count} for count in (1, None))),
        [entry()],
        ["--strict", "--column", "count=bytes"],
    ),
    "values that begin with # in a field which is not used": (
        text("note,src,dst,port,ts", *(f"{note},{A},{B},443,{T}" for note in ("#ops", "#N/A", "#####", "#100200300"))),
        [entry()] * 4,
        ["--strict"],
    ),
    "a round time, first and after a quiet day": (
        text("time,src,dst,port", *(f"{time},{A},{B},443" for time in ("1.7673E9", T, "1.7673E9"))),
        [f"{A},{B},443,1767297600,1"] * 2 + [entry()],
        ["--strict"],
    ),
    **{
        f"the time {odd} in row {1 + at} of a table with no header": (
            text(*(f"{odd if row == at else T},{A},{B},443" for row in range(3))),
            [f"{A},{B},443,{odd - odd % 3600},1"] + [entry()] * 2,
            ["--strict", "--fields", "ts,src,dst,port"],
        )
        for odd, at in ((2**32 - 1, 0), (2**32 - 1, 1), (9_999_999_999, 1), (1_100_000_000, 1))
    },
    "an unset time in the last field of a first row": (
        text(f"{A},{B},443,0", f"{A},{B},443,{T}"),
        [f"{A},{B},443,0,1", entry()],
        ["--strict", "--fields", "src,dst,port,ts"],
    ),
    "zeek's quic log": (
        {
            "a.log": zeek_table("conn", zeek(history="S")),
            "b.log": zeek_table("quic", zeek(version=1, history="I")),
            "c.json": text(zeek(version=1, history="I")),
        },
        [entry()],
        ["--strict"],
    ),
    "records that belong to no connection": (
        text(
            zeek(conn_state="SF"),
            NO_UID | {"tunnel_type": "Tunnel::GRE", "action": "Tunnel::DISCOVER"},
            NO_UID | {"name": "excessively_small_fragment", "notice": False},
            {name: value for name, value in eve("drop", drop={"len": 60}).items() if name != "flow_id"},
        ),
        [entry()],
        ["--strict"],
    ),
    "a first field that starts like a comment": (
        text("owner,src,dst,port,ts", f"#N/A,{A},{B},443,{T}", "# a remark", f"#12,{A},{B},22,{T}"),
        [entry(), entry(22)],
        ["--strict"],
    ),
    "a row that is commented out": (
        text("src,dst,port,ts", f"#{A},{B},22,{T}", "# columns: dst src port ts", f"{A},{B},443,{T}"),
        [entry()],
        ["--strict"],
    ),
    "joined tables whose headers are comments": (
        text("# src,dst,port,ts", f"{A},{B},443,{T}", "# dst,src,port,ts", f"{B},{A},22,{T}"),
        [entry(), entry(22)],
        ["--strict"],
    ),
    "a torn line among other records": (
        {"conn.log": text(zeek(conn_state="SF")), "dns.log": text(zeek(query="a"), '{"ts":1', zeek(query="b"))},
        [entry()],
        [],
    ),
    "nfdump with no start": (
        text(
            "ts,sa,da,sp,dp,pr,tr",
            *(f"{t},{A},{B},50000,443,TCP,{ISO}" for t in ("1970-01-01 01:00", "1969-12-31 19:00")),
        ),
        [entry()] * 2,
        ["--strict"],
    ),
    "pmacct with two unset times": (
        text(SYN | {"timestamp_start": "1970-01-01 00:00:00.0", "timestamp_min": "0000-00-00 00:00:00.0"}),
        [entry()],
        ["--strict"],
    ),
    "empty datagrams from port 53": (
        text(
            "ts,sa,da,sp,dp,pr,ipkt,ibyt",
            f"{ISO},{A},{B},53,1024,UDP,2,56",
            f"{ISO},::1,::2,53,40000,UDP,1,48",
            f"{ISO},{B},{A},53,40000,UDP,1,93",
        ),
        [entry(1024), unsure(40000, B, A), f"::1,::2,40000,{HOUR},1"],
        ["--strict"],
    ),
    "flags in an array": (
        text(
            SYN | {"tcp_flags": ["SYN"]},
            SYN | {"port_dst": 3389, "tcp_flags": ["SYN", "ACK"]},
            SYN | {"port_dst": 5900, "tcp_flags": ["SYN"]},
        ),
        [entry(), entry(5900), unsure(80, B, A)],
        ["--strict"],
    ),
    "silk with and without initial flags": (
        text(
            "sIP|dIP|sPort|dPort|protocol|flags|initialFlags|sTime|",
            f"{A}|{B}|80|3389|6|S||{ISO}|",
            f"{A}|{B}|50000|443|6|FSPA||{ISO}|",
            f"{B}|{A}|50051|1024|6|FSPA|SA|{ISO}|",
        ),
        [entry(3389), entry(), unsure(50051)],
        ["--strict"],
    ),
    "aws with few columns": (table(both_ways(AWS_ENDS, start=T)), [entry()], ["--strict"]),
    "aws with the packets' addresses": (
        table(both_ways("pkt-srcaddr pkt-dstaddr srcport dstport", start=T)),
        [entry()],
        ["--strict"],
    ),
    "aws transit gateway": (
        table(both_ways(AWS_ENDS, start=T, **{"tgw-id": "tgw-1", "log-status": "OK", "tcp-flags": 19})),
        [entry()],
        ["--strict"],
    ),
    "aws with the flags of all packets": (
        table(both_ways(AWS_ENDS, start=T, **{"log-status": "OK", "tcp-flags": 27})),
        [entry()],
        ["--strict"],
    ),
    "unspecified addresses": (
        text(NPROBE, f"0.0.0.0|255.255.255.255|::|::|68|67|17|{T}", f"0.0.0.0|0.0.0.0|::|ff02::1:2|546|547|17|{T}"),
        [f"0.0.0.0,255.255.255.255,67,{HOUR},1", f"::,ff02::1:2,547,{HOUR},1"],
        ["--strict"],
    ),
    "suricata's other protocols": (
        text(FLOW, *(FLOW | {"proto": name, "dest_port": None} for name in ("RSVP", "IPv6-NoNxt", "3PC", "047"))),
        [entry()],
        ["--strict"],
    ),
    "two names that differ in punctuation": (
        text({"@timestamp": T + 7200, "timestamp": T, "src": A, "dst": B, "port": 443}),
        [entry()],
        ["--strict", "--column", "ts=timestamp"],
    ),
    **{
        f"{time} by {form}": (
            AT_TIME.format(f"2026-01-01 {time}"),
            [f"{A},{B},443,{HOUR + 3600 * hour},1"],
            ["--time-format", f"%F {form} %p"],
        )
        for time, hour in (("01:10:00 PM", 13), ("12:10:00 AM", 0), ("13:10:00 PM", 13))
        for form in ("%H:%M:%S", "%T")
    },
    "a time with an exponent and all digits": (AT_TIME.format("1.767225605e+09"), [entry()], []),
    **{time: (AT_TIME.format(time), [entry()], []) for time in ("1.7672256E9", "1.7672256e+09")},
    "a first field that ends with a line break": (f'note,src,dst,port,ts\n"a\n",{A},{B},443,{T}\n', [entry()], []),
    "titles, units and a footer": (
        "".join(
            text("A,title,of,words", "src,dst,port,ts", "client,server,number,seconds", f"{A},{B},{port},{T}")
            for port in (443, 22)
        )
        + "End,of,the,report\n",
        [entry(), entry(22)],
        [],
    ),
    "names like those of other records": (
        {
            "open_connections.csv": text("src,dst,port,ts", f"{A},{B},443,{T}"),
            "firewall.csv": text("src,dst,port,ts,event_type,in_iface", f"{A},{B},22,{T},allow,eth0"),
            "nfs.csv": text("time,src_addr,dst_addr,sport,dport,instance_id", f"{T},{A},{B},900,2049,i-1"),
        },
        [entry(), entry(22), entry(2049)],
        ["--strict"],
    ),
    "a lasting udp flow": (
        "".join(
            f"2 1 eni-1 {way} 17 9 900 {T + 60 * minute} {T + 60 * minute} ACCEPT OK\n"
            for minute in range(4)
            for way in (f"{A} {B} 45000 51820", f"{B} {A} 51820 45000")[:: (-1) ** minute]
        ),
        [entry(51820)] * 4,
        ["--strict"],
    ),
    "a small count with no line end": (
        "src,dst,port,ts,count\n" + "\n".join(f"{A},{B},443,{T},{count}" for count in (125, 7, 40, 981, 33, 12)),
        [f"{A},{B},443,{HOUR},{count}" for count in (125, 7, 40, 981, 33, 12)],
        ["--strict"],
    ),
    "a log that begins in the hour that repeats": (
        text("time,src,dst,port", *[f"2025-10-26 02:30,{A},{B},22"] * 1100, f"2026-01-01 01:00,{A},{B},443"),
        [entry()],
        ["--time-zone", "Europe/Prague"],
    ),
    "matrix market": (
        2 * "%%MatrixMarket tensor coordinate real general\n%\n20 30 40 1\n1 2 3 4.5\n",
        ["1,2,3,4.5"] * 2,
        ["--modes", "3"],
    ),
}

# A log's text, a part of the cause, and flags.
REFUSED: dict[str, tuple[str, str, list[str]]] = {
    "json after a prefix": (2 * f"host pmacctd:  {json.dumps(SYN)}\n", "what is before each {", []),
    "fields that name themselves": (2 * f"time {T} src {A} dst {B} port 443\n", "no line names the columns", []),
    "a printed array of unknown names": (json.dumps([{"a": {"b": 1}}], indent=2), "no column for src", []),
    "only icmp can be read": (
        text("src,dst,port,proto,ts", f"{A},{B},0,icmp,01/02/2026", f"{A},{B},443,tcp,01/02/2026"),
        "line 3: ts",
        [],
    ),
    "only statistics can be read": (
        text(STATS, FLOW | {"timestamp": "soon"}, FLOW | {"src_ip": "a"}),
        "line 3: src",
        [],
    ),
    "no source port": (
        text(
            {"ip_src": A, "ip_dst": B, "port_dst": 0, "ip_proto": "icmp", "stamp_inserted": ISO},
            {"ip_src": A, "ip_dst": B, "port_dst": 443, "stamp_inserted": ISO},
        ),
        "--two-way",
        [],
    ),
    "nfdump with no time at all": (
        text("ts,sa,da,sp,dp,pr", f"1970-01-01 00:00:00,{A},{B},50000,443,TCP"),
        "does not know",
        [],
    ),
    **{time: (AT_TIME.format(time), "rounded", []) for time in ("1.76723e+09", "1.767226e+09", "1.7672e+09")},
    "a comma before three digits": ("1\t1\t1\t2,375\n", "thousands", ["--modes", "3"]),
    "infinity from windows": ("1 1 1 1.#INF\n", "not a number", ["--modes", "3"]),
    "the hour that repeats": (AT_TIME.format("2026-10-25 02:30"), "comes twice", ["--time-zone", "Europe/Prague"]),
    "the hour that repeats, in a format": (
        AT_TIME.format("25.10.2026 02:30"),
        "comes twice",
        ["--time-zone", "Europe/Prague", "--time-format", "%d.%m.%Y %H:%M"],
    ),
    "a symmetric matrix market file": (
        "%%MatrixMarket tensor coordinate real symmetric\n2 2 2 1\n1 2 1 1\n",
        "Matrix Market",
        ["--modes", "3"],
    ),
}


@pytest.mark.parametrize("name", READ)
def test_a_log_is_read_rightly(name: str, tmp_path: Path) -> None:
    content, rows, flags = READ[name]
    done = run("ingest", "--dry-run", *flags, save(tmp_path, content))
    assert done.returncode == 0, done.stderr
    assert sorted(done.stdout.splitlines()[1:]) == sorted(rows)


@pytest.mark.parametrize("name", REFUSED)
def test_a_log_is_refused_with_its_cause(name: str, tmp_path: Path) -> None:
    content, cause, flags = REFUSED[name]
    done = run("ingest", "--dry-run", *flags, save(tmp_path, content))
    assert (done.returncode, done.stdout.splitlines()[1:]) == (1, [])
    assert cause in done.stderr


@pytest.mark.parametrize("header", ["server,client,port,ts", "to,from,service,when"])
def test_no_row_is_read_by_the_header_before_its_own(header: str, tmp_path: Path) -> None:
    path = save(tmp_path, text("src,dst,port,ts", f"{A},{B},443,{T}", header, f"{B},{A},22,{T}"))
    done = run("ingest", "--dry-run", path)
    assert done.returncode == 1
    assert header in done.stderr
    assert set(done.stdout.splitlines()[1:]) <= {entry()}


def test_a_row_that_may_be_commented_out_is_counted_and_named(tmp_path: Path) -> None:
    rows = (f"{note},{A},{B},443,{T}" for note in ("eth0", "# eth1", f"#{ISO}", f"#{A}"))
    done = run("ingest", "--dry-run", "--strict", save(tmp_path, text("note,src,dst,port,ts", *rows)))
    assert (done.returncode, done.stdout.splitlines()[1:]) == (1, [entry()])
    assert all(f"line {line}: it may be commented out" in done.stderr for line in (3, 4, 5))


def test_a_bare_row_of_zeek_with_nothing_to_tell_is_a_connection(tmp_path: Path) -> None:
    assert run("ingest", "--dry-run", save(tmp_path, text(ENDS))).stdout.splitlines()[1:] == [entry()]


def test_the_bare_rows_of_a_log_that_is_named_as_another_are_left_out(tmp_path: Path) -> None:
    folder = save(tmp_path, {"conn.log": text(ENDS), "ntlm.log": text(ENDS | {"id.resp_p": 445})})
    done = run("ingest", "--dry-run", *sorted(Path(folder).iterdir()))
    assert (done.returncode, done.stdout.splitlines()[1:]) == (0, [entry()])


TABLE = text("src,dst,port,ts", f"{A},{B},443,{T}")
UNKNOWN = text("at;from;to;service;note", f"{T};{B};{A};22;x")
OBJECT = text({"src": A, "dst": B, "port": 443, "ts": T})
JOINS = {
    "in another order": TABLE + text("when,to,from,service", f"{T},{B},{A},22"),
    "with zero for a count": text("src,dst,port,ts,count", f"{A},{B},443,{T},1", "a,b,c,d,e", f"{B},{A},22,{T},0"),
    "of another width": TABLE + text("to,from,service,when,note", f"{B},{A},22,{T},x"),
    "with another separator": TABLE + UNKNOWN,
    "as a comment": TABLE + text("# when,to,from,service", f"{T},{B},{A},22"),
    "above a known table": UNKNOWN + TABLE,
    "json after a table": TABLE + OBJECT,
    "a table after json": OBJECT + TABLE,
}


@pytest.mark.parametrize("name", JOINS)
def test_a_part_of_a_join_that_cannot_be_read_fails_its_file(name: str, tmp_path: Path) -> None:
    done = run("ingest", "--dry-run", save(tmp_path, JOINS[name]))
    assert done.returncode == 1
    assert "send that part as a file of its own" in done.stderr
    assert done.stdout.splitlines()[1:] in ([], [entry()])


@pytest.mark.parametrize("note", ['"cut', '"'])
def test_stray_quotes_hide_no_row(note: str, tmp_path: Path) -> None:
    rows = [f"{A},{B},443,{T},{last}" for last in ("curl", '"cut', note, "curl")]
    done = run("ingest", "--dry-run", save(tmp_path, text("src,dst,port,ts,agent", *rows)))
    assert done.stdout.splitlines()[1:] == [entry()] * 2
    assert all(f"line {number}: " in done.stderr for number in (3, 4))
