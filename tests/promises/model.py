"""The promises about cells, factors and fit. They hold the cluster to the client's batches, not to its own claims."""

import bisect
import functools
import heapq
import json
import math
import random
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

from .history import History
from .protocol import Verdicts, unless
from .record import MODES, BatchId, Put, Settings, factor_part
from .refit import REFITTERS, Refitter
from .tensor import Entries, Factors, Tensor, align, parse_factor
from .workload import YEAR_2100

FIT_TOLERANCE = 0.005
EXACT_FIT_TOLERANCE = 0.001  # Float factors, and a square root that magnifies their error near a fit of 1.
PROMISED_RATIO = 0.98
RANDOM_STARTS = 5


@dataclass(frozen=True)
class Refit:
    version: int
    published: float
    random: float
    continued: float
    seeded: float

    @property
    def best(self) -> float:
        return max(self.random, self.continued, self.seeded)

    @property
    def promised_ratio(self) -> float:
        return self.published / self.best


def refit_version(version: int, x: Tensor, published: Factors, settings: Settings) -> Refit:
    """The refits are of the cluster's own kind of factors."""
    refitter, rank = REFITTERS[settings.factors](x), settings.rank
    return Refit(
        version,
        refitter.fit(published),
        max(refitter.from_random_start(rank, seed)[1] for seed in range(RANDOM_STARTS)),
        refitter.converge(published)[1] if len(published[0]) else 0.0,
        refitter.seeded(rank)[1],
    )


def stored(history: History, batch: BatchId) -> str | None:
    """A batch less the rows that its acknowledgement says were ahead of the clock, which must be its latest."""
    body = history.content(batch)
    ahead = max((put.reply.get("ahead_of_clock", 0) for put in history.attempts[batch]), default=0)
    if body is None or not ahead:
        return body
    header, *lines = body.splitlines()
    lines.sort(key=lambda line: float(line.split(",")[3]))
    future = sum(float(line.split(",")[3]) > time.time() for line in lines)
    return "\n".join([header, *lines[: len(lines) - min(ahead, future)]])


