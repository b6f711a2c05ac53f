"""A client that has missed a whole migration cannot tell a trial from a restore."""

from contextlib import suppress
from pathlib import Path

import pytest

from machines import Machines
from test_lineage import ROW
from test_trials import machines, restore_alone, retire
from tidecp import Client, Error
from trial import tidecp

__all__ = ["machines"]


@pytest.mark.xfail(reason="a known issue", raises=AssertionError)
def test_a_trial_on_all_known_machines_gets_no_rows(machines: Machines, tmp_path: Path) -> None:
    """trial_gets_senders_during_outage"""
    nodes = machines.found(1)
    (old,) = nodes
    (client := Client(old.url, patience=10)).send("early", 0, ROW)
    tidecp("backup", "--url", old.url, tmp_path / "backup")
    machines.grow(nodes)
    retire(machines, nodes, old)
    restore_alone(old, tmp_path / "backup")
    with suppress(Error):
        client.send("late", 0, ROW)
    assert "late" not in machines.publish(old, "trial")
