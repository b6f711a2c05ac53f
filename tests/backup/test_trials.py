"""A trial or a copy gets none of its original's clients, wherever it runs and whenever they start."""

import http.client
import http.server
import itertools
import select
import shutil
import signal
import socket
import socketserver
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest

from promises.nemesis import Node, eventually, kill, start
from support.backup import ROW, retire
from support.findings import START
from support.machines import Machines, address, flag, reboot
from support.receivers import Plant, plant
from support.sensor import HEADER
from support.trial import TIDECP, run, tidecp
from support.upgrade import PREVIOUS, found, machines
from tidecp import Client, Error

__all__ = ["machines", "plant"]


def urls(nodes: Iterable[Node]) -> str:
    return ",".join(node.url for node in nodes)


def count_requests(machines: Machines, node: Node, *labels: str) -> int:
    lines = machines.transport.get(f"{node.url}/metrics").text.splitlines()
    return sum(int(line.split()[-1]) for line in lines if all(label in line for label in labels))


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
        eventually("a description", lambda: "trial" in self.machines.describe(node))
        trial = self.machines.describe(node)["trial"]
        transport = self.machines.naming(node) if trial else self.machines.transport
        eventually("a version", lambda: transport.get(f"{node.url}/v1/versions/latest").status == 200)
        return len(Client(node.url, cluster=trial and trial["id"]).query(src=["10.9.9.9"]))

    def send(self, node: Node) -> None:
        self.write()
        eventually("an acknowledgement", self.is_acknowledged)
        eventually("the rows", lambda: self.stored(node) == self.rows)

    def are_refused_by(self, trial: Node, status: int = 421) -> bool:
        def refusals() -> int:
            return count_requests(self.machines, trial, f'"{status}"')

        def has_tried() -> bool:
            """A new follower sees the trial in its description, and says so once its patience is over."""
            is_new = self.rows == 1 and "leads to a trial" in self.logs.with_name("ingest.txt").read_text()
            return is_new or refusals() > enough

        before, enough = self.stored(trial), refusals() + 8
        self.write()
        eventually("the follower's tries", lambda: has_tried() or self.stored(trial) > before)
        return self.stored(trial) == before and not any(self.is_acknowledged() for _ in range(8))


def found_on(nodes: list[Node]) -> None:
    for node in nodes:
        node.wipe()
        node.set_flag("--peers", ",".join(map(address, nodes)))
    start(nodes)
    tidecp("init", "--url", nodes[0].url)


def restore_alone(node: Node, backup: Path) -> None:
    found_on([node])
    tidecp("restore", "--url", node.url, backup)


def restore_in_place(nodes: list[Node], kept: list[Node], backup: Path) -> None:
    tidecp("backup", "--url", urls(nodes), backup)
    kill(nodes)
    found_on(kept)
    tidecp("restore", "--take-over", "--url", urls(nodes), backup)


def balancer(plant: Plant, backend: Callable[[], Node]) -> str:
    class Proxy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", int(flag(backend(), "--port")))) as node:
                other = {node: self.request, self.request: node}
                while data := (end := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                    other[end].sendall(data)

    proxy = plant.stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Proxy))
    threading.Thread(target=proxy.serve_forever).start()
    plant.stack.callback(proxy.shutdown)
    return f"http://127.0.0.1:{proxy.server_address[1]}"


def balancer_of_requests(plant: Plant, backend: Callable[[], Node]) -> str:
    """Chooses anew for each request, also on a connection that is kept alive."""

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def pass_on(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with closing(http.client.HTTPConnection(backend().url.removeprefix("http://"))) as node:
                node.request(self.command, self.path, body, dict(self.headers))
                reply = node.getresponse()
                content = reply.read()
            self.send_response_only(reply.status)
            for name, value in reply.getheaders():
                if name.lower().startswith("tidecp-"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_DELETE = pass_on

    proxy = plant.stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy))
    threading.Thread(target=proxy.serve_forever).start()
    plant.stack.callback(proxy.shutdown)
    return f"http://127.0.0.1:{proxy.server_address[1]}"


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
    assert senders.are_refused_by(retired[0], 503)  # It is where it was, so only the generation tells.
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
    backends = [lost]
    (senders := Senders(machines, plant, balancer(plant, lambda: backends[-1]))).send(lost)
    tidecp("backup", "--url", lost.url, plant.folder / "backup")
    kill([lost])
    tidecp("restore", "--take-over", "--url", new.url, plant.folder / "backup")
    backends.append(new)
    senders.send(new)


def test_a_restore_on_most_machines_gets_old_and_new_senders(machines: Machines, plant: Plant) -> None:
    nodes = machines.found(3)
    kept = nodes[:2]
    (senders := Senders(machines, plant, urls(nodes))).send(nodes[0])
    restore_in_place(nodes, kept, plant.folder / "backup")
    senders.send(kept[0])
    tidecp("backup", "--url", urls(nodes), plant.folder / "backup")
    assert len(Client(urls(nodes)).query(src=["10.9.9.9"])) == 2


