"""The promises that can be judged from ids, statuses and times alone.

Each check yields one verdict per case that it examined: None if the promise held, or else what went wrong. A request
takes effect at some instant between its start and its end, so one event precedes another only if it ended before the
other started.
"""

import bisect
import itertools
import math
from collections.abc import Callable, Iterator

from .history import History, RunningMax, may_have_stored
from .record import FULL_DISKS, NO_ANSWER, NO_LONGER_ALONE, WRONG_CURSOR, Put, Read, entries_in

Verdicts = Iterator[str | None]

VERSION_JUMP = 10**9  # The least that a resume adds.
UNPINNED_SECONDS = 10
FAILOVER_SECONDS = 5  # A version that was complete when its holders failed may be published this much later.
CLOCK_RATE_ERROR = 1e-3  # Between the monotonic clocks of two machines.


def unless(held: bool, *complaint: object) -> str | None:
    return None if held else " ".join(map(str, complaint))


def acknowledged_means_included(history: History) -> Verdicts:
    """If `latest` was still u after an acknowledgement, every version above u was published after it."""
    for batch, ack in history.acks.items():
        current, lacking = history.first_asked_after(ack.end), history.last_lacking(batch)
        yield unless(lacking <= current, f"version {lacking} lacks a batch acknowledged by version {current}:", ack)


def acknowledged_is_published(history: History) -> Verdicts:
    for batch, ack in history.acks.items():
        yield unless(history.first_covering(batch) < math.inf, "no version came to cover", ack)


def acknowledgement_is_true(history: History) -> Verdicts:
    """It repeats the id, counts the entries, and names the first version that covers the batch."""
    for put in history.puts:
        if put.status == 200:
            entries = entries_in(history.record.texts[put.body])
            lacking, covering = history.last_lacking(put.batch), history.first_covering(put.batch)
            echo = [put.reply.get(name) for name in ("producer", "seq", "entries")]
            held = echo == [*put.batch, entries] and lacking < put.reply.get("version", 0) <= covering
            yield unless(held, f"{entries} entries, not in version {lacking}, in version {covering}:", put)


def coverage_only_grows(history: History) -> Verdicts:
    for older, newer in itertools.pairwise(history.versions):
        before, after = history.documents[older]["covers"], history.documents[newer]["covers"]
        lost = [
            (producer, first, last)
            for producer, ranges in before.items()
            for first, last in ranges
            if sum(max(0, min(last, b) - max(first, a) + 1) for a, b in after.get(producer, ())) != last - first + 1
        ]
        yield unless(not lost, f"version {newer} lacks part of what version {older} covers:", lost)


def coverage_names_only_what_was_sent(history: History) -> Verdicts:
    """So a batch that only ever got 400, 409 or 429 is in no version."""
    ours = {producer for producer, _ in history.attempts}
    last = history.documents[history.versions[-1]]["covers"] if history.versions else {}
    for producer in ours & set(last):
        for batch in ((producer, seq) for a, b in last[producer] for seq in range(a, b + 1)):
            attempts = history.attempts.get(batch, [])
            sent = any(may_have_stored(put) and put.start < history.seen_covered_at(batch) for put in attempts)
            yield unless(sent, batch, "is covered, but its attempts were", attempts)


def one_content_per_id(history: History) -> Verdicts:
    """Only one content is ever acknowledged under an id. Only another gets 409, or a batch behind its cursor."""
    for batch, attempts in history.attempts.items():
        for put in attempts:
            winner = history.acks.get(batch)
            if put.status == 200:
                yield unless(winner is not None and put.body == winner.body, "two contents got 200:", winner, put)
            elif put.status == 409 and put.previous != WRONG_CURSOR:
                rivals = {other.body for other in attempts if may_have_stored(other) and other.start < put.end}
                held = bool(rivals - {put.body}) and (winner is None or winner.body != put.body)
                later = history.attempts.get((put.producer, put.seq + 1), ()) if put.cursor else ()
                held = held or any(may_have_stored(other) and other.start < put.end for other in later)
                yield unless(held, "409 though no other content was stored:", put)


def malformed_batches_get_400(history: History) -> Verdicts:
    for put in history.puts:
        if put.malformed_line is not None and put.status not in (NO_ANSWER, 429, 503):
            held = put.status == 400 and f"line {put.malformed_line}" in put.reply.get("error", "")
            yield unless(held, "expected 400 with the line:", put)
        elif put.malformed_line is None:
            yield unless(put.status in (200, 409, 429, 503, NO_ANSWER), "a sound batch got", put)


