"""A node joins or returns, whatever its earlier starts left behind and whichever contacts are left."""

import signal
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from support.machines import Machines, address, flag, machines_in, reboot, said
from support.trial import tidecp


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def test_an_emptied_member_learns_its_id_from_a_caller(machines: Machines) -> None:
    """Its one contact has been removed, but still runs. After the power loss, an election awaits the emptied node."""
    nodes = machines.found(3)
    emptied = machines.joiner(nodes[:1])
    emptied.start()
    machines.await_up([*nodes, emptied])
    machines.publish(emptied, "early")
    tidecp("members", "--url", nodes[0].url.replace("127.0.0.1", "localhost"), "remove", 0)
    rest = [*nodes[1:], emptied]
    machines.await_up(rest)
    reboot(rest)
    emptied.wipe()
    start(rest)
    machines.await_up(rest)
    assert machines.publish(emptied, "late") == {"early", "late"}


def test_false_starts_leave_nothing_behind(machines: Machines) -> None:
    """It runs with no --join, then on a busy port, and then under an address that does not reach it."""
    nodes = machines.found(1)
    node = machines.make()

    def run_until(words: str, times: int = 1) -> None:
        node.start()
        eventually(f"'{words}'", lambda: said(node).count(words) >= times)
        kill([node])

    run_until("meets its peers")
    node.set_flag("--join", nodes[0].url)
    with socket.create_server(("127.0.0.1", int(flag(node, "--port")))):
        run_until("cannot listen")
    assert len(machines.describe(nodes[0])["nodes"]) == 1
    node.set_flag("--advertise", "127.0.0.2")
    run_until("meets its peers", 2)
    node.set_flag("--advertise", "127.0.0.1")
    node.start()
    machines.await_up([*nodes, node])
    assert [entry["address"] for entry in machines.describe(node)["nodes"]] == [address(nodes[0]), address(node)]


def test_frozen_contacts_only_delay_a_join(machines: Machines) -> None:
    nodes = machines.found(1)
    frozen = machines.make()
    frozen.start()
    machines.await_complaint(frozen, "empty")
    frozen.signal(signal.SIGSTOP)
    node = machines.joiner([frozen, frozen, *nodes])
    node.start()
    machines.await_up([*nodes, node])


def test_only_a_well_formed_address_is_admitted(machines: Machines) -> None:
    (node,) = machines.found(1)
    for text in ("no-port", "host:0", "host:65536", "h%E9st:7001"):
        assert machines.transport.request("POST", f"{node.url}/v1/cluster/nodes?address={text}").status == 400
    assert len(machines.describe(node)["nodes"]) == 1
