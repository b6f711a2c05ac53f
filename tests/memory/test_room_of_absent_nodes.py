"""What the outage of a smaller node does to the room for batches."""

import signal
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.nemesis import Node, eventually, kill
from promises.workload import FIRST_HOUR, HEADER
from support.machines import Machines, machines_in
from support.memory import BATCH, found, hosts


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def await_version(machines: Machines, node: Node, version: int) -> None:
    url = f"{node.url}/v1/versions/latest"

    def is_there() -> bool:
        reply = machines.transport.get(url)
        return reply.status == 200 and int(reply.json()["version"]) >= version

    eventually(f"version {version}", is_there)


def publish(machines: Machines, node: Node, batch: str, lines: str) -> None:
    url, body = f"{node.url}/v1/batches/{batch}", f"{HEADER}\n{lines}"

    def acknowledged() -> int | None:
        reply = machines.transport.request("PUT", url, body)
        return reply.json()["version"] if reply.status == 200 else None

    await_version(machines, node, eventually(f"a 200 for {batch}", acknowledged))


def load(machines: Machines, node: Node, count: int) -> None:
    for seq, first in enumerate(range(0, count, 4 * BATCH)):
        publish(machines, node, f"load/{seq}", hosts(first, 4 * BATCH))


def trickle(machines: Machines, node: Node) -> None:
    """One batch may get in before the nodes have judged their memory anew."""
    for seq in range(3):
        publish(machines, node, f"trickle/{seq}", hosts(100 * seq, 100))


def test_batches_are_taken_while_a_smaller_node_is_stopped(machines: Machines) -> None:
    nodes = found(machines, 600, 600, 330)
    load(machines, nodes[0], 200_000)
    kill(nodes[2:], signal.SIGTERM)
    trickle(machines, nodes[0])


def test_batches_are_taken_after_the_restart_of_a_smaller_node(machines: Machines) -> None:
    """It gets a scanner's narrow tiles back, and so an even share of the cells in less than a third of the line."""
    nodes = found(machines, 700, 700, 390)
    load(machines, nodes[0], 160_000)
    scan = (f"12.0.0.1,11.0.{i >> 8 & 3}.{i & 255},{i >> 10},{FIRST_HOUR},1\n" for i in range(40_000))
    publish(machines, nodes[0], "scan/0", "".join(scan))
    kill(nodes[2:], signal.SIGTERM)
    nodes[2].start()
    machines.await_up(nodes)
    eventually("tiles on every node", lambda: all(node["tiles"] for node in machines.describe(nodes[0])["nodes"]))
    trickle(machines, nodes[0])
