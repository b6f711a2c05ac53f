"""A trial or a copy gets none of its original's clients, wherever it runs and whenever they start."""

import select
import shutil
import signal
import socket
import socketserver
import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import pytest

from machines import Machines, address, flag, reboot
from promises.nemesis import Node, eventually, kill, start
from sensor import HEADER
from test_events import START
from test_forward import Plant, plant
from test_lineage import ROW
from test_previous_protocol import PREVIOUS, found, machines
from tidecp import Client, Error
from trial import TIDECP, run, tidecp

__all__ = ["machines", "plant"]


def urls(nodes: Iterable[Node]) -> str:
    return ",".join(node.url for node in nodes)


class Senders:
    """A follower and a Python client."""

    def __init__(self, machines: Machines, plant: Plant, given: str) -> None:
        self.machines, self.logs, self.rows = machines, plant.folder / "logs", 0
        self.logs.mkdir()
        self.follower = plant.start("ingest", TIDECP, "ingest", "--url", given, "--follow", self.logs)
        self.client = Client(given, patience=0)

    def write(self) -> None:
        self.rows += 1
        (self.logs / f"{self.rows}.csv").write_text(f"{HEADER}10.9.9.9,192.0.2.2,{self.rows},{START},1\n")

    def is_acknowledged(self) -> bool:
        try:
            self.client.send("python", self.rows, ROW)
        except Error:
            return False
        return True

    def stored(self, node: Node) -> int:
        eventually("a version", lambda: self.machines.transport.get(f"{node.url}/v1/versions/latest").status == 200)
        return len(Client(node.url).query(src=["10.9.9.9"]))

    def send(self, node: Node) -> None:
        self.write()
        eventually("an acknowledgement", self.is_acknowledged)
        eventually("the rows", lambda: self.stored(node) == self.rows)

    def are_refused_by(self, trial: Node, status: int = 421) -> bool:
        def refusals() -> int:
            lines = self.machines.transport.get(f"{trial.url}/metrics").text.splitlines()
            return sum(int(line.split()[-1]) for line in lines if f'"{status}"' in line)

        before, enough = self.stored(trial), refusals() + 8
        self.write()
        eventually("the follower's tries", lambda: refusals() > enough or self.stored(trial) > before)
        return self.stored(trial) == before and not any(self.is_acknowledged() for _ in range(8))


def retire(machines: Machines, nodes: list[Node], node: Node) -> None:
    (number,) = (it["id"] for it in machines.describe(node)["nodes"] if it["url"] == node.url)
    nodes.remove(node)
    tidecp("members", "--url", nodes[0].url, "remove", number)
    kill([node])


def restore_alone(node: Node, backup: Path) -> None:
    node.wipe()
    node.set_flag("--peers", address(node))
    node.start()
    tidecp("init", "--url", node.url)
    tidecp("restore", "--url", node.url, backup)


def test_a_copy_on_retired_machines_gets_no_rows(machines: Machines, plant: Plant) -> None:
    nodes = machines.found(2)
    retired = list(nodes)
    machines.publish(nodes[0], "early")
    kill(nodes, signal.SIGTERM)
    for node in nodes:
        node.back_up()
    start(nodes)
    live = machines.grow(nodes)
    (senders := Senders(machines, plant, urls([live, retired[0]]))).send(live)
    for node in retired:
        retire(machines, nodes, node)
        node.restore()
        node.argv.append("--moved")
    kill([live], signal.SIGTERM)
    start(retired)
    machines.resume(retired)
    assert senders.are_refused_by(retired[0])
    live.start()
    senders.send(live)


@pytest.mark.previous
def test_a_copy_from_before_the_upgrade_gets_no_rows(machines: Machines, plant: Plant) -> None:
    (live,) = found(machines, [PREVIOUS])
    machines.publish(live, "early")
    kill([live], signal.SIGTERM)
    (copy,) = machines.peers(1, "--moved")
    shutil.copytree(live.folder, copy.folder)
    live.argv[0] = str(TIDECP)
    live.start()
    (senders := Senders(machines, plant, urls([live, copy]))).send(live)
    kill([live], signal.SIGTERM)
    copy.start()
    machines.resume([copy])
    assert senders.are_refused_by(copy)
    live.start()
    senders.send(live)


