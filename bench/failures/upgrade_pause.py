"""Loads a cluster of an older build, and upgrades it one node at a time under a stream.

    ./dev bench upgrade_pause --old old/tidecp --new build/tidecp --nodes 3 --entries 100000000

For each node it prints the longest wait for a version, and how many reads of rows and of cells failed.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from restart import is_running

BATCH = 10_000
STREAM_SECONDS = 1800  # Longer than any upgrade that fits one machine.


def get(url: str) -> Any:
    with suppress(OSError), urllib.request.urlopen(url, timeout=30) as reply:
        return json.load(reply)
    return None


class Reader(threading.Thread):
    """Reads the latest version, its strongest hosts and their cells, through the nodes in `urls`."""

    def __init__(self, urls: list[str]) -> None:
        super().__init__(daemon=True)
        self.urls = set(urls)
        self.version = (0, time.monotonic())
        self.longest_wait = 0.0
        self.reads: Counter[str] = Counter()

    def read(self, kind: str, path: str) -> Any:
        url = random.choice(sorted(self.urls))
        answer = get(f"{url}/v1/versions/latest{path}")
        if url in self.urls:
            self.reads[kind if answer else f"{kind} failed"] += 1
        return answer

    def run(self) -> None:
        while True:
            time.sleep(0.05)
            if not (rows := self.read("rows", "/components?top=1")):
                continue
            if rows["version"] > self.version[0]:
                self.longest_wait = max(self.longest_wait, time.monotonic() - self.version[1])
                self.version = (rows["version"], time.monotonic())
            self.read("cells", f"/cells?src={random.choice(rows['components'])['top']['src'][0]['label']}")

    def report(self, what: str) -> None:
        version = self.version[0]
        while self.version[0] < version + 5:
            time.sleep(0.1)
        print(f"{what}: waited up to {self.longest_wait:.1f} s for a version; {dict(self.reads)}", flush=True)
        self.longest_wait, self.reads = 0, Counter()


def await_up(url: str, nodes: int) -> None:
    while sum(node["up"] for node in (get(f"{url}/v1/cluster") or {"nodes": []})["nodes"]) < nodes:
        time.sleep(0.2)


def run(stack: ExitStack, argv: list[Any], log: Path) -> None:
    process = subprocess.Popen(
        list(map(str, argv)), stdout=stack.enter_context(log.open("ab")), stderr=subprocess.STDOUT
    )
    stack.callback(process.wait)
    stack.callback(process.terminate)


def measure(options: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
    flags = ["--nodes", options.nodes, "--threads", options.threads, "--port", options.port]
    run(stack, [options.old, "up", "--dir", folder, *flags], folder / "up.log")
    while not (folder / "cluster.json").exists():
        time.sleep(0.1)
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
    urls = [node["url"] for node in nodes]
    entries = options.entries + STREAM_SECONDS * options.rate
    generate = [options.new, "generate", "--url", ",".join(urls), "--entries", entries, "--batch-entries", BATCH]
    subprocess.run([*map(str, generate), "--to", str(options.entries)], check=True, stdout=subprocess.DEVNULL)
    while get(f"{urls[0]}/v1/versions/latest")["staleness"]["batches_behind"] > 0:
        time.sleep(0.5)

    run(stack, [*generate, "--from", options.entries, "--rate", options.rate], folder / "generate.log")
    reader = Reader(urls)
    reader.start()
    time.sleep(20)
    reader.report(f"{get(f'{urls[0]}/v1/versions/latest')['nonzeros']} nonzeros")
    for node in nodes:
        began = time.monotonic()
        reader.urls.remove(node["url"])
        os.kill(node["pid"], signal.SIGTERM)
        while is_running(node["pid"]):
            time.sleep(0.05)
        run(stack, [options.new, *node["argv"][1:]], Path(node["dir"] + ".log"))
        await_up(node["url"], len(nodes))
        reader.urls.add(node["url"])
        reader.report(f"{Path(node['dir']).name}, up after {time.monotonic() - began:.0f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", required=True)
    parser.add_argument("--new", default="build/tidecp")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--entries", type=int, default=100_000_000, help="loaded first")
    parser.add_argument("--rate", type=int, default=30_000)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--dir", type=Path, help="an empty folder, which is kept")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        measure(options, options.dir or Path(folder), stack)


if __name__ == "__main__":
    main()
