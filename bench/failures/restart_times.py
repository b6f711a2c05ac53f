"""Seconds from a failure, or from the nodes' return, until a batch is acknowledged again.

Usage: restart_times.py BINARY [--nodes 5] [--repeats 5]. It works on 0.3.0 too.

With `--entries N` it loads so many, keeps a feed running, and times restarts until a new version is published.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

BODY = b"src,dst,port,ts\n10.0.0.1,10.0.0.2,80,1800000000\n"


class Cluster:
    def __init__(self, binary: str, folder: Path, size: int, port: int, rank: int, threads: int) -> None:
        self.witnesses = folder / "witnesses"
        os.environ["TIDECP_WITNESS_DIR"] = str(self.witnesses)
        flags = ["--nodes", str(size), "--dir", str(folder), "--port", str(port)]
        flags += ["--rank", str(rank), "--threads", str(threads)]
        with subprocess.Popen([binary, "up", *flags], stdout=subprocess.PIPE) as up:
            assert up.stdout is not None
            up.stdout.readline()
            self.nodes: list[dict[str, Any]] = json.loads((folder / "cluster.json").read_text())["nodes"]
            up.terminate()
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.seqs = itertools.count()
        self.promised_version = 0

    def start(self, ids: Iterable[int]) -> None:
        for node in set(ids) - set(self.running):
            with Path(self.nodes[node]["dir"] + ".log").open("ab") as log:
                self.running[node] = subprocess.Popen([*self.nodes[node]["argv"], "--log-level", "debug"], stderr=log)

    def kill(self, ids: Iterable[int], number: signal.Signals = signal.SIGKILL) -> None:
        for process in [self.running.pop(node) for node in list(ids)]:
            process.send_signal(number)
            process.wait()

    def seconds_to_acknowledge(self) -> float:
        began = time.monotonic()
        url = f"{self.nodes[min(self.running)]['url']}/v1/batches/probe/{next(self.seqs)}"
        while True:
            try:
                request = urllib.request.Request(url, BODY, {"Content-Type": "text/csv"}, method="PUT")
                self.promised_version = json.load(urllib.request.urlopen(request))["version"]
                return time.monotonic() - began
            except OSError:
                time.sleep(0.02)

    def await_reply(self, path: str, is_wanted: Callable[[Any], bool] = bool) -> Any:
        while True:
            with suppress(OSError), urllib.request.urlopen(self.nodes[min(self.running)]["url"] + path) as reply:
                if is_wanted(document := json.load(reply)):
                    return document
            time.sleep(0.05)

    def await_fresh_version(self) -> None:
        """Returns once a batch that was sent after this call is in a version."""
        self.seconds_to_acknowledge()
        self.await_reply("/v1/versions/latest", lambda latest: int(latest["version"]) >= self.promised_version)

    def await_balance(self) -> Any:
        def is_even(status: Any) -> bool:
            shares = [node.get("nonzeros", 0) for node in status["nodes"]]
            return all(node["up"] for node in status["nodes"]) and min(shares) > 0.85 * statistics.mean(shares)

        return self.await_reply("/v1/cluster", is_even)

    def heal(self) -> int:
        """Returns the leader once every node is up."""
        self.start(range(len(self.nodes)))
        self.seconds_to_acknowledge()
        while True:
            status = json.load(urllib.request.urlopen(f"{self.nodes[0]['url']}/v1/cluster"))
            if status["leader"] and all(node["up"] for node in status["nodes"]):
                return [node["url"] for node in self.nodes].index(status["leader"])
            time.sleep(0.1)


def measure(cluster: Cluster) -> dict[str, float]:
    size = len(cluster.nodes)
    leader = cluster.heal()
    cluster.kill((leader + offset) % size for offset in range((size - 1) // 2))
    seconds = {"the leader and a largest minority are killed": cluster.seconds_to_acknowledge()}
    for name, returning, rebooted in [
        ("all restart", size, False),
        ("a bare majority restarts", size // 2 + 1, False),
        ("all reboot", size, True),
    ]:
        cluster.heal()
        cluster.kill(cluster.running)
        if rebooted:
            shutil.rmtree(cluster.witnesses, ignore_errors=True)
        cluster.start(range(returning))
        seconds[name] = cluster.seconds_to_acknowledge()
    return seconds


def time_restarts(cluster: Cluster) -> None:
    size = len(cluster.nodes)
    nodes = cluster.await_balance()["nodes"]
    cells = sum(node["nonzeros"] for node in nodes)
    disk, heap = (sum(node[name] for node in nodes) / cells for name in ("disk_bytes", "cell_bytes"))
    print(f"{cells / size / 1e6:.0f}M cells a node, each with {disk:.1f} bytes of disk and {heap:.2f} of memory")
    by_kind: Counter[str] = Counter()
    for path in (path for node in cluster.nodes for path in Path(node["dir"]).iterdir()):
        with suppress(FileNotFoundError):
            by_kind[path.name.partition("-")[0] + path.suffix] += path.stat().st_size
    print("the disk holds", ", ".join(f"{kind} {size / cells:.1f}" for kind, size in by_kind.most_common(6)))

    cluster.kill(cluster.running)
    began = time.monotonic()
    cluster.start(range(size))
    cluster.await_fresh_version()
    print(f"all restart: a fresh version after {time.monotonic() - began:.1f} s", flush=True)
    if size < 3:
        return
    for node in range(size):
        began = time.monotonic()
        cluster.kill([node], signal.SIGTERM)
        stopped = time.monotonic() - began
        cluster.heal()
        print(f"node {node} stops in {stopped:.1f} s, and is up after {time.monotonic() - began:.1f} s", flush=True)
    cluster.await_balance()
    print(f"the shares are even {time.monotonic() - began:.1f} s after the last was told to stop")
    began = time.monotonic()
    cluster.kill([size - 1])
    cluster.await_fresh_version()
    print(f"one is killed: a fresh version after {time.monotonic() - began:.1f} s", flush=True)
    cluster.heal()


def measure_loaded(cluster: Cluster, options: argparse.Namespace) -> None:
    """The load ends in the middle of an hour, and the stream has some more hours for the feed."""
    cluster.heal()
    hours = options.hours + 4
    stream = ["--entries", int(options.entries * hours / (options.hours - 0.5)), "--hours", hours]
    generate = [options.binary, "generate", "--url", ",".join(node["url"] for node in cluster.nodes), *map(str, stream)]
    subprocess.run([*generate, "--to", str(options.entries)], check=True, stdout=subprocess.DEVNULL)
    cluster.await_fresh_version()
    feed = [*generate, "--from", str(options.entries), "--rate", str(options.rate)]
    with subprocess.Popen(feed, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as feeder:
        try:
            for _ in range(options.repeats):
                time.sleep(options.rest)
                time_restarts(cluster)
        finally:
            feeder.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--entries", type=int, help="to load first")
    parser.add_argument("--hours", type=int, default=24, help="that those span")
    parser.add_argument("--rate", type=int, default=50_000, help="entries a second after that")
    parser.add_argument("--rest", type=float, default=20, help="seconds of that feed before each repeat")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(
            options.binary, Path(folder), options.nodes, options.port, 32 if options.entries else 2, options.threads
        )
        try:
            if options.entries:
                measure_loaded(cluster, options)
                return
            runs = [measure(cluster) for _ in range(options.repeats)]
        finally:
            cluster.kill(cluster.running)
    for name in runs[0]:
        seconds = [run[name] for run in runs]
        print(f"{name}: median {statistics.median(seconds):.2f} s, {min(seconds):.2f} to {max(seconds):.2f}")


if __name__ == "__main__":
    main()
