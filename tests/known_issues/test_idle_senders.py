"""A limit: a new client cannot tell a lone node's snapshot from its cluster."""

from contextlib import suppress

import pytest

from machines import Machines, reboot
from promises.nemesis import kill
from test_lineage import ROW
from test_trials import machines, retire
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