@pytest.mark.parametrize("kept", [2, 3])
def test_a_restore_in_place_serves_a_client_that_names_a_former_member(
    machines: Machines, plant: Plant, kept: int
) -> None:
    live, _, former = nodes = machines.found(3)
    machines.publish(live, "early")
    restore_in_place(nodes, nodes[:kept], plant.folder / "backup")
    if kept == 3:
        machines.grow(nodes)
        retire(machines, nodes, former)
    Senders(machines, plant, urls([live, former])).send(live)


def test_a_restored_cluster_sends_no_client_to_its_own_trial(machines: Machines, plant: Plant) -> None:
    live, *retired = nodes = machines.found(3)
    given = urls(nodes)
    machines.publish(live, "early")
    restore_in_place(nodes, nodes, plant.folder / "backup")
    for node in retired:
        machines.grow(nodes)
        retire(machines, nodes, node)
    tidecp("backup", "--url", live.url, plant.folder / "backup")
    found_on(retired)
    tidecp("restore", "--url", urls(retired), plant.folder / "backup")
    senders = Senders(machines, plant, given)
    eventually("an acknowledgement", senders.is_acknowledged)
    assert "python" in machines.publish(live, "late")


def test_idle_senders_go_on_after_a_resume_and_a_removal(machines: Machines, plant: Plant) -> None:
    live, former = nodes = machines.found(2)
    (senders := Senders(machines, plant, urls(nodes))).send(live)
    senders.follower.process.send_signal(signal.SIGSTOP)
    try:
        kill(nodes, signal.SIGTERM)
        for node in nodes:
            node.back_up()
            node.restore()
        start(nodes)
        machines.resume(nodes)
        retire(machines, nodes, former)
    finally:
        senders.follower.process.send_signal(signal.SIGCONT)
    senders.send(live)


def test_a_balancer_that_also_leads_to_a_trial_gives_it_no_rows(machines: Machines, plant: Plant) -> None:
    (live,), (trial,) = machines.found(1), machines.found(1)
    turns = itertools.cycle([live])
    (senders := Senders(machines, plant, balancer(plant, lambda: next(turns)))).send(live)
    tidecp("backup", "--url", live.url, plant.folder / "backup")
    tidecp("restore", "--url", trial.url, plant.folder / "backup")
    kill([live], signal.SIGTERM)  # It ends the follower's connections.
    live.start()
    machines.await_up([live])
    turns = itertools.cycle([*10 * [trial], live])
    senders.write()
    eventually("an acknowledgement", senders.is_acknowledged)
    eventually("the row", lambda: senders.stored(live) + senders.stored(trial) > 2)
    assert senders.stored(trial) == 1
    machines.publish(trial, "late", to_trial=True)
    assert machines.naming(trial).get(f"{trial.url}/v1/versions/latest").json()["covers"]["python"] == [[1, 1]]


@pytest.mark.parametrize("step", [1, -1])
def test_commands_prefer_the_original_under_other_names(machines: Machines, plant: Plant, step: int) -> None:
    (live,), (trial,) = machines.found(1), machines.found(1)
    machines.publish(live, "early")
    tidecp("backup", "--url", live.url, plant.folder / "backup")
    tidecp("restore", "--url", trial.url, plant.folder / "backup")
    Senders(machines, plant, live.url).send(live)
    both = urls([live, trial][::step]).replace("127.0.0.1", "localhost")
    assert "192.0.2.2" in run("query", "--url", both, "--src", "10.9.9.9").stdout
    assert live.url in run("status", "--url", both).stdout
    assert live.url in run("members", "--url", both, "list").stdout
    for client in [Client(both) for _ in range(8)]:  # Each starts at a random node.
        assert client.get("/v1/cluster")["trial"] is None
        assert len(client.query(src=["10.9.9.9"])) == 1


def test_a_trial_on_all_known_machines_gets_no_rows(machines: Machines, tmp_path: Path) -> None:
    nodes = machines.found(1)
    (old,) = nodes
    (client := Client(old.url, patience=1)).send("early", 0, ROW)
    tidecp("backup", "--url", old.url, tmp_path / "backup")
    machines.grow(nodes)
    retire(machines, nodes, old)
    restore_alone(old, tmp_path / "backup")
    with pytest.raises(Error, match=r"421.*promote"):
        client.send("late", 0, ROW)
    assert "late" not in machines.publish(old, "trial", to_trial=True)


def test_a_trial_behind_a_balancer_takes_no_new_clients_batch(machines: Machines, plant: Plant) -> None:
    (live,), (trial,) = machines.found(1), machines.found(1)
    machines.publish(live, "early")
    tidecp("backup", "--url", live.url, plant.folder / "backup")
    tidecp("restore", "--url", trial.url, plant.folder / "backup")
    turns = itertools.cycle([trial, live, trial])
    url = balancer(plant, lambda: next(turns))
    Client(url).send("late", 0, ROW)
    tidecp("ingest", "--url", url, plant.file("flows.csv", f"{HEADER}10.9.9.9,192.0.2.2,80,{START},1\n"))
    assert machines.publish(trial, "trial", to_trial=True) == {"early", "trial"}
    assert "late" in machines.publish(live, "live")
    assert len(Client(live.url).query(src=["10.9.9.9"])) == 1


