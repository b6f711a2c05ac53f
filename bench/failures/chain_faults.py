"""Faults in the middle of a chain of saves, on a tensor with labels enough for a restart to defer its old hours.

    ./dev bench chain_faults FOLDER --nodes 3 --seed 1 [--first-program OLDER_TIDECP]

Every version that a reader sees must have the digest of the batches that it covers. After each fault, each hour's
cells and counts must be those that were sent.
"""

import argparse
import json
import random
import shutil
import struct
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np

from promises.bulk import Numbers
from promises.nemesis import PORTS, Cluster, Node, eventually, kill, start
from promises.record import Json
from promises.tensor import IPV4_MAPPED, Words, _mix
from promises.transport import Transport
from promises.workload import FIRST_HOUR
from support.trial import TAKE_OVER, TIDECP

BATCH = 50_000
HOSTS = 800_000
OLD_HOURS = 9
BATCHES_OF_AN_OLD_HOUR = 20
PATIENCE = 240


def rows(rng: np.random.Generator, hours: Numbers) -> Numbers:
    """Two services whose cells repeat, and strays among many hosts."""
    size = len(hours)
    service, is_stray = rng.integers(2, size=size), rng.random(size) < 0.6
    usual = [1000 * service + rng.integers(400, size=size), 1000 * service + rng.integers(100, size=size), service]
    hosts = (10_000 + rng.integers(HOSTS, size=(2, size))) * 997
    keys = np.where(is_stray, [*hosts, rng.integers(60_000, size=size)], usual)
    return np.vstack([keys, FIRST_HOUR + 3600 * hours, np.where(is_stray, 1, rng.integers(1, 200, size))])


def body(flows: Numbers) -> bytes:
    header = struct.pack("<4s3B5BI", b"\x89TCB", 1, 1, 4, 4, 4, 2, 4, 0, flows.shape[1])
    columns = zip(flows, (">u4", ">u4", "<u2", "<u4", "u1"), strict=True)
    return header + b"".join(column.astype(kind).tobytes() for column, kind in columns)


def names(flows: Numbers) -> Words:
    total = np.zeros(flows.shape[1], np.uint64)
    for mode, column in enumerate(flows[:4]):
        salt = _mix(np.array([0x9E3779B97F4A7C15 * (mode + 1) % 2**64], np.uint64))
        total += _mix((column | (IPV4_MAPPED if mode < 2 else 0)).astype(np.uint64) ^ salt)
    return total


