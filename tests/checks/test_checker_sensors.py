"""The checks of cursors, forgetting, events and sites pass a true record, and each catches a doctored one."""

import json
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from promises.checker import SENSOR_CHECKS, check
from promises.record import WRONG_CURSOR, Json, Lookup, Put, Read, Record, Settings
from promises.sensors import HARMLESS_HOST
from promises.tensor import Entries
from promises.workload import FIRST_HOUR, HEADER, at_site

SETTINGS = Settings(rank=1)
LATER = FIRST_HOUR + 3600
LOG = [at_site(f"{HEADER}\n10.0.0.{seq},8.8.8.8,53,{FIRST_HOUR},1\n", "site-1") for seq in range(2)]
SCAN = at_site(f"{HEADER}\n172.16.0.0,fd00::1,1,{LATER},1\n", "site-2")
FINDING = {"id": 1, "kind": "port_scan", "born": 3, "src": ["172.16.0.0@site-2"]}
OPENED = {"id": 1, "type": "opened", "version": 3, "finding": FINDING}
ENDED = OPENED | {"id": 2, "type": "ended", "cause": "expired"}


def put(record: Record, start: float, producer: str, seq: int, body: str, version: int, **changes: Any) -> None:
    ack = {"producer": producer, "seq": seq, "entries": 1, "version": version, "outside_window": 0, "ahead_of_clock": 0}
    event = Put("a", start, start + 0.1, 200, producer, seq, record.keep(body), start, reply=ack)
    record.puts.append(replace(event, **changes))


def read(record: Record, version: int, covers: Json, window_start: int | None = None, scan: str = SCAN) -> None:
    """Version n is read at 10n s."""
    entries = Entries([(1, LOG[0]), (2, LOG[1]), (3, scan)], SETTINGS)
    document: Json = {"covers": covers, "window_start": window_start}
    document["nonzeros"] = entries.nonzeros(version, window_start)
    document["cell_digest"] = f"{entries.digests({version: window_start or 0})[version]:016x}"
    content, start = record.keep(json.dumps(document)), 10 * version
    record.reads.append(Read("b", start, start, 200, version=version, staleness=60, batches_behind=9, content=content))


def read_cursor(record: Record, start: float, cursor: str | None, next_seq: int = 0) -> None:
    cursors = [{"producer": "log", "cursor": cursor, "next_seq": next_seq}] if cursor else []
    record.lookups.append(Lookup("b", start, start + 0.1, 200, "/cursors?prefix=log", {"cursors": cursors}))


def read_events(record: Record, start: float, after: int, *events: Json) -> None:
    reply = {"events": list(events), "after": events[-1]["id"] if events else after}
    record.lookups.append(Lookup("b", start, start + 0.1, 200, f"/events?after={after}", reply))


def true_history() -> Record:
    """A log of two batches, and a scan an hour later. The log leaves the window in version 6, and is forgotten."""
    record = Record(SETTINGS)
    read_cursor(record, 0, None)
    put(record, 1, "log", 0, LOG[0], 1, cursor="one")
    put(record, 11, "log", 1, LOG[1], 2, cursor="two", previous="one")
    read_cursor(record, 12, "two", 2)
    put(record, 21, "p-scans", 0, SCAN, 3)
    read(record, 1, {"log": [[0, 0]]})
    read(record, 2, {"log": [[0, 1]]})
    for version in range(3, 30):
        log = {"log": [[0, 1]]} if version < 6 else {}
        read(record, version, log | {"p-scans": [[0, 0]]}, None if log else LATER)
    read_cursor(record, 61, None)
    put(record, 62, "log", 1, LOG[1], 0, cursor="two", previous="one", status=409)
    read_events(record, 32, 0, OPENED)
    read_events(record, 300, 0, OPENED, ENDED)
    return record


def violations(record: Record) -> set[str]:
    return set(check(record, retain_hours=1).violations)


