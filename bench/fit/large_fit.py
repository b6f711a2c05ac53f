"""The fit promise above a million cells, on real clusters, against the NumPy refits of tests/promises.

    ./dev bench large_fit --seeds $(seq 1 90) --jobs 6

NumPy is too slow to refit so many cells. So each scene is small, and the cluster gets it with every host replaced by
many like ones. A model of the small tensor fits the large one just as well. Strays among other hosts are added, of
which neither the refits nor the version are taken to explain anything. The first version after each event is judged.
"""

import argparse
import functools
import itertools
import math
import statistics
import sys
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import numpy as np

import sudden_fit
from promises.model import FIT_TOLERANCE, PROMISED_RATIO, RANDOM_STARTS
from promises.refit import REFITTERS
from promises.tensor import Indices, Tensor
from promises.transport import Transport
from promises.workload import FIRST_HOUR
from support.enlarged import block, enlarged, explained, first_version, tensor_of
from support.local_cluster import local_cluster
from tidecp import Client

SMALL_CELLS = 2000
EVENTS = 12
CONTESTS = 5  # Of the seeded refit.
FIRST_STRAY = 200 << 24


@dataclass(frozen=True)
class Scene:
    rank: int
    values: str
    nodes: int
    flags: list[object]
    events: list[Indices]  # Each has rows of sources, destinations, ports, hours and counts.


def mixed_scene(seed: int) -> Scene:
    it = sudden_fit.Scene(seed, (SMALL_CELLS, EVENTS))
    events = [np.array([flow for batch in step.batches for flow in batch]).T for step in it.steps()]
    return Scene(it.rank, it.values, it.nodes, it.flags, events)


def tied_scene(seed: int) -> Scene:
    """About as many equal services as components, and scans that cross and are about as strong."""
    rng = np.random.default_rng(seed)
    rank, hours, ports, apart = (int(rng.choice(it)) for it in ([8, 16, 32], [4, 10], [1, 1, 5], [100, 100, 3]))
    services, density = rank + rng.choice([-2, 0, 0, 4]), rng.choice([1, 1, 0.8])
    clients, servers = np.arange(rng.integers(4, 9)), np.arange(rng.integers(2, 4))

    def usual(hour: int) -> Indices:
        flows = np.hstack(
            [block(apart * n + clients, apart * n + servers, 443 + n % ports, hour, 1) for n in range(services)]
        )
        return flows[:, rng.random(flows.shape[1]) < density]

    def scan(crossing: list[int], mode: int, count: int) -> Indices:
        energy = len(clients) * len(servers) * hours * (density * math.log(2)) ** 2 * rng.uniform(0.6, 1.15)
        fiber = 1000 * (1 + len(events)) + np.arange(2 + int(energy / math.log1p(count) ** 2))
        return block(*(fiber if at == mode else np.array(label) for at, label in enumerate(crossing)), count)

    events, newest = [np.hstack([usual(hour) for hour in range(hours)])], hours - 1
    while len(events) < EVENTS:
        if rng.random() < 0.25:
            events.append(usual(newest := newest + 1))
            continue
        crossing = [90_000 + len(events), 90_000 + len(events), 20 + len(events), newest - rng.choice([0, 0, 2])]
        count = rng.choice([1, 5])
        scans = [scan(crossing, mode, count) for mode in rng.permutation(3)]
        events += scans if rng.random() < 0.5 else [np.hstack(scans)]
    return Scene(rank, "log1p", 1, ["--rank", rank, "--threads", 1], events)


