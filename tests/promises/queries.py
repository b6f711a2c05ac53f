"""The promises about queries, the history that they read, and backups."""

import ipaddress
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from .bulk import Numbers
from .history import History, covers, history_start
from .model import Models, stored
from .protocol import Verdicts, unless
from .record import BACKUP_BEGINS, MODES, NO_ANSWER, RESTORED_AT, Exchange, Json
from .tensor import Entries, Floats, address_of

PAGE_SECONDS = 60

Totals = dict[tuple[int, ...], tuple[float, int]]  # From a row's labels, as numbers, to its count and cells.


@dataclass(frozen=True)
class Hour:
    """A bin's entries, in the order of the versions that first cover them."""

    keys: Numbers
    counts: Floats
    versions: Floats
    is_first: NDArray[np.bool_]  # Of its cell's entries.


def _first_time(request: Json, document: Json) -> int:
    return max(int(request.get("from", document.get("window_start") or 0)), history_start(document))


class Table:
    """Answers queries by brute force, from the batches that were sent."""

    def __init__(self, entries: Entries) -> None:
        self._entries = entries
        parts: dict[int, list[tuple[Numbers, Floats, Floats]]] = defaultdict(list)
        for version, body in entries.batches:
            keys, counts = entries.rows(body)
            for start in np.unique(keys[3]).tolist():
                inside = keys[3] == start
                parts[start].append((keys[:, inside], counts[inside], np.full(inside.sum(), float(version))))
        self._hours: dict[int, Hour] = {}
        for start in sorted(parts):
            keys, counts, versions = (np.concatenate(it, axis=-1) for it in zip(*parts.pop(start), strict=True))
            is_first = np.zeros(len(counts), dtype=bool)
            is_first[np.unique(entries.names(keys), return_index=True)[1]] = True
            self._hours[start] = Hour(np.ascontiguousarray(keys), counts, versions, is_first)

    def totals(self, request: Json, document: Json) -> Totals:
        first = _first_time(request, document)
        modes = [MODES.index(mode) for mode in request.get("group_by", MODES)]
        totals: Totals = {} if modes else {(): (0, 0)}
        for start, hour in self._hours.items():
            if not first <= start < request.get("to", math.inf):
                continue
            chosen = np.flatnonzero(hour.versions <= document["version"])
            for mode, name in enumerate(MODES):
                if name in request:
                    wanted = [number for label in request[name] for number in self.numbers(name, label)]
                    chosen = chosen[np.isin(hour.keys[mode][chosen], wanted)]
            keys = np.array([hour.keys[mode][chosen] for mode in modes or [3]])
            group = np.zeros(keys.shape[1], dtype=np.int64)
            for column in keys:
                _, example, group = np.unique((group << 34) + column, return_index=True, return_inverse=True)
            counts, cells = (np.bincount(group, it[chosen]).tolist() for it in (hour.counts, hour.is_first))
            labels = [tuple(it) for it in keys[: len(modes), example].T.tolist()]
            for key, count, cell_count in zip(labels, counts, cells, strict=True):
                before = totals.get(key, (0, 0))
                totals[key] = before[0] + count, before[1] + int(cell_count)
        return totals

    def numbers(self, mode: str, label: str | int) -> list[int]:
        """A label's number, or those of all addresses in an IPv4 network."""
        if mode not in MODES[:2]:
            return [int(label)]
        return list(map(int, ipaddress.IPv4Network(label))) if "/" in str(label) else [self._entries.number(str(label))]

    def judge(self, pages: list[Exchange], document: Json) -> str | None:
        """The pages must be the start of the true answer, in the order that was asked for, or all of it."""
        request, first = pages[0].request, pages[0]
        where = f"version {document['version']} from {first.node} at {first.start:.3f} for {request}"
        if _first_time(request, document) < min(document.get("complete_from") or 0, request.get("to", math.inf)):
            return unless("warning" in first.reply, "no warning that these hours are not whole:", where)
        if first.path == "/decompose":
            cells = self.totals(request | {"group_by": []}, document)[()][1]
            return unless(first.reply["nonzeros"] == cells, f"{first.reply['nonzeros']} cells, not {cells}:", where)
        modes, true = request.get("group_by", MODES), self.totals(request, document)
        rows = [row for page in pages for row in page.reply["rows"]]
        keys = [tuple(self.numbers(mode, row[mode])[0] for mode in modes) for row in rows]
        pairs = ((row, true.get(key)) for row, key in zip(rows, keys, strict=True))
        if wrong := [(row, total) for row, total in pairs if total != (row["count"], row["cells"])]:
            return f"{len(wrong)} rows are wrong, such as these with their true count and cells: {wrong[:3]}: {where}"
        if {(page.reply["version"], page.reply["total"]) for page in pages} != {(document["version"], len(true))}:
            return f"{len(true)} rows, but the pages differ or say {first.reply['total']}: {where}"
        if len(set(keys)) < len(keys) or (len(keys) < len(true)) != bool(pages[-1].reply["next"]):
            return f"{len(keys)} rows came, {len(set(keys))} of them different, of {len(true)}: {where}"
        if (order := request.get("order_by", "labels")) != "labels":
            largest = sorted((total[order == "cells"] for total in true.values()), reverse=True)
            return unless([row[order] for row in rows] == largest[: len(rows)], "these are not the largest:", where)
        places = [[address_of(row[mode]) if mode in MODES[:2] else int(row[mode]) for mode in modes] for row in rows]
        return unless(places == sorted(places), "the rows are out of order:", where)


