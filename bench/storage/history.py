"""Measures what a long history costs beside a short one, and its bytes on disk for each cell.

    ./dev bench history build/tidecp [--nodes 5] [--bins 24 720] [--hour-entries 50000]

Each cluster has a window of 24 hours and gets the same stream, in order, so only the stored hours differ. The last hour
is sent slowly while freshness is timed. Failover and restart last until a new batch is in a version.
The clusters run side by side and fail in turn, so that whatever else the machine does falls on both.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Json
from promises.transport import Transport

WINDOW = 24
LAST_HOURS = 0.8


class Run:
    def __init__(self, options: argparse.Namespace, cluster: Cluster) -> None:
        self.options, self.cluster = options, cluster
        self.hours = options.hours
        self.hour = 0  # The start of the newest, once it is loaded.
        self.seqs = itertools.count()

    def generate(self, first_hour: float, end_hour: float, *flags: object) -> subprocess.Popen[bytes]:
        size = self.options.hour_entries
        stream = f"--entries {self.hours * size} --hours {self.hours} --batch-entries {min(size // 10, 10_000)}"
        stream += f" --from {int(first_hour * size)} --to {int(end_hour * size)} --url {','.join(self.cluster.urls)}"
        argv = [self.options.binary, "generate", *stream.split(), *map(str, flags)]
        return subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def latest(self) -> Json:
        reply = self.cluster.transport.get(self.cluster.running()[-1].url + "/v1/versions/latest?covers=false")
        return reply.json() if reply.status == 200 else {"version": 0, "window_start": None}

    def round_trip(self) -> float:
        began = time.monotonic()
        url = f"{self.cluster.running()[0].url}/v1/batches/probe/{next(self.seqs)}"

        def send() -> int | None:
            reply = self.cluster.transport.request("PUT", url, f"src,dst,port,ts\n10.0.0.1,10.0.0.2,1,{self.hour}\n")
            return int(reply.json()["version"]) if reply.status == 200 else None

        version = eventually("an acknowledgement", send, pause=0.01)
        eventually("its version", lambda: bool(self.latest()["version"] >= version), pause=0.005)
        return time.monotonic() - began

    def settle(self) -> None:
        """Waits until merges have ended, and what they replaced is freed."""
        sizes: list[int] = []
        while len(sizes) < 12 or max(sizes[-12:]) > 1.001 * min(sizes[-12:]):
            sizes.append(sum(node.disk_bytes() for node in self.cluster.nodes))
            time.sleep(2)

    def outage(self, *, of_all: bool) -> float:
        victims = list(self.cluster.nodes) if of_all else [self.cluster.leader()]
        kill(victims)
        start(victims if of_all else [])
        seconds = self.round_trip()
        start([] if of_all else victims)
        self.cluster.await_repair()
        return seconds

    def ledger_bytes(self) -> int:
        """One file of a backup is a snapshot of the ledger, which begins with its first book's name."""
        with tempfile.TemporaryDirectory() as folder:
            argv = [self.options.binary, "backup", "--url", self.cluster.urls[0], folder]
            subprocess.run(argv, check=True, capture_output=True)
            return next(len(it) for path in Path(folder).iterdir() if b"founding" in (it := path.read_bytes())[:64])

    def load(self) -> Json:
        ends = [*range(0, self.hours, self.options.step), self.hours - LAST_HOURS]
        for first, end in itertools.pairwise(ends):
            assert self.generate(first, end).wait() == 0
        self.settle()
        self.hour = self.latest()["window_start"] + 3600 * (WINDOW - 1)
        status = self.cluster.describe()
        return {
            "history": status["history"],
            "disk_bytes": sum(node.disk_bytes() for node in self.cluster.nodes),
            "memory_mb": statistics.mean(node["memory_bytes"] for node in status["nodes"]) / 1e6,
            "ledger_bytes": self.ledger_bytes(),
        }

    def freshness(self) -> list[float]:
        feed, waits = self.generate(self.hours - LAST_HOURS, self.hours, "--rate", self.options.hour_entries // 80), []
        while feed.poll() is None:
            waits.append(self.round_trip())
        return waits


def compare(name: str, by_run: list[list[float]]) -> None:
    shown = (f"mean {statistics.mean(it):.2f} s, {min(it):.2f} to {max(it):.2f}" for it in by_run)
    print(f"{name}:", "; ".join(shown), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--bins", type=int, nargs="+", default=[24, 720], help="before the window")
    parser.add_argument("--hours", type=int, default=745, help="of the stream")
    parser.add_argument("--hour-entries", type=int, default=50_000)
    parser.add_argument("--step", type=int, default=24, help="hours sent at a time")
    parser.add_argument("--repeats", type=int, default=20, help="of each outage")
    options = parser.parse_args()
    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        runs = []
        for bins in options.bins:
            flags = ("--threads", 1, "--retain-hours", WINDOW, "--history-hours", WINDOW + bins)
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            cluster = stack.enter_context(closing(Cluster(options.binary, folder, options.nodes, flags, Transport())))
            cluster.up()
            runs.append(Run(options, cluster))
        sizes = list(pool.map(Run.load, runs))
        print(*map(json.dumps, sizes), sep="\n")
        if cells := sizes[-1]["history"]["cells"] - sizes[0]["history"]["cells"]:
            print(f"{(sizes[-1]['disk_bytes'] - sizes[0]['disk_bytes']) / cells:.2f} bytes for each further cell")
        compare("freshness", list(pool.map(Run.freshness, runs)))
        for name, of_all in (("failover", False), ("restart", True)):
            turns = [[run.outage(of_all=of_all) for run in runs] for _ in range(options.repeats)]
            compare(name, [list(it) for it in zip(*turns, strict=True)])


if __name__ == "__main__":
    main()