def refusals_are_explicit(history: History) -> Verdicts:
    """A 429 has Retry-After and a cause, and never answers a batch that was already admitted."""
    for put in history.puts:
        if put.status == 429:
            ack = history.acks.get(put.batch)
            admitted = min(ack.end if ack else math.inf, history.seen_covered_at(put.batch))
            if put.start > admitted and put.malformed_line is None:
                yield f"429 for a batch admitted {put.start - admitted:.3f} s before: {put}"
            else:
                yield unless(put.retry_after and bool(put.reply.get("error")), "no Retry-After or no cause:", put)


def versions_never_go_backward(history: History) -> Verdicts:
    newest = RunningMax((read.end, read.version) for read in history.answers if read.version is not None)
    for read in history.record.reads:
        known = newest.below(read.start)
        if read.status == 200:
            floor = known if read.wants_current else read.min_version or 0
            held = read.version is not None and read.version >= floor and read.asked in (None, read.version)
            yield unless(held, f"expected version {read.asked or f'{floor} or later'}:", read)
        elif read.status == 404 and not read.part.startswith("/rows/") and read.min_version is None:
            yield unless(known < (read.asked or 0), f"404 after version {known} was seen:", read)


def cut_off_nodes_do_not_guess(history: History) -> Verdicts:
    """From a note `cut off URL,URL` to the next `healing`, those nodes confirm no read and acknowledge no new batch."""
    record = history.record
    for since, note in record.notes:
        if note.strip().startswith("cut off "):
            nodes = set(note.split()[2].split(","))
            until = min((at for at, text in record.notes if at > since and text.strip() == "healing"), default=math.inf)
            requests: list[Read | Put] = [read for read in record.reads if read.wants_current and read.start > since]
            requests += [put for put in history.puts if all(it.start > since for it in history.attempts[put.batch])]
            for request in requests:
                if request.node in nodes and request.end < until:
                    yield unless(request.status != 200, f"{request.start - since:.3f} s into a cut:", request)


def component_ids_are_never_reused(history: History) -> Verdicts:
    """Nor does a component's birth change. A version has at most as many as the rank."""
    births: dict[int, int] = {}
    previous: set[int] = set()
    for version in history.versions:
        components = history.documents[version].get("components", [])
        ids = {component["id"] for component in components}
        returned = (ids & births.keys()) - previous
        reborn = [it for it in components if births.setdefault(it["id"], it["born"]) != it["born"]]
        held = not returned and not reborn and len(components) == len(ids) <= history.record.settings.rank
        yield unless(held, f"version {version} has the ids {sorted(ids)}. Returned: {returned}. Born anew: {reborn}")
        previous = ids


def identical_bytes(history: History) -> Verdicts:
    first: dict[tuple[int | None, str], Read] = {}
    for read in history.answers:
        earlier = first.setdefault((read.version, read.part), read)
        if earlier is not read and not read.part.startswith("/hosts/"):
            yield unless(earlier.content == read.content, "two answers differ:", earlier, read)


def reads_answer_or_fail_cleanly(history: History, only_planned_stops: bool = False) -> Verdicts:
    """With `only_planned_stops`, a 503 may come only from a node that is starting, or lags behind `min_version`."""
    has_returned = is_back(history)
    filled_at = min((at for at, note in history.record.notes if note == FULL_DISKS), default=math.inf)
    for read in history.record.reads:
        is_refused_pin = read.status == 429 and read.pin_seconds is not None
        has_no_room = is_refused_pin and "disk" in read.error and read.end > filled_at
        yield unless(has_no_room or read.status in (200, 404, 410, 503, NO_ANSWER), "a sound read got", read)
        if only_planned_stops and read.min_version is None and has_returned(read):
            yield unless(read.status != 503, "a healthy cluster failed", read)


def versions_stay_readable(history: History, may_be_lost: bool = False) -> Verdicts:
    """No 410 for `latest`, during a pin, or within 10 s of a moment when no newer version was out.

    `may_be_lost` excuses rows, never a document or a pinned version, once two nodes have failed since the version was
    published. If the record does not list its faults, that is taken on trust. One failure is enough for a version that
    may be from before the note `NO_LONGER_ALONE`, since a lone node's versions have one copy.
    """
    faults = history.record.faults
    holders = min(2, len({read.node for read in history.answers}))
    alone_until = min((at for at, note in history.record.notes if note == NO_LONGER_ALONE), default=-math.inf)
    pinned_until: dict[int | None, list[tuple[float, float]]] = {}
    for pin in history.answers:
        if pin.pin_seconds is not None:
            pinned_until.setdefault(pin.version, []).append((pin.end, pin.start + pin.pin_seconds))
    current = [(read.version, read) for read in history.answers if read.wants_current and read.version is not None]
    last_older = RunningMax((version, read.start) for version, read in current)
    seen = RunningMax((version, version) for version, _ in current)
    newest = RunningMax((read.end, version) for version, read in current)
    for read in history.record.reads:
        if read.status not in (200, 410) or read.min_version is not None:
            continue
        unpublished_at = last_older.below(read.asked or newest.below(read.start))
        pinned = any(since < read.start and read.end < until for since, until in pinned_until.get(read.asked, ()))
        if read.status == 410 and read.part and may_be_lost and not pinned:
            since = unpublished_at - FAILOVER_SECONDS
            failed = {fault.node for fault in faults if fault.start < read.end and fault.end > since}
            if not faults or len(failed) >= (1 if unpublished_at < alone_until else holders):
                continue
        if read.asked is None:
            yield unless(read.status == 200, "the latest version is gone:", read)
            continue
        if read.asked - max(0, seen.below(read.asked + 1)) > VERSION_JUMP // 2:
            continue  # A resume skipped this number.
        if pinned or read.end < last_older.below(read.asked + 1) + UNPINNED_SECONDS:
            yield unless(read.status == 200, "a pinned" if pinned else "a young", "version is gone:", read)


