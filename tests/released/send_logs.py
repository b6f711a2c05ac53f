"""Makes sent_logs.json: logs that later releases read in another way, and what release 0.4.0 made of them.

Usage: send_logs.py PROGRAM URL, with that release and a new cluster.
"""

import json
import subprocess
import sys
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

HEADER = "note,firstSeen,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes\n"
Row = Callable[[int, bool], str]


def either(usual: str, odd_row: str) -> Row:
    return lambda i, is_odd: (odd_row if is_odd else usual).format(i) + "\n"


def nfdump(odd_row: str) -> Row:
    return either("x,2026-01-01 00:00:{0:02},17,10.0.0.1,40000,10.1.0.{0},443,1,900", odd_row)


def received(first_seen: str) -> tuple[str, Row]:
    rest = ",10.0.0.1,10.1.0.{0},40000,443,TCP,2026-01-01 00:01:00"
    return "ts,sa,da,sp,dp,pr,tr\n", either("2026-01-01 00:00:{0:02}" + rest, first_seen + rest)


def pmacct(i: int, is_odd: bool) -> str:
    ends = {"ip_src": "10.0.0.1", "ip_dst": f"10.1.0.{i}", "port_src": 80 if is_odd else 40000, "port_dst": 3389}
    return json.dumps(ends | {"tcp_flags": ["SYN"], "ip_proto": "tcp", "timestamp_start": 1767225600 + i}) + "\n"


def uptime(i: int, is_odd: bool) -> str:
    first = "1970-01-03T07:00:00.000" if is_odd else f"2026-01-01T00:00:{i:02}.000"
    times = {"type": "FLOW", "first": first, "received": "2026-01-01T00:01:00.000", "proto": 6}
    ends = {"src_port": 40000, "dst_port": 443, "src4_addr": "10.0.0.1", "dst4_addr": f"10.1.0.{i}"}
    return json.dumps(times | ends) + "\n"


def zeek(i: int, is_odd: bool) -> str:
    ends = {"id.orig_h": "10.0.0.1", "id.orig_p": 40000, "id.resp_h": f"10.1.0.{i}", "id.resp_p": 443}
    more: dict[str, object] = (
        {"_path": "quic", "version": "1", "history": "ISishIH"} if is_odd else {"_path": "conn", "proto": "tcp"}
    )
    query: dict[str, object] = {"_path": "dns", "proto": "udp", "id.resp_p": 53, "query": "example.com"}
    return "".join(json.dumps({"ts": 1767225600 + i, "uid": f"C{i}"} | ends | it) + "\n" for it in (more, query))


KINDS = {
    "quic": ("", zeek),
    "1970": (HEADER, nfdump("x,1970-01-01 00:00:00,17,10.0.0.1,40000,10.1.0.{0},443,1,900")),
    "empty": (HEADER, nfdump("x,2026-01-01 00:00:{0:02},17,10.0.0.1,53,10.1.0.{0},5000,1,28")),
    "hash": (HEADER, nfdump("#N/A,2026-01-01 00:00:{0:02},17,10.0.0.1,40000,10.1.0.{0},443,1,900")),
    "dash": (HEADER, nfdump("x,2026-01-01 00:00:{0:02},-,10.0.0.1,40000,10.1.0.{0},443,1,900")),
    "local_1970": received("1970-01-01 01:00:00"),
    "1969": received("1969-12-31 19:00:00"),
    "uptime": ("", uptime),
    "pmacct": ("", pmacct),
    "silk": (
        "sIP|dIP|sPort|dPort|pro|flags|initialF|sTime|\n",
        either(
            "10.0.0.1|10.1.0.{0}|40000|443|6|FSPA|S|2026/01/01T00:00:{0:02}|",
            "10.0.0.1|10.1.0.{0}|80|3389|6|S||2026/01/01T00:00:{0:02}|",
        ),
    ),
    "dhcp": (
        "IPV4_SRC_ADDR|IPV4_DST_ADDR|IPV6_SRC_ADDR|IPV6_DST_ADDR|L4_SRC_PORT|L4_DST_PORT|FIRST_SWITCHED|PROTOCOL\n",
        either(
            "10.0.0.1|10.1.0.{0}|::|::|40000|443|17672256{0:02}|6", "0.0.0.0|10.1.0.{0}|::|::|68|67|17672256{0:02}|17"
        ),
    ),
    "gateway": (
        "tgw-id srcaddr dstaddr srcport dstport protocol start tcp-flags log-status\n",
        either(
            "tgw-1 10.0.0.1 10.1.0.{0} 40000 443 6 17672256{0:02} 2 OK",
            "tgw-1 10.0.0.1 10.1.0.{0} 40000 443 6 17672256{0:02} 18 OK",
        ),
    ),
}


def logs() -> dict[str, str]:
    made = {}
    for kind, (header, row) in KINDS.items():
        for place, odd in (("first", (0, 5)), ("second", (1, 5))):
            made[f"{kind}_{place}"] = header + "".join(row(i, i in odd) for i in range(8))
    row = KINDS["1970"][1]
    made["joined"] = "".join(HEADER + "".join(row(i, i in (4, 7)) for i in part) for part in (range(4), range(4, 10)))
    made["many_parts"] = "".join(
        HEADER + "".join(row(i, part < 5 and i in (1, 3)).replace("10.1.0.", f"10.1.{part}.") for i in range(4))
        for part in range(40)
    )
    # Its second row answers the first, but two minutes later.
    call = "x,2026-01-01 00:0{}:00,17,10.0.0.{},123,10.0.0.{},123,1,76\n"
    made["late"] = HEADER + "".join(
        call.format(0, i, 9) + call.format(2, 9, i) + row(i, False) + row(i + 2, False) for i in (1, 2)
    )
    return made


def main(program: str, url: str) -> None:
    def get(path: str) -> Any:
        with urllib.request.urlopen(f"{url}/v1/producers{path}") as reply:
            return json.load(reply)

    def producers_of_parts(name: str, log: str) -> list[str]:
        found = []
        for number, part in enumerate(log.split(HEADER)[1:]):
            sensor = f"part{number}_{name}"
            command = [program, "ingest", "--url", url, "--sensor", sensor]
            subprocess.run(command, input=HEADER + part, text=True, check=True)
            found += [it.replace(sensor, name) for it in get(f"?prefix={sensor}-")["producers"]]
        return found

    sent = {}
    for name, log in logs().items():
        subprocess.run([program, "ingest", "--url", url, "--sensor", name], input=log, text=True, check=True)
        rows = subprocess.check_output([program, "ingest", "--dry-run"], input=log, text=True).splitlines()
        receipts = {it: get(f"/{it}")["receipts"] for it in get(f"?prefix={name}-")["producers"]}
        # The producers go in the order of the rows. Each joined part is looked up by sending it alone.
        if log.count(HEADER) > 1:
            receipts = {it: receipts[it] for it in producers_of_parts(name, log)}
        sent[name] = {"log": log, "rows": rows, "receipts": receipts}
    lines = (f"{json.dumps(name)}: {json.dumps(it)}" for name, it in sent.items())
    Path(__file__).with_name("sent_logs.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    main(*sys.argv[1:])
