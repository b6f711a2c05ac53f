"""Plays what came with protocol 6: sites, collectors that share logs through cursors, attackers, and alert pollers."""

import functools
import itertools
import random
import threading
from collections.abc import Callable

from .client import RETRY_SECONDS, Client
from .record import WRONG_CURSOR, Json, digest
from .workload import HEADER, SITES, at_site, host

HARMLESS_HOST = "192.168.1.1"  # Every site has one. Only all of them together have enough targets for a scan.
HARMLESS_TARGETS = 25
SCANNED_PORTS = 100
SCANS = "-scans"  # Ends the name of the producer whose every batch is one scan.
LOG_BATCHES = 4


class Sensors:
    """Its `tasks` run on the recorder's threads, until `stop_sending` or `stop` is set."""

    def __init__(
        self, client: Client, name: str, now: Callable[[], int], stop_sending: threading.Event, stop: threading.Event
    ) -> None:
        """`now` gives the stream's time, in epoch seconds."""
        self._client = client
        self._name = name
        self._now = now
        self._stop_sending = stop_sending
        self._stop = stop
        self._log_times: dict[int, int] = {}

    def enrol_sites(self) -> None:
        """A version's digest has the sites' numbers, which follow their first batches. So these go one by one."""
        for seq, site in enumerate(SITES):
            self._deliver(f"{self._name}-sites", seq, self._batch([("10.0.0.1", "fd00::1", 80)], site))

    def senders(self) -> list[Callable[[], None]]:
        return [self._collect, self._collect, self._attack]

    def readers(self) -> list[Callable[[], None]]:
        pollers = (functools.partial(self._poll_events, it) for it in (self._client.good_node, self._client.any_node))
        return [*pollers, self._browse_cursors]

    def _batch(self, flows: list[tuple[str, str, int]], site: str | None, time: int | None = None) -> str:
        lines = (f"{src},{dst},{port},{time or self._now()},1" for src, dst, port in flows)
        return at_site("\n".join([HEADER, *lines, ""]), site)

    def _deliver(self, producer: str, seq: int, body: str, previous: str | None = None, moves: bool = False) -> None:
        """Sends until the outcome is known. With `moves`, the batch moves a cursor, to the digest of its rows."""
        cursor = digest(body) if moves else None
        while not self._stop.is_set():
            put = self._client.put(self._client.good_node(), (producer, seq), body, cursor=cursor, previous=previous)
            if put.status in (200, 400, 409, 410):
                return
            self._stop.wait(RETRY_SECONDS)

    def _collect(self) -> None:
        """Reads a log's cursor, and writes from there. The other collector does the same, with other rows."""
        for log in itertools.count():
            producer, time = f"{self._name}:{log:06}", self._log_times.setdefault(log, self._now())
            site = random.Random(log).choice([None, *SITES])
            while log + 1 not in self._log_times:
                if self._stop_sending.wait(RETRY_SECONDS * random.random()):
                    return
                found = self._client.look_up(self._client.good_node(), f"/cursors?prefix={producer}")
                if found.status != 200:
                    continue
                place: Json = next(iter(found.reply["cursors"]), {"cursor": None, "next_seq": 0})
                if place["next_seq"] >= LOG_BATCHES:
                    break
                flows = [(host(random.randrange(1, 2000)), f"fd00::{1 + log % 50:x}", 443) for _ in range(5)]
                previous = WRONG_CURSOR if random.random() < 0.1 else place["cursor"]
                self._deliver(producer, place["next_seq"], self._batch(flows, site, time), previous, moves=True)

    def _browse_cursors(self) -> None:
        while not self._stop.wait(RETRY_SECONDS):
            log = max(0, len(self._log_times) - 1 - int(random.expovariate(0.3)))
            self._client.look_up(self._client.any_node(), f"/cursors?prefix={self._name}:{log:06}")

    def _attack(self) -> None:
        """A port scan each second. One address scans from every site, so each must be a finding of its own."""
        sites = [None, *SITES]
        for seq in itertools.count():
            if self._stop_sending.wait(1):
                return
            number, place = divmod(seq, len(sites))
            scan = [(f"172.16.{number >> 8}.{number & 255}", "172.17.0.1", 1 + port) for port in range(SCANNED_PORTS)]
            self._deliver(self._name + SCANS, seq, self._batch(scan, sites[place]))
            targets = (f"192.168.1.{10 + HARMLESS_TARGETS * place + it}" for it in range(HARMLESS_TARGETS))
            usual = [(HARMLESS_HOST, target, 3389) for target in targets]
            self._deliver(f"{self._name}-usual", seq, self._batch(usual, sites[place]))

    def _poll_events(self, choose_node: Callable[[], str]) -> None:
        """Follows the events, each time through another node, and now and then reads some again."""
        after, are_many = 0, False
        while not self._stop.wait(2 * RETRY_SECONDS):
            start = random.randint(0, after) if random.random() < 0.2 else after
            path = f"/events?after={start}&limit={random.choice((3, 1000 if are_many else 100))}"
            if (found := self._client.look_up(choose_node(), path)).status == 200:
                after = max(after, found.reply["after"])
                are_many |= len(found.reply["events"]) == 100
