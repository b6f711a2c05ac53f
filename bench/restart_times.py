"""Seconds from a failure, or from the nodes' return, until a batch is acknowledged again.

Usage: restart_times.py BINARY [--nodes 5] [--repeats 5]. It works on 0.3.0 too.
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
from collections.abc import Iterable
from pathlib import Path
from typing import Any

BODY = b"src,dst,port,ts\n10.0.0.1,10.0.0.2,80,1800000000\n"


class Cluster:
    def __init__(self, binary: str, folder: Path, size: int, port: int) -> None:
        self.witnesses = folder / "witnesses"
        os.environ["TIDECP_WITNESS_DIR"] = str(self.witnesses)
        flags = ["--nodes", str(size), "--dir", str(folder), "--port", str(port), "--rank", "2", "--threads", "1"]
        with subprocess.Popen([binary, "up", *flags], stdout=subprocess.PIPE) as up:
            assert up.stdout is not None
            up.stdout.readline()
            self.nodes: list[dict[str, Any]] = json.loads((folder / "cluster.json").read_text())["nodes"]
            up.terminate()
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.seqs = itertools.count()

    def start(self, ids: Iterable[int]) -> None:
        for node in set(ids) - set(self.running):
            self.running[node] = subprocess.Popen(self.nodes[node]["argv"], stderr=subprocess.DEVNULL)

    def kill(self, ids: Iterable[int]) -> None:
        for process in [self.running.pop(node) for node in list(ids)]:
            process.send_signal(signal.SIGKILL)
            process.wait()

    def seconds_to_acknowledge(self) -> float:
        began = time.monotonic()
        url = f"{self.nodes[min(self.running)]['url']}/v1/batches/probe/{next(self.seqs)}"
        while True:
            try:
                urllib.request.urlopen(urllib.request.Request(url, BODY, {"Content-Type": "text/csv"}, method="PUT"))
                return time.monotonic() - began
            except OSError:
                time.sleep(0.02)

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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(options.binary, Path(folder), options.nodes, options.port)
        try:
            runs = [measure(cluster) for _ in range(options.repeats)]
        finally:
            cluster.kill(cluster.running)
    for name in runs[0]:
        seconds = [run[name] for run in runs]
        print(f"{name}: median {statistics.median(seconds):.2f} s, {min(seconds):.2f} to {max(seconds):.2f}")


if __name__ == "__main__":
    main()
