"""Measures a tenfold overload and a slow node, and prints the figures. Only the promises are asserted, never a time.

They run only with `--pressure-seconds`. The nodes get the first half of the allowed processors, and the load the rest.
"""

import itertools
import os
import random
import signal
import subprocess
import threading
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from promises.checker import Report, check
from promises.client import Client
from promises.nemesis import Cluster, Node, eventually
from promises.record import Put
from promises.recorder import Load, Recorder
from promises.transport import Transport
from support.trial import TIDECP, StartCluster

BATCH_ENTRIES = 20_000
STREAM_ENTRIES = 30_000_000
CLOSED_LOOP_CONNECTIONS = 48
MOST_CONNECTIONS = 2000
READERS = Load(batches_per_second=5, poll_seconds=0.1, audit_seconds=3600)


class Pressure:
    """Offers a generated stream. A refused body is offered again under a new id, so an effect would show."""

    def __init__(self, cluster: Cluster, stream_entries: int) -> None:
        self.cluster = cluster
        self.client = Client(cluster.urls, cluster.transport)
        self.recorder = Recorder(self.client, READERS)
        self.targets = cluster.urls
        self._seqs = itertools.count()
        self._bodies = deque(_generate(stream_entries))

    def offer(self, due: float | None = None) -> Put:
        body = self._bodies.popleft()
        put = self.client.put(random.choice(self.targets), ("load", next(self._seqs)), body, due)
        if put.status == 429:
            self._bodies.appendleft(body)
        return put

    def closed_loop(self, seconds: float) -> float:
        """The entries a second that are published when a fixed number of batches is kept in flight."""
        start = time.monotonic()

        def send(_: int) -> list[Put]:
            return [self.offer() for _ in iter(lambda: time.monotonic() < start + seconds, False)]

        with ThreadPoolExecutor(CLOSED_LOOP_CONNECTIONS) as pool:
            puts = list(itertools.chain(*pool.map(send, range(CLOSED_LOOP_CONNECTIONS))))
        return _accepted(puts) / (self.await_publication(puts) - start)

    def open_loop(self, rate: float, seconds: float) -> list[Put]:
        """Sends each batch once, when it is due, whatever has become of the others."""
        start, sending = time.monotonic(), []
        with ThreadPoolExecutor(MOST_CONNECTIONS) as pool:
            for number in range(int(rate * seconds / BATCH_ENTRIES)):
                due = start + number * BATCH_ENTRIES / rate
                time.sleep(max(0, due - time.monotonic()))
                sending.append(pool.submit(self.offer, due))
        return [put.result() for put in sending]

    def await_publication(self, puts: list[Put]) -> float:
        version: int = max(put.reply["version"] for put in puts if put.status == 200)
        eventually(f"version {version}", lambda: self.recorder.newest_version >= version)
        return time.monotonic()

    def memory(self) -> str:
        nodes = self.cluster.describe()["nodes"]
        peak, cells = (max(node.get(name, 0) for node in nodes) for name in ("peak_memory_bytes", "nonzeros"))
        return f"a node's peak memory {peak / 1e6:.0f} MB, with {cells / 1e6:.1f}M cells"

    def judge(self) -> Report:
        self.await_publication(self.client.record.puts)
        report = check(self.recorder.finish())
        print(report)
        assert not self.cluster.crashed()
        assert not report.violations, sorted(report.violations)
        assert report.cases["counts_are_exact"] == len(report.history.versions) > 0
        return report


