"""A log of each format, of any length.

`growing_logs.py PROGRAM URL`, with release 0.5.0 and a new cluster, writes to released/growing_logs.json the batches
that it makes of their first 20 flows.
"""

import json
import subprocess
import sys
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

HOST, START = "192.0.2.1", 1767225600
UNENDED = f"ts,src,dst,port\n{START},{HOST},::1,61"
SENT_IN_RUNS = (range(1, 13), range(1, 21))


def table(header: str, row: Callable[[int], str]) -> Callable[[Iterable[int]], str]:
    return lambda ports: header + "".join(row(port) + "\n" for port in ports)


def flow(port: int) -> dict[str, object]:
    return {"ts": START + port, "src": HOST, "dst": "::1", "port": port}


def call(port: int) -> str:
    """The first answer comes before its request."""
    request, reply = f"{START + port}.1,{HOST},::1,999,{port},udp", f"{START + port}.5,::1,{HOST},{port},999,udp"
    return f"{reply}\n{request}" if port == 1 else f"{request}\n{reply}"


# Flow i goes to port i.
LOGS = {
    "csv": table("ts,src,dst,port\n", lambda port: f"{START + port},{HOST},::1,{port}"),
    "lines": table("", lambda port: json.dumps(flow(port))),
    "array": lambda ports: json.dumps(list(map(flow, ports)), indent=1) + "\n",
    "zeek": table(
        "#separator \\x09\n#path\tconn\n#fields\tts\tid.orig_h\tid.resp_h\tid.resp_p\tproto\n",
        lambda port: f"{START}\t{HOST}\t::{port}\t0\ticmp\n{START + port}\t{HOST}\t::1\t{port}\ttcp",
    ),
    "nfdump": table("ts,sa,da,sp,dp,pr\n", call),
    "flat": table("ts,src,dst,port\n", lambda port: f"{START},{HOST},::1,{port}"),
    "dates": table("ts,src,dst,port\n", lambda port: f"2026-01-01 00:00:{port:02},{HOST},::1,{port}"),
}


def sampled(ports: Iterable[int]) -> str:
    """Each answer comes before its request. Release 0.5.0 kept the request, and later ones turn the answer round."""

    def row(src: str, src_port: int, dst: str, dst_port: int) -> str:
        kind = {"type": "SFLOW_5", "sampling_rate": 1000, "time_flow_start_ns": START * 10**9, "proto": "UDP"}
        return json.dumps(kind | {"src_addr": src, "dst_addr": dst, "src_port": src_port, "dst_port": dst_port}) + "\n"

    return "".join(row("::1", port, HOST, 40000) + row(HOST, 40000, "::1", port) for port in ports)


def lasting(ports: Iterable[int]) -> str:
    """Each connection has two records, of which release 0.5.0 counted both."""
    rows = (
        f"{START + 60 * part},{START + 60 * part + 60},{HOST},::1,{40000 + port},{port},TCP,{flags},100\n"
        for port in ports
        for part, flags in enumerate([".AP.S.", ".AP..F"])
    )
    return "ts,te,sa,da,sp,dp,pr,flg,ipkt\n" + "".join(rows)


def main(program: str, url: str) -> None:
    def get(path: str) -> Any:
        with urllib.request.urlopen(f"{url}/v1/producers{path}") as reply:
            return json.load(reply)

    sent = {}
    for name, log in (LOGS | {"sampled": sampled, "lasting": lasting}).items():
        for ports in SENT_IN_RUNS:
            subprocess.run([program, "ingest", "--url", url, "--sensor", name], input=log(ports), text=True, check=True)
        rows = subprocess.check_output([program, "ingest", "--dry-run"], input=log(ports), text=True).splitlines()
        sent[name] = {
            "rows": rows,
            "receipts": {it: get(f"/{it}")["receipts"] for it in get(f"?prefix={name}-")["producers"]},
        }
    subprocess.run([program, "ingest", "--url", url, "--sensor", "unended"], input=UNENDED, text=True, check=True)
    (producer,) = get("?prefix=unended-")["producers"]
    sent["unended"] = {"rows": UNENDED.splitlines(), "receipts": {producer: get(f"/{producer}")["receipts"]}}
    lines = (f"{json.dumps(name)}: {json.dumps(it)}" for name, it in sent.items())
    Path(__file__).parents[1].joinpath("released", "growing_logs.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
