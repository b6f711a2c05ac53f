"""The checks of queries, the history, backups, triage and tokens pass a true record, and catch a doctored one."""

import json
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import pytest

from promises.checker import ANALYST_CHECKS, check
from promises.record import BACKUP_BEGINS, RESTORED_AT, Exchange, Fault, Json, Put, Read, Record, Settings
from promises.tensor import Entries
from promises.workload import FIRST_HOUR, HEADER

SETTINGS = Settings(rank=1)
LATER = FIRST_HOUR + 3600
BATCHES = [
    f"{HEADER}\n10.0.0.1,8.8.8.8,53,{FIRST_HOUR},2\n10.0.0.9,8.8.8.8,53,{LATER},5\n",
    f"{HEADER}\n10.0.0.1,8.8.8.8,53,{FIRST_HOUR},1\n",  # A late row, for the history.
]
HOURS: Json = {"from": FIRST_HOUR, "group_by": ["hour"]}
OLD, NEW = {"hour": FIRST_HOUR, "count": 3, "cells": 1}, {"hour": LATER, "count": 5, "cells": 1}


def document(version: int) -> Json:
    """Version n covers the first n batches."""
    entries = Entries(enumerate(BATCHES, 1), SETTINGS)
    return {
        "version": version,
        "covers": {"p": [[0, min(version, len(BATCHES)) - 1]]},
        "window_start": LATER,
        "history_start": FIRST_HOUR,
        "nonzeros": entries.nonzeros(version, LATER),
        "cell_digest": f"{entries.digests({version: LATER})[version]:016x}",
    }


def read(record: Record, version: int, **changes: int) -> None:
    """Version n is read at 10n s."""
    content, start = record.keep(json.dumps(document(version) | changes)), 10 * version
    record.reads.append(Read("a", start, start, 200, version=version, staleness=60, batches_behind=9, content=content))


def ask(record: Record, line: str, request: Json, reply: Json, status: int = 200, caller: str = "") -> None:
    """`line` has the time, the node, the method and the path."""
    start, node, method, path = line.split()
    record.exchanges.append(Exchange(node, float(start), float(start), status, method, path, request, reply, caller))


def query(record: Record, request: Json, *rows: Json, node: str = "a", **changes: object) -> None:
    reply = {"version": 2, "rows": list(rows), "total": len(rows), "next": None} | changes
    ask(record, f"50 {node} POST /query", request, reply)


def triaged(*names: str) -> Json:
    return {"notes": [{"text": name} for name in names], "owner": names[-1]}


def true_history() -> Record:
    record = Record(SETTINGS, faults=[Fault("b", 500, 501)])
    for seq, body in enumerate(BATCHES):
        ack = {"producer": "p", "seq": seq, "entries": 2 - seq, "version": seq + 1}
        ack |= {"outside_window": 1, "outside_history": 0, "ahead_of_clock": 0}
        record.puts.append(Put("a", 11 * seq, 11 * seq + 1, 200, "p", seq, record.keep(body), 0, reply=ack))
    for version in 1, 2, 3:
        read(record, version)
    query(record, HOURS, OLD, total=2, next="more")
    query(record, HOURS | {"after": "more"}, NEW, total=2)
    query(record, HOURS, OLD | {"count": 2}, NEW, version=1)
    query(record, HOURS | {"src": ["10.0.0.0/29"]}, OLD)
    query(record, {"group_by": [], "port": ["80"]}, {"count": 0, "cells": 0})
    record.notes += [(21, BACKUP_BEGINS), (22, RESTORED_AT + "copy")]
    ask(record, "23 copy GET /versions/latest", {}, document(9))
    query(record, HOURS, OLD, NEW, node="copy", version=9)
    ask(record, "1 a PATCH /findings/1", {"note": "ann"}, triaged("ann"))
    ask(record, "2 a PATCH /findings/1", {"note": "bo"}, triaged("ann", "bo"))
    for line in "1 a POST /tokens/ann?role=read", "1 a POST /tokens/bo?role=read", "2 a DELETE /tokens/bo":
        ask(record, line, {}, {})
    ask(record, "25 a GET /whoami", {}, {}, caller="ann")
    ask(record, "25 a GET /whoami", {}, {}, 401, "bo")
    ask(record, "25 cut-off GET /whoami", {}, {}, caller="bo")
    read(record, 20)
    return record