class Models:
    """The versions whose cells the record determines, and those among them whose factors it kept."""

    def __init__(self, history: History) -> None:
        self._history = history
        record = history.record
        batches = [(history.first_covering(batch), stored(history, batch)) for batch in history.attempts]
        unknown_from = min((version for version, body in batches if body is None), default=math.inf)
        self.versions = [] if history.has_other_producers() else [v for v in history.versions if v < unknown_from]
        self.entries = Entries(((v, body) for v, body in batches if body and v < math.inf), record.settings)
        self.tensor = functools.lru_cache(maxsize=2)(self._tensor)
        kept = {(read.version, read.part): record.texts.get(read.content) for read in history.answers}
        self.rows = {
            version: [parse_factor(text) for text in texts if text]
            for version in self.versions
            if all(texts := [kept.get((version, factor_part(mode))) for mode in MODES])
        }

    def _tensor(self, version: int) -> Tensor:
        return self.entries.tensor(version, self._history.documents[version].get("window_start"))

    def model(self, version: int) -> tuple[Tensor, Factors] | None:
        """None if the tensor is empty or a label has no row."""
        x = self.tensor(version)
        weights = [component["weight"] for component in self._history.documents[version]["components"]]
        try:
            return (x, align(x, self.rows[version], weights)) if len(x.values) else None
        except KeyError:
            return None

    def nonzeros_are_exact(self) -> Verdicts:
        for version in self.versions:
            document = self._history.documents[version]
            cells = self.entries.nonzeros(version, document.get("window_start"))
            yield unless(document["nonzeros"] == cells, f"version {version} has {document['nonzeros']}, not {cells}")

    def counts_are_exact(self) -> Verdicts:
        """A batch that counts twice adds no cell and barely moves the fit, but it changes the digest."""
        for version, digest in self.entries.digests(self._windows()).items():
            found = self._history.documents[version].get("cell_digest")
            yield unless(found == f"{digest:016x}", f"version {version} has the digest {found}, not {digest:016x}")

    def only_old_hours_expire(self, retain_hours: int | None, history_hours: int | None) -> Verdicts:
        """The other checks take each version's window and history from the cluster, so they must not excuse a loss."""
        history, width = self._history, self._history.record.settings.bin_seconds
        previous_window = previous_whole = 0
        for version in self.versions:
            end = self.entries.newest_bin(version) + width
            window, oldest = history.window_start(version), history.history_start(version)
            limit = max(0, end - 3600 * retain_hours) if retain_hours else 0
            held = previous_window <= window <= limit
            yield unless(held, f"version {version} starts at {window}, not in {previous_window}..{limit}")
            # An upgrade lengthens the history, which is then whole only from where the window was.
            whole = max(oldest, history.documents[version].get("complete_from") or 0)
            has_history = history.record.settings.protocol >= 6 or previous_whole < previous_window
            limit = max(previous_whole, end - 3600 * history_hours) if history_hours and has_history else window
            held = previous_whole <= whole <= min(limit, window)
            yield unless(held, f"version {version} is whole from {whole}, not from {previous_whole}..{limit}")
            previous_window, previous_whole = window, whole

    def outside_window_is_true(self) -> Verdicts:
        """It counts the rows from the far future, and those before the window of some version that was then out."""
        for put in self._history.record.puts:
            if put.status == 200 and "version" in put.reply:
                yield self._judge_outside(put, "outside_window", self._history.window_start)

    def outside_history_is_true(self) -> Verdicts:
        for put in self._history.record.puts:
            if "outside_history" in put.reply:
                yield self._judge_outside(put, "outside_history", self._history.history_start)

    def _judge_outside(self, put: Put, field: str, start_of: Callable[[float], int]) -> str | None:
        history = self._history
        hours = self.entries.rows(history.record.texts[put.body])[0][3]
        first, last = put.reply["version"] - 1, history.first_asked_after(put.end)
        begin, end = bisect.bisect_right(history.versions, first), bisect.bisect_left(history.versions, last) + 1
        # An upgrade lowers the history's start, which an acknowledgement knows one version before a reader does.
        starts = [start_of(version) for version in (first, *history.versions[begin:end])]
        lowest = min(starts + [start_of(version) for version in history.versions[end : end + 1]])
        least, most = (int((hours < start).sum()) for start in (lowest, max(starts)))
        future, ahead = int((hours >= YEAR_2100).sum()), put.reply.get("ahead_of_clock")
        held = ahead == future or (ahead == 0 and not history.window_start(first))
        held = held and least <= put.reply.get(field, -1) - ahead <= most
        return unless(held, f"{least} to {most} rows are old, and {future} from the future:", put)

    def _windows(self) -> dict[int, int]:
        return {version: self._history.documents[version].get("window_start") or 0 for version in self.versions}

    def factors_have_the_labels_sent(self) -> Verdicts:
        """With retention, a label's row may outlive its cells."""
        for version, factors in self.rows.items():
            ever = [self.entries.labels(version, mode) for mode in range(len(MODES))]
            for mode, rows, live, sent in zip(MODES, factors, self.tensor(version).labels, ever, strict=True):
                wrong = sorted((set(live) - rows.keys()) | (rows.keys() - sent))
                yield unless(not wrong, f"version {version}: {len(wrong)} {mode} rows missing or extra:", wrong[:5])

    def nonnegative_factors_are_nonnegative(self) -> Verdicts:
        """So are the weights of every version, whether or not its factors were kept."""
        if self._history.record.settings.factors != "nonnegative":
            return
        for version, document in self._history.documents.items():
            least = min((component["weight"] for component in document.get("components", ())), default=0)
            yield unless(least >= 0, f"version {version} has a weight of {least}")
        for version, factors in self.rows.items():
            for mode, rows in zip(MODES, factors, strict=True):
                wrong = [label for label, row in rows.items() if not all(value >= 0 for value in row)]
                yield unless(not wrong, f"version {version}: {len(wrong)} {mode} rows are negative:", wrong[:5])

    def rows_match_factors(self) -> Verdicts:
        record = self._history.record
        for read in record.reads:
            if read.part.startswith("/rows/") and read.asked in self.rows and read.status in (200, 404):
                mode, label = read.part.split("/")[2:]
                expected = self.rows[read.asked][MODES.index(mode)].get(label)
                found = json.loads(record.texts[read.content])["values"] if read.status == 200 else None
                yield unless(found == expected, "the factor has", expected, "but the row is", found, read)

    def components_match_factors(self) -> Verdicts:
        """Labels of equal strength may come in any order, and those of none may be left out."""
        record = self._history.record
        for read in self._history.answers:
            if read.part.startswith("/components") and read.asked in self.rows:
                ids = [component["id"] for component in self._history.documents[read.asked]["components"]]
                reply, depth = json.loads(record.texts[read.content]), int(read.part.rpartition("=")[2])
                for component in reply.get("components", [reply]):
                    if component["id"] not in ids:
                        yield f"component {component['id']} is not among the version's {ids}: {read}"
                        continue
                    column = ids.index(component["id"])
                    for mode, rows in zip(MODES, self.rows[read.asked], strict=True):
                        values = {label: row[column] for label, row in rows.items() if row[column]}
                        top = {str(item["label"]): item["value"] for item in component["top"][mode] if item["value"]}
                        strongest = heapq.nlargest(depth, (abs(value) for value in values.values()))
                        held = top.items() <= values.items() and list(map(abs, top.values())) == strongest
                        yield unless(held, f"the strongest {mode} values are", strongest[:5], "but it lists", top, read)

    def reported_fit_is_true(self) -> Verdicts:
        for version in self.rows:
            if model := self.model(version):
                document, fit = self._history.documents[version], Refitter(model[0]).fit(model[1])
                tolerance = EXACT_FIT_TOLERANCE if document.get("fit_is_exact") else FIT_TOLERANCE
                held = abs(document["fit"] - fit) <= tolerance
                yield unless(held, f"version {version} reports {document['fit']:.5f}, but its fit is {fit:.5f}")

    def refit(self, count: int, jobs: int = 1) -> list[Refit]:
        """Refits the last kept version and others drawn from the rest."""
        versions = sorted(self.rows)
        picked = [*random.Random(0).sample(versions[:-1], max(0, min(count, len(versions)) - 1)), *versions[-1:]]
        settings = self._history.record.settings
        work = [(version, *model, settings) for version in sorted(picked[:count]) if (model := self.model(version))]
        if jobs == 1 or not work:
            return [refit_version(*arguments) for arguments in work]
        with ProcessPoolExecutor(jobs) as pool:
            return list(pool.map(refit_version, *zip(*work, strict=True)))


def within_two_percent(refits: list[Refit]) -> Verdicts:
    for refit in refits:
        yield unless(refit.promised_ratio >= PROMISED_RATIO, f"ratio {refit.promised_ratio:.4f}:", refit)
