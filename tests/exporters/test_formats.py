"""What a row means: exporters' logs and saved tables give the right entries, by `tidecp ingest` and as a batch body."""

import itertools
import json
from pathlib import Path
from subprocess import CompletedProcess

import pytest

from promises.nemesis import Cluster, eventually
from promises.record import Settings
from promises.tensor import Entries
from promises.transport import Reply
from promises.workload import HEADER
from support.exporters import (
    AWS,
    GOFLOW,
    HOUR,
    STATS,
    A,
    B,
    Logs,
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
from support.trial import StartCluster, run, tidecp

V6 = f"2001:db8::1,2001:db8::2,443,{HOUR},1"


AWS_FLOWS = [
    f"2 0 eni-1 {ends} 6 5 400 {T} {T + 55} ACCEPT OK" for ends in (f"{A} {B} 50000 443", f"{B} {A} 443 50000")
]
AWS_IDLE = [f"2 0 eni-1 - - - - - - - {HOUR} {HOUR + 60} - {status}" for status in ("NODATA", "SKIPDATA")]
NFDUMP = {"type": "FLOW", "first": "2026-01-01T00:00:05.000", "proto": 6, "tcp_flags": "...AP.SF"}
NFDUMP_JSON = [
    *both_ways("src4_addr dst4_addr src_port dst_port", **NFDUMP),
    {**NFDUMP, "src_port": 50000, "dst_port": 443, "src6_addr": "2001:db8::1", "dst6_addr": "2001:db8::2"},
    {**NFDUMP, "proto": 1, "icmp_type": 8, "src4_addr": A, "dst4_addr": B},
]

# A log's text, or a folder of logs, and the entries that it holds.
LOGS: dict[str, tuple[Logs, list[str]]] = {
    "zeek in one stream": (
        text(zeek(_path="conn"), zeek(_path="ssl"), {"_path": "stats", "ts": T}, zeek(22, _path="conn")),
        [entry(), entry(22)],
    ),
    "zeek tables joined": (
        zeek_table("dns", zeek(53))
        + zeek_table("conn", zeek())
        + zeek_table("x509", {"ts": T, "id": "F1"})
        + zeek_table("local", zeek(22, conn_state="SF")),
        [entry(), entry(22)],
    ),
    "zeek long connections": (
        {
            "a.log": zeek_table("conn", zeek(history="S")),
            "b.log": zeek_table("conn_long", zeek(history="S")),
            "conn_long.json": text(zeek(history="S")),
        },
        [entry()],
    ),
    "zeek json under any names": (
        {
            "dns.log": text(zeek(53)),
            "1.json": text(zeek(53, query="a.example")),
            "2.json": text({"ts": T, "name": "truncated", "source": "IP"}, zeek(name="bad_checksum")),
            "3.json": text(zeek(22, conn_state="SF", label="benign")),
            "stderr.log": "received termination signal\n",
        },
        [entry(53), entry(22)],
    ),
    "suricata": (
        text(
            STATS,
            eve("tls"),
            eve("alert", ends=(B, 443, A, 50000), alert={"signature_id": 1}),
            eve("flow", at="02:01:10", flow={"start": "2026-01-01T00:00:05.000000+0000"}),
            eve("flow", ends=(A, 50001, B, 22)),
        ),
        [entry(), entry(22)],
    ),
    "start before the time of logging": (
        text("timestamp,start_time,src,dst,port", f"{T + 7200},{T},{A},{B},443"),
        [entry()],
    ),
    "aws": (text(AWS, *AWS_FLOWS, *AWS_IDLE), [entry()]),
    "aws when idle": (text(AWS, *AWS_IDLE), []),
    "aws with no header": (text(*AWS_IDLE, *AWS_FLOWS), [entry()]),
    "aws with flags": (
        text(
            "interface-id srcaddr dstaddr srcport dstport protocol start tcp-flags",
            f"eni-1 {B} {A} 50051 1024 6 {T} 19",
            f"eni-1 {A} {B} 1024 50051 6 {T} 3",
        ),
        [entry(50051)],
    ),
    "goflow2": (
        text(
            *both_ways(GOFLOW, time_received_ns=(T + 7200) * 10**9, time_flow_start_ns=T * 10**9, proto="TCP"),
            *both_ways(GOFLOW, time_received_ns=T * 10**9, time_flow_start_ns=0, proto="UDP"),
            *both_ways(GOFLOW, time_received_ns=T * 10**9, time_flow_start_ns=0, proto="L2TP"),
        ),
        [entry(), entry()],
    ),
    "akvorado": (
        table(both_ways("SrcAddr DstAddr SrcPort DstPort", TimeReceived='"2026-01-01 00:00:05"', Proto=6)).replace(
            A, f'"::ffff:{A}"'
        ),
        [entry()],
    ),
    "pmacct csv": (
        table(
            both_ways("SRC_IP DST_IP SRC_PORT DST_PORT", PROTOCOL="tcp", TIMESTAMP_START="2026-01-01 00:00:05.000000")
        ),
        [entry()],
    ),
    "pmacct json": (
        text(
            {"event_type": "purge_init", "writer_id": "default/1"},
            *both_ways("ip_src ip_dst port_src port_dst", event_type="purge", ip_proto="tcp", timestamp_start=f"{T}.0"),
        ),
        [entry()],
    ),
    "silk": (
        text(
            "         sIP|         dIP|sPort|dPort|pro|   flags|                  sTime|",
            f"   {A}|{B}|50000|  443|  6|FS PA   |2026/01/01T00:00:05.000|",
            f"{B}|   {A}|  443|50000|  6|FS PA   |2026/01/01T00:00:05.010|",
            f"   {A}|{B}|    0| 2048|  1|        |2026/01/01T00:00:07.000|",
        ),
        [entry()],
    ),
    "nprobe": (
        text(
            "IPV4_SRC_ADDR|IPV4_DST_ADDR|IPV6_SRC_ADDR|IPV6_DST_ADDR|L4_SRC_PORT|L4_DST_PORT|PROTOCOL|FIRST_SWITCHED",
            f"{A}|{B}|::|::|50000|443|6|{T}",
            f"{B}|{A}|::|::|443|50000|6|{T}",
            f"0.0.0.0|0.0.0.0|2001:db8::1|2001:db8::2|50000|443|6|{T}",
        ),
        [entry(), V6],
    ),
    "nprobe json by numbers": (text(*both_ways("8 12 7 11", **{"4": 6, "22": T})), [entry()]),
    "nfdump ndjson": (text(*NFDUMP_JSON), [entry(), V6]),
    "nfdump json": (json.dumps(NFDUMP_JSON, indent="\t"), [entry(), V6]),
    "nfdump record numbers": (
        text(
            "count,firstSeen,proto,srcAddr,srcPort,dstAddr,dstPort",
            *(f"{n},{T},6,{A},5000{n},{B},443" for n in (1, 2, 3)),
        ),
        [entry()] * 3,
    ),
    "nfdump summed over protocols": (
        text("ts,sa,da,sp,dp,pr", *(f"2026-01-01 00:00:05,{A},{B},0,{port},0" for port in (443, 8080, 0))),
        [entry(), entry(8080)],
    ),
    "nfdump with the reply first": (
        text(
            "firstSeen,proto,srcAddr,srcPort,dstAddr,dstPort,flags",
            f"2026-01-01 00:00:05.010,6,{B},50051,{A},41000,...AP.SF",
            f"2026-01-01 00:00:05.000,6,{A},41000,{B},50051,...AP.SF",
        ),
        [entry(50051)],
    ),
    "argus": (
        text(
            "StartTime,Proto,SrcAddr,Sport,Dir,DstAddr,Dport",
            *(f"2026/01/01 00:00:05.000000,tcp,{A},50000,   ->,{B},{port}" for port in ("https", 4444)),
        ),
        [entry(), entry(4444)],
    ),
}

# Tables that are both a log and a batch body.
TABLES = {
    "bare carriage returns": (f"ts,src,dst,port,note\r{T},{A},{B},443,a\r", [entry()]),
    "an empty count": (text(HEADER, f"{A},{B},443,{T},", f"{A},{B},22,{T},2"), [entry(), entry(22, 2)]),
    "pandas": (
        text(HEADER, f"{A},{B},443.0,{T}.0,2.0", f"{A},{B},2.2e+01,{T},1.000"),
        [entry(443, 2), entry(22)],
    ),
    "english": (text(HEADER, f'{A},{B},"8,080","1,767,225,605","1,250"'), [entry(8080, 1250)]),
    "german": (
        text("sep=;", "src;dst;port;ts;count;", f"{A};{B};8.080;{T},5;1.250.000;", ";;;;;", f"{A};{B};22;{T};2,0;"),
        [entry(8080, 1250000), entry(22, 2)],
    ),
    "a note of two lines": (text("src,dst,port,ts,note", f'{A},{B},443,2026/01/01 00:05,"a', 'b"'), [entry()]),
}

# Tables of which no row may be sent, and a part of the reason.
DOUBTFUL = {
    "a day number": (text(HEADER, f"{A},{B},443,46023.42,1"), "day number"),
    "a packed date": (text(HEADER, f"{A},{B},443,20260101,1"), "looks like a date"),
    "a rounded time": (text(HEADER, f"{A},{B},443,1.77E+09,1"), "rounded"),
    "a point in thousands": (text("src\tdst\tport\tts\tcount", f"{A}\t{B}\t443\t{T}\t1.250"), "thousands"),
    "a comma in thousands": (text("src;dst;port;ts;count", f"{A};{B};443;{T};1,250"), "thousands"),
    "a port in thousands": (text("src;dst;port;ts", f"{A};{B};8.000;{T}"), "thousands"),
}


class Holdings:
    """All that a cluster should hold so far."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.url, self.numbers = cluster, cluster.urls[0], itertools.count()
        self.rows: list[str] = []

    def ingest(self, path: Path, *flags: str) -> CompletedProcess[str]:
        return run("ingest", "--url", self.url, "--strict", "--sensor", f"s{next(self.numbers)}", *flags, path)

    def put(self, body: str) -> Reply:
        return self.cluster.transport.request("PUT", f"{self.url}/v1/batches/p{next(self.numbers)}/0", body)

    def gained(self, rows: list[str]) -> None:
        """Sends a marker, whose version shows whatever else was sent."""
        self.rows += [*rows, entry(1)]
        reply = self.put(text(HEADER, entry(1)))
        assert reply.status == 200
        url = f"{self.url}/v1/versions/{reply.json()['version']}"
        eventually("the marker's version", lambda: self.cluster.transport.get(url).status == 200)
        digest = Entries([(1, text(HEADER, *self.rows))], Settings(rank=8)).digests({1: 0})[1]
        assert self.cluster.transport.get(url).json()["cell_digest"] == f"{digest:016x}"


@pytest.fixture(scope="module")
def holdings(cluster: Cluster) -> Holdings:
    return Holdings(cluster)


@pytest.mark.parametrize("name", [*LOGS, *TABLES])
def test_a_log_loads_with_no_flags(name: str, holdings: Holdings, tmp_path: Path) -> None:
    content, rows = (LOGS | TABLES)[name]
    path = save(tmp_path, content)
    assert sorted(tidecp("ingest", "--dry-run", path).splitlines()[1:]) == sorted(rows)
    done = holdings.ingest(path)
    holdings.gained(rows)
    assert (done.returncode, done.stderr) == (0, "")


@pytest.mark.parametrize("name", TABLES)
def test_a_body_is_read_as_a_log_is(name: str, holdings: Holdings) -> None:
    body, rows = TABLES[name]
    assert holdings.put(body).status == 200
    holdings.gained(rows)


@pytest.mark.parametrize("name", DOUBTFUL)
def test_both_refuse_what_could_be_misread(name: str, holdings: Holdings, tmp_path: Path) -> None:
    body, cause = DOUBTFUL[name]
    reply, done = holdings.put(body), holdings.ingest(save(tmp_path, body))
    holdings.gained([])
    assert (reply.status, done.returncode) == (400, 1)
    assert cause in reply.text
    assert cause in done.stderr


@pytest.mark.parametrize(
    ("time", "flags", "cause"),
    [
        ("00:10:00.000000", ["--time-format", "%H:%M:%E*S"], "needs a year"),
        ("Jan 1 00:10:00", ["--time-format", "%b %d %H:%M:%S"], "needs a year"),
        ("2026-01-01 12:10", ["--time-format", "%F %I:%M"], "needs %p"),
        ("2026-01-01 01:10:00 CET", ["--time-format", "%F %T %Z"], "another time zone"),
        ("2026-01-01 01:10:00 CET", ["--time-format", "%F %T %Z", "--time-zone", "Europe/Prague"], None),
        ("2026-01-01 00:10:00 UTC", ["--time-format", "%F %T %Z", "--time-zone", "Europe/Prague"], None),
        ("12.500000", [], "its date is unknown"),
        ("46023", [], "its date is unknown"),
    ],
)
def test_a_time_is_whole_or_refused(
    time: str, flags: list[str], cause: str | None, holdings: Holdings, tmp_path: Path
) -> None:
    done = holdings.ingest(save(tmp_path, text("Time,Source,Destination,Dst Port", f"{time},{A},{B},443")), *flags)
    holdings.gained([] if cause else [entry()])
    assert (done.returncode != 0) == bool(cause)
    assert (cause or "") in done.stderr


def test_other_records_are_sent_only_on_request(holdings: Holdings, tmp_path: Path) -> None:
    path = save(tmp_path, zeek_table("dns", zeek(53, query="a.example")))
    refused = holdings.ingest(path)
    assert refused.returncode != 0
    assert "--all-records" in refused.stderr
    assert holdings.ingest(path, "--all-records").returncode == 0
    holdings.gained([entry(53)])


def test_tensor_files_as_other_programs_write_them(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, "--modes", 3, "--values", "count")
    forms = {
        "pyttb.tns": "sptensor\n3\n4 4 4\n2\n1 1 1 1.0000000000000000e+00\n2 3 4 2.5000000000000000e+00\n",
        "numpy.tns": text(*(" ".join(f"{x:.18e}" for x in row) for row in ((1, 1, 1, 1), (2, 3, 4, 2.5)))),
        "sizes.tns": "3 2\n4 4 4\n1 1 1 1\n2 3 4 2,5\n",
        "table.tns": "sep=,\ni,j,k,value\n1,1,1,1\n2,3,4,2.5\n",
        "commas.tns": "1 1 1 1,\n2 3 4 2.5,\n",
    }
    for name in forms:
        path = save(tmp_path, forms) / name
        assert tidecp("ingest", "--dry-run", "--modes", 3, path).splitlines()[1:] == ["1,1,1,1", "2,3,4,2.5"]
        assert "2 sent" in tidecp("ingest", "--url", cluster.urls[0], "--sensor", name[:-4], path)
    done = run("ingest", "--url", cluster.urls[0], save(tmp_path, "sptensor\n4\n4 4 4 4\n1\n1 1 1 1 1\n"))
    assert done.returncode == 1
    assert "4 modes" in done.stderr


def test_a_long_connection_is_stored_once_however_its_log_grows_and_is_rotated(
    holdings: Holdings, tmp_path: Path
) -> None:
    log = tmp_path / "flows.csv"
    for minute in range(6):
        if minute == 3:
            log.rename(tmp_path / "flows.csv.1")
        header, *rows = table(both_ways("sa da sp dp", ts=T + 60 * minute, td=58, pr="UDP")).splitlines(keepends=True)
        with log.open("a") as writer:
            writer.writelines([header, *rows] if minute % 3 == 0 else rows)
        done = run("ingest", "--url", holdings.url, "--strict", "--sensor", "lasting", tmp_path)
        assert done.returncode == 0, done.stderr
    holdings.gained([unsure()])
