"""Clusters of an earlier protocol or release."""

import os
import signal
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest

from promises.nemesis import Cluster, Node, eventually, kill, start
from support.machines import Machines, machines_in
from support.trial import TIDECP, tidecp

RELEASED = Path(__file__).parents[1] / "released"
PROMISED_FIT = 0.98 * 0.1402  # Of the seeded refit of the day in released/make_poor_model.py.


def restart(node: Node, program: Path, number: signal.Signals = signal.SIGTERM) -> None:
    kill([node], number)
    node.argv[0] = str(program)
    node.start()


def await_up(cluster: Cluster, newer: Path) -> None:
    """Only a node of the newer release can tell that one which stands by is up."""
    asked = [node for node in cluster.running() if node.argv[0] == str(newer)] or cluster.running()

    def agrees(node: Node) -> bool:
        assert not cluster.crashed(), f"{cluster.crashed()} crashed"
        up = {entry["url"] for entry in cluster.describe(node)["nodes"] if entry["up"]}
        return up == {other.url for other in cluster.running()}

    eventually("the running nodes to be up", lambda: all(map(agrees, asked)))


PREVIOUS = Path(os.environ.get("TIDECP_PREVIOUS", TIDECP.with_name("tidecp_previous")))


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def found(machines: Machines, programs: list[Path], rank: int = 4, flags: Sequence[object] = ()) -> list[Node]:
    nodes = machines.peers(len(programs), *flags)
    for node, program in zip(nodes, programs, strict=True):
        node.argv[0] = str(program)
        node.set_flag("--rank", rank)
    start(nodes)
    tidecp("init", "--url", nodes[0].url)
    machines.await_up(nodes)
    return nodes


def upgrade(machines: Machines, nodes: list[Node], node: Node, program: Path = TIDECP) -> None:
    kill([node], signal.SIGTERM)
    node.argv[0] = str(program)
    node.start()
    machines.await_up(nodes)
