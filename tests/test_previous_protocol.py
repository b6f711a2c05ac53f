"""A cluster that is, or was, held at the protocol before. TIDECP_PREVIOUS names a program that speaks no later one."""

import os
import signal
from collections.abc import Iterator, Sequence
from pathlib import Path

import pytest

from machines import Machines, machines_in
from promises.client import Client
from promises.nemesis import Node, eventually, kill, start
from promises.workload import HEADER
from test_room_for_failures import hosts
from trial import TIDECP, publish, tidecp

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


def test_a_founder_of_this_release_leaves_the_cluster_at_the_level_of_the_others(machines: Machines) -> None:
    nodes = found(machines, [TIDECP, PREVIOUS, PREVIOUS])
    machines.publish(nodes[1], "early")
    assert machines.describe(nodes[0])["protocol"] == 5


def upgrade(machines: Machines, nodes: list[Node], node: Node) -> None:
    kill([node], signal.SIGTERM)
    node.argv[0] = str(TIDECP)
    node.start()
    machines.await_up(nodes)


def pin_a_new_version(machines: Machines, node: Node) -> str:
    """Returns the path of some of its rows."""
    machines.publish(node, "pinned")
    url = f"{node.url}/v1/versions/latest/pin?seconds=3600"
    version: int = eventually("a pin", lambda: machines.transport.request("POST", url).json().get("version"))
    return f"/v1/versions/{version}/factors/port"


def test_pins_from_before_an_upgrade_outlast_a_restart(machines: Machines) -> None:
    first, _, last = nodes = found(machines, [TIDECP, TIDECP, PREVIOUS], rank=32)
    publish(Client([first.url], machines.transport), "hosts", [f"{HEADER}\n{hosts(0, 200_000)}"])
    paths = [pin_a_new_version(machines, first) for _ in range(25)]
    upgrade(machines, nodes, last)
    kill(nodes)
    start(nodes)
    machines.await_up(nodes)
    assert [path for path in paths if machines.transport.get(first.url + path).status != 200] == []
