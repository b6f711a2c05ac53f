"""Writes the files that `build/format_speed` times: bench/clients/format_samples.py ZEEK_FOLDER OUT_FOLDER.

The connections of a folder of gzipped Zeek tables are written again in each format, and the standard stream as a body.
"""

import gzip
import json
import subprocess
import sys
from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

TIDECP = Path(__file__).resolve().parents[2] / "build" / "tidecp"
NUMBERS = {"time": float, "interval": float, "port": int, "count": int}

Connection = dict[str, float | str]


def connections(lines: list[str]) -> Iterable[Connection]:
    header: dict[str, list[str]] = {}
    for fields in (line.split("\t") for line in lines):
        if fields[0].startswith("#"):
            header[fields[0]] = fields[1:]
            continue
        columns = zip(header["#fields"], header["#types"], fields, strict=True)
        yield {name: NUMBERS.get(kind, str)(text) for name, kind, text in columns if text != "-"}


def time_of(row: Connection, form: str) -> str:
    return datetime.fromtimestamp(float(row["ts"]), UTC).strftime(form)


def as_nfdump(row: Connection) -> str:
    ends = "{},{},{},{}".format(*(row[f"id.{name}"] for name in ("orig_h", "orig_p", "resp_h", "resp_p")))
    return f"{time_of(row, '%F %T.%f')[:-3]},{str(row['proto']).upper()},{ends},...AP.SF,{row['orig_pkts']}"


def as_suricata(row: Connection) -> dict[str, object]:
    time = time_of(row, "%FT%T.%f%z")
    names = {"src_ip": "id.orig_h", "src_port": "id.orig_p", "dest_ip": "id.resp_h", "dest_port": "id.resp_p"}
    flow = {"pkts_toserver": row["orig_pkts"], "pkts_toclient": row["resp_pkts"], "start": time, "end": time}
    ends = {name: row[zeek] for name, zeek in names.items()}
    return {"timestamp": time, "flow_id": 1, "event_type": "flow", **ends, "proto": row["proto"], "flow": flow}


def as_fortigate(row: Connection) -> str:
    ends = "srcip={} srcport={} dstip={} dstport={}".format(
        *(row[f"id.{name}"] for name in ("orig_h", "orig_p", "resp_h", "resp_p"))
    )
    start = f'{time_of(row, "date=%F time=%T")} devname="fw" logid="0000000013" type="traffic" subtype="forward"'
    return f'{start} eventtime={float(row["ts"]) * 1e9:.0f} {ends} proto={row["proto"]} action="close" duration=0'


def main(logs: Path, out: Path) -> None:
    lines = [
        line for log in sorted(logs.rglob("*.gz")) for line in gzip.decompress(log.read_bytes()).decode().splitlines()
    ]
    rows = list(connections(lines))
    compact = json.JSONEncoder(separators=(",", ":")).encode
    stream = subprocess.check_output([TIDECP, "generate", "--entries", "100000"], text=True).splitlines()
    files = {
        "stream.body": stream,
        "real.body": [
            "src,dst,port,ts",
            *(f"{r['id.orig_h']},{r['id.resp_h']},{r['id.resp_p']},{r['ts']}" for r in rows),
        ],
        "stream.csv": stream,
        "zeek.log": lines,
        "nfdump.csv": ["firstSeen,proto,srcAddr,srcPort,dstAddr,dstPort,flags,packets", *map(as_nfdump, rows)],
        "fortigate.log": list(map(as_fortigate, rows)),
        "zeek.json": list(map(compact, rows)),
        "suricata.json": [compact(as_suricata(row)) for row in rows],
    }
    out.mkdir(parents=True, exist_ok=True)
    for name, content in files.items():
        (out / name).write_text("\n".join([*content, ""]))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
