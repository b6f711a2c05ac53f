"""A record, indexed by batch and by version."""

import bisect
import itertools
import json
import math
from collections import defaultdict
from collections.abc import Iterable

from .record import NO_ANSWER, BatchId, Json, Put, Record


def covers(document: Json, batch: BatchId) -> bool:
    return any(first <= batch[1] <= last for first, last in document["covers"].get(batch[0], ()))


def may_have_stored(put: Put) -> bool:
    return put.malformed_line is None and (put.status in (200, NO_ANSWER) or put.status >= 500)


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

        self.attempts: dict[BatchId, list[Put]] = defaultdict(list)
        self.acks: dict[BatchId, Put] = {}  # The first to arrive.
        for put in sorted(record.puts, key=lambda put: put.end):
            self.attempts[put.batch].append(put)
            if put.status == 200:
                self.acks.setdefault(put.batch, put)

        self.documents: dict[int, Json] = {}
        self.first_seen: dict[int, float] = {}
        for read in self.answers:
            if read.part == "" and read.version is not None and read.version not in self.documents:
                self.documents[read.version] = json.loads(record.texts[read.content])
                self.first_seen[read.version] = read.end
        self.versions = sorted(self.documents)

        # Bisection is sound only if coverage grows, which has its own check.
        self._first_index = {
            batch: bisect.bisect_left(self.versions, True, key=lambda v: covers(self.documents[v], batch))
            for batch in self.attempts
        }
        self._earliest_sight = RunningMax((-version, -seen) for version, seen in self.first_seen.items())
        self._lowest_later = RunningMax(
            (-read.start, -read.version) for read in self.answers if read.wants_current and read.version is not None
        )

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
        index = bisect.bisect_right(self.versions, version)
        return (self.documents[self.versions[index - 1]].get("window_start") or 0) if index else 0

    def first_sent(self, batch: BatchId) -> float:
        return min(put.start for put in self.attempts[batch])

    def content(self, batch: BatchId) -> str | None:
        """The body that the cluster holds under this id, if the record can tell."""
        if batch in self.acks:
            return self.record.texts[self.acks[batch].body]
        bodies = {put.body for put in self.attempts[batch] if may_have_stored(put)}
        return self.record.texts[bodies.pop()] if len(bodies) == 1 else None

    def has_other_producers(self) -> bool:
        ours = {producer for producer, _ in self.attempts}
        return any(set(document["covers"]) - ours for document in self.documents.values())
