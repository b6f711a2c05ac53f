"""Exporters' logs that 0.4.0 sent still count twice after the upgrade, with exit 0 and no note, if their second row is now read otherwise.

Promise: I1, I10, and docs/ingest.md ("that release 0.4.0 read in another way: Nothing that it had").
Trigger: as in mixed_zeek_stream_counts_twice_after_upgrade, the second row and one in fifty after it are odd. Name kinds to run only those.
Cause: src/tools/ingest/readings.cc. add_earlier_successors puts an unknown time only in bin 0, but nfdump prints it in local time (01:00 in
Prague), or counted from the router's start. And may_be_newly_sent lacks the rules for pmacct's flags as an array, for SiLK's empty initialFlags and for nProbe's 0.0.0.0.
So Matcher::start_was_chance sends the log again as a rival.
Control: the first odd row is the eleventh. The rerun is then refused, and nothing counts twice.
"""

import json
import os
import sys
import time

from kit import CONTROL, START, Bug, Setup, run

OLD = os.environ.get("TIDECP_OLD") or sys.exit(print("SETUP: TIDECP_OLD must name release 0.4.0") or 2)


def at(i, form="%Y-%m-%d %H:%M:%S"):
    return time.strftime(form, time.gmtime(START + i))


def dst(i):
    return f"10.1.{i >> 8}.{i & 255}"


def compact(row):
    return json.dumps(row, separators=(",", ":"))


def nfdump_csv(i, odd):
    return f"{'1970-01-01 01:00:00' if odd else at(i)},10.0.0.1,{dst(i)},{40000 + i},443,TCP,...AP.SF,{at(i + 30)}.000"


def nfdump_json(i, odd):
    first, received = (
        ("1970-01-03T07:00:00" if odd else at(i, "%Y-%m-%dT%H:%M:%S")) + ".000",
        at(i + 30, "%Y-%m-%dT%H:%M:%S.000"),
    )
    return compact(
        dict(
            type="FLOW",
            first=first,
            received=received,
            proto=6,
            src_port=40000 + i,
            dst_port=443,
            src4_addr="10.0.0.1",
            dst4_addr=dst(i),
        )
    )


def pmacct(i, odd):
    ends = dict(ip_src="10.0.0.1", ip_dst=dst(i), port_src=80 if odd else 40000 + i, port_dst=3389 if odd else 443)
    return compact(
        ends
        | dict(tcp_flags=["SYN"] if odd else ["ACK", "PSH", "SYN"], ip_proto="tcp", timestamp_start=at(i), packets=1)
    )


def silk(i, odd):
    ports, flags = ("80|3389", "S|") if odd else (f"{40000 + i}|443", "FSPA|S")
    return f"10.0.0.1|{dst(i)}|{ports}|6|{flags}|{at(i, '%Y/%m/%dT%H:%M:%S.000')}|"


def nprobe(i, odd):
    ends = "0.0.0.0|255.255.255.255|::|::|68|67|17" if odd else f"10.0.0.1|{dst(i)}|::|::|{40000 + i}|443|6"
    return f"{ends}|{START + i}|1"


KINDS = {
    "nfdump_csv": ("ts,sa,da,sp,dp,pr,flg,tr\n", nfdump_csv),
    "nfdump_json": ("", nfdump_json),
    "pmacct": ("", pmacct),
    "silk": ("sIP|dIP|sPort|dPort|pro|flags|initialF|sTime|\n", silk),
    "nprobe": (
        "IPV4_SRC_ADDR|IPV4_DST_ADDR|IPV6_SRC_ADDR|IPV6_DST_ADDR|L4_SRC_PORT|L4_DST_PORT|PROTOCOL|FIRST_SWITCHED|IN_PKTS\n",
        nprobe,
    ),
}


def play(scene):
    scene.start()
    log, wrong = scene.dir / "flows.log", []
    for kind in [it for it in KINDS if it in sys.argv] or KINDS:
        header, row = KINDS[kind]
        size = 60 if kind in ("pmacct", "silk") else 500  # A longer one is known as an edited copy.
        log.write_text(header + "".join(row(i, i % 50 == (10 if CONTROL else 1)) + "\n" for i in range(size)))
        if (old := scene.spawn([OLD, "ingest", "--url", scene.url, "--sensor", kind, log])).wait(60) != 0:
            raise Setup(f"the old ingest failed: {old.said()}")
        again = scene.ingest("--sensor", kind, log)
        if (stored := scene.acknowledged(kind + "-")) > size:
            wrong.append(f"{kind}: {stored} entries of {size} rows, exit {again.returncode}, {again.said()[-80:]}")
    if wrong:
        raise Bug("; ".join(wrong))
    return "no flow counts twice"


run(play)