def test_a_trial_at_a_senders_only_url_gets_no_rows_in_an_outage(machines: Machines, plant: Plant) -> None:
    live, trial = nodes = machines.found(2)
    (senders := Senders(machines, plant, trial.url)).send(live)
    tidecp("backup", "--url", live.url, plant.folder / "backup")
    retire(machines, nodes, trial)
    kill([live], signal.SIGTERM)
    restore_alone(trial, plant.folder / "backup")
    assert senders.are_refused_by(trial)
    live.start()
    eventually("the rows", lambda: senders.stored(live) == senders.rows)


def test_no_client_starts_at_a_trial_if_it_names_the_original_too(machines: Machines, plant: Plant) -> None:
    live, trial = nodes = machines.found(2)
    both, backup = urls([trial, live]), plant.folder / "backup"
    machines.publish(live, "early")
    tidecp("backup", "--url", both, backup)
    retire(machines, nodes, trial)
    restore_alone(trial, backup)
    machines.publish(live, "late")
    before = set(backup.iterdir())
    tidecp("backup", "--url", both, backup)
    assert set(backup.iterdir()) != before
    kill([live], signal.SIGTERM)
    assert run("backup", "--url", both, backup).returncode != 0
    senders = Senders(machines, plant, both)
    assert senders.are_refused_by(trial)
    live.start()
    senders.send(live)


def test_a_snapshot_that_its_cluster_cannot_call_gets_no_rows(machines: Machines, plant: Plant) -> None:
    nodes = machines.found(1)
    (founder,) = nodes
    machines.publish(founder, "alone")
    founder.back_up()
    live = machines.grow(nodes)
    (senders := Senders(machines, plant, urls(nodes))).send(live)
    retire(machines, nodes, founder)
    kill([live], signal.SIGTERM)
    reboot([founder])
    founder.roll_back()
    founder.argv.append("--trust-rebooted-disks")
    founder.start()
    assert senders.are_refused_by(founder, 503)
    kill([founder])
    live.start()
    senders.send(live)


def test_senders_follow_a_proxy_to_a_restore_on_new_machines(machines: Machines, plant: Plant) -> None:
    (lost,), (new,) = machines.found(1), machines.found(1)
    target = lost

    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", int(flag(target, "--port")))) as node:
                other = {node: self.request, self.request: node}
                while data := (end := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                    other[end].sendall(data)

    proxy = plant.stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy))
    threading.Thread(target=proxy.serve_forever).start()
    plant.stack.callback(proxy.shutdown)
    (senders := Senders(machines, plant, f"http://127.0.0.1:{proxy.server_address[1]}")).send(lost)
    tidecp("backup", "--url", lost.url, plant.folder / "backup")
    kill([lost])
    tidecp("restore", "--url", new.url, plant.folder / "backup")
    target = new
    senders.send(new)


def test_a_restore_on_most_machines_gets_old_and_new_senders(machines: Machines, plant: Plant) -> None:
    nodes = machines.found(3)
    kept = nodes[:2]
    (senders := Senders(machines, plant, urls(nodes))).send(nodes[0])
    tidecp("backup", "--url", urls(nodes), plant.folder / "backup")
    kill(nodes)
    for node in kept:
        node.wipe()
        node.set_flag("--peers", ",".join(map(address, kept)))
    start(kept)
    tidecp("init", "--url", kept[0].url)
    tidecp("restore", "--url", urls(nodes), plant.folder / "backup")
    senders.send(kept[0])
    tidecp("backup", "--url", urls(nodes), plant.folder / "backup")
    assert len(Client(urls(nodes)).query(src=["10.9.9.9"])) == 2
