"""The start of a log puts a bare ACK in doubt only if a log before it may be missing."""

import json
from collections import Counter, defaultdict
from pathlib import Path

import pytest

from support.exporter_rows import HOUR, UNSURE, B, Ends
from support.trial import run

SCANNER = "203.0.113.66"
SYN_TO_FIN, ACK = 27, 16
Row = tuple[float, int, str]  # When it is exported, by which router, and its text.


def record(router: int, ends: Ends, time: float, flags: int, lag: int = 0) -> Row:
    row: dict[str, object] = dict(zip(("src_addr", "src_port", "dst_addr", "dst_port"), ends, strict=True))
    row |= {"packets": 1, "bytes": 40} if flags == ACK else {"packets": 9, "bytes": 2000}
    stamp = int((HOUR + time) * 1000) * 10**6
    row |= {"time_flow_start_ns": stamp, "time_flow_end_ns": stamp, "sampler_address": f"10.9.9.{router + 1}"}
    return time + lag, router, json.dumps(row | {"proto": 6, "tcp_flags": flags}) + "\n"


def calls(routers: int, lag: int) -> list[Row]:
    """One a second, whose last ACK waits in its router."""
    rows = []
    for time in range(1800):
        router, client = time % routers, (f"10.0.{time % 7}.{time % 11 + 1}", 40000 + time)
        rows.append(record(router, (*client, B, 443), time + 0.1, SYN_TO_FIN))
        rows.append(record(router, (B, 443, *client), time + 0.12, SYN_TO_FIN))
        rows.append(record(router, (*client, B, 443), time + 0.15, ACK, lag))
    return rows


def ports(folder: Path, rows: list[Row]) -> Counter[int]:
    """The counts by port, from files of five minutes in a folder for each router."""
    files = defaultdict(list)
    for time, router, text in sorted(rows):
        files[folder / f"router{router}" / f"flows.{202601010000 + int(time // 300) * 5}"].append(text)
    for path, lines in files.items():
        path.parent.mkdir(exist_ok=True)
        path.write_text("".join(lines))
    done = run("ingest", "--dry-run", folder)
    assert done.returncode == 0, done.stderr
    return Counter(int(line.split(",")[2]) for line in done.stdout.splitlines()[1:])


@pytest.mark.parametrize("routers", [1, 2])
@pytest.mark.parametrize("start", [885, 920])
def test_an_ack_sweep_counts_in_a_complete_feed(tmp_path: Path, routers: int, start: int) -> None:
    sweep = [record(0, (SCANNER, 50000 + it, f"10.1.0.{it + 1}", 22), start + it / 2, ACK, 15) for it in range(200)]
    assert ports(tmp_path, calls(routers, 15) + sweep) == {443: 1800, 22: 200}


def test_last_acks_that_hide_a_missing_log_do_not_count(tmp_path: Path) -> None:
    """The next log begins with 20 s of late records alone, which go on from the one before with no pause."""
    rows = [it for it in calls(1, 300) if not 900 <= it[0] < (1220 if f'"tcp_flags": {ACK}' not in it[2] else 1200)]
    rows += [record(0, ("10.2.0.1", 30000 + it, f"10.3.0.{it}", 993), 900 + it, ACK, 300) for it in range(1, 11)]
    counts = ports(tmp_path, rows)
    assert (counts[443], counts[993], counts[UNSURE + 993]) == (1480, 0, 10)
