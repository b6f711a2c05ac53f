"""Exporters' records, and the entries that they give."""

import json
from datetime import UTC, datetime
from pathlib import Path

from support.trial import run

Record = dict[str, object]
Logs = str | dict[str, str]

A, B = "192.0.2.1", "198.51.100.7"
HOUR = 1767225600  # 2026-01-01T00:00:00Z
T = HOUR + 5


def entry(port: int = 443, count: int = 1) -> str:
    return f"{A},{B},{port},{HOUR},{count}"


def unsure(port: int = 443, src: str = A, dst: str = B) -> str:
    return f"{src},{dst},{65536 + port},{HOUR},1"


def text(*lines: object) -> str:
    return "".join(f"{json.dumps(line) if isinstance(line, dict) else line}\n" for line in lines)


def zeek(port: int = 443, **more: object) -> Record:
    ends = {"id.orig_h": A, "id.orig_p": 50000, "id.resp_h": B, "id.resp_p": port}
    return {"ts": T + 0.25, "uid": "Ca1", **ends, "proto": "tcp", **more}


def zeek_table(path: str, *rows: Record) -> str:
    values = ["\t".join(map(str, row.values())) for row in rows]
    return text(r"#separator \x09", f"#path\t{path}", "\t".join(["#fields", *rows[0]]), *values, "#close\t2026")


def eve(kind: str, at: str = "00:01:10", ends: tuple[object, ...] = (A, 50000, B, 443), **more: object) -> Record:
    named = dict(zip(("src_ip", "src_port", "dest_ip", "dest_port"), ends, strict=True))
    return {"timestamp": f"2026-01-01T{at}.000000+0000", "flow_id": 11, "event_type": kind, **named, **more}


def both_ways(names: str, **more: object) -> list[Record]:
    """A request to port 443 and its reply, under these names for src, dst, sport and port."""
    return [
        {**dict(zip(names.split(), ends, strict=True)), **more} for ends in ((A, B, 50000, 443), (B, A, 443, 50000))
    ]


def table(rows: list[Record]) -> str:
    return text(*(",".join(map(str, row)) for row in [rows[0], *(row.values() for row in rows)]))


AWS = (
    "version account-id interface-id srcaddr dstaddr srcport dstport protocol packets bytes start end action log-status"
)
GOFLOW = "src_addr dst_addr src_port dst_port"
STATS = {"timestamp": "2026-01-01T00:00:08.000000+0000", "event_type": "stats", "stats": {"uptime": 8}}


def save(folder: Path, content: Logs) -> Path:
    if isinstance(content, str):
        return save(folder, {"log": content}) / "log"
    for name, log in content.items():
        (folder / name).write_bytes(log.encode())
    return folder


def iso(time: float, form: str = "%Y-%m-%dT%H:%M:%SZ") -> str:
    return datetime.fromtimestamp(time, UTC).strftime(form)


def pf(time: int, action: str, packet: str) -> str:
    return f"<134>1 {iso(time)} fw filterlog 100 - - 5,,,1,em0,match,{action},in,{packet}"


def ufw(time: str, rest: str) -> str:
    return f"{time} host kernel: [ 12.5] [UFW BLOCK] IN=eth0 OUT= MAC=00:01 SRC={A} DST={B} LEN=60 TTL=50 ID=1 {rest}"


ASA = "Jan 01 2026 00:00:05 fw : %ASA-6-"


def entries(*arguments: object) -> list[str]:
    done = run("ingest", "--dry-run", "--strict", *arguments)
    assert done.returncode == 0, done.stderr
    return sorted(done.stdout.splitlines()[1:])
