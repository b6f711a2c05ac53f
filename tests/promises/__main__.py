"""`python3 -m promises record ...` and `python3 -m promises check ...`."""

import argparse
import contextlib
import sys
import time
from dataclasses import replace
from pathlib import Path

from .client import Client
from .record import Record
from .recorder import Load, Recorder
from .transport import Transport
from .workload import Workload


def record(options: argparse.Namespace) -> int:
    token = options.token_file.read_text().strip() if options.token_file else None
    nodes = [url.rstrip("/") for urls in options.url for url in urls.split(",")]
    client = Client(nodes, Transport(token, options.ca_file, options.timeout))
    workload = Workload(options.seed, options.batch_entries, has_future_rows=options.future_rows)
    load = Load(workload, options.batches_per_second, poll_seconds=len(nodes) / options.polls_per_second)
    load = replace(load, preload_batches=options.preload)
    if options.bulk:
        from .bulk import Bulk  # Imported late, so that other loads need no NumPy.

        workload = Bulk(options.seed, options.batch_entries, options.bulk)
        load = replace(load, workload=workload, audit_seconds=3, factor_bytes=1)
    recorder = Recorder(client, load)
    recorder.note(f"started at {time.time():.3f} by the wall clock")
    recorder.start()
    if options.sensors:
        recorder.start_sensors()
    with contextlib.suppress(KeyboardInterrupt):
        time.sleep(options.seconds)
    recorder.finish(options.patience).save(options.out)
    print(f"{len(recorder.acknowledged)} batches acknowledged, {options.out.stat().st_size} bytes in {options.out}")
    return 0


def add_notes(record: Record, path: Path) -> None:
    """Each line is a Unix time and a text. The record's first note ties that clock to its own."""
    start, first = record.notes[0]
    offset = start - float(first.split()[2])
    lines = (line.partition(" ") for line in path.read_text().splitlines() if line)
    record.notes = sorted(record.notes + [(float(moment) + offset, text) for moment, _, text in lines])


def check(options: argparse.Namespace) -> int:
    from . import checker  # Imported late, so that recording needs no NumPy.

    record = Record.load(options.record)
    if options.notes:
        add_notes(record, options.notes)
    report = checker.check(
        record,
        options.refits,
        options.jobs,
        options.versions_may_be_lost,
        options.retain_hours,
        history_hours=options.history_hours,
    )
    print(report)
    return 1 if report.violations or not report.history.acks else 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="promises", description="Check a tidecp cluster against its promises.")
    commands = parser.add_subparsers(required=True)

    recording = commands.add_parser("record", help="play clients against a fresh cluster, and save what they saw")
    recording.set_defaults(run=record)
    add = recording.add_argument
    add("--url", nargs="+", action="extend", required=True, help="every node, apart or with commas")
    add("--seconds", type=float, required=True, help="how long to send for")
    add("--out", type=Path, required=True)
    add("--token-file", type=Path, help="a token that may both send and read")
    add("--ca-file", type=Path, help="the certificate that signed the nodes' own")
    add("--seed", type=int, default=1)
    add("--batches-per-second", type=float, default=20)
    add("--batch-entries", type=int, default=100)
    add("--bulk", type=int, metavar="N", help="send binary batches, N entries to an hour; needs NumPy")
    add("--no-sensors", dest="sensors", action="store_false", help="no sites, cursors, events or queries")
    add("--future-rows", action="store_true", help="date some rows 2100, for a cluster with retention")
    add("--preload", type=int, default=0, help="batches to send first, as fast as they are taken")
    add("--polls-per-second", type=float, default=180, help="reads of the latest version, over all nodes")
    add("--timeout", type=float, default=5, help="seconds before a silent node is given up for another")
    add("--patience", type=float, default=120, help="seconds to wait at the end for the last batch's version")

    checking = commands.add_parser("check", help="judge a record; exits 1 if a promise was broken")
    checking.set_defaults(run=check)
    add = checking.add_argument
    add("record", type=Path)
    add("--refits", type=int, default=4, help="how many versions to refit")
    add("--jobs", type=int, default=4, help="processes that refit")
    add("--versions-may-be-lost", action="store_true", help="several nodes failed: allow 410 for unpinned rows")
    add("--retain-hours", type=int, help="what the nodes were started with")
    add("--history-hours", type=int, help="what the nodes were started with")
    add("--notes", type=Path, help="lines of a Unix time and a fault's name: prints the worst freshness after each")

    options = parser.parse_args()
    status: int = options.run(options)
    return status


if __name__ == "__main__":
    sys.exit(main())