def _generate(entries: int) -> Iterator[str]:
    command = [str(TIDECP), "generate", "--scenario", "classic", "--entries", str(entries)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as generator:
        assert generator.stdout
        header = next(generator.stdout)
        while lines := "".join(itertools.islice(generator.stdout, BATCH_ENTRIES)):
            yield header + lines


def _accepted(puts: list[Put]) -> int:
    return BATCH_ENTRIES * sum(put.status == 200 for put in puts)


def _spread(seconds: list[float]) -> str:
    ordered = sorted(seconds) or [0]
    p50, p99 = (ordered[len(ordered) * percent // 100] for percent in (50, 99))
    return f"p50 {p50:.2f} s, p99 {p99:.2f} s, worst {ordered[-1]:.2f} s"


def describe(report: Report, phase: str, puts: list[Put]) -> None:
    start, end = puts[0].due, puts[-1].due
    sent = sum(put.start <= end for put in puts) * BATCH_ENTRIES
    reads = [read for read in report.history.record.reads if start <= read.start <= end and read.wants_current]
    print(f"{phase}: offered {sent / (end - start):,.0f} entries/s, accepted {_accepted(puts) / (end - start):,.0f}")
    for (status, cause), count in Counter((put.status, put.reply.get("error", "")[:60]) for put in puts).items():
        waits = [put.end - put.due for put in puts if put.status == status]
        print(f"  {count} got {status} {cause!r} after {_spread(waits)}")
    print(f"  freshness {_spread([delay for due, delay in report.delays if start <= due <= end])}")
    print(f"  reads {dict(Counter(read.status for read in reads))} after {_spread([r.end - r.start for r in reads])}")
    print(f"  staleness {_spread([read.staleness or 0 for read in reads])}", end=", ")
    print(f"at most {max(read.batches_behind or 0 for read in reads)} batches behind")


@pytest.fixture
def seconds(pytestconfig: pytest.Config) -> float:
    return float(pytestconfig.getoption("pressure_seconds")) or pytest.skip("give --pressure-seconds")


@contextmanager
def pressure_on(start_cluster: StartCluster, nodes: int) -> Iterator[Pressure]:
    cpus = sorted(os.sched_getaffinity(0))
    try:
        os.sched_setaffinity(0, cpus[: len(cpus) // 2])
        cluster = start_cluster(nodes, rank=32, transport=Transport(timeout=60))
        os.sched_setaffinity(0, cpus[len(cpus) // 2 :])
        pressure = Pressure(cluster, STREAM_ENTRIES)
        pressure.recorder.start()
        try:
            yield pressure
        finally:
            pressure.recorder.stop()
    finally:
        os.sched_setaffinity(0, cpus)


@contextmanager
def throttled(node: Node, share: float) -> Iterator[None]:
    """It runs for that share of every 100 ms, as under a processor quota."""
    stop = threading.Event()

    def throttle() -> None:
        while not stop.wait(0.1 * share):
            node.signal(signal.SIGSTOP)
            time.sleep(0.1 * (1 - share))
            node.signal(signal.SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def test_ten_times_the_sustained_rate(seconds: float, start_cluster: StartCluster) -> None:
    with pressure_on(start_cluster, 3) as pressure:
        rate = pressure.closed_loop(seconds)
        print(f"\nsustained {rate:,.0f} entries/s; {pressure.memory()}")
        flood = pressure.open_loop(10 * rate, seconds)
        drained = pressure.await_publication(flood)
        print(f"the flood was published {drained - flood[-1].due:.1f} s after its end; {pressure.memory()}")
        print(f"published {_accepted(flood) / (drained - flood[0].due):,.0f} entries/s meanwhile")
        after = pressure.open_loop(rate / 4, seconds / 2)
        report = pressure.judge()
    describe(report, "tenfold", flood)
    describe(report, "a quarter, afterwards", after)
    assert report.cases["refusals_are_explicit"] > 0


def test_one_node_at_a_tenth_of_its_speed(seconds: float, start_cluster: StartCluster) -> None:
    with pressure_on(start_cluster, 5) as pressure:
        rate = pressure.closed_loop(seconds / 4) / 4
        phases = {"in health": pressure.open_loop(rate, seconds / 2)}
        slow = pressure.cluster.followers()[0]
        with throttled(slow, 0.1):
            # As collectors would, they keep to the nodes that answer promptly.
            pressure.targets.remove(slow.url)
            for number in range(1, 7):
                phases[f"slow, phase {number}"] = pressure.open_loop(rate, seconds)
        report = pressure.judge()
    for phase, puts in phases.items():
        describe(report, phase, puts)