def test_a_true_history_passes_every_check(tmp_path: Path) -> None:
    true_history().save(tmp_path / "record.gz")
    report = check(Record.load(tmp_path / "record.gz"), retain_hours=1)
    assert report.violations == {}
    assert all(report.cases[it.__name__] for it in SENSOR_CHECKS)


def forgotten_early(record: Record) -> None:
    del record.reads[4]
    read(record, 5, {"p-scans": [[0, 0]]})


def only_events(*events: Json) -> Callable[[Record], None]:
    def doctor(record: Record) -> None:
        del record.lookups[-2:]
        read_events(record, 300, 0, *events)

    return doctor


def moved_cursor(record: Record) -> None:
    record.puts[1] = replace(record.puts[1], previous="other")


def from_source(source: str) -> Json:
    return OPENED | {"finding": FINDING | {"src": [source]}}


DOCTORED: list[tuple[str, Callable[[Record], None]]] = [
    ("coverage_only_grows", forgotten_early),
    ("coverage_only_grows", lambda r: read(r, 30, {}, LATER)),
    ("counts_are_exact", lambda r: read(r, 30, {"p-scans": [[0, 0]]}, LATER, SCAN.replace("site-2", "site-1"))),
    ("counts_are_exact", lambda r: read(r, 30, {"p-scans": [[0, 0]]}, LATER, SCAN.replace("@site-2", ""))),
    ("one_content_per_id", lambda r: put(r, 13, "log", 1, LOG[1].replace("-1", "-2"), 2, cursor="two", previous="one")),
    ("cursor_writes_are_conditional", moved_cursor),
    ("cursor_writes_are_conditional", lambda r: put(r, 2, "log", 0, LOG[0], 1, cursor="one", previous=WRONG_CURSOR)),
    ("cursors_move_with_their_batches", lambda r: read_cursor(r, 13, "one", 1)),
    ("cursors_move_with_their_batches", lambda r: read_cursor(r, 13, None)),
    ("cursors_move_with_their_batches", lambda r: read_cursor(r, 13, "one", 2)),
    ("cursors_move_with_their_batches", lambda r: read_cursor(r, 5, "two", 2)),
    ("forgotten_logs_store_nothing", lambda r: put(r, 63, "log", 0, LOG[0], 7, cursor="one")),
    ("lookups_answer_or_fail_cleanly", lambda r: r.lookups.append(Lookup("a", 1, 2, 500, "/events?after=0", {}))),
    ("events_form_one_stream", lambda r: read_events(r, 301, 0, from_source("172.16.0.1"))),
    ("events_form_one_stream", lambda r: read_events(r, 301, 0, ENDED)),
    ("events_form_one_stream", lambda r: read_events(r, 301, 1)),
    ("events_follow_a_findings_life", only_events(OPENED, OPENED | {"id": 2})),
    ("events_follow_a_findings_life", only_events(OPENED, ENDED | {"cause": None})),
    ("events_follow_a_findings_life", lambda r: read_events(r, 301, 2, OPENED | {"id": 3, "type": "grew"})),
    ("scans_reach_the_events", only_events()),
    ("scans_reach_the_events", only_events(from_source("172.16.0.0"))),
    ("sites_are_not_merged", only_events(from_source(HARMLESS_HOST))),
]


@pytest.mark.parametrize(("name", "doctor"), DOCTORED, ids=[name for name, _ in DOCTORED])
def test_a_doctored_history_is_caught(name: str, doctor: Callable[[Record], None]) -> None:
    record = true_history()
    doctor(record)
    assert name in violations(record)


@pytest.mark.parametrize(("first", "again", "is_excused"), [(30, 10**12, True), (29, 10**12, False), (30, 31, False)])
def test_an_event_changes_its_version_only_if_a_resume_skipped_it(first: int, again: int, is_excused: bool) -> None:
    record = true_history()
    for start, version in (301, first), (302, again):
        read_events(record, start, 2, OPENED | {"id": 3, "version": version, "finding": FINDING | {"born": version}})
    assert (not violations(record)) == is_excused
