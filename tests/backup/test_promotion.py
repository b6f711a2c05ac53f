"""A restore or a copy is a trial until an admin promotes it."""

import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path

import pytest

from promises.nemesis import Node, eventually, kill, start
from promises.transport import Transport
from promises.workload import FIRST_HOUR, HEADER, Workload
from support.browser import start_browser
from support.machines import Machines, machines_in, reboot
from support.trial import run, tidecp
from tidecp import Client, Error

ROW = {"src": ["192.0.2.1"], "dst": ["192.0.2.2"], "port": [80], "ts": [FIRST_HOUR]}


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def found_alone(machines: Machines) -> Node:
    (node,) = machines.peers(1)
    node.start()
    tidecp("init", "--url", node.url)
    machines.await_up([node])
    return node


def backed_up(machines: Machines) -> tuple[Node, Path]:
    live, backup = found_alone(machines), machines.folder / "backup"
    machines.publish(live, "early")
    tidecp("backup", "--url", live.url, backup)
    return live, backup


def copy_of(machines: Machines, live: Node) -> Node:
    kill([live], signal.SIGTERM)
    (copy,) = machines.peers(1, "--moved")
    shutil.copytree(live.folder, copy.folder)
    start([live, copy])
    machines.resume([copy])
    machines.await_up([live])
    return copy


def trial_of(machines: Machines, live: Node, backup: Path, way: str = "restore") -> Node:
    if way == "copy":
        return copy_of(machines, live)
    trial = found_alone(machines)
    assert "tidecp promote" in tidecp("restore", "--url", trial.url, backup)
    return trial


def status(machines: Machines, node: Node, path: str = "/v1/producers") -> int:
    return machines.transport.get(node.url + path).status


def refusal(*arguments: object) -> str:
    outcome = run(*arguments)
    assert outcome.returncode == 1, outcome.stdout
    return outcome.stderr


