"""The promises about cursors, and about forgetting the producers that have one."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .history import History, RunningMax, may_have_stored
from .protocol import Verdicts, unless
from .record import NO_ANSWER, WRONG_CURSOR, Lookup


def _answers(history: History) -> Iterator[tuple[str, Lookup]]:
    """Each look-up of a cursor, with its producer."""
    for lookup in history.record.lookups:
        if lookup.status == 200 and lookup.path.startswith("/cursors?"):
            yield lookup.path.partition("=")[2], lookup


def _next_seq(lookup: Lookup) -> int:
    return max((it["next_seq"] for it in lookup.reply["cursors"]), default=0)


def cursor_writes_are_conditional(history: History) -> Verdicts:
    """A batch is admitted only if it names the cursor that the batch before it left."""
    for put in history.puts:
        if put.cursor and put.status == 200:
            before = (put.producer, put.seq - 1)
            stored = [history.acks[before]] if before in history.acks else history.attempts.get(before, [])
            left = {it.cursor for it in stored if may_have_stored(it)} if put.seq else {None}
            yield unless(put.previous in left, "the cursor was", left, "before", put)


def cursors_move_with_their_batches(history: History) -> Verdicts:
    """A look-up through any node shows all that was acknowledged or shown before, and nothing that was not stored."""
    known: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for (producer, seq), ack in history.acks.items():
        known[producer].append((ack.end, seq + 1))
    for producer, lookup in _answers(history):
        known[producer].append((lookup.end, _next_seq(lookup)))
    floors = {producer: RunningMax(pairs) for producer, pairs in known.items()}
    for producer, lookup in _answers(history):
        floor, next_seq = floors[producer].below(lookup.start), _next_seq(lookup)
        if history.may_be_forgotten(producer, lookup.end):
            continue
        yield unless(next_seq >= floor, f"the next seq had been {floor}:", lookup)
        if next_seq:
            batch, cursor = (producer, next_seq - 1), lookup.reply["cursors"][0]["cursor"]
            attempts = history.attempts.get(batch, ())
            sent = {it.cursor for it in attempts if may_have_stored(it) and it.start < lookup.end}
            held = cursor in sent and (batch not in history.acks or history.acks[batch].cursor == cursor)
            yield unless(held, "the batches that may have set it had", sent, lookup)


def forgotten_logs_store_nothing(history: History) -> Verdicts:
    """A batch that is sent once its log has left the history is refused, or counted as outside it."""
    newest = RunningMax((seen, version) for version, seen in history.first_seen.items())
    for put in history.late_puts:
        held = put.status in (200, 409, 410, 429, 503, NO_ANSWER)
        if put.status == 200 and history.has_expired(put.producer, newest.below(put.start)):
            held = put.reply["outside_window"] == put.reply["entries"] and put.previous != WRONG_CURSOR
        yield unless(held, "its log had left the history:", put)


def lookups_answer_or_fail_cleanly(history: History) -> Verdicts:
    for lookup in history.record.lookups:
        yield unless(lookup.status in (200, 503, NO_ANSWER), "a sound look-up got", lookup)


def forgotten(history: History) -> int:
    """How many producers with an acknowledged batch the last version no longer names."""
    named = history.named_at_last
    return sum(it not in named and history.first_covering((it, 0)) < math.inf for it, seq in history.acks if seq == 0)