def crossing_scene(seed: int) -> Scene:
    """A large service and many small ones. Then many weaker scans, each group a random web, and sweeps as decoys."""
    rng = np.random.default_rng(seed)
    rank, hours, large = (int(rng.choice(it)) for it in ([16, 32], [4, 6], [10, 60, 150]))
    unused = itertools.count(50_000)

    def usual(hour: int) -> Indices:
        clients = [1000 * n + np.arange(3 if n else large) for n in range(rank)]
        return np.hstack([block(them, them[:2], 443, hour, 1) for them in clients])

    def scan(cell: list[int], mode: int, strength: float) -> Indices:
        fiber = np.fromiter(unused, int, round(6 * hours * strength * rng.uniform(0.9, 1.1) * math.log(2, 3) ** 2))
        return block(*(fiber if at == mode else np.array(label) for at, label in enumerate(cell)), newest, 2)

    def web(crossings: int, strength: float) -> Iterator[Indices]:
        cell = [next(unused) for _ in range(3)]
        modes = [0, 1, 2]
        for _ in range(crossings):
            yield from (scan(cell, mode, strength) for mode in modes if mode == modes[0] or rng.random() < 0.9)
            cell[moved := rng.integers(3)] = next(unused)
            modes = [mode for mode in range(3) if mode != moved]

    events, newest = [np.hstack([usual(hour) for hour in range(hours)])], hours - 1
    while len(events) < EVENTS:
        if rng.random() < 0.25:
            events.append(usual(newest := newest + 1))
            continue
        crossings, strength = rng.choice([1, 1, 2, 3, 4]), rng.uniform(0.6, 1) * (newest + 1) / hours
        scans = [it for _ in range(rng.integers(1, 2 + rank // 3 // crossings)) for it in web(crossings, strength)]
        scans += [scan([next(unused), 0, next(unused)], 1, strength) for _ in range(rng.choice([0, 0, 20]))]
        parts = np.array_split(rng.permutation(len(scans)), min(rng.choice([1, 1, 3]), len(scans)))
        events += [np.hstack([scans[n] for n in part]) for part in parts]
    return Scene(rank, "log1p", 1, ["--rank", rank, "--threads", 1], events)


def scene_of(seed: int) -> Scene:
    return (tied_scene if seed % 3 == 0 else crossing_scene if seed % 6 == 5 else mixed_scene)(seed)


@dataclass(frozen=True)
class Result:
    seed: int
    event: int
    cells: int
    reported: float
    fit: float
    refit: float  # The best one.

    @property
    def held(self) -> bool:
        return self.fit >= PROMISED_RATIO * self.refit and abs(self.reported - self.fit) <= FIT_TOLERANCE


def best_refit(x: Tensor, kind: str, rank: int) -> float:
    """The energy that it explains."""
    refitter = REFITTERS[kind](x)
    refits = [refitter.seeded(rank, CONTESTS), *(refitter.from_random_start(rank, n) for n in range(RANDOM_STARTS))]
    return float((1 - (1 - max(fit for _, fit in refits)) ** 2) * x.values @ x.values)


def play(kind: str, seed: int) -> Iterator[Result]:
    scene, rng = scene_of(seed), np.random.default_rng([seed, 1])
    load, cells = scene.events[0], rng.choice([1.1e6, 1.1e6, 2.1e6])
    times = math.ceil(math.sqrt(cells / len(tensor_of(load, scene.values).values)))
    count = int(cells * rng.choice([0, 0.05, 0.2]))
    hosts = FIRST_STRAY + rng.integers(30_000, size=(2, count))
    strays = np.vstack([hosts, rng.integers(1000, size=count), rng.choice(load[3], count), np.ones(count, int)])
    with local_cluster(scene.nodes, *scene.flags, "--factors", kind) as url:
        client = Client(url)
        for event, flows in enumerate(scene.events):
            version = first_version(client, url, np.hstack([enlarged(flows, times), *[strays][event:]]))
            document = Transport().get(version).json()
            start = ((document["window_start"] or 0) - FIRST_HOUR) // 3600
            sent = np.hstack(scene.events[: event + 1])
            x = tensor_of(sent[:, sent[3] >= start], scene.values)
            of_a_stray = math.log(2) ** 2 if scene.values == "log1p" else 1
            energy = times**2 * x.values @ x.values + of_a_stray * np.sum(strays[3] >= start)
            parts = explained(version, document, x), times**2 * best_refit(x, kind, scene.rank)
            fit, refit = (1 - math.sqrt(max(1 - part / energy, 0)) for part in parts)
            yield Result(seed, event, document["nonzeros"], document["fit"], fit, refit)


def summary(results: list[Result]) -> str:
    ratios = [it.fit / it.refit for it in results]
    return (
        f"{len(results)} versions, {sum(it.cells > 1e6 for it in results)} of over a million cells, "
        f"{sum(not it.held for it in results)} failed, worst {min(ratios):.4f}, "
        f"median {statistics.median(ratios):.4f}, fit error {max(abs(it.reported - it.fit) for it in results):.4f}"
    )


def study(kind: str, seed: int) -> list[Result]:
    results = list(play(kind, seed))
    print(f"seed {seed}: {summary(results)}", *(f"FAILED {it}" for it in results if not it.held), sep="\n", flush=True)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--factors", choices=REFITTERS, default="signed")
    parser.add_argument("--jobs", type=int, default=1, help="scenes at once; each takes one to three cores")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        results = [it for some in pool.map(functools.partial(study, options.factors), options.seeds) for it in some]
    print(f"All: {summary(results)}")
    sys.exit(not all(it.held for it in results))


if __name__ == "__main__":
    main()