def staleness_is_never_understated(history: History) -> Verdicts:
    oldest_lacked = RunningMax((-history.last_lacking(batch), -ack.end) for batch, ack in history.acks.items())
    for read in history.answers:
        age = max(0, read.start + oldest_lacked.below(1 - (read.version or 0)))
        held = read.staleness is not None and read.staleness >= age * (1 - CLOCK_RATE_ERROR)
        yield unless(held, f"it lacks a batch acknowledged {age:.3f} s before:", read)


def is_back(history: History) -> Callable[[Read], bool]:
    """Whether a read's node had confirmed an answer since its last fault began."""
    confirmed = {
        node: RunningMax((read.end, read.start) for read in history.answers if read.node == node and read.wants_current)
        for node in {read.node for read in history.record.reads}
    }

    def test(read: Read) -> bool:
        began = [fault.start for fault in history.record.faults if fault.node == read.node and fault.start < read.end]
        return confirmed[read.node].below(read.start) > max(began, default=-math.inf)

    return test


def last_version_from_before_a_blackout(history: History) -> int:
    """The first confirmed version after every node last lost power at once, or 0 if they never did."""
    losses = [fault for fault in history.record.faults if fault.lost_power]
    for at in sorted({fault.start for fault in losses}, reverse=True):
        after = [read for read in history.answers if read.end > at]
        nodes = {read.node for read in history.answers if read.end < at} & {read.node for read in after}
        if nodes <= {fault.node for fault in losses if fault.start == at}:
            return min((read.version or 0 for read in after if read.wants_current and read.start > at), default=0)
    return 0


def staleness_is_known(history: History, several_failed: bool = False) -> Verdicts:
    """No restart excuses an unknown staleness, unless the node cannot yet confirm anything, and so cannot ask.

    Only a loss of power on every node does. If the record does not list its faults, `several_failed` is taken on trust.
    """
    may_have_rebooted, has_returned = several_failed and not history.record.faults, is_back(history)
    blacked_out = last_version_from_before_a_blackout(history)
    for read in history.answers:
        cannot_ask = read.min_version is not None and not has_returned(read)
        is_excused = may_have_rebooted or cannot_ask or (read.version or 0) <= blacked_out
        yield unless(read.staleness != math.inf or is_excused, "its staleness is unknown:", read)


def batches_behind_is_never_understated(history: History) -> Verdicts:
    """Only a document that may be stale can be without the number."""
    acks = sorted(history.acks.values(), key=lambda ack: ack.end, reverse=True)
    lacking: list[int] = []
    for read in sorted(history.answers, key=lambda read: read.start):
        while acks and acks[-1].end < read.start:
            bisect.insort(lacking, history.last_lacking(acks.pop().batch))
        if read.batches_behind is not None:
            behind = len(lacking) - bisect.bisect_left(lacking, read.version or 0)
            yield unless(read.batches_behind >= behind, f"it lacks {behind} acknowledged batches:", read)
        elif not read.part and read.min_version is None:
            yield f"a confirmed document does not count the batches that it lacks: {read}"


def freshness(history: History) -> list[tuple[float, float]]:
    """Per acknowledged batch, when it was due, and the time from then until another node served a version with it."""
    nodes = {read.node for read in history.answers}
    earliest = {
        node: RunningMax((-r.version, -r.end) for r in history.answers if r.node == node and r.version is not None)
        for node in nodes
    }
    delays = []
    for batch, ack in history.acks.items():
        version = history.first_covering(batch)
        if version < math.inf:
            seen = min(-earliest[node].below(1 - version) for node in nodes - {ack.node} or nodes)
            due = min(put.due for put in history.attempts[batch])
            delays.append((due, seen - due))
    return delays
