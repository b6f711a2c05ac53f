"""A cluster that is, or was, held at the protocol before. TIDECP_PREVIOUS names a program that speaks no later one."""

import pytest

from promises.client import Client
from promises.nemesis import Node, eventually, kill, start
from promises.workload import FIRST_HOUR, HEADER
from support.machines import Machines
from support.memory import hosts
from support.trial import TIDECP, publish, tidecp
from support.upgrade import PREVIOUS, found, upgrade
from support.upgrade import machines as machines


@pytest.mark.previous
def test_a_founder_of_this_release_leaves_the_cluster_at_the_level_of_the_others(machines: Machines) -> None:
    nodes = found(machines, [TIDECP, PREVIOUS, PREVIOUS])
    machines.publish(nodes[1], "early")
    assert machines.describe(nodes[0])["protocol"] == 8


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


@pytest.mark.previous
def test_a_pin_outlasts_two_lost_disks_in_turn_while_a_node_stands_by(machines: Machines) -> None:
    first, old, last = nodes = found(machines, [PREVIOUS] * 3)
    url = old.url + pin_a_new_version(machines, old)

    def read() -> tuple[int, str] | None:
        reply = machines.transport.get(url)
        return (reply.status, reply.text) if reply.status in (200, 410) else None

    before = eventually("the rows", read)
    assert before[0] == 200
    upgrade(machines, nodes, last)
    for node in (first, last):
        kill([node])
        node.wipe()
        node.argv[0] = str(TIDECP)
        node.start()
        machines.await_up(nodes)
    kill([old])  # It may have the rows in its memory.
    old.start()
    machines.await_up(nodes)
    assert eventually("an answer", read) == before


@pytest.mark.previous
def test_hide_gives_one_answer_in_mid_upgrade(machines: Machines) -> None:
    nodes = found(machines, [TIDECP, TIDECP, PREVIOUS])
    rows = "".join(f"10.8.0.{port % 12},10.6.0.1,{port},{FIRST_HOUR},1\n" for port in range(1, 241))
    publish(Client([nodes[0].url], machines.transport), "scan", [f"{HEADER}\n{rows}"])

    def ports_at(node: Node) -> list[int]:
        reply = machines.transport.get(f"{node.url}/v1/versions/latest/findings?kind=distributed_scan&hide=10.8.0.1")
        return [it["counts"]["ports"] for it in reply.json().get("findings", [])]

    assert eventually("the scan", lambda: ports_at(nodes[0])) == eventually("the scan", lambda: ports_at(nodes[2]))


@pytest.mark.previous
@pytest.mark.parametrize("upgraded", [1, 2])
def test_each_release_reads_the_unsure_sums_of_the_other(machines: Machines, upgraded: int) -> None:
    nodes = found(machines, [TIDECP] * upgraded + [PREVIOUS] * (3 - upgraded))
    rows = "".join(f"10.0.0.{it},10.0.1.1,{65536 + it},{FIRST_HOUR},2\n" for it in range(100))
    url = f"{nodes[0].url}/v1/batches/p/0?unsure=true"
    eventually("the batch", lambda: machines.transport.request("PUT", url, f"{HEADER}\n{rows}").status == 200)
    for node in nodes:
        assert tidecp("query", "--url", node.url, "--group-by", "src", "--csv").count(",0,0,2\n") == 100
