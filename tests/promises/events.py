"""The promises about the stream of events, and about findings at sites."""

import bisect
import json
from collections.abc import Iterator
from urllib.parse import parse_qs, urlsplit

from .history import History, RunningMax
from .protocol import VERSION_JUMP, Verdicts, unless
from .record import Json, Lookup, Put
from .sensors import HARMLESS_HOST, SCANS

# A scan is due within 10 s. Faults and a busy machine hold that up, so the check counts only the seconds in which
# versions came, and the report gives the worst delay.
WORKING_SECONDS = 15


def _pages(history: History) -> Iterator[tuple[int, Lookup]]:
    """Each page of events, with the id that it follows."""
    for lookup in sorted(history.record.lookups, key=lambda lookup: lookup.end):
        if lookup.status == 200 and lookup.path.startswith("/events?"):
            yield int(parse_qs(urlsplit(lookup.path).query)["after"][0]), lookup


def _stream(history: History) -> dict[int, tuple[Json, float]]:
    """By id, each event as it was first read, and when that was."""
    first: dict[int, tuple[Json, float]] = {}
    for _, page in _pages(history):
        for event in page.reply["events"]:
            first.setdefault(event["id"], (event, page.end))
    return dict(sorted(first.items()))


def _renumbered(history: History, first: Json, again: Json) -> Json:
    """An event may name the version to come. If a resume skips that number, it names the next that is published."""
    skipped, published = first["version"], again["version"]
    if skipped in history.documents or published < skipped + VERSION_JUMP // 2:
        return first
    born = published if first["finding"]["born"] == skipped else first["finding"]["born"]
    return first | {"version": published, "finding": first["finding"] | {"born": born}}


def events_form_one_stream(history: History) -> Verdicts:
    """An id is one event on every node, for good. A page skips none, and an empty one hides none that was seen."""
    stream = _stream(history)
    ids, newest = list(stream), RunningMax((seen, number) for number, (_, seen) in stream.items())
    for after, page in _pages(history):
        events, first = page.reply["events"], bisect.bisect_right(ids, after)
        numbers = ids[first : first + len(events)]
        expected = [_renumbered(history, stream[it][0], event) for it, event in zip(numbers, events, strict=False)]
        held = events == expected and page.reply["after"] == (events[-1]["id"] if events else after)
        yield unless(held, "other pages had", expected[:2], page)
        yield unless(bool(events) or newest.below(page.start) <= after, "later events had been seen:", page)


def events_follow_a_findings_life(history: History) -> Verdicts:
    """A finding opens, may grow, and ends with a cause. After that it can only open again."""
    is_open: dict[int, bool] = {}
    for event, _ in _stream(history).values():
        finding = event["finding"]["id"]
        held = is_open.get(finding, False) == (event["type"] != "opened")
        yield unless(held and (event["type"] != "ended" or bool(event.get("cause"))), "out of turn:", event)
        is_open[finding] = event["type"] != "ended"


def _scans(history: History) -> Iterator[tuple[Put, float | None]]:
    """Each planted scan that is inside the window, and when an event first showed it."""
    opened: dict[str, float] = {}
    for event, seen in _stream(history).values():
        if event["finding"]["kind"] == "port_scan":
            opened.setdefault(event["finding"]["src"][0], seen)
    for (producer, _), ack in history.acks.items():
        if producer.endswith(SCANS) and not ack.reply["outside_window"]:
            yield ack, opened.get(history.record.texts[ack.body].splitlines()[1].partition(",")[0])


def scans_reach_the_events(history: History) -> Verdicts:
    """Under the source's own site."""
    polled_until = max((page.start for _, page in _pages(history)), default=0)
    for ack, seen in _scans(history):
        time = int(history.record.texts[ack.body].splitlines()[1].split(",")[3])
        holding = (it for it in history.versions if it >= ack.reply["version"] and history.window_start(it) <= time)
        seconds = {int(history.first_seen[it]) for it in holding if history.first_seen[it] < polled_until}
        if seen or len(seconds) > WORKING_SECONDS:
            yield unless(seen is not None, f"no event after {len(seconds)} s of versions with", ack)


def scan_delays(history: History) -> list[float]:
    return sorted(seen - ack.end for ack, seen in _scans(history) if seen)


def sites_are_not_merged(history: History) -> Verdicts:
    lists = {read.content for read in history.answers if read.part == "/findings"}
    findings = [finding for key in lists for finding in json.loads(history.record.texts[key])["findings"]]
    for finding in findings + [event["finding"] for event, _ in _stream(history).values()]:
        yield unless(not any(src.partition("@")[0] == HARMLESS_HOST for src in finding["src"]), "harmless:", finding)
