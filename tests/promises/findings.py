"""The promises about findings and a host's cells."""

import itertools
import json
import math
from collections import defaultdict
from ipaddress import ip_network
from urllib.parse import parse_qs, urlsplit

import numpy as np

from .history import History
from .model import Models, stored
from .protocol import Verdicts, unless
from .record import Json, Read
from .tensor import Floats, address_of

Cell = tuple[int, int, int]  # A destination's address, a port and a time bin, which is the order of the pages.


def _subject(finding: Json) -> tuple[object, ...]:
    labels = finding["src"]
    if finding["kind"] == "beacon":
        end = "dst" if finding["counts"]["destinations"] == 1 else "src"
        labels = [end, *finding[end], *finding["port"]]
    elif finding["kind"] == "distributed_scan":
        network = ip_network(f"{finding['dst'][0]}/{112 if ':' in finding['dst'][0] else 16}", strict=False)
        labels = [network, *finding["port"]] if finding["counts"]["ports"] == 1 else finding["dst"]
    return finding["kind"], *labels


def _start_of(finding: Json, retain_hours: int | None) -> int:
    """Its first bin, or the one after its last silence of a whole window."""
    window = 3600 * retain_hours if retain_hours else math.inf
    resumed = (b for a, b in itertools.pairwise(finding["hours"]) if b - (a + 3600) >= window)
    return int(max(resumed, default=finding["first_seen"]))


def finding_ids_last(history: History, retain_hours: int | None) -> Verdicts:
    """An id names one scan or beacon, from the version of its birth.

    That gets another only after it has ended, or for new activity: in later bins only, or after a silence as long as
    the window. From one version to the next, new activity must get another.
    """
    lists = {read.version: read.content for read in history.answers if read.part == "/findings" and read.version}
    identities: dict[int, tuple[object, ...]] = {}
    ids: dict[int, dict[tuple[object, ...], int]] = {0: {}}  # By version and subject.
    last_seen: dict[int, int] = {}
    cut: set[int] = set()  # The versions whose lists go on past the page that was read.
    for previous, version in itertools.pairwise([0, *sorted(lists)]):
        page = json.loads(history.record.texts[lists[version]])
        findings = page["findings"]
        if page.get("next"):
            cut.add(version)
        ids[version] = {_subject(finding): finding["id"] for finding in findings}
        yield unless(len(ids[version]) == len(findings), f"version {version} lists one twice")
        for finding in findings:
            number, born, subject = finding["id"], finding["born"], _subject(finding)
            held = identities.setdefault(number, (born, subject)) == (born, subject) and born <= version
            held &= born not in ids or ids[born].get(subject, number if born in cut else None) == number
            if (before := ids[previous].get(subject)) is not None:
                is_new = _start_of(finding, retain_hours) > last_seen[before]
                if before == number:
                    held &= not is_new or version > previous + 1
                else:
                    held &= is_new or born > previous + 1
            last_seen[number] = finding["last_seen"]
            yield unless(held, f"version {version}, after {previous}. It was {identities[number]}:", finding)


def _sent_by(history: History, models: Models, sources: set[int]) -> dict[int, Floats]:
    """Per source, a column for each entry: its labels, its count, its first version, and when it was first sent."""
    parts = [np.zeros((7, 0))]
    for batch in history.attempts if sources else ():
        if body := stored(history, batch):
            keys, counts = models.entries.rows(body)
            if (chosen := np.isin(keys[0], list(sources))).any():
                tags = np.outer([history.first_covering(batch), history.first_sent(batch)], np.ones(chosen.sum()))
                parts.append(np.vstack([keys[:, chosen], counts[chosen], tags]))
    entries = np.hstack(parts)
    entries = entries[:, np.argsort(entries[0])]
    return {source: entries[:, slice(*np.searchsorted(entries[0], [source, source + 1]))] for source in sources}


def _cell(dst: str, port: str, hour: str) -> Cell:
    return address_of(dst), int(port), int(hour)


def _judge_page(history: History, models: Models, read: Read, entries: Floats) -> str | None:
    reply, version = json.loads(history.record.texts[read.content]), read.version or 0
    after = parse_qs(urlsplit(read.part).query).get("after")
    first = _cell(*after[0].split(",")) if after else (-1,)
    last = _cell(*reply["next"].split(",")) if reply["next"] else (math.inf,)
    found = {_cell(cell["dst"], cell["port"], cell["hour"]): cell["count"] for cell in reply["cells"]}
    if list(found) != sorted(found) or len(found) != len(reply["cells"]):
        return f"the cells are out of order: {read}"

    window = next_window = history.window_start(version)
    may_count = entries[5] <= version
    if history.record.settings.protocol < 6 or version not in history.documents:
        # Release 0.5.0 gives the cells as they are now, and they leave before the version that says so is out.
        next_window, may_count = history.window_start(history.first_asked_after(read.end) + 1), entries[6] < read.end
    least: dict[Cell, float] = defaultdict(float)
    most: dict[Cell, float] = defaultdict(float)
    sent = entries[:, (entries[3] >= window) & may_count]
    for _, dst, port, hour, count, covering, _ in sent.T.tolist():
        cell = address_of(models.entries.text(1, int(dst))), int(port), int(hour)
        if first < cell <= last:
            most[cell] += count
            least[cell] += count if covering <= version and hour >= next_window else 0
    wrong = [(it, least[it], found.get(it, 0), most[it]) for it in found | most]
    wrong = [it for it in wrong if not it[1] <= it[2] <= it[3]]
    return unless(not wrong, f"{len(wrong)} cells are wrong. Least, found and most:", wrong[:3], read)


def hosts_cells_are_those_sent(history: History, models: Models) -> Verdicts:
    """A page has exactly the counts of the version that it names, if the record knows what that covers."""
    known = models.versions[-1] if models.versions else 0
    pages = [read for read in history.answers if read.part.startswith("/hosts/") and (read.version or 0) <= known]
    sources = [models.entries.number(read.part.split("/")[2]) for read in pages]
    sent = _sent_by(history, models, set(sources))
    for read, source in zip(pages, sources, strict=True):
        yield _judge_page(history, models, read, sent[source])