def test_a_true_history_passes_every_check(tmp_path: Path) -> None:
    true_history().save(tmp_path / "record.gz")
    report = check(Record.load(tmp_path / "record.gz"), retain_hours=1, history_hours=2)
    assert report.violations == {}
    assert all(report.cases[it.__name__] for it in ANALYST_CHECKS)


def changed(place: int, change: Json) -> Callable[[Record], None]:
    return lambda record: record.exchanges[place].reply.update(change)


def unwarned(record: Record) -> None:
    read(record, 21, complete_from=LATER)
    query(record, HOURS, OLD, NEW, version=21)


DOCTORED: list[tuple[str, Callable[[Record], None]]] = [
    ("only_old_hours_expire", lambda r: read(r, 21, history_start=LATER)),
    ("only_old_hours_expire", lambda r: read(r, 21, complete_from=LATER)),
    ("queries_are_exact", unwarned),
    ("only_old_hours_expire", lambda r: read(r, 21, history_start=FIRST_HOUR - 3600)),
    ("outside_history_is_true", lambda r: r.puts[1].reply.update(outside_history=1)),
    ("queries_are_exact", lambda r: query(r, HOURS, OLD | {"count": 2}, NEW)),
    ("queries_are_exact", lambda r: query(r, HOURS, OLD | {"cells": 2}, NEW)),
    ("queries_are_exact", lambda r: query(r, HOURS, NEW)),
    ("queries_are_exact", lambda r: query(r, HOURS, OLD, total=2)),
    ("queries_are_exact", lambda r: query(r, HOURS, OLD, OLD)),
    ("queries_are_exact", lambda r: query(r, HOURS, NEW, OLD)),
    ("queries_are_exact", lambda r: query(r, HOURS | {"order_by": "count"}, OLD, NEW)),
    ("queries_are_exact", lambda r: query(r, {"group_by": ["hour"]}, OLD, NEW)),
    ("queries_are_exact", lambda r: query(r, HOURS | {"to": LATER}, OLD, NEW)),
    ("queries_are_exact", changed(1, {"version": 3})),
    ("queries_are_exact", lambda r: ask(r, "50 a POST /decompose", {}, {"version": 2, "nonzeros": 2})),
    ("queries_answer_or_fail_cleanly", lambda r: ask(r, "51 a POST /query", HOURS | {"after": "more"}, {}, 410)),
    ("queries_answer_or_fail_cleanly", lambda r: ask(r, "51 a POST /query", HOURS, {}, 500)),
    ("backups_hold_what_was_acknowledged", changed(5, document(1))),
    ("backups_hold_what_was_acknowledged", changed(5, {"cell_digest": "0"})),
    ("backups_hold_what_was_acknowledged", lambda r: query(r, HOURS, NEW, node="copy", version=9)),
    ("triage_lasts", lambda r: ask(r, "3 a GET /findings/1", {}, triaged("ann"))),
    ("triage_lasts", lambda r: ask(r, "3 a GET /findings/1", {}, triaged("ann", "bo", "bo"))),
    ("triage_lasts", lambda r: ask(r, "3 a GET /findings/1", {}, triaged("ann", "bo") | {"owner": "ann"})),
    ("revoked_tokens_are_refused", lambda r: ask(r, "25 a GET /whoami", {}, {}, caller="bo")),
    ("revoked_tokens_are_refused", lambda r: ask(r, "25 cut-off POST /known-good", {}, {}, caller="bo")),
    ("tokens_last_until_revoked", lambda r: ask(r, "25 a GET /whoami", {}, {}, 401, "ann")),
]


@pytest.mark.parametrize(("name", "doctor"), DOCTORED, ids=[name for name, _ in DOCTORED])
def test_a_doctored_history_is_caught(name: str, doctor: Callable[[Record], None]) -> None:
    record = true_history()
    doctor(record)
    assert name in check(record, retain_hours=1, history_hours=2).violations


def test_the_record_of_an_upgrade_is_judged_for_rows_outside_the_history() -> None:
    record = replace(true_history(), settings=replace(SETTINGS, protocol=5))
    assert "outside_history_is_true" not in check(record).violations
    record.puts[1].reply.update(outside_history=1)
    assert "outside_history_is_true" in check(record).violations