@pytest.mark.parametrize("way", ["restore", "copy"])
def test_a_trial_serves_only_those_who_name_it_until_it_is_promoted(
    machines: Machines, way: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    live, backup = backed_up(machines)
    trial = trial_of(machines, live, backup, way)
    name = machines.trial_id(trial)
    assert machines.publish(trial, "drill", to_trial=True) == {"early", "drill"}
    assert {status(machines, trial, it) for it in ("/healthz", "/metrics", "/v1/cluster", "/", "/console/api.js")} == {
        200
    }
    assert status(machines, trial, "/readyz") == 503
    for method, path in [("GET", "versions/latest"), ("PUT", "batches/p/0"), ("POST", "cluster/promote")]:
        reply = machines.transport.request(method, f"{trial.url}/v1/{path}")
        assert (reply.status, reply.json()["code"]) == (421, "trial")
        assert f"--cluster {name}" in reply.text
    original = machines.transport.with_headers({"Tidecp-Cluster": machines.describe(live)["ids"][-1]})
    assert original.get(f"{trial.url}/v1/producers").status == 421
    with pytest.raises(Error, match=name):
        Client(trial.url).query()
    assert name in tidecp("status", "--url", f"{live.url},{trial.url}", "--cluster", name)
    with monkeypatch.context() as environment:
        environment.setenv("TIDECP_CLUSTER", name)
        Client(trial.url).send("python", 0, ROW)
        tidecp("known-good", "--url", trial.url, "--add", "192.0.2.9")
        machines.grow([trial])

    assert live.url in refusal("promote", "--url", trial.url)
    assert status(machines, trial) == 421
    kill([live])
    assert "is live" in tidecp("promote", "--url", trial.url)
    assert machines.publish(trial, "late") == {"early", "drill", "python", "late"}
    assert original.get(f"{trial.url}/v1/producers").status == 200
    assert status(machines, trial, "/readyz") == 200
    assert "no trial" in tidecp("promote", "--url", trial.url)
    tidecp("backup", "--url", trial.url, backup)


@pytest.mark.parametrize("way", ["restore", "copy"])
def test_a_resume_in_place_changes_neither_a_trial_nor_a_promotion(machines: Machines, way: str) -> None:
    live, backup = backed_up(machines)
    trial = trial_of(machines, live, backup, way)
    first_name = machines.trial_id(trial)
    for node in live, trial:
        reboot([node])
        node.start()
        machines.resume([node])
    assert machines.publish(live, "late") == {"early", "late"}
    assert status(machines, trial) == 421
    Client(trial.url, cluster=first_name).send("drill", 0, ROW)
    tidecp("promote", "--url", trial.url, "--force")
    reboot([trial])
    trial.start()
    machines.resume([trial])
    assert machines.publish(trial, "promoted") == {"early", "drill", "promoted"}
    assert status(machines, copy_of(machines, trial)) == 421


def test_a_take_over_leaves_a_trial_while_the_original_hangs(machines: Machines) -> None:
    live, backup = backed_up(machines)
    target = found_alone(machines)
    live.signal(signal.SIGSTOP)
    assert live.url in refusal("restore", "--take-over", "--url", target.url, backup)
    assert status(machines, target) == 421
    kill([live])
    tidecp("restore", "--take-over", "--url", target.url, backup)
    assert machines.publish(target, "late") == {"early", "late"}


def test_a_node_that_slept_through_a_restore_serves_nobody_unnamed(machines: Machines) -> None:
    _, backup = backed_up(machines)
    nodes = machines.found(3)
    leader = machines.describe(nodes[0])["leader"]
    sleeper = next(node for node in nodes if node.url != leader)
    eventually("an answer", lambda: status(machines, sleeper) == 200)
    sleeper.signal(signal.SIGSTOP)
    tidecp("restore", "--url", leader, backup)
    requests: list[tuple[str, str, str | bytes | None]] = [
        *(("PUT", f"/v1/batches/stray/{seq}", Workload().batch(seq)) for seq in range(3)),
        *(("GET", path, None) for path in ("/v1/producers", "/v1/versions/latest", "/readyz")),
    ]
    with ExitStack() as stack:
        waiting = [stack.enter_context(closing(HTTPConnection(sleeper.url.removeprefix("http://")))) for _ in requests]
        for connection, request in zip(waiting, requests, strict=True):
            connection.request(*request)
        sleeper.signal(signal.SIGCONT)
        assert {it.getresponse().status for it in waiting} <= {421, 429, 503}
    assert machines.publish(sleeper, "drill", to_trial=True) == {"early", "drill"}


def test_clients_follow_the_last_promotion_and_never_go_back(machines: Machines) -> None:
    live, backup = backed_up(machines)
    first, second = (trial_of(machines, live, backup) for _ in range(2))
    urls = [live.url, first.url, second.url]
    (client := Client(urls)).send("python", 0, ROW)
    for seq, (lost, heir) in enumerate([(live, second), (second, first)], 1):
        kill([lost], signal.SIGTERM)
        promoted = int(time.time())
        eventually("the next second", lambda: time.time() > promoted + 1)  # noqa: B023
        tidecp("promote", "--url", heir.url)
        client.send("python", seq, ROW)
    reboot([live])
    start([live, second])
    machines.resume([live])
    machines.await_up([second])
    for other in [Client(urls) for _ in range(8)]:
        assert other.get("/v1/cluster")["leader"] == first.url
    assert first.url in tidecp("members", "--url", ",".join(urls))
    kill([first], signal.SIGTERM)
    client._patience = 1
    with pytest.raises(Error):
        client.send("python", 3, ROW)


def test_a_client_of_two_unrelated_clusters_stops(machines: Machines, tmp_path: Path) -> None:
    nodes = found_alone(machines), found_alone(machines)
    both = ",".join(node.url for node in nodes)
    (log := tmp_path / "flows.csv").write_text(f"{HEADER}\n192.0.2.1,192.0.2.2,80,{FIRST_HOUR},1\n")
    for command in [("ingest", log), ("members",), ("events",), ("verify",), ("backup", tmp_path / "backup")]:
        assert "different clusters" in refusal(*command, "--url", both)
    assert "different clusters" in refusal("forward", "--url", both, "--state", tmp_path, "--webhook", nodes[0].url)
    with pytest.raises(Error, match="different clusters"):
        Client(both).send("python", 0, ROW)
    tidecp("ingest", log, "--url", both, "--cluster", machines.describe(nodes[1])["ids"][-1])
    assert machines.publish(nodes[0], "late") == {"late"}
    machines.publish(nodes[1], "late")
    assert len(Client(nodes[1].url).query(src=["192.0.2.1"])) == 1


def test_only_an_admin_promotes_and_a_suspended_token_stops_no_sender(machines: Machines, tmp_path: Path) -> None:
    tidecp("keys", "--dir", keys := tmp_path / "keys")
    live, trial = nodes = [machines.make("--credentials", keys) for _ in range(2)]
    as_admin = "--ca-file", keys / "ca.pem", "--token-file", keys / "admin.token"
    for node in nodes:
        node.url = node.url.replace("http", "https")
        node.start()
        tidecp("init", "--url", node.url, *as_admin)
    token = tidecp("tokens", "add", "sensor", "--role", "ingest", "--url", live.url, *as_admin).strip()
    tidecp("backup", "--url", live.url, *as_admin, tmp_path / "backup")
    tidecp("restore", "--url", trial.url, *as_admin, tmp_path / "backup")
    for seq in range(8):  # Each starts at a random node.
        Client([live.url, trial.url], token=token, ca_file=keys / "ca.pem").send("python", seq, ROW)
    for role in "read", "ingest":
        flags = "--ca-file", keys / "ca.pem", "--token-file", keys / f"{role}.token"
        assert "403" in refusal("promote", "--force", "--url", trial.url, *flags)
    assert Transport(token, keys / "ca.pem").get(f"{trial.url}/v1/producers").status == 421
    tidecp("promote", "--force", "--url", trial.url, *as_admin)


def test_the_console_shows_a_trial_only_when_asked_and_under_a_banner(machines: Machines) -> None:
    chromium, chromedriver = shutil.which("chromium"), shutil.which("chromedriver")
    if not chromium or not chromedriver:
        pytest.skip("needs chromium and chromedriver")
    trial = trial_of(machines, *backed_up(machines))
    with start_browser(chromium, chromedriver) as tab:
        tab.open(f"{trial.url}/#/components")
        tab.wait_for("#notice", "is a trial")
        assert tab.texts("tbody tr") == []
        tab.click("#trial button")
        tab.wait_for("tbody tr")
        tab.wait_for("#trial", "not been promoted")
        tidecp("promote", "--force", "--url", trial.url)
        eventually("the banner to go", lambda: bool(tab.run("return document.querySelector('#trial').hidden")))


@pytest.mark.parametrize("name", ["12", "0123456789abcdeg", "0123456789abcdef,0123456789abcdef"])
def test_a_malformed_id_is_refused(name: str) -> None:
    assert "16 hexadecimal digits" in refusal("status", "--url", "http://127.0.0.1:1", "--cluster", name)
    with pytest.raises(ValueError, match="16 hexadecimal digits"):
        Client("http://127.0.0.1:1", cluster=name)
