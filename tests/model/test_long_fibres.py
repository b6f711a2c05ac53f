"""A generic tensor whose cells differ mostly in the last mode, such as sensor x quantity x time."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from promises.nemesis import Node, eventually, kill, start
from support.machines import Machines, machines_in
from support.trial import TIDECP, tidecp
from support.upgrade import PREVIOUS

SENSORS = 4
BATCH_TIMES = 12_500
BATCHES = 4
CELLS = SENSORS * BATCH_TIMES * BATCHES


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def found(machines: Machines, program: Path) -> list[Node]:
    nodes = machines.peers(3, "--modes", 3)
    for node in nodes:
        node.argv[0] = str(program)
    start(nodes)
    tidecp("init", "--url", nodes[0].url)
    machines.await_up(nodes)
    return nodes


def send(machines: Machines, node: Node, producer: str) -> Any:
    """Adds one to every cell, and returns a version that covers that."""

    def put(seq: int) -> None:
        times = range(seq * BATCH_TIMES, (seq + 1) * BATCH_TIMES)
        body = "mode1,mode2,mode3,value\n" + "".join(f"{s},0,{time},1\n" for time in times for s in range(SENSORS))
        url = f"{node.url}/v1/batches/{producer}/{seq}"
        eventually("a 200", lambda: machines.transport.request("PUT", url, body).status == 200)

    for seq in range(BATCHES):
        put(seq)

    def covering() -> Any:
        reply = machines.transport.get(f"{node.url}/v1/versions/latest")
        return reply.status == 200 and reply.json()["covers"].get(producer) == [[0, BATCHES - 1]] and reply.json()

    return eventually(f"a version with all of {producer}", covering)


def await_balance(machines: Machines, nodes: list[Node]) -> None:
    def is_balanced() -> bool:
        shares = [entry.get("nonzeros", 0) for entry in machines.describe(nodes[0])["nodes"] if entry["up"]]
        return len(shares) == len(nodes) and sum(shares) == CELLS and max(shares) <= 1.1 * CELLS / len(nodes)

    eventually("an even share of the cells on each node", is_balanced)


def test_long_fibres_are_spread_and_outlast_failures(machines: Machines) -> None:
    """A cell that was looked for in the wrong tile would be counted twice."""
    nodes = found(machines, TIDECP)
    assert send(machines, nodes[0], "first")["nonzeros"] == CELLS
    await_balance(machines, nodes)

    kill(nodes[2:])
    assert send(machines, nodes[0], "second")["nonzeros"] == CELLS
    await_balance(machines, nodes[:2])

    kill(nodes)
    start(nodes)
    assert send(machines, nodes[0], "third")["nonzeros"] == CELLS
    await_balance(machines, nodes)


def test_a_tensor_from_before_the_upgrade_keeps_its_positions(machines: Machines) -> None:
    nodes = found(machines, PREVIOUS)
    send(machines, nodes[0], "first")
    for node in nodes:
        kill([node])
        node.argv[0] = str(TIDECP)
        node.start()
        machines.await_up(nodes)
    kill(nodes[2:])
    assert send(machines, nodes[0], "second")["nonzeros"] == CELLS
