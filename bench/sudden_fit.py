"""The fit promise through sudden events, on real clusters, against the NumPy refits of tests/promises.

    python3 bench/sudden_fit.py --seeds $(seq 1 20)

A seed fixes a scene: its rank, values, nodes and retention, its services, and a mix of scans, floods, late fills,
drift, huge counts and new hours. In some a node is killed and restarted. A version is kept after each batch, and its
cells are rebuilt from what was sent. The batches repeat, but the timing and so the versions do not.
"""

import argparse
import itertools
import math
import random
import statistics
import sys
import tempfile
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from ipaddress import IPv4Address
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from promises.client import Client
from promises.history import History
from promises.model import PROMISED_RATIO, Models, Refit
from promises.nemesis import Cluster, kill, start
from promises.transport import Transport
from promises.workload import FIRST_HOUR, HEADER
from trial import TIDECP, publish

Flow = tuple[int, int, int, int, int]  # Source, destination, port, hour and count.
EVENTS = 10


@dataclass
class Service:
    clients: range
    servers: range
    port: int
    density: float
    level: int
    rotates: bool  # Each client has one server at a time, and the next in the next hour.


class Scene:
    def __init__(self, seed: int, cells: int) -> None:
        self._rng = rng = random.Random(seed)
        self._cells = cells
        self._holes: list[Flow] = []
        self._hours = rng.randint(2, 16)
        self.nodes, rank = rng.choice([1, 3]), rng.choice([1, 2, 4, 8, 16])
        self.restarts_after = rng.randrange(3 * EVENTS)
        self.flags: list[object] = ["--rank", rank, "--threads", rng.randint(1, 3)]
        self.flags += ["--values", rng.choice(["log1p", "count", "binary"])]
        self.flags += rng.choice([[], [], ["--retain-hours", self._hours]])
        self._noise = rng.choice([0, 0.02, 0.3, 0.7])
        shares = [rng.paretovariate(1.5) for _ in range(rng.randint(1, 2 * rank + 2))]
        apart, hourly = rng.choice([10, 100_000]), cells * (1 - self._noise) / self._hours
        self._services = [self._service(apart * n, hourly * it / sum(shares)) for n, it in enumerate(shares)]

    def _service(self, first: int, hourly_cells: float) -> Service:
        rng = self._rng
        servers, density = math.ceil(hourly_cells ** rng.uniform(0, 0.6)), rng.choice([1, 0.9, 0.6, 0.3])
        rotates = rng.random() < 0.3
        clients = math.ceil(hourly_cells / density / (1 if rotates else servers))
        hosts = range(first, first + clients), range(first, first + servers)
        return Service(*hosts, rng.randint(440, 445), density, rng.randint(1, 30), rotates)

    def _scattered(self, count: int, hour: int) -> list[Flow]:
        draw, hosts = self._rng.randrange, 1 + self._cells // 10
        return [(8_000_000 + draw(hosts), 8_000_000 + draw(hosts), draw(1000), hour, 1) for _ in range(count)]

    def _hour(self, hour: int) -> list[Flow]:
        flows = self._scattered(1 + int(self._cells * self._noise / self._hours), hour)
        for it in self._services:
            for client in it.clients:
                for server in [it.servers[(client + hour) % len(it.servers)]] if it.rotates else it.servers:
                    flow = (client, server, it.port, hour, self._rng.randint(it.level // 2 + 1, it.level))
                    (flows if self._rng.random() < it.density else self._holes).append(flow)
        return flows

    def batches(self) -> Iterator[list[Flow]]:
        rng, hour, victim = self._rng, self._hours - 1, self._services[0]
        yield list(itertools.chain(*map(self._hour, range(self._hours))))
        for event in range(EVENTS):
            size = math.ceil(self._cells * 0.15 ** rng.uniform(1, 4))
            kind = rng.choice(["scan", "flood", "fill", "hour", "hour", "drift", "huge", "noise"])
            if kind == "scan":
                yield [(9_000_000 + event, host, 440 + event, hour, 1) for host in range(size)]
            elif kind == "flood":
                yield [(10_000_000 + host, victim.servers[0], victim.port, hour, 2) for host in range(size)]
            elif kind == "fill" and self._holes:
                yield self._holes[-3 * size :]
                del self._holes[-3 * size :]
            elif kind == "huge":
                yield [(victim.clients[0], victim.servers[0], victim.port, hour, 10 ** rng.randint(2, 13))]
            elif kind in ("hour", "drift"):
                for it in self._services if kind == "drift" else ():
                    step = len(it.clients) // 3
                    it.clients = range(it.clients.start + step, it.clients.stop + step)
                hour += 1
                yield self._hour(hour)
            else:
                yield self._scattered(size, hour)


def as_csv(flows: list[Flow]) -> str:
    sources, destinations = IPv4Address("10.0.0.0"), IPv4Address("32.0.0.0")
    lines = (f"{sources + s},{destinations + d},{port},{FIRST_HOUR + 3600 * h},{n}" for s, d, port, h, n in flows)
    return "\n".join([HEADER, *lines, ""])


def play(scene: Scene, jobs: int) -> list[Refit]:
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(TIDECP, Path(folder), scene.nodes, scene.flags, Transport())) as cluster,
    ):
        cluster.up()
        client = Client(cluster.urls, cluster.transport)
        for seq, flows in enumerate(scene.batches()):
            publish(client, "p", [as_csv(flows)], seq)
            if seq == scene.restarts_after:
                kill(cluster.nodes[-1:])
                start(cluster.nodes[-1:])
    return Models(History(client.record)).refit(1 + EVENTS, jobs)


def summary(refits: list[Refit]) -> str:
    ratios = [it.promised_ratio for it in refits]
    below = sum(ratio < PROMISED_RATIO for ratio in ratios)
    return f"{len(ratios)} versions, worst {min(ratios):.4f}, median {statistics.median(ratios):.4f}, {below} too low"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--cells", type=int, default=4000, help="about as many come first")
    parser.add_argument("--jobs", type=int, default=1, help="processes that refit")
    options = parser.parse_args()
    refits: list[Refit] = []
    for seed in options.seeds:
        refits += (scene := play(Scene(seed, options.cells), options.jobs))
        print(f"seed {seed}: {summary(scene)}", flush=True)
    print(f"all: {summary(refits)}")
    sys.exit(any(it.promised_ratio < PROMISED_RATIO for it in refits))


if __name__ == "__main__":
    main()
