"""Measures the disk's peak in a load, and then freshness in three stretches: normal, a join, and that node's removal.

    ./dev bench membership build/tidecp [--nodes 9] [--preload 140000000] [--control]

With --control no node joins, which shows what the same stretches of the stream cost by themselves. Flags that it does
not know go to every node.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

CHANGE_AFTER_SECONDS = 4
LEAST_NONZEROS = 30_000_000  # In a smaller tensor the least log is a large part of the disk.


def get(url: str) -> Any:
    with urllib.request.urlopen(url, timeout=60) as reply:
        return json.load(reply)


def disk_bytes(folder: Path) -> int:
    total = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                total += Path(parent, name).stat().st_size
    return total


class Run:
    def __init__(self, options: argparse.Namespace, node_flags: list[str], folder: Path, stack: ExitStack) -> None:
        self.options = options
        self.node_flags = ["--threads", str(options.threads), *node_flags]
        self.folder = folder
        self.stack = stack
        self.url = f"http://127.0.0.1:{options.port}"
        self.sent = 0

    @contextmanager
    def process(self, flags: str, log: str) -> Iterator[subprocess.Popen[bytes]]:
        command = [self.options.binary, *flags.split(), *(self.node_flags if log != "bench" else [])]
        with (self.folder / f"{log}.log").open("a") as out, subprocess.Popen(command, stdout=out, stderr=out) as child:
            try:
                yield child
            finally:
                child.terminate()

    def start(self) -> None:
        flags = f"up --nodes {self.options.nodes} --port {self.options.port} --dir {self.folder}"
        up = self.stack.enter_context(self.process(flags, "up"))
        while not (self.folder / "cluster.json").exists():
            if up.poll() is not None:
                raise SystemExit((self.folder / "up.log").read_text())
            time.sleep(0.2)

    def bench(self, preload: int, seconds: int, meanwhile: Callable[[], None]) -> Any:
        """Continues the stream, and checks the answers."""
        options, report = self.options, self.folder / "report.json"
        flags = f"bench --url {self.url} --entries {options.entries} --seed {options.seed} --json {report}"
        flags += f" --scenario {options.scenario} --from {self.sent} --preload {preload} --patience 600"
        with self.process(f"{flags} --rate {options.rate} --seconds {seconds}", "bench") as bench:
            while bench.poll() is None:
                meanwhile()
                time.sleep(0.1)
        if bench.returncode != 0:
            raise SystemExit((self.folder / "bench.log").read_text()[-3000:])
        self.sent += preload + options.rate * seconds
        return json.loads(report.read_text())

    def load(self) -> None:
        samples = []

        def sample() -> None:
            size, nodes = disk_bytes(self.folder), get(self.url + "/v1/cluster")["nodes"]
            samples.append((size, *(sum(node[name] for node in nodes) for name in ("nonzeros", "entries_applied"))))

        rate = self.bench(self.options.preload - self.options.rate, 1, sample)["preload"]["entries_per_second"]
        last_size, last_nonzeros, last_entries = samples[-1]
        sizes = [(size, nonzeros, entries * last_nonzeros / last_entries) for size, nonzeros, entries in samples]
        published = max((size / nonzeros for size, nonzeros, _ in sizes if nonzeros >= LEAST_NONZEROS), default=0)
        applied = max((size / nonzeros for size, _, nonzeros in sizes if nonzeros >= LEAST_NONZEROS), default=0)
        print(
            f"load: {rate / 1e6:.2f}M entries/s. Bytes of disk at the peak: {published:.1f} for each published nonzero,"
            f" and about {applied:.1f} for each in the tiles. At the end: {last_size / last_nonzeros:.1f}",
            flush=True,
        )

    def join(self) -> None:
        port = self.options.port + 2 * self.options.nodes
        self.stack.enter_context(self.process(f"node --dir {self.folder}/new --port {port} --join {self.url}", "new"))

    def remove(self) -> None:
        command = [self.options.binary, "members", "--url", self.url, "remove", "--no-wait", str(self.options.nodes)]
        subprocess.run(command, check=True, capture_output=True)

    def stretch(self, name: str, change: Callable[[], None] | None) -> float:
        """Returns its p99 freshness."""
        before = get(self.url + "/v1/cluster")["nodes"]
        moved = {node["id"]: node["moved_bytes"] for node in before}
        moved_before = sum(moved.values())
        due = time.monotonic() + 2 + CHANGE_AFTER_SECONDS  # The benchmark takes two seconds to begin.
        last_moved = due

        def watch() -> None:
            nonlocal change, last_moved
            if change and time.monotonic() >= due:
                change()
                change = None
            for node in get(self.url + "/v1/cluster")["nodes"]:
                if node.get("moved_bytes", 0) > moved.get(node["id"], 0):
                    moved[node["id"]], last_moved = node["moved_bytes"], time.monotonic()
            time.sleep(0.4)

        report = self.bench(0, self.options.seconds, watch)
        freshness, after = report["load"]["freshness"], get(self.url + "/v1/cluster")["nodes"]
        stored = [node["nonzeros"] for node in after]
        print(
            f"{name}: p50 {freshness['p50']:.2f}, p99 {freshness['p99']:.2f}, worst {freshness['worst']:.2f} s."
            f" Moved {(sum(moved.values()) - moved_before) / 1e6:.0f} MB by {last_moved - due:.0f} s after the change."
            f" {len(after)} nodes hold {min(stored) / 1e6:.1f} to {max(stored) / 1e6:.1f}M nonzeros",
            flush=True,
        )
        return float(freshness["p99"])

    def stretches(self) -> None:
        normal = self.stretch("normal", None)
        join = self.stretch("join", None if self.options.control else self.join)
        removal = self.stretch("removal", None if self.options.control else self.remove)
        print(f"p99 over normal: join {join / normal:.2f}, removal {removal / normal:.2f}")


def parse_flags() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--scenario", default="standard")
    cluster = {"nodes": 9, "threads": 2, "port": 7000}
    stream = {"seed": 1, "entries": 300_000_000, "preload": 140_000_000, "rate": 500_000, "seconds": 20}
    for name, default in (cluster | stream).items():
        parser.add_argument("--" + name, type=int, default=default)
    return parser.parse_known_args()


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        run = Run(*parse_flags(), Path(folder), stack)
        run.start()
        run.load()
        if run.options.seconds > 0:
            run.stretches()


if __name__ == "__main__":
    main()
