"""The fit promise through sudden events, on real clusters under load, against the NumPy refits of tests/promises.

    ./dev bench sudden_fit --seeds $(seq 1 66) --jobs 6

A seed fixes a scene: its size, rank, values, nodes and retention, its services, and a mix of scans, crossing scans,
floods, late fills, drift, huge counts and new hours. In some a node is killed and restarted. A version is pinned at
each event while batches go on coming, and its cells are rebuilt from what was sent. The batches repeat from run to
run, but the timing and so the versions do not.
"""

import argparse
import functools
import itertools
import json
import math
import random
import statistics
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor, as_completed
from contextlib import closing
from dataclasses import asdict, dataclass
from pathlib import Path

from promises.client import Client
from promises.history import History
from promises.model import FIT_TOLERANCE, PROMISED_RATIO, Models, Refit, refit_version
from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Record
from promises.refit import REFITTERS, Refitter
from promises.transport import Transport
from promises.workload import FIRST_HOUR, HEADER
from support.trial import TIDECP, deliver

Flow = tuple[int, int, int, int, int]  # Source, destination, port, hour and count.

LARGEST_BATCH = 200_000
BATCHES_AN_HOUR = 8
MANY_CELLS = 1_000_000  # From here on, a version gets one random start, a shorter search, and no signed search.
SHORT_SEARCH = 4  # Contests.


@dataclass
class Service:
    clients: range
    servers: range
    port: int
    density: float
    level: int
    rotates: bool  # Each client has one server at a time, and the next in the next hour.


@dataclass(frozen=True)
class Step:
    """An event's batches and then usual traffic. A version is pinned as soon as it covers the batch at `pin_after`."""

    event: str
    batches: list[list[Flow]]
    pin_after: int


def size_of(seed: int) -> tuple[int, int]:
    """A scene's first cells and its events. A few are large, since a cluster computes differently there."""
    sizes = {0: (2_300_000, 3), 11: (250_000, 6), 22: (60_000, 12)}
    return sizes.get(seed % 33, (random.Random(seed).choice([1000, 3000, 8000, 20_000]), 16))


