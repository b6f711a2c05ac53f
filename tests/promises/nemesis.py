"""A cluster of local node processes, started with `tidecp up`, and the ways to break it."""

import contextlib
import json
import math
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from .record import Json
from .transport import Transport

T = TypeVar("T")

PATIENCE = 120  # Seconds. It only tells a stuck cluster from a slow machine.
# Below the ephemeral range, so no outgoing connection takes a stopped node's port.
PORTS = range(29020, 31980, 40)
# For the clusters that are kept in released/. A copy on its original's ports would be no trial.
RELEASED_PORTS = range(29000, 32000, 40)
LARGE_CLUSTER_PORTS = range(24000, 29000, 1000)
ASKED_AT_ONCE = 10  # In a cluster of hundreds, each node takes a second to answer.
SPARE_PORTS = 16  # At least, for nodes that join.


def eventually(what: str, attempt: Callable[[], T | None], patience: float = PATIENCE, pause: float = 0.1) -> T:
    """The first true result of `attempt`."""
    deadline = time.monotonic() + patience
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {patience} s for {what}")
        time.sleep(pause)
    return result


def reserve_ports(blocks: range) -> socket.socket:
    """Holding a block's first port keeps the whole block from other tests."""
    for first in random.sample(blocks, len(blocks)) if blocks is PORTS else blocks:
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            # This comes first, since a node cannot start while its port is being tried.
            reservation = held.enter_context(socket.create_server(("127.0.0.1", first)))
            for port in range(first + 1, first + blocks.step):
                socket.create_server(("127.0.0.1", port)).close()
            held.pop_all()
            return reservation
    raise OSError(f"no block of ports is free in {blocks}")


class Node:
    def __init__(self, url: str, folder: Path, argv: list[str], pid: int | None = None) -> None:
        self.url = url
        self.folder = folder
        self.argv = argv
        self.log = folder.with_suffix(".log")
        self.pid = pid  # None while the node is meant to be down.
        self.faults: list[list[float]] = []  # When each began and ended. A kill takes an instant.
        self.power_losses: list[float] = []
        self._process: subprocess.Popen[bytes] | None = None

    def __repr__(self) -> str:
        return self.folder.name

    def start(self) -> None:
        assert self.pid is None
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(self.argv, stdout=log, stderr=log)
        self.pid = self._process.pid

    def is_running(self) -> bool:
        """True until its last thread has ended, which is when its ports and its folder are free."""
        if self._process:
            return self._process.poll() is None
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return False
        return "State:\tZ" not in status or "Threads:\t1\n" not in status

    def is_stopped(self) -> bool:
        """True once no thread is left in a system call."""
        try:
            return all("State:\tT" in path.read_text() for path in Path(f"/proc/{self.pid}/task").glob("*/status"))
        except OSError:
            return False

    def begin_fault(self) -> None:
        self.end_fault()
        self.faults.append([time.monotonic(), math.inf])

    def end_fault(self) -> None:
        if self.faults:
            self.faults[-1][1] = min(self.faults[-1][1], time.monotonic())

    def signal(self, number: signal.Signals) -> None:
        if self.pid is not None and self.is_running():
            if number != signal.SIGCONT:
                self.begin_fault()
            os.kill(self.pid, number)
            if number != signal.SIGSTOP:
                self.end_fault()

    def set_flag(self, flag: str, value: object) -> None:
        """Takes effect at the next start."""
        if flag not in self.argv:
            self.argv += [flag, ""]
        self.argv[self.argv.index(flag) + 1] = str(value)

    def wipe(self) -> None:
        shutil.rmtree(self.folder)

    def back_up(self) -> None:
        """Copies the disk as it is at one instant. The copy outlives a power loss."""
        self.signal(signal.SIGSTOP)
        eventually(f"{self} to stop", self.is_stopped)
        copy = shutil.copytree(self.folder, self.folder.with_suffix(".old"))
        self.signal(signal.SIGCONT)
        subprocess.run(["sync", copy, *copy.iterdir()], check=True)

    def restore(self) -> None:
        self.wipe()
        self.folder.with_suffix(".old").rename(self.folder)

    def roll_back(self) -> None:
        """As `restore`, but the seal stays, as with rsync or a snapshot. Only the witness can tell."""
        for path in set(self.folder.iterdir()) - set(self.folder.glob("seal*")):
            path.unlink()
        shutil.copytree(
            self.folder.with_suffix(".old"), self.folder, ignore=shutil.ignore_patterns("seal*"), dirs_exist_ok=True
        )
        shutil.rmtree(self.folder.with_suffix(".old"))

    def corrupt(self, rng: random.Random) -> None:
        """Flips a bit in every file."""
        for path in self._files():
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                offset = rng.randrange(path.stat().st_size)
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << rng.randrange(8)]), offset)

    def tear(self, rng: random.Random) -> None:
        """Cuts every file short."""
        for path in self._files():
            os.truncate(path, rng.randrange(path.stat().st_size))

    def disk_bytes(self) -> int:
        total = 0
        for path in self.folder.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                total += 512 * path.stat().st_blocks
        return total

    def _files(self) -> list[Path]:
        return [path for path in sorted(self.folder.rglob("*")) if path.is_file() and path.stat().st_size]


def kill(nodes: Iterable[Node], number: signal.Signals = signal.SIGKILL) -> None:
    """Signals all at once, and waits until they have ended."""
    victims = list(nodes)
    for node in victims:
        node.signal(number)
    eventually("killed nodes to end", lambda: not any(node.is_running() for node in victims))
    for node in victims:
        node.pid = None