class Storm:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options, self.stack = options, stack
        self.rng, self.chance = np.random.default_rng(options.seed), random.Random(options.seed)
        self.hour = self.clusters = 0
        self.cells: dict[int, Words] = defaultdict(lambda: np.zeros(0, np.uint64))
        self.fresh: dict[int, list[Words]] = defaultdict(list)
        self.counts: dict[int, int] = defaultdict(int)
        self.digests: list[dict[int, int]] = []  # Of each batch, by the hour.
        self.seen: set[tuple[int, int]] = set()
        self.wrong: list[Json] = []
        self.cluster = self.found(options.first_program, options.nodes)

    def found(self, program: Path, size: int) -> Cluster:
        self.clusters += 1
        flags = ["--rank", 2, "--threads", 1, "--log-level", "debug", *self.options.flags.split()]
        folder = self.options.folder / f"cluster-{self.clusters}"
        ports = range(self.options.port, self.options.port + 200, PORTS.step) if self.options.port else PORTS
        cluster = self.stack.enter_context(closing(Cluster(program, folder, size, flags, Transport(timeout=20), ports)))
        cluster.up()
        return cluster

    def url(self) -> str:
        assert not self.cluster.crashed(), f"{self.cluster.crashed()} crashed"
        return random.choice(self.cluster.running()).url

    def send(self, hours: Numbers | None = None) -> None:
        """By default the rows are of the open hour, and 1% of the one before."""
        if hours is None:
            hours = np.maximum(self.hour - (self.rng.random(BATCH) < 0.01), 0)
        flows = rows(self.rng, hours)
        cells, digests = names(flows), {}
        for hour in np.unique(flows[3]).tolist():
            inside = flows[3] == hour
            self.fresh[hour].append(cells[inside])
            self.counts[hour] += int(flows[4, inside].sum())
            digests[hour] = int(((_mix(cells[inside]) | np.uint64(1)) * flows[4, inside].astype(np.uint64)).sum())
        path, sent = f"/v1/batches/p/{len(self.digests)}", body(flows)
        self.digests.append(digests)
        put = self.cluster.transport.request
        eventually(path, lambda: put("PUT", self.url() + path, sent).status == 200, PATIENCE, 0.02)

    def latest(self, url: str) -> Json | None:
        reply = self.cluster.transport.get(f"{url}/v1/versions/latest")
        if reply.status != 200:
            return None
        version = reply.json()
        covered = [it for low, high in version["covers"].get("p", []) for it in self.digests[low : high + 1]]
        first = version["window_start"] or 0
        digest = sum(term for batch in covered for hour, term in batch.items() if hour >= first) % 2**64
        if digest != int(version["cell_digest"], 16):
            self.wrong.append(version)
        self.seen.add((self.clusters, version["version"]))
        return version | {"batches": len(covered)}

    def read(self, done: threading.Event) -> None:
        while not done.wait(0.15):
            self.latest(random.choice(self.cluster.urls))

    def settle(self) -> Json:
        def attempt() -> Json | None:
            version = self.latest(self.url())
            return version if version and version["batches"] == len(self.digests) else None

        return eventually("a version with all batches", attempt, PATIENCE)

    def check(self) -> int:
        version = self.settle()
        while self.fresh:
            hour, parts = self.fresh.popitem()
            self.cells[hour] = np.unique(np.concatenate([self.cells[hour], *parts]))
        assert not self.wrong, self.wrong[0]
        first = version["window_start"] or 0
        assert version["nonzeros"] == sum(len(cells) for hour, cells in self.cells.items() if hour >= first), version

        def attempt() -> Json | None:
            query = json.dumps({"from": 0, "group_by": ["hour"], "limit": 10_000})
            reply = self.cluster.transport.request("POST", f"{self.url()}/v1/query", query)
            return reply.json() if reply.status == 200 else None

        answer = eventually("hours", attempt, PATIENCE)
        found = {row["hour"]: (row["cells"], row["count"]) for row in answer.pop("rows")}
        oldest = answer["from"] or 0  # The history may have moved on since the version was read.
        assert oldest <= (self.settle()["history_start"] or 0), answer
        sent = {hour: (len(self.cells[hour]), count) for hour, count in self.counts.items() if hour >= oldest}
        assert found == sent, (found.items() ^ sent.items(), answer)
        return int(version["nonzeros"])

    def said(self, words: str) -> int:
        return sum(node.log.read_text().count(words) for node in self.cluster.nodes)

    def feed_until(self, words: str) -> None:
        """Gives up after 3M entries."""
        before = self.said(words)
        for _ in range(60):
            self.send()
            if self.said(words) > before:
                return

    def await_words(self, words: str, before: int) -> None:
        eventually(words, lambda: self.said(words) > before, PATIENCE, 0.01)

    def late_rows(self) -> None:
        self.send(self.rng.choice(self.rng.integers(OLD_HOURS - 2, size=2), self.chance.choice([3, 3000])))

    def minority(self) -> list[Node]:
        return self.cluster.largest_minority() or self.cluster.nodes

    def outage(self, victims: list[Node], wipes: bool = False, twice: bool = False) -> None:
        before = self.said("rebuilding ")
        kill(victims)
        for node in victims if wipes else ():
            node.wipe()
        if not self.cluster.running():
            start(victims)
        if twice:
            self.await_words("rebuilding ", before)
            time.sleep(self.chance.choice([0, 0.2, 0.6, 1.5]))
            kill(self.chance.choice([self.cluster.running(), self.chance.sample(self.cluster.running(), 1)]))
            start([node for node in self.cluster.nodes if node.pid is None])
        self.send()
        self.late_rows()
        self.settle()
        self.late_rows()
        start([node for node in self.cluster.nodes if node.pid is None])

    def restore(self) -> None:
        backup = self.options.folder / "backup"
        subprocess.run([TIDECP, "backup", "--url", self.url(), backup], check=True)
        old, self.cluster = self.cluster, self.found(TIDECP, self.options.nodes)
        kill(old.nodes)
        for node in old.nodes:
            node.wipe()
        subprocess.run([TIDECP, "restore", "--url", self.url(), *TAKE_OVER, backup], check=True)
        shutil.rmtree(backup)

    def faults(self) -> dict[str, Callable[[], None]]:
        faults = {
            "all": lambda: self.outage(self.cluster.nodes),
            "all, twice": lambda: self.outage(self.cluster.nodes, twice=True),
            "backup and restore": self.restore,
        }
        return faults | {
            "a follower": lambda: self.outage(self.cluster.followers()[:1]),
            "a minority": lambda: self.outage(self.minority()),
            "a minority, wiped": lambda: self.outage(self.minority(), wipes=True),
            "a minority, and more": lambda: self.outage(self.minority(), twice=True),
        } if self.options.nodes > 1 else faults  # fmt: skip

    def run(self) -> None:
        for self.hour in range(OLD_HOURS):
            for _ in range(BATCHES_OF_AN_OLD_HOUR):
                self.send()
        self.hour += 1
        self.feed_until("MB of sealed files")
        print("loaded", self.check(), flush=True)
        if self.options.first_program != TIDECP:
            for node in self.cluster.nodes:
                node.argv[0] = str(TIDECP)
            self.outage(self.cluster.nodes)
            print("upgraded", self.check(), flush=True)
        faults = list(self.faults().items())
        self.chance.shuffle(faults)
        for number in range(self.options.faults):
            name, fault = faults[number % len(faults)]
            moment = self.chance.choice(["saving the tensor", "saving the tensor", "MB of sealed files"])
            for _ in range(40 * self.options.nodes):  # After so many stripes, the hours with late rows are cold again.
                self.send(np.full(10, self.hour))
            for _ in range(self.options.saves):
                self.feed_until("MB of sealed files")
            self.feed_until(moment)
            time.sleep(self.chance.choice([0, 0.1, 0.4]))
            began = time.monotonic()
            fault()
            cells = self.check()
            self.cluster.await_repair()
            took = time.monotonic() - began
            print(f"{name} at '{moment}': {cells} cells, {len(self.seen)} versions, {took:.0f} s", flush=True)
            print({words: self.said(words) for words in ("restored the old periods", "a deferred period")}, flush=True)
            self.hour += number % self.options.hour_faults == self.options.hour_faults - 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=7)
    parser.add_argument("--saves", type=int, default=0, help="further ones before each fault, for longer chains")
    parser.add_argument("--hour-faults", type=int, default=4, help="how many faults an hour lasts")
    parser.add_argument("--flags", default="", help="for the nodes")
    parser.add_argument("--port", type=int, help="the first of 200")
    parser.add_argument("--first-program", type=Path, default=TIDECP, help="loads the old hours")
    with ExitStack() as stack:
        storm, done = Storm(parser.parse_args(), stack), threading.Event()
        stack.callback(done.set)
        threading.Thread(target=storm.read, args=(done,)).start()
        storm.run()


if __name__ == "__main__":
    main()
