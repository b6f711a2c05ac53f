"""Plays collectors and analysts against a cluster, and keeps what they saw. It judges nothing."""

import itertools
import json
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field

from .analysts import Analysts
from .client import RETRY_SECONDS, Client
from .record import JOINED, MODES, BatchId, Read, Record, factor_part
from .sensors import Sensors
from .workload import FIRST_HOUR, SITES, Workload, at_site

UNSEEN_HOST = "198.51.100.1"
HOST_PAGES = 2
WHOLE_READS_AT_ONCE = 20  # In a cluster of hundreds, each takes a second.


@dataclass(frozen=True)
class Load:
    workload: Workload = field(default_factory=Workload)
    batches_per_second: float = 20
    producers: int = 4
    connections: int = 32
    poll_seconds: float = 0.05  # Per node. It bounds how finely freshness is measured.
    audit_seconds: float = 1
    query_seconds: float = 0.3
    factor_bytes: int = 40_000_000  # Kept for the checker, before compression.
    preload_batches: int = 0  # Sent as fast as they are taken, before the schedule starts.


class Recorder:
    """Runs from `start` to `finish` on its own threads. Batches fall due on a fixed schedule, whatever the replies."""

    def __init__(self, client: Client, load: Load) -> None:
        self.client = client
        self.acknowledged: dict[BatchId, int] = {}  # With the version that each was promised.
        self.newest_version = 0
        self._load = load
        self._name = f"check-{random.getrandbits(24):06x}"
        self._sites: list[str | None] = [None]
        self._number = 0  # Of the batch that last fell due.
        self._sensing: list[Future[None]] = []
        self._samples: list[list[str]] = []
        self._samples_offered = 0
        self._stop_sending = threading.Event()
        self._stop = threading.Event()
        self._readers = ThreadPoolExecutor(1024)
        self._senders = ThreadPoolExecutor(load.connections)
        self._reading: list[Future[None]] = []
        self._sending: list[Future[None]] = []
        self._scheduler = threading.Thread(target=self._schedule)

    def start(self) -> None:
        self._scheduler.start()
        self._reading += [self._readers.submit(self._watch, node) for node in self.client.nodes]
        self._reading += [self._readers.submit(task) for task in (self._audit, self._browse, self._browse)]

    def start_sensors(self) -> None:
        """From now on the load also has sites, cursors, scans, pollers of events and analysts. It needs protocol 6."""

        def now() -> int:
            return FIRST_HOUR + 3600 * self._load.workload.hour_of(self._number)

        sensors = Sensors(self.client, self._name, now, self._stop_sending, self._stop)
        sensors.enrol_sites()
        analysts = Analysts(self.client, now, self._load.query_seconds, self._stop)
        self._sites = [None, *SITES]
        self._sensing = [self._readers.submit(task) for task in sensors.senders()]
        self._reading += [self._readers.submit(task) for task in sensors.readers() + analysts.tasks()]

    def add_node(self, node: str) -> None:
        self.note(JOINED + node)
        self.client.nodes.append(node)
        self._reading.append(self._readers.submit(self._watch, node))

    def note(self, text: str) -> None:
        self.client.record.notes.append((time.monotonic(), text))

    def finish(self, patience: float = 120) -> Record:
        """Stops new batches, lets the rest be published, and reads the last version whole."""
        deadline = time.monotonic() + patience
        self._stop_sending.set()
        self._scheduler.join()
        for batch in self._sending:
            batch.cancel()
        _wait(lambda: all(batch.done() for batch in self._sending + self._sensing), deadline)
        promised = max((put.reply["version"] for put in self.client.record.puts if put.status == 200), default=0)
        _wait(lambda: self.newest_version >= promised, deadline)
        self.stop()
        for task in self._sending + self._sensing + self._reading:
            if not task.cancelled():
                task.result()
        _wait(lambda: keep_latest(self.client), deadline)
        for text in itertools.chain(*self._samples):
            self.client.record.keep(text)
        return self.client.record

    def stop(self) -> None:
        """Ends every thread without waiting for the cluster."""
        self._stop_sending.set()
        self._stop.set()
        self._scheduler.join()
        self._senders.shutdown(cancel_futures=True)
        self._readers.shutdown()

    def _schedule(self) -> None:
        first = self._load.preload_batches
        list(self._senders.map(self._preload, range(first)))
        start = time.monotonic()
        for number in itertools.count(first):
            due = start + (number - first) / self._load.batches_per_second
            if self._stop_sending.wait(max(0, due - time.monotonic())):
                return
            self._number = number
            self._sending.append(self._senders.submit(self._produce, number, due))

    def _preload(self, number: int) -> None:
        if not self._stop_sending.is_set():
            self._produce(number, time.monotonic())

    def _produce(self, number: int, due: float) -> None:
        """Sends one batch, and now and then misbehaves around it as collectors do."""
        workload, client = self._load.workload, self.client
        seq, producer = divmod(number, self._load.producers)
        batch = (f"{self._name}-{producer}", seq)
        site = self._sites[producer % len(self._sites)]
        body, other = at_site(workload.batch(number), site), at_site(workload.batch(number, variant=1), site)
        rng = random.Random(f"{workload.seed}/habit/{number}")
        habit = rng.random()
        if habit < 0.04:
            broken, line = workload.malformed(number)
            client.put(client.good_node(), batch, broken, due, malformed_line=line)
            if habit < 0.004:
                return  # Leaves a gap in the producer's sequence.
        if 0.04 <= habit < 0.10:
            # The same id races through two nodes, with the same content or with another.
            rival = self._readers.submit(self._deliver, batch, other if habit < 0.07 else body, due, False)
            self._deliver(batch, body, due, False)
            rival.result()
        else:
            self._deliver(batch, body, due, gives_up=rng.random() < 0.02)

    def _deliver(self, batch: BatchId, body: str, due: float, gives_up: bool) -> None:
        while not self._stop.is_set():
            put = self.client.put(self.client.good_node(), batch, body, due)
            if put.status == 200:
                self.acknowledged[batch] = put.reply["version"]
            if put.status in (200, 400, 409) or (put.status == 429 and gives_up):
                return
            self._stop.wait(RETRY_SECONDS * (3 if put.status == 429 else 1))

    def _watch(self, node: str) -> None:
        self._stop.wait(random.random() * self._load.poll_seconds)  # So that the nodes are not all asked at once.
        while node in self.client.nodes and not self._stop.wait(self._load.poll_seconds):
            read, _ = self.client.read(node)
            self.newest_version = max(self.newest_version, read.version or 0)

    def _browse(self) -> None:
        """Hops between all nodes, sound or not, with small reads and with resends of old batches."""
        client = self.client
        while not self._stop.wait(self._load.poll_seconds):
            node, newest, choice = client.any_node(), self.newest_version, random.random()
            if choice < 0.3:
                client.read(node, min_version=random.choice((0, newest)))
            elif choice < 0.5:
                client.read(node, factor_part("hour"), min_version=random.choice((None, 0)))
            elif choice < 0.7 and newest:
                version = max(1, newest - int(random.expovariate(0.02)))
                client.read(node, random.choice(("", factor_part("hour"))), version)
            elif client.record.puts and (old := random.choice(client.record.puts)).status == 200:
                body = client.record.texts[old.body]
                if choice >= 0.9:
                    body = body.rstrip("\n").rpartition("\n")[0] + "\n"
                client.put(node, old.batch, body, cursor=old.cursor, previous=old.previous)

    def _audit(self) -> None:
        """Pins versions, reads each whole through two nodes, and comes back to them later."""
        client = self.client
        pins: list[Read] = []
        while not self._stop.wait(self._load.audit_seconds):
            pin, _ = client.read(client.good_node(), pin_seconds=random.choice((5, 20)))
            if pin.version is not None:
                pins = [*pins[-24:], pin]
                if factors := client.factors(client.good_node(), pin.version):
                    self._offer_sample(factors)
                    client.factors(client.good_node(), pin.version)
                    read_details(client, client.good_node(), pin.version, factors)
                    read_host(client, random.choice(factors[0].splitlines()[1:] or [UNSEEN_HOST]).partition(",")[0])
                if (text := client.read(client.good_node(), "/findings", pin.version)[1]) and (
                    findings := json.loads(text)["findings"]
                ):
                    read_host(client, random.choice(findings)["src"][0])
            for old in random.sample(pins, min(2, len(pins))):
                client.read(client.good_node(), factor_part(random.choice(MODES)), old.version)
                client.read(client.good_node(), "/findings", old.version)

    def _offer_sample(self, factors: list[str]) -> None:
        """Keeps a uniform sample of versions within the budget. The cluster cannot tell which they will be."""
        self._samples_offered += 1
        room = max(1, self._load.factor_bytes // sum(map(len, factors)))
        if random.randrange(self._samples_offered) < room:
            self._samples = [*random.sample(self._samples, min(len(self._samples), room - 1)), factors]


def read_details(client: Client, node: str, version: int, factors: list[str]) -> None:
    """Reads a row of each mode, a row that does not exist, the findings, and some components' strongest labels."""
    for mode, factor in zip(MODES, factors, strict=True):
        if rows := factor.splitlines()[1:]:
            client.read(node, f"/rows/{mode}/{random.choice(rows).partition(',')[0]}", version)
    client.read(node, f"/rows/src/{UNSEEN_HOST}", version)
    client.read(node, "/findings", version)
    _, text = client.read(node, f"/components?top={random.choice((1, 3))}", version)
    if components := text and json.loads(text)["components"]:
        client.read(
            node, f"/components/{random.choice(components)['id']}?top={random.choice((2, 10, 30, 100))}", version
        )


def read_host(client: Client, source: str) -> None:
    """Reads the first pages of a source's cells, each through any node."""
    after = ""
    for _ in range(HOST_PAGES):
        _, text = client.read(client.good_node(), f"/hosts/{source}/cells?limit={random.choice((5, 100))}{after}")
        if not text or not (last := json.loads(text)["next"]):
            return
        after = f"&after={last}"


def keep_latest(client: Client) -> bool:
    """Reads the latest version whole through every node, and keeps its factors. False if no node gave them."""
    pin, _ = client.read(client.good_node(), pin_seconds=60)
    if pin.version is None:
        return False
    version = pin.version

    def keep(node: str) -> bool:
        if client.read(node, version=version)[0].status != 200 or not (factors := client.factors(node, version)):
            return False
        read_details(client, node, version, factors)
        for text in factors:
            client.record.keep(text)
        return True

    with ThreadPoolExecutor(WHOLE_READS_AT_ONCE) as pool:
        return sum(pool.map(keep, client.nodes)) > 0


def _wait(condition: Callable[[], bool], deadline: float) -> None:
    while not condition() and time.monotonic() < deadline:
        time.sleep(RETRY_SECONDS)
