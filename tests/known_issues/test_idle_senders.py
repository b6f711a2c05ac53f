"""A limit: a new client cannot tell a lone node's snapshot from its cluster."""

from contextlib import suppress

import pytest

from promises.nemesis import kill
from support.backup import ROW, retire
from support.machines import Machines, reboot
from support.upgrade import machines as machines
from tidecp import Client, Error

__all__ = ["machines"]
pytestmark = pytest.mark.xfail(reason="a limit", raises=AssertionError)


def test_a_lone_snapshot_takes_no_new_clients_batch(machines: Machines) -> None:
    """lone_snapshot_resumes_beside_its_cluster"""
    nodes = machines.found(1)
    (founder,) = nodes
    founder.back_up()
    machines.grow(nodes)
    retire(machines, nodes, founder)
    kill(nodes)
    reboot([founder])
    founder.roll_back()
    founder.argv.append("--trust-rebooted-disks")
    founder.start()
    with suppress(Error):
        assert not Client(founder.url, patience=30).send("late", 0, ROW)
