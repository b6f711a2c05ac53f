"""A client that has not seen where its cluster went takes what runs in the old place."""

import itertools
from contextlib import suppress
from pathlib import Path

import pytest

from machines import Machines, reboot
from promises.nemesis import kill
from receivers import Plant, plant
from test_lineage import ROW
from test_trials import balancer, machines, restore_alone, retire, urls
from tidecp import Client, Error
from trial import run, tidecp

__all__ = ["machines", "plant"]
pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError)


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


def test_a_trial_behind_a_balancer_takes_no_new_clients_batch(machines: Machines, plant: Plant) -> None:
    """balancer_leads_running_sender_to_trial"""
    (live,), (trial,) = machines.found(1), machines.found(1)
    machines.publish(live, "early")
    tidecp("backup", "--url", live.url, plant.folder / "backup")
    tidecp("restore", "--url", trial.url, plant.folder / "backup")
    turns = itertools.cycle([trial, live])
    Client(balancer(plant, lambda: next(turns))).send("late", 0, ROW)
    assert "late" not in machines.publish(trial, "trial")


def test_members_prefers_the_original_under_other_names(machines: Machines, tmp_path: Path) -> None:
    """other_commands_start_at_trial"""
    (live,), (trial,) = machines.found(1), machines.found(1)
    machines.publish(live, "early")
    tidecp("backup", "--url", live.url, tmp_path / "backup")
    tidecp("restore", "--url", trial.url, tmp_path / "backup")
    assert live.url in run("members", "--url", urls([trial, live]).replace("127.0.0.1", "localhost"), "list").stdout
