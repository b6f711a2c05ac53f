"""The fit promise while patterns creep in under a fast feed, on nodes with one thread.

    ./dev bench creeping_fit --seeds 1 2 3 --factors nonnegative [--nodes 3]

The scenes are small and enlarged, as in large_fit.py. A reader pins all the versions that it can. Those are refitted
after which the fit rose most, since they were the last before a refresh, and some others.
With several nodes, the leader or all are killed every 40 batches.
"""

import argparse
import itertools
import math
import random
import tempfile
import threading
import time
from contextlib import closing
from pathlib import Path

import numpy as np

import large_fit
from chain_faults import body
from large_fit import Result
from promises.nemesis import PORTS, Cluster, eventually, kill, start
from promises.record import Json
from promises.refit import REFITTERS
from promises.tensor import Indices, Tensor
from promises.transport import Transport
from promises.workload import FIRST_HOUR
from support.enlarged import HOURS, block, enlarged, explained, growing_scene, tensor_of
from support.trial import TIDECP

CELLS = 2_100_000  # At the start. Small tensors get a refresh for nearly every version, and so test no check.
BATCHES = 160


def tangled_scene(seed: int) -> tuple[int, Indices, Indices]:
    """The ties and webs of large_fit.py, with five events at a time spread over each other."""
    it = (large_fit.tied_scene if seed % 2 else large_fit.crossing_scene)(seed)
    rng = np.random.default_rng(seed)
    times = np.hstack([n + 5 * rng.random(event.shape[1]) for n, event in enumerate(it.events[1:])])
    return it.rank, it.events[0], np.hstack(it.events[1:])[:, np.argsort(times)]


def calm_scene(seed: int) -> tuple[int, Indices, Indices]:
    """Checks pass most of this one. Services share hosts, whose counts drift, and scans outgrow only the weakest."""
    rng = np.random.default_rng(seed)
    rank, density, shared = int(rng.choice([6, 10])), rng.choice([1, 0.9, 0.6]), rng.choice([0, 1])
    sizes = np.maximum(60 * 0.55 ** np.arange(rank), 2).astype(int)
    clients = [(1 - shared) * 100 * n + rng.choice(80, size, False) for n, size in enumerate(sizes)]
    slopes = rng.normal(0, rng.choice([0.05, 0.2]), (rank, 100 * rank))

    def usual(hour: int) -> Indices:
        parts = []
        for n, them in enumerate(clients):
            flows = block(them, (3 - shared) * n + np.arange(3 if len(them) > 2 else 1), 443, hour, 1)
            flows[4] = np.clip(np.rint(6 * np.exp(slopes[n, flows[0]] * max(hour - HOURS + 1, 0))), 1, 200)
            parts.append(flows[:, rng.random(flows.shape[1]) < density])
        return np.hstack(parts)

    load = np.hstack([usual(hour) for hour in range(HOURS)])
    feed = np.hstack([usual(hour) for hour in range(HOURS, 2 * HOURS)])
    times = feed[3] + rng.random(feed.shape[1])
    for web, mode in itertools.product(range(2), range(3)):
        fiber = 10_000 + 2000 * web + 600 * mode + np.arange(rng.integers(15, 40))
        cell = (fiber if at == mode else np.array(it) for at, it in enumerate([50_000 + web, 50_000 + web, 20 + web]))
        scan = block(*cell, HOURS - web * 4, 5)
        feed, times = np.hstack([feed, scan]), np.append(times, HOURS * (1 + rng.random(scan.shape[1])))
    return rank, load, feed[:, np.argsort(times)]


def drifting_scene(seed: int) -> tuple[int, Indices, Indices]:
    """A calm scene without its scans, so that only age calls for a refresh."""
    rank, load, feed = calm_scene(seed)
    return rank, load, feed[:, feed[2] == 443]


def holed_scene(seed: int) -> tuple[int, Indices, Indices]:
    """Two large services with random holes, which all components share, and many small ones with late rows."""
    rng = np.random.default_rng(seed)
    rank, density, clients, servers = 32, rng.choice([0.9, 0.8, 0.6]), rng.choice([30, 60]), rng.choice([4, 8])
    sizes = rng.integers(1, 4, (rank + rng.choice([-4, 0, 8]), 2))
    apart = rng.choice([10, 2])

    def usual(hour: int) -> Indices:
        parts = [block(1000 * n + np.arange(clients), 100 * n + np.arange(servers), 443, hour, 3) for n in range(2)]
        for n, size in enumerate(sizes):
            sources, destinations = (apart * n + np.arange(it) for it in size)
            parts.append(block(5000 + sources, 500 + destinations, 443 + n % 3, hour, 1))
        flows = np.hstack(parts)
        return flows[:, rng.random(flows.shape[1]) < density]

    load = np.hstack([usual(hour) for hour in range(HOURS)])
    feed = np.hstack([usual(hour) for hour in range(HOURS, 2 * HOURS)])
    late = (load[0] >= 5000) & (rng.random(load.shape[1]) < 0.4)
    times = np.append(feed[3] + rng.random(feed.shape[1]), HOURS * (1 + rng.random(late.sum())))
    return rank, load[:, ~late], np.hstack([feed, load[:, late]])[:, np.argsort(times)]


