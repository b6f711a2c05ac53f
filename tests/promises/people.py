"""The promises about triage and named tokens."""

import math
from collections import defaultdict

from .history import History, RunningMax
from .protocol import VERSION_JUMP, Verdicts, unless
from .record import NO_ANSWER, Exchange

RESUME_SECONDS = 120  # From a resume until a client has seen the next version.
TOKEN_SECONDS = 6  # A node trusts what it knows of tokens for 5 s after it has heard from the leader.


def triage_lasts(history: History) -> Verdicts:
    """A finding has each acknowledged note once, in the order sent, and the owner that came with its last."""
    sent: list[str] = []
    confirmed: dict[str, set[str]] = defaultdict(set)
    for it in history.record.exchanges:  # One analyst makes these, one after another.
        if not it.path.startswith("/findings/"):
            continue
        if it.method == "PATCH":
            sent += [] if it.request["note"] in sent[-1:] else [it.request["note"]]
            if it.status == 200:
                confirmed[it.path].add(it.request["note"])
        if it.status != 200:
            yield unless(it.status in (404, 410, 429, 503, NO_ANSWER), "a sound request got", it)
            continue
        notes = [note["text"] for note in it.reply["notes"]]
        held = confirmed[it.path] <= set(notes) and notes == [note for note in sent if note in notes]
        held = held and it.reply["owner"] == (notes[-1] if notes else None)
        yield unless(held, "the acknowledged notes are", sorted(confirmed[it.path]), "but it has", notes, it)


def _changes(history: History, method: str) -> dict[str, Exchange]:
    changes = (it for it in history.record.exchanges if it.method == method and it.path.startswith("/tokens/"))
    return {it.path.removeprefix("/tokens/").partition("?")[0]: it for it in changes}


def revoked_tokens_are_refused(history: History) -> Verdicts:
    """Within seconds they change nothing. They read only through a node that has confirmed nothing since."""
    revoked = {name: it.end for name, it in _changes(history, "DELETE").items() if it.status == 200}
    confirmed = {
        node: RunningMax((read.end, read.start) for read in history.answers if read.node == node and read.wants_current)
        for node in {it.node for it in history.record.exchanges}
    }
    for it in history.record.exchanges:
        since = revoked.get(it.caller, math.inf) + TOKEN_SECONDS
        if since < (confirmed[it.node].below(it.start) if it.method == "GET" else it.start):
            yield unless(it.status in (401, 503, NO_ANSWER), f"{it.start - since:.1f} s too late:", it)


def tokens_last_until_revoked(history: History) -> Verdicts:
    """Only a resume, which makes the versions jump, may suspend one."""
    made, revoked = _changes(history, "POST"), _changes(history, "DELETE")
    newest = RunningMax((seen, version) for version, seen in history.first_seen.items())
    for it in history.record.exchanges:
        if it.caller and it.caller not in revoked and it.start > made[it.caller].end + TOKEN_SECONDS:
            jump = newest.below(it.end + RESUME_SECONDS) - max(0, newest.below(made[it.caller].start))
            held = it.status in (200, 429, 503, NO_ANSWER) or (it.status == 401 and jump > VERSION_JUMP / 2)
            yield unless(held, "a valid token got", it)