def start(nodes: Iterable[Node]) -> None:
    for node in nodes:
        node.start()


class Cluster:
    """Owns its processes and a block of ports until `close`."""

    def __init__(
        self, binary: Path, folder: Path, size: int, flags: Iterable[object], transport: Transport, ports: range = PORTS
    ) -> None:
        self.folder = folder
        self.transport = transport
        self.nodes: list[Node] = []
        self.former_nodes: list[Node] = []
        blocks = ports if 2 * size + SPARE_PORTS < ports.step else LARGE_CLUSTER_PORTS
        self._reservation = reserve_ports(blocks)
        port = self._reservation.getsockname()[1] + 1
        self._spare_ports = iter(range(port + 2 * size, port + blocks.step - 1))
        self._argv = [*map(str, (binary, "up", "--nodes", size, "--dir", folder, "--port", port, *flags))]
        self._up: subprocess.Popen[bytes] | None = None

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.nodes]

    def up(self) -> None:
        listing = self.folder / "cluster.json"
        self.folder.mkdir(parents=True, exist_ok=True)
        listing.unlink(missing_ok=True)
        with (self.folder / "up.log").open("ab") as log:
            up = self._up = subprocess.Popen(self._argv, stdout=log, stderr=log)
        eventually("cluster.json", lambda: listing.exists() or up.poll() is not None)
        assert listing.exists(), (self.folder / "up.log").read_text()
        listed = json.loads(listing.read_text())["nodes"]
        self.nodes = [Node(node["url"], Path(node["dir"]), node["argv"], node["pid"]) for node in listed]

    def found(self, node: Node) -> None:
        """A request that gets no answer or a 503 may still found the cluster. The next then gets 409."""
        url = f"{node.url}/v1/cluster/init"
        first = self.transport.request("POST", url)
        assert first.status != 409, first.text
        eventually(
            "a founding", lambda: first.status == 200 or self.transport.request("POST", url).status in (200, 409)
        )

    def promote(self) -> None:
        """Ends the trial of a copy, without calling its original."""
        trial: Json = eventually("a trial", lambda: self.describe().get("trial"))
        naming = self.transport.with_headers({"Tidecp-Cluster": trial["id"]})
        eventually("a promotion", lambda: naming.request("POST", f"{self.urls[0]}/v1/cluster/promote").status == 200)

    def down(self, number: signal.Signals = signal.SIGTERM) -> int:
        """Signals `up`, and returns its exit status."""
        assert self._up
        self._up.send_signal(number)
        return self._up.wait(PATIENCE)

    def close(self) -> None:
        kill(self.nodes)
        if self._up:
            self.down()
        self._reservation.close()

    def join(self, replaces: int | None = None) -> Node:
        """Starts a new node with the flags of a running one."""
        model = self.running()[0]
        port, folder = next(self._spare_ports), self.folder / f"joined-{len(list(self.folder.glob('joined-*.log')))}"
        argv = list(model.argv)
        for flag in {"--peers", "--replace"} & set(argv):
            del argv[argv.index(flag) : argv.index(flag) + 2]
        node = Node(f"{model.url.rpartition(':')[0]}:{port}", folder, argv)
        flags = {"--dir": folder, "--port": port, "--peer-port": next(self._spare_ports), "--join": model.url}
        for flag, value in (flags | ({} if replaces is None else {"--replace": replaces})).items():
            node.set_flag(flag, value)
        node.start()
        self.nodes.append(node)
        return node

    def disown(self, node: Node) -> None:
        """For a node that is leaving for good. The caller ends it."""
        self.nodes.remove(node)
        self.former_nodes.append(node)

    def running(self) -> list[Node]:
        return [node for node in self.nodes if node.pid is not None]

    def crashed(self) -> list[Node]:
        """Those that ended without being killed."""
        return [node for node in self.running() if not node.is_running()]

    def describe(self, node: Node | None = None) -> Json:
        reply = self.transport.get(f"{(node or random.choice(self.running())).url}/v1/cluster")
        return reply.json() if reply.status == 200 else {"leader": None, "nodes": []}

    def entry_of(self, node: Node) -> Json:
        def find() -> Json | None:
            return next((entry for entry in self.describe()["nodes"] if entry["url"] == node.url), None)

        return eventually(f"{node}'s entry", find)

    def id_of(self, node: Node) -> int:
        return int(self.entry_of(node)["id"])

    def leader(self) -> Node:
        def find() -> Node | None:
            url = self.describe()["leader"]
            return next((node for node in self.running() if node.url == url), None)

        return eventually("a leader", find)

    def followers(self) -> list[Node]:
        leader = self.leader()
        return [node for node in self.running() if node is not leader]

    def largest_minority(self) -> list[Node]:
        """With the leader in it."""
        return [self.leader(), *self.followers()][: (len(self.nodes) - 1) // 2]

    def await_repair(self) -> None:
        """Waits until each running node says that exactly the running nodes are up."""

        def agrees(node: Node) -> bool:
            assert not self.crashed(), f"{self.crashed()} crashed"
            up = {entry["url"] for entry in self.describe(node)["nodes"] if entry["up"]}
            return up == {other.url for other in self.running()}

        # A pass ends at the first node that disagrees, since the rest are cancelled with its iterator.
        with ThreadPoolExecutor(ASKED_AT_ONCE) as pool:
            eventually("the running nodes to be up", lambda: all(pool.map(agrees, self.running())))