class Scene:
    def __init__(self, seed: int, size: tuple[int, int] | None = None) -> None:
        self._rng = rng = random.Random(f"scene/{seed}")
        self.cells, self._events = size or size_of(seed)
        self._holes: list[Flow] = []
        self._hour = rng.randint(1, 15)
        self._unsent: list[list[Flow]] = []  # Of the newest hour.
        self.nodes = rng.choice([1, 3])
        self.rank = rng.choice([4, 8] if self.cells > 100_000 else [1, 2, 4, 4, 8, 8, 16, 16, 32])
        self.values = rng.choice(["log1p", "log1p", "count", "binary"])
        self.restarts_after = rng.randrange(3 * self._events)
        self.flags: list[object] = ["--rank", self.rank, "--values", self.values, "--threads", rng.randint(1, 3)]
        self.flags += rng.choice([[], ["--retain-hours", self._hour + 1]])
        noise, hourly = rng.choice([0, 0.02, 0.3, 0.7]), self.cells / (self._hour + 1)
        self._hourly_noise = 1 + int(noise * hourly)
        shares = [rng.paretovariate(1.5) for _ in range(rng.randint(1, 2 * self.rank + 2))]
        apart, hourly = rng.choice([10, 100_000]), hourly * (1 - noise) / sum(shares)
        self._services = [self._service(apart * n, hourly * share) for n, share in enumerate(shares)]

    def steps(self) -> Iterator[Step]:
        rng = self._rng
        load = _cut(list(itertools.chain(*map(self._flows_of, range(self._hour + 1)))), LARGEST_BATCH)
        yield Step("load", load, len(load) - 1)
        events: dict[str, Callable[[int], list[Flow]]] = {
            "scan": self._scan,
            "crossing scans": self._crossing_scans,
            "overlapping scans": self._overlapping_scans,
            "flood": self._flood,
            "late fill": self._late_fill,
            "drift": self._drift,
            "new hour": self._new_hour,
            "huge count": self._huge_count,
            "noise": self._scattered,
        }
        for event in rng.choices(list(events), [2, 3, 2, 2, 2, 2, 3, 0.5, 1], k=self._events - 1):
            flows = events[event](math.ceil(self.cells * 0.15 ** rng.uniform(0.8, 3)))
            batches = _cut(flows, min(LARGEST_BATCH, math.ceil(len(flows) / rng.choice([1, 1, 4]))))
            pin_after = rng.choice([len(batches) - 1, rng.randrange(len(batches) + 2)])
            yield Step(event, [*batches, self._usual(), self._usual(), self._usual()], pin_after)

    def _service(self, first: int, hourly_cells: float) -> Service:
        rng = self._rng
        servers, density = math.ceil(hourly_cells ** rng.uniform(0, 0.6)), rng.choice([1, 0.9, 0.6, 0.3])
        rotates = rng.random() < 0.3
        clients = math.ceil(hourly_cells / density / (1 if rotates else servers))
        hosts = range(first, first + clients), range(first, first + servers)
        return Service(*hosts, rng.randint(440, 445), density, rng.randint(1, 30), rotates)

    def _flows_of(self, hour: int) -> list[Flow]:
        flows = [(*flow[:3], hour, 1) for flow in self._scattered(self._hourly_noise)]
        for it in self._services:
            for client in it.clients:
                for server in [it.servers[(client + hour) % len(it.servers)]] if it.rotates else it.servers:
                    flow = (client, server, it.port, hour, self._rng.randint(it.level // 2 + 1, it.level))
                    (flows if self._rng.random() < it.density else self._holes).append(flow)
        return flows

    def _usual(self) -> list[Flow]:
        return self._unsent.pop() if self._unsent else self._scattered(1 + self._hourly_noise // 50)

    def _scattered(self, size: int) -> list[Flow]:
        draw, hosts = self._rng.randrange, 1 + self.cells // 10
        return [(8_000_000 + draw(hosts), 8_000_000 + draw(hosts), draw(1000), self._hour, 1) for _ in range(size)]

    def _scan(self, size: int) -> list[Flow]:
        source, count = 9_000_000 + self._rng.randrange(1000), self._rng.choice([1, 1, 5])
        if self._rng.random() < 0.3:
            return [(source, n // 65536, n % 65536, self._hour, count) for n in range(size)]
        return [(source, host, 440 + source % 9, self._hour, count) for host in range(size)]

    def _crossing_scans(self, size: int) -> list[Flow]:
        """Two or three of a host scan, a port scan and a flood, through one cell. Later ones may cross these."""
        rng, victim = self._rng, self._services[0]
        src, dst, port = 9_000_000 + rng.randrange(2), victim.servers[0] + rng.randrange(2), 440 + rng.randrange(2)
        lengths = [math.ceil(size * rng.uniform(0.3, 0.7)) for _ in range(3)]
        fibers = [
            [(src, dst + n, port, self._hour, 1) for n in range(lengths[0])],
            [(src, dst, n, self._hour, 1) for n in range(min(65536, lengths[1]))],
            [(src + n, dst, port, self._hour, 1) for n in range(lengths[2])],
        ]
        return list(itertools.chain(*rng.sample(fibers, rng.choice([2, 3]))))

    def _overlapping_scans(self, size: int) -> list[Flow]:
        """Several scanners, whose targets and ports partly agree."""
        rng, flows = self._rng, []
        for scanner in range(rng.randint(2, 5)):
            first, ports = rng.randrange(1 + size // 4), rng.sample([22, 23, 445], rng.randint(1, 2))
            targets = range(first, first + 1 + size // 4)
            flows += [(9_100_000 + scanner, host, port, self._hour, 1) for host in targets for port in ports]
        return flows

    def _flood(self, size: int) -> list[Flow]:
        victim = self._rng.choice(self._services)
        return [(10_000_000 + host, victim.servers[0], victim.port, self._hour, 2) for host in range(size)]

    def _late_fill(self, size: int) -> list[Flow]:
        """Cells that the services had left out: the newest, or those of one port in any hour."""
        if self._rng.random() < 0.5:
            port = self._rng.choice(self._services).port
            self._holes.sort(key=lambda flow: flow[2] == port)
        flows, self._holes = self._holes[-3 * size :], self._holes[: -3 * size]
        return flows or self._scattered(size)

    def _drift(self, size: int) -> list[Flow]:
        for it in self._services:
            step = len(it.clients) // 3
            it.clients = range(it.clients.start + step, it.clients.stop + step)
        return self._new_hour(size)

    def _new_hour(self, _: int) -> list[Flow]:
        """With retention, the oldest hour expires. What the last hour had left to send comes late."""
        self._hour += 1
        flows = self._flows_of(self._hour)
        if self._rng.random() < 0.5:
            self._rng.shuffle(flows)
        self._unsent += reversed(_cut(flows, math.ceil(len(flows) / BATCHES_AN_HOUR)))
        return [flow for _ in range(self._rng.choice([1, 4, BATCHES_AN_HOUR])) for flow in self._usual()]

    def _huge_count(self, _: int) -> list[Flow]:
        victim = self._services[0]
        return [(victim.clients[0], victim.servers[0], victim.port, self._hour, 10 ** self._rng.randint(2, 13))]


def _cut(flows: list[Flow], size: int) -> list[list[Flow]]:
    return [flows[first : first + size] for first in range(0, len(flows), size)]


def as_csv(flows: list[Flow]) -> str:
    def address(network: int, host: int) -> str:
        return f"{network}.{host >> 16}.{host >> 8 & 255}.{host & 255}"

    lines = (f"{address(10, s)},{address(32, d)},{port},{FIRST_HOUR + 3600 * h},{n}" for s, d, port, h, n in flows)
    return "\n".join([HEADER, *lines, ""])


def pin(client: Client, least: int) -> int:
    """Pins the first version from `least` on that it can, and keeps its factors in the record."""

    def attempt() -> int | None:
        if (client.read(client.good_node())[0].version or 0) < least:
            return None
        version = client.read(client.good_node(), pin_seconds=30)[0].version
        factors = client.factors(client.good_node(), version) if version else None
        for text in factors or ():
            client.record.keep(text)
        return version if factors else None

    return eventually(f"a pin of version {least}", attempt, patience=900, pause=0.002)


def play(scene: Scene, flags: list[str]) -> tuple[Record, dict[int, str]]:
    """Also returns the pinned versions, each with its event."""
    steps = [(step, list(map(as_csv, step.batches))) for step in scene.steps()]
    pins: dict[Future[int], str] = {}
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(TIDECP, Path(folder), scene.nodes, scene.flags + flags, Transport(timeout=60))) as cluster,
        ThreadPoolExecutor(1) as reader,
    ):
        cluster.up()
        client, seqs = Client(cluster.urls, cluster.transport), itertools.count()
        for number, (step, bodies) in enumerate(steps):
            for place, body in enumerate(bodies):
                version = deliver(client, ("p", next(seqs)), body).reply["version"]
                if place == step.pin_after:
                    pins[pinning := reader.submit(pin, client, version)] = step.event
            pinning.result()
            if number == scene.restarts_after:
                kill(cluster.nodes[-1:])
                start(cluster.nodes[-1:])
        assert not cluster.crashed(), f"{cluster.crashed()} crashed"
    return client.record, {it.result(): event for it, event in pins.items()}


@dataclass(frozen=True)
class Result:
    seed: int
    event: str
    cells: int
    reported: float
    signed: float  # The better of the seeded signed refit, and signed sweeps continued from the version.
    refit: Refit

    @property
    def fit_error(self) -> float:
        return abs(self.reported - self.refit.published)

    @property
    def held(self) -> bool:
        return self.refit.promised_ratio >= PROMISED_RATIO and self.fit_error <= FIT_TOLERANCE


def study(flags: list[str], seed: int) -> list[Result]:
    record, events = play(Scene(seed), flags)
    history, settings, results = History(record), record.settings, []
    models, rank = Models(history), settings.rank
    wrong = [it for it in (*models.counts_are_exact(), *models.nonnegative_factors_are_nonnegative()) if it]
    assert not wrong, f"seed {seed}: {wrong[:3]}"
    for version, event in events.items():
        model = models.model(version)
        assert model, f"seed {seed}: version {version} lacks a label's row"
        x, published = model
        signed = Refitter(x).converge(published, 10 if len(x.values) >= MANY_CELLS else 100)[1]
        if len(x.values) >= MANY_CELLS:
            own = REFITTERS[settings.factors](x)
            fits = own.from_random_start(rank, 0), own.converge(published), own.seeded(rank, SHORT_SEARCH)
            refit = Refit(version, own.fit(published), *(fit for _, fit in fits))
        else:
            refit = refit_version(version, x, published, settings)
            signed = max(signed, refit.seeded if settings.factors == "signed" else Refitter(x).seeded(rank)[1])
        results.append(Result(seed, event, len(x.values), history.documents[version]["fit"], signed, refit))
    return results


def row(name: str, results: list[Result]) -> str:
    ratios = [it.refit.promised_ratio for it in results]
    to_signed = [it.refit.published / max(it.signed, it.refit.best) for it in results]
    from_nothing = [max(it.refit.random, it.refit.seeded) / it.refit.published for it in results]
    figures = [min(ratios), statistics.median(ratios), max(it.fit_error for it in results), min(to_signed)]
    figures += statistics.median(to_signed), min(from_nothing)
    counts = len(results), sum(not it.held for it in results)
    return "| " + " | ".join((name, *map(str, counts), *(f"{it:.4f}" for it in figures))) + " |"


def print_table(results: list[Result]) -> None:
    groups: dict[str, list[Result]] = defaultdict(list)
    for it in sorted(results, key=lambda it: it.event):
        groups[it.event].append(it)
    for it in sorted(results, key=lambda it: it.cells):
        groups[f"under {10 ** len(str(it.cells)):,} cells"].append(it)
    print("| After | Versions | Failed | Worst | Median | Fit error | To signed: worst | median | Weakest refit |")
    print("|---" * 9 + "|", *(row(*group) for group in groups.items()), row("All", results), sep="\n")
    print("The last column is the best refit from nothing over the version, and shows how far to trust the refits.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--factors", choices=REFITTERS, help="by default, what a new cluster has")
    parser.add_argument("--jobs", type=int, default=1, help="scenes at once; each takes about one core")
    parser.add_argument("--json", type=Path, help="a file for each version's figures, a line each")
    options = parser.parse_args()
    study_seed = functools.partial(study, ["--factors", options.factors] if options.factors else [])
    results: list[Result] = []
    with ProcessPoolExecutor(options.jobs) as pool:
        runs = {pool.submit(study_seed, seed): seed for seed in sorted(options.seeds, key=size_of, reverse=True)}
        for run in as_completed(runs):
            if error := run.exception():
                print(f"FAILED seed {runs[run]}: {error!r}", flush=True)
                continue
            scene = Scene(runs[run])
            print(row(f"seed {runs[run]}, rank {scene.rank}, {scene.values}", run.result()), flush=True)
            print(end="".join(f"FAILED {it}\n" for it in run.result() if not it.held), flush=True)
            results += run.result()
    if options.json:
        options.json.write_text("".join(json.dumps(asdict(it)) + "\n" for it in results))
    if results:
        print_table(results)
    sys.exit(any(run.exception() for run in runs) or not all(it.held for it in results))


if __name__ == "__main__":
    main()