def _answers(history: History) -> Iterator[list[Exchange]]:
    """The pages of each query that was answered."""
    answered = [it for it in history.record.exchanges if it.path in ("/query", "/decompose") and it.status == 200]
    following = {it.request["after"]: it for it in answered if "after" in it.request}
    for first in answered:
        if "after" not in first.request:
            pages = [first]
            while page := following.get(pages[-1].reply.get("next")):
                pages.append(page)
            yield pages


def _copies(history: History) -> Iterator[tuple[float, Exchange]]:
    """For each restore, when its backup began and the copy's version."""
    record = history.record
    for moment, note in record.notes:
        if note.startswith(RESTORED_AT):
            began = max(at for at, text in record.notes if at < moment and text == BACKUP_BEGINS)
            later = (it for it in record.exchanges if it.start > moment and it.status == 200)
            yield began, next(it for it in later if it.node == note.removeprefix(RESTORED_AT))


def queries_are_exact(history: History, models: Models) -> Verdicts:
    """That holds in the window and in the history, for each version whose batches the record knows."""
    known, copies = set(models.versions), {copy.node for _, copy in _copies(history)}
    answers = [it for it in _answers(history) if it[0].reply["version"] in known and it[0].node not in copies]
    if answers:
        table = Table(models.entries)
        yield from (table.judge(pages, history.documents[pages[0].reply["version"]]) for pages in answers)


def queries_answer_or_fail_cleanly(history: History) -> Verdicts:
    """A page's `next` lasts a minute, unless a node fails."""
    record = history.record
    begun = {page.reply.get("next"): pages[0].start for pages in _answers(history) for page in pages}
    for it in record.exchanges:
        if it.path in ("/query", "/decompose"):
            since = begun[it.request["after"]] if "after" in it.request else None
            may_be_gone = since is not None and (
                it.end > since + PAGE_SECONDS
                or not record.faults
                or any(fault.start < it.end and fault.end > since - PAGE_SECONDS for fault in record.faults)
            )
            is_early = it.status == 404 and it.start < min(history.first_seen.values(), default=0)
            is_clean = it.status in (200, 413, 429, 503, NO_ANSWER) or (it.status == 410 and may_be_gone)
            is_clean |= is_early and "no version" in it.reply["error"]  # As the manual says of a new cluster.
            yield unless(is_clean, "a sound query got", it.status, it.reply, it)


def backups_hold_what_was_acknowledged(history: History) -> Verdicts:
    """A restored copy covers each batch from before the backup, and has exactly the rows of those that it covers."""
    copies = list(_copies(history))
    for began, copy in copies:
        document = copy.reply
        lost = [it for it, ack in history.acks.items() if ack.end < began and not covers(document, it)]
        lost = [it for it in lost if history.newest_row(it[0]) >= history_start(document)]
        yield unless(not lost, f"the copy at {copy.start:.3f} lacks", lost[:5])
        bodies = [stored(history, batch) for batch in history.attempts if covers(document, batch)]
        if None in bodies:
            continue
        entries = Entries(((0, body) for body in bodies if body), history.record.settings)
        start = document["window_start"] or 0
        true = entries.nonzeros(0, start), f"{entries.digests({0: start})[0]:016x}"
        found = document["nonzeros"], document["cell_digest"]
        yield unless(found == true, f"the copy at {copy.start:.3f} has {found}, not {true}")
        table = Table(entries)
        until = min((other.start for _, other in copies if other.start > copy.start), default=math.inf)
        for pages in _answers(history):
            first = pages[0]
            is_of_copy = first.node == copy.node and copy.start < first.start < until
            if is_of_copy and first.reply["version"] == document["version"]:
                yield table.judge(pages, document)
