"""Measures what a long history costs beside a short one, and its bytes on disk for each cell.

    python3 bench/history.py build/tidecp [--nodes 5] [--bins 24 720] [--hour-entries 50000]

Each cluster has a window of 24 hours and gets the same stream, in order, so only the stored hours differ. The last hour
is sent slowly while freshness is timed. Failover and restart last until a new batch is in a version.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "tests"))

from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Json
from promises.transport import Transport

WINDOW = 24


class Run:
    def __init__(self, options: argparse.Namespace, cluster: Cluster) -> None:
        self.options, self.cluster = options, cluster
        self.hours = options.hours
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

    def round_trip(self, hour: int) -> float:
        began = time.monotonic()
        url = f"{self.cluster.running()[0].url}/v1/batches/probe/{next(self.seqs)}"

        def send() -> int | None:
            reply = self.cluster.transport.request("PUT", url, f"src,dst,port,ts\n10.0.0.1,10.0.0.2,1,{hour}\n")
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

    def outage(self, hour: int, *, of_all: bool) -> float:
        victims = list(self.cluster.nodes) if of_all else [self.cluster.leader()]
        kill(victims)
        start(victims if of_all else [])
        seconds = self.round_trip(hour)
        start([] if of_all else victims)
        self.cluster.await_repair()
        return seconds

    def ledger_bytes(self) -> int:
        """One file of a backup is a snapshot of the ledger, which begins with its first book's name."""
        with tempfile.TemporaryDirectory() as folder:
            argv = [self.options.binary, "backup", "--url", self.cluster.urls[0], folder]
            subprocess.run(argv, check=True, capture_output=True)
            return next(len(it) for path in Path(folder).iterdir() if b"founding" in (it := path.read_bytes())[:64])

    def measure(self) -> Json:
        ends = [*range(0, self.hours, self.options.step), self.hours - 0.8]
        for first, end in itertools.pairwise(ends):
            assert self.generate(first, end).wait() == 0
        self.settle()
        hour = self.latest()["window_start"] + 3600 * (WINDOW - 1)
        status = self.cluster.describe()
        figures = {
            "history": status["history"],
            "disk_bytes": sum(node.disk_bytes() for node in self.cluster.nodes),
            "memory_mb": statistics.mean(node["memory_bytes"] for node in status["nodes"]) / 1e6,
            "ledger_bytes": self.ledger_bytes(),
        }
        feed, waits = self.generate(ends[-1], self.hours, "--rate", self.options.hour_entries // 25), []
        while feed.poll() is None:
            waits.append(self.round_trip(hour))
        return figures | {
            "freshness_p50": statistics.median(waits),
            "freshness_p99": statistics.quantiles(waits, n=100, method="inclusive")[-1],
            "failover": sorted(round(self.outage(hour, of_all=False), 2) for _ in range(5)),
            "restart": sorted(round(self.outage(hour, of_all=True), 2) for _ in range(5)),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--bins", type=int, nargs="+", default=[24, 720], help="before the window")
    parser.add_argument("--hours", type=int, default=745, help="of the stream")
    parser.add_argument("--hour-entries", type=int, default=50_000)
    parser.add_argument("--step", type=int, default=24, help="hours sent at a time")
    options = parser.parse_args()
    runs = []
    for bins in options.bins:
        flags = ("--threads", 1, "--retain-hours", WINDOW, "--history-hours", WINDOW + bins)
        with (
            tempfile.TemporaryDirectory() as folder,
            closing(Cluster(options.binary, Path(folder), options.nodes, flags, Transport())) as cluster,
        ):
            cluster.up()
            runs.append(Run(options, cluster).measure())
            print(json.dumps({"bins": bins} | runs[-1]), flush=True)
    if cells := runs[-1]["history"]["cells"] - runs[0]["history"]["cells"]:
        print(f"{(runs[-1]['disk_bytes'] - runs[0]['disk_bytes']) / cells:.2f} bytes on disk for each further cell")


if __name__ == "__main__":
    main()
