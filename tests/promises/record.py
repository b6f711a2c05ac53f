"""What clients sent and got, and its file: gzipped JSON, an event a line. Times are seconds on one monotonic clock."""

import gzip
import hashlib
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

FORMAT = 1
MODES = ("src", "dst", "port", "hour")
NO_ANSWER = 0  # In place of a status: refused connection, timeout, or a reply cut short.
JOINED = "joined: "  # A note, which goes on with the URL of a node that has just been started.
NO_LONGER_ALONE = "no longer alone"  # A note: the nodes that joined a cluster of one are up.
FULL_DISKS = "disks may be full"  # A note: from here on, a pin may be refused for want of room.
BACKUP_BEGINS = "  a backup begins"  # A note.
RESTORED_AT = "  restored at "  # A note, which goes on with the URL of a cluster that has loaded the last backup.
RECIPE = "bulk\n"  # Begins a text that stands for a large batch. Its next line starts with the number of entries.
WRONG_CURSOR = "wrong"  # No batch sets it, so one that names it as the previous must be refused.

BatchId = tuple[str, int]
Json = dict[str, Any]


@dataclass(frozen=True)
class Put:
    """One attempt to send a batch."""

    node: str
    start: float
    end: float
    status: int
    producer: str
    seq: int
    body: str  # A key of Record.texts.
    due: float
    malformed_line: int | None = None
    reply: Json = field(default_factory=dict)
    retry_after: bool = False
    cursor: str | None = None
    previous: str | None = None

    @property
    def batch(self) -> BatchId:
        return self.producer, self.seq


@dataclass(frozen=True)
class Read:
    """One read of a version, or of a part of it."""

    node: str
    start: float
    end: float
    status: int
    part: str = ""  # The path after the version, or one that starts with /hosts/. Empty for the document.
    asked: int | None = None  # None stands for `latest`.
    min_version: int | None = None  # Set if a stale answer was allowed.
    pin_seconds: float | None = None
    version: int | None = None
    staleness: float | None = None
    batches_behind: int | None = None
    content: str = ""  # The digest of the body without its staleness; a key of Record.texts if it was kept.
    error: str = ""

    @property
    def wants_current(self) -> bool:
        return self.asked is None and self.min_version is None


@dataclass(frozen=True)
class Lookup:
    """One read of cursors or events, which belong to no version."""

    node: str
    start: float
    end: float
    status: int
    path: str  # After /v1.
    reply: Json


@dataclass(frozen=True)
class Exchange:
    """One request of an analyst or an admin."""

    node: str
    start: float
    end: float
    status: int
    method: str
    path: str  # After /v1.
    request: Json
    reply: Json
    caller: str = ""  # The name of its token, if that is a named one.


@dataclass(frozen=True)
class Fault:
    """A spell in which a node may have lost what it held in memory, or been out of reach."""

    node: str
    start: float
    end: float
    lost_power: bool = False  # Those that lose it together have the same start.


@dataclass(frozen=True)
class Settings:
    rank: int
    values: str = "log1p"
    bin_seconds: int = 3600
    factors: str = "signed"  # A release that does not say has only this kind.
    protocol: int = 6  # When the record began.


def digest(text: str) -> str:
    return hashlib.blake2b(text.encode(), digest_size=10).hexdigest()


def entries_in(body: str) -> int:
    return int([*body.split(), "0"][1]) if body.startswith(RECIPE) else body.count("\n") - 1


def factor_part(mode: str) -> str:
    return f"/factors/{mode}?format=csv"


@dataclass
class Record:
    """Threads may append to a record at once, but must have ended before it is saved or checked."""

    settings: Settings
    puts: list[Put] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    lookups: list[Lookup] = field(default_factory=list)
    exchanges: list[Exchange] = field(default_factory=list)
    texts: dict[str, str] = field(default_factory=dict)
    notes: list[tuple[float, str]] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)  # Empty if the recorder was not told of them.

    def keep(self, text: str) -> str:
        key = digest(text)
        self.texts[key] = text
        return key

    def save(self, path: Path) -> None:
        events: list[tuple[str, object]] = [("format", FORMAT), ("settings", vars(self.settings))]
        events += [("note", note) for note in self.notes]
        events += [("fault", vars(fault)) for fault in self.faults]
        events += [("put", vars(put)) for put in self.puts]
        events += [("read", vars(read)) for read in self.reads]
        events += [("lookup", vars(lookup)) for lookup in self.lookups]
        events += [("exchange", vars(exchange)) for exchange in self.exchanges]
        events += [("text", text) for text in self.texts.values()]
        with gzip.open(path, "wt", compresslevel=4) as file:
            file.writelines(json.dumps(event, separators=(",", ":")) + "\n" for event in events)

    @staticmethod
    def load(path: Path) -> "Record":
        with gzip.open(path, "rt") as file:
            events = map(json.loads, file)
            if next(events) != ["format", FORMAT]:
                raise ValueError(f"{path} is not a record of format {FORMAT}")
            record = Record(Settings(**next(events)[1]))
            for kind, value in events:
                if kind == "put":
                    record.puts.append(Put(**value))
                elif kind == "read":
                    record.reads.append(Read(**value))
                elif kind == "lookup":
                    record.lookups.append(Lookup(**value))
                elif kind == "exchange":
                    record.exchanges.append(Exchange(**value))
                elif kind == "fault":
                    record.faults.append(Fault(**value))
                elif kind == "text":
                    record.keep(value)
                else:
                    record.notes.append((value[0], value[1]))
        return record