def test_commands_reach_the_original_through_a_balancer_that_alternates(machines: Machines, plant: Plant) -> None:
    (live,), (trial,) = machines.found(1), machines.found(1)
    machines.publish(live, "early")
    tidecp("backup", "--url", live.url, backup := plant.folder / "backup")
    tidecp("restore", "--url", trial.url, backup)
    log = plant.file("flows.csv", f"{HEADER}10.9.9.9,192.0.2.2,80,{START},1\n")

    def through_balancer(*command: object) -> str:
        return tidecp(*command, "--url", balancer_of_requests(plant, itertools.cycle([trial, live]).__next__))

    assert live.url in through_balancer("status")
    assert live.url in through_balancer("members")
    through_balancer("ingest", log)
    through_balancer("backup", backup)
    through_balancer("export", plant.folder / "export")
    assert "192.0.2.2" in through_balancer("query", "--src", "10.9.9.9")
    assert machines.publish(trial, "trial", to_trial=True) == {"early", "trial"}


def test_a_cluster_that_is_being_restored_serves_nobody(machines: Machines, plant: Plant) -> None:
    """A request that it took now could be finished by the trial."""
    (live,), (target,) = machines.found(1), machines.found(1)
    machines.publish(live, "early")
    tidecp("backup", "--url", live.url, plant.folder / "backup")
    is_held, may_go_on = threading.Event(), threading.Event()

    def held_after_beginning() -> Node:
        if count_requests(machines, target, "/v1/restore/begin", '"200"'):
            is_held.set()
            may_go_on.wait()
        return target

    with ThreadPoolExecutor() as pool:
        restored = pool.submit(
            tidecp, "restore", "--url", balancer(plant, held_after_beginning), plant.folder / "backup"
        )
        try:
            eventually("the restore to begin", is_held.is_set)
            for path in "/readyz", "/v1/producers", "/v1/cursors", "/v1/events", "/v1/known-good":
                assert machines.transport.get(target.url + path).status == 503, path
            batch = f"{HEADER}10.9.9.9,192.0.2.2,80,{START},1\n"
            assert machines.transport.request("PUT", f"{target.url}/v1/batches/stray/0", batch).status == 429
        finally:
            may_go_on.set()
        restored.result()
    assert machines.publish(target, "drill", to_trial=True) == {"early", "drill"}


@pytest.mark.previous
def test_an_idle_follower_knows_its_cluster_after_changes_of_members_and_an_upgrade(
    machines: Machines, plant: Plant
) -> None:
    first, second = nodes = found(machines, [PREVIOUS, PREVIOUS])
    (senders := Senders(machines, plant, urls(nodes))).send(first)
    senders.follower.process.send_signal(signal.SIGSTOP)
    try:
        for _ in range(2):
            nodes.append(machines.joiner(nodes))
            nodes[-1].argv[0] = str(PREVIOUS)
            nodes[-1].start()
            machines.await_up(nodes)
        retire(machines, nodes, second)
        reboot(nodes)
        for node in nodes:
            node.argv[0] = str(TIDECP)
        start(nodes[:2])
        machines.resume(nodes[:2])
    finally:
        senders.follower.process.send_signal(signal.SIGCONT)
    senders.send(first)


def test_a_forwarder_leaves_a_new_cluster_that_becomes_a_trial(machines: Machines, plant: Plant) -> None:
    live, trial = nodes = machines.found(2)
    hook, state = plant.webhook(), plant.folder / "state"
    plant.start("forward", TIDECP, "forward", "--url", trial.url, "--state", state, "--webhook", hook.url)

    def scan(number: int) -> None:
        source = f"198.51.100.{number}"
        rows = {"src": 200 * [source], "dst": 200 * ["192.0.2.2"], "port": list(range(1000, 1200)), "ts": 200 * [START]}
        Client(live.url).send("scans", number, rows)
        hook.await_source(source)

    scan(1)
    tidecp("backup", "--url", live.url, plant.folder / "backup")
    retire(machines, nodes, trial)
    scan(2)
    kill([live], signal.SIGTERM)
    found_on([trial])
    eventually("the forwarder", lambda: count_requests(machines, trial, "/v1/events", '"200"'))
    enough = count_requests(machines, trial, '"421"') + 8
    tidecp("restore", "--url", trial.url, plant.folder / "backup")
    eventually("its verdict", lambda: hook.events[2:] or count_requests(machines, trial, '"421"') > enough)
    assert {it["type"] for it in hook.events} == {"opened"}
    live.start()
    scan(3)