SCENES = {
    "growing": growing_scene,
    "tangled": tangled_scene,
    "calm": calm_scene,
    "drifting": drifting_scene,
    "holed": holed_scene,
}


def play(options: argparse.Namespace, seed: int) -> list[Result]:
    rank, load, feed = SCENES[options.scenes](seed)
    rank = options.rank or rank
    times = math.ceil(math.sqrt(options.cells / load.shape[1]))
    batches = [*np.array_split(load, 8, axis=1), *np.array_split(feed, min(BATCHES, feed.shape[1]), axis=1)]
    flags = ["--rank", rank, "--threads", 1, "--factors", options.factors, "--freshness-seconds", 0.2]
    flags += ["--values", options.values, "--log-level", "debug"]
    ports = range(options.port, options.port + 200, PORTS.step) if options.port else PORTS
    seen: dict[int, tuple[Json, float]] = {}  # By the batches covered: the first version, and what it explains.
    done, web = threading.Event(), Transport(timeout=30)

    def tensor(covered: int) -> Tensor:
        return tensor_of(np.hstack(batches[:covered]), options.values)

    def read(cluster: Cluster) -> None:
        while not done.wait(0.05):
            url = f"{random.choice(cluster.urls)}/v1/versions"
            reply = web.request("POST", f"{url}/latest/pin?seconds=60&pin=reader")
            version = reply.json() if reply.status == 200 else {"covers": {}}
            covered = sum(high - low + 1 for low, high in version["covers"].get("p", []))
            if covered >= 8 and covered not in seen:
                try:
                    seen[covered] = (
                        version,
                        explained(f"{url}/{version['version']}", version, tensor(covered)),
                    )
                except (ValueError, OSError):
                    continue  # Its node was killed.

    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(TIDECP, Path(folder), options.nodes, flags, web, ports)) as cluster,
    ):
        cluster.up()
        threading.Thread(target=read, args=(cluster,), daemon=True).start()
        for seq, flows in enumerate(batches):
            many = enlarged(flows, times)
            many[3] = FIRST_HOUR + 3600 * many[3]

            def put(seq: int = seq, sent: bytes = body(many)) -> bool:
                return web.request("PUT", f"{cluster.running()[0].url}/v1/batches/p/{seq}", sent).status == 200

            eventually("a 200", put)
            time.sleep(options.pause)
            if seq > 7:
                eventually("a recent version", lambda seq=seq: max(seen.copy()) > seq - options.ahead, 300, 0.02)  # type: ignore[misc]
            if seq == 7 or (options.nodes > 1 and seq % 40 == 30):
                eventually("a version with all so far", lambda seq=seq: seq + 1 in seen, 300)  # type: ignore[misc]
            if options.nodes > 1 and seq % 40 == 39:
                kill(victims := cluster.nodes if seq % 80 == 79 else [cluster.leader()])
                start(victims)
        eventually("all batches", lambda: len(batches) in seen, 300)
        done.set()
        logs = "".join(node.log.read_text() for node in cluster.nodes)

    order = sorted(seen)
    rises = np.diff([seen[it][0]["fit"] for it in order], append=math.inf)
    chosen = {*np.argsort(-rises)[:4], *np.linspace(0, len(order) - 1, 5).astype(int)[1:]}
    results = []
    for covered in sorted(order[it] for it in chosen):
        x, (version, held) = tensor(covered), seen[covered]
        parts = held / times**2, large_fit.best_refit(x, options.factors, rank)
        fit, refit = (1 - math.sqrt(max(1 - part / float(x.values @ x.values), 0)) for part in parts)
        assert version["nonzeros"] == times**2 * len(x.values)
        results.append(Result(seed, covered, version["nonzeros"], version["fit"], fit, refit))
    print(f"seed {seed}, rank {rank}, fit {fit:.2f}, {len(seen)} pinned: {large_fit.summary(results)}", flush=True)
    print({it: logs.count(it) for it in ("a probe found", "a look found", "a full refresh gained")}, flush=True)
    print(*(f"FAILED {it}\n" for it in results if not it.held), end="", flush=True)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", required=True)
    parser.add_argument("--factors", choices=REFITTERS, default="signed")
    parser.add_argument("--scenes", choices=SCENES, default="calm")
    parser.add_argument("--values", choices=["log1p", "count", "binary"], default="log1p")
    parser.add_argument("--rank", type=int, help="in place of the scene's")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--cells", type=int, default=CELLS)
    parser.add_argument("--pause", type=float, default=0.05, help="seconds after each batch")
    parser.add_argument("--ahead", type=int, default=BATCHES, help="the most batches that the feed may lead by")
    parser.add_argument("--port", type=int, help="the first of 200")
    options = parser.parse_args()
    results = [it for seed in options.seeds for it in play(options, seed)]
    raise SystemExit(not all(it.held for it in results))


if __name__ == "__main__":
    main()
