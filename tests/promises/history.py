"""A record, indexed by batch and by version."""

import bisect
import itertools
import json
import math
from collections import defaultdict
from collections.abc import Iterable

from .record import NO_ANSWER, WRONG_CURSOR, BatchId, Json, Put, Record


def covers(document: Json, batch: BatchId) -> bool:
    return any(first <= batch[1] <= last for first, last in document["covers"].get(batch[0], ()))


def history_start(document: Json) -> int:
    """The oldest time that a version stores, or 0. Release 0.5.0 stores only its window."""
    return document.get("history_start", document.get("window_start")) or 0


def may_have_stored(put: Put) -> bool:
    is_sound = put.malformed_line is None and put.previous != WRONG_CURSOR
    return is_sound and (put.status in (200, NO_ANSWER) or put.status >= 500)


class RunningMax:
    """The largest value among those whose key is below a bound."""

    def __init__(self, pairs: Iterable[tuple[float, float]]) -> None:
        ordered = sorted(pairs)
        self._keys = [key for key, _ in ordered]
        self._maxima: list[float] = list(itertools.accumulate((value for _, value in ordered), max, initial=-math.inf))

    def below(self, bound: float) -> float:
        return self._maxima[bisect.bisect_left(self._keys, bound)]


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.answers = sorted((read for read in record.reads if read.status == 200), key=lambda read: read.end)

        self.documents: dict[int, Json] = {}
        self.first_seen: dict[int, float] = {}
        for read in self.answers:
            if read.part == "" and read.version is not None and read.version not in self.documents:
                self.documents[read.version] = json.loads(record.texts[read.content])
                self.first_seen[read.version] = read.end
        self.versions = sorted(self.documents)
        self._earliest_sight = RunningMax((-version, -seen) for version, seen in self.first_seen.items())
        self._lowest_later = RunningMax(
            (-read.start, -read.version) for read in self.answers if read.wants_current and read.version is not None
        )

        self._newest_rows: dict[str, float] = {}  # The time of the newest row of each producer that has a cursor.
        for put in record.puts:
            if put.cursor:
                times = (float(line.split(",")[3]) for line in record.texts[put.body].splitlines()[1:])
                self._newest_rows[put.producer] = max([self._newest_rows.get(put.producer, 0), *times])
        self.puts = [put for put in record.puts if not self._is_late(put)]
        self.late_puts = [put for put in record.puts if self._is_late(put)]

        self.attempts: dict[BatchId, list[Put]] = defaultdict(list)
        self.acks: dict[BatchId, Put] = {}  # The first to arrive.
        for put in sorted(self.puts, key=lambda put: put.end):
            self.attempts[put.batch].append(put)
            if put.status == 200:
                self.acks.setdefault(put.batch, put)
        self._cursors = {(it.producer, it.seq - 1): it.previous for it in self.acks.values() if it.previous}
        for lookup in reversed(record.lookups):  # The earliest prevails, since a forgotten log may begin again.
            self._cursors |= {
                (it["producer"], it["next_seq"] - 1): it["cursor"] for it in lookup.reply.get("cursors", ())
            }
        self.named_at_last = set(self.documents[self.versions[-1]]["covers"] if self.versions else ())
        self._recall_forgotten_producers()

        # Bisection is sound only if coverage grows, which has its own check.
        self._first_index = {
            batch: bisect.bisect_left(self.versions, True, key=lambda v: covers(self.documents[v], batch))
            for batch in self.attempts
        }

    def _is_late(self, put: Put) -> bool:
        """Whether its answer may be that to a forgotten producer, whose ids are free again. Those are judged apart."""
        if put.status == 200:
            return self.has_expired(put.producer, put.reply.get("version", 0))
        return not may_have_stored(put) and self.may_be_forgotten(put.producer, put.end)

    def _recall_forgotten_producers(self) -> None:
        """Puts back into `covers` what a version may leave out. Any other loss then shows as coverage that shrank."""
        acks: dict[str, list[Put]] = defaultdict(list)
        for ack in self.acks.values():
            acks[ack.producer].append(ack)
        for producer in self._newest_rows:
            ranges: list[list[int]] = []
            for version in self.versions:
                named = self.documents[version]["covers"]
                if self.has_expired(producer, version):
                    ends = [ack.seq for ack in acks[producer] if ack.reply["version"] <= version]
                    named[producer] = [[0, max(ends + [last for _, last in ranges])]] if ends or ranges else []
                ranges = named.get(producer, [])

    def has_expired(self, producer: str, version: float) -> bool:
        """Whether the producer has a cursor, and all its rows are older than that version's history."""
        return self.newest_row(producer) < self.history_start(version)

    def newest_row(self, producer: str) -> float:
        """Its time, or infinity if the producer has no cursor."""
        return self._newest_rows.get(producer, math.inf)

    def may_be_forgotten(self, producer: str, moment: float) -> bool:
        return producer in self._newest_rows and self.has_expired(producer, self.first_asked_after(moment) + 1)

    def first_asked_after(self, moment: float) -> float:
        """The lowest version that `latest` gave to a read begun after that moment, or infinity."""
        return -self._lowest_later.below(-moment)

    def first_covering(self, batch: BatchId) -> float:
        """The first version seen to cover the batch, or infinity."""
        index = self._first_index[batch]
        return self.versions[index] if index < len(self.versions) else math.inf

    def last_lacking(self, batch: BatchId) -> int:
        """The last version seen to lack the batch, or 0."""
        index = self._first_index[batch]
        return self.versions[index - 1] if index else 0

    def seen_covered_at(self, batch: BatchId) -> float:
        """When a client first held a document that covers the batch, or infinity."""
        return -self._earliest_sight.below(1 - self.first_covering(batch))

    def window_start(self, version: float) -> int:
        """That of the last version seen up to this one, or 0."""
        return self._last_seen(version).get("window_start") or 0

    def history_start(self, version: float) -> int:
        """That of the last version seen up to this one, or 0."""
        return history_start(self._last_seen(version))

    def _last_seen(self, version: float) -> Json:
        index = bisect.bisect_right(self.versions, version)
        return self.documents[self.versions[index - 1]] if index else {}

    def first_sent(self, batch: BatchId) -> float:
        return min(put.start for put in self.attempts[batch])

    def content(self, batch: BatchId) -> str | None:
        """The body that the cluster holds under this id, if the record can tell."""
        if batch in self.acks:
            return self.record.texts[self.acks[batch].body]
        stored = (put for put in self.attempts[batch] if may_have_stored(put))
        bodies = {put.body for put in stored if put.cursor == self._cursors.get(batch, put.cursor)}
        return self.record.texts[bodies.pop()] if len(bodies) == 1 else None

    def has_other_producers(self) -> bool:
        ours = {put.producer for put in self.record.puts}
        return any(set(document["covers"]) - ours for document in self.documents.values())
