"""Nodes on loopback that are started one by one, so that a test can choose each one's folder, ports and flags."""

import itertools
import shutil
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from promises.nemesis import PORTS, Node, eventually, kill, reserve_ports, start
from promises.transport import Transport
from promises.workload import Workload
from support.trial import TIDECP, print_logs, tidecp


def flag(node: Node, name: str) -> str:
    return node.argv[node.argv.index(name) + 1]


def address(node: Node) -> str:
    return f"127.0.0.1:{flag(node, '--peer-port')}"


def reboot(nodes: Iterable[Node]) -> None:
    """Leaves them stopped."""
    for node in nodes:
        kill([node])
        shutil.rmtree(flag(node, "--witness-dir"), ignore_errors=True)


def said(node: Node) -> str:
    return node.log.read_text()


class Machines:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.transport = Transport(timeout=5)
        self._reservation = reserve_ports(PORTS)
        first = self._reservation.getsockname()[1]
        self._ports = iter(range(first + 1, first + PORTS.step))
        self._made: list[Node] = []
        self._batches = itertools.count()

    def close(self) -> None:
        kill(self._made)
        self._reservation.close()
        print_logs(self.folder)

    def make(self, *flags: object) -> Node:
        """A new machine, not started."""
        folder = self.folder / f"machine-{len(self._made)}"
        argv = (TIDECP, "node", "--rank", 4, "--threads", 1, "--dir", folder, "--witness-dir", f"{folder}.run", *flags)
        node = Node("", folder, [*map(str, argv)])
        self.readdress(node)
        self._made.append(node)
        return node

    def readdress(self, node: Node) -> None:
        node.set_flag("--port", next(self._ports))
        node.set_flag("--peer-port", next(self._ports))
        node.url = f"http://127.0.0.1:{flag(node, '--port')}"

    def peers(self, count: int, *flags: object) -> list[Node]:
        nodes = [self.make(*flags) for _ in range(count)]
        for node in nodes if count > 1 or flags else []:
            node.set_flag("--peers", ",".join(map(address, nodes)))
        return nodes

    def found(self, count: int) -> list[Node]:
        nodes = self.peers(count)
        start(nodes)
        tidecp("init", "--url", nodes[0].url)
        self.await_up(nodes)
        return nodes

    def joiner(self, contacts: Iterable[Node], *flags: object) -> Node:
        return self.make("--join", ",".join(node.url for node in contacts), *flags)

    def grow(self, nodes: list[Node], *flags: object) -> Node:
        """Adds a node to the cluster of `nodes`, and to that list."""
        nodes.append(self.joiner(nodes, *flags))
        nodes[-1].start()
        self.await_up(nodes)
        return nodes[-1]

    def copy(self, originals: list[Node]) -> list[Node]:
        """Starts copies of stopped nodes on other machines, as the manual says."""
        copies = self.peers(len(originals), "--moved")
        for original, copy in zip(originals, copies, strict=True):
            shutil.copytree(original.folder, copy.folder)
        start(copies)
        return copies

    def describe(self, node: Node) -> Any:
        reply = self.transport.get(f"{node.url}/v1/cluster")
        return reply.json() if reply.status == 200 else {"nodes": []}

    def await_up(self, nodes: list[Node]) -> None:
        """Waits until each of them says that exactly they are up. In an upgrade only the new build can tell."""
        asked = [node for node in nodes if node.argv[0] == str(TIDECP)] or nodes

        def agrees(node: Node) -> bool:
            assert all(other.is_running() for other in nodes), [said(other) for other in nodes]
            return {entry["url"] for entry in self.describe(node)["nodes"] if entry["up"]} == {n.url for n in nodes}

        eventually(f"{nodes} to be up", lambda: all(map(agrees, asked)))

    def await_complaint(self, node: Node, words: str) -> None:
        """Offers it batches, which it must refuse, until a 503 has these words."""

        def complains() -> bool:
            reply = self.transport.request("PUT", f"{node.url}/v1/batches/refused/0", Workload().batch(0))
            assert reply.status != 200
            return reply.status == 503 and words in reply.text

        eventually(f"{node} to say '{words}'", complains)

    def resume(self, nodes: list[Node]) -> None:
        urls = [f"{node.url}/healthz" for node in nodes]
        eventually(f"{nodes} to start", lambda: all(self.transport.get(url).status == 200 for url in urls))
        tidecp("resume", "--url", nodes[0].url)

    def resume_and_promote(self, copies: list[Node]) -> None:
        """For copies, whose original may be running."""
        self.resume(copies)
        assert "is live" in tidecp("promote", "--url", copies[0].url, "--force")

    def trial_id(self, node: Node) -> str:
        eventually("a trial", lambda: bool(self.describe(node).get("trial")))
        return str(self.describe(node)["trial"]["id"])

    def naming(self, node: Node) -> Transport:
        """For requests to the trial on that node."""
        return self.transport.with_headers({"Tidecp-Cluster": self.trial_id(node)})

    def publish(self, node: Node, producer: str, *, to_trial: bool = False) -> set[str]:
        """Sends a batch, and returns the producers in a version that covers it."""
        transport = self.naming(node) if to_trial else self.transport
        seq = next(self._batches)
        url = f"{node.url}/v1/batches/{producer}/{seq}"
        eventually("a 200", lambda: transport.request("PUT", url, Workload().batch(seq)).status == 200)

        def producers() -> set[str] | None:
            reply = transport.get(f"{node.url}/v1/versions/latest")
            covers = reply.json()["covers"] if reply.status == 200 else {}
            return set(covers) if any(low <= seq <= high for low, high in covers.get(producer, [])) else None

        return eventually(f"a version with {producer}/{seq}", producers)


@contextmanager
def machines_in(folder: Path) -> Iterator[Machines]:
    with closing(Machines(folder)) as machines:
        yield machines
