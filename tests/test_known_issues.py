"""Those of docs/known-issues.md, each expected to fail. `./dev test` runs them last, as they disturb other tests.

Some rest on a race, so one may pass now and then. A fix replaces its script with an ordinary test.
"""

import itertools
import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from machines import Machines, machines_in
from promises.nemesis import Node, eventually, kill
from promises.workload import FIRST_HOUR, HEADER
from test_ledger import rows
from test_room_for_failures import hosts
from test_room_of_absent_nodes import BATCH, found
from trial import ROOT, TIDECP, StartCluster, tidecp

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError)

SCRIPTS = sorted(
    path for path in (ROOT / "tests" / "known_issues").glob("*/*.py") if path.stem not in ("kit", "scenes")
)
DISABLED = re.compile(r"TEST(?:_[FP])?\(\s*\w+,\s*(DISABLED_\w+)")
UNIT_TESTS = [
    (f"{path.parent.name}_test", name)
    for path in sorted((ROOT / "src").rglob("*_test.cc"))
    for name in DISABLED.findall(path.read_text())
]
FIRST_PORT, PORTS_A_SCRIPT = 11_000, 500
LIMIT_SECONDS = 420
LASTING_SECONDS = 30  # A node judges its memory anew 12 s after a refresh, which may end a refusal.


@pytest.mark.parametrize("script", SCRIPTS, ids=[path.stem for path in SCRIPTS])
def test_script(script: Path, tmp_path: Path, worker_id: str) -> None:
    """A script starts real nodes, and exits with 0 if the promise held, 1 if not, and 2 if it lacks something."""
    port = FIRST_PORT + PORTS_A_SCRIPT * int(worker_id.strip("abcdefghijklmnopqrstuvwxyz") or 0)
    environment = os.environ | {"TIDECP": str(TIDECP), "PORT": str(port), "PYTHONDONTWRITEBYTECODE": "1"}
    with (log := tmp_path / "log").open("w") as output:
        process = subprocess.Popen(
            [sys.executable, script], cwd=ROOT, env=environment, stdout=output, stderr=output, start_new_session=True
        )
    with suppress(subprocess.TimeoutExpired):
        process.wait(LIMIT_SECONDS)
    with suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    status, said = process.wait(), log.read_text(errors="replace")
    if status != 0 and "BUG:" not in said:
        pytest.skip(f"{script.stem} could not tell: {said[-200:]}")
    assert status == 0, said


@pytest.mark.parametrize(("program", "name"), UNIT_TESTS)
def test_disabled_unit_test(program: str, name: str) -> None:
    command = [str(TIDECP.with_name(program)), "--gtest_also_run_disabled_tests", f"--gtest_filter=*.{name}*"]
    assert subprocess.run(command, env=os.environ | {"TIDECP_EPISODES": "2"}, check=False).returncode == 0


def test_a_version_that_is_not_pinned_outlasts_any_minority(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5, rank=2)
    tidecp("generate", "--url", cluster.urls[0], "--entries", "20k")
    url = f"{cluster.urls[0]}/v1/versions"
    eventually("a version", lambda: cluster.transport.get(f"{url}/latest").status == 200)
    version = cluster.transport.get(f"{url}/latest").json()["version"]
    kill(cluster.nodes[1:3])
    statuses = []

    def is_settled() -> bool:
        statuses.append(cluster.transport.get(f"{url}/{version}/factors/src").status)
        return statuses[-1] in (200, 410)

    eventually("a final answer", is_settled)
    assert statuses[-1] == 200


class NoRoomError(AssertionError):
    """The only failure that the tests of room expect, so that any other is an error."""


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def refusal_for_memory(machines: Machines, node: Node) -> str:
    refusal = machines.describe(node).get("refusal") or ""
    return refusal if "memory" in refusal else ""


def obstacle(machines: Machines, nodes: list[Node], batch: str, lines: str) -> str | None:
    """Sends a batch until it is published, or returns what prevents that: a death, or a lasting refusal for memory."""
    url, version, had_room_at = f"{nodes[0].url}/v1", None, time.monotonic()

    def outcome() -> str | None:
        nonlocal version, had_room_at
        if not all(node.is_running() for node in nodes):
            return "a node has died"
        if version is None:
            reply = machines.transport.request("PUT", f"{url}/batches/{batch}", f"{HEADER}\n{lines}")
            version = reply.json()["version"] if reply.status == 200 else None
        latest = machines.transport.get(f"{url}/versions/latest")
        if version is not None and latest.status == 200 and latest.json()["version"] >= version:
            return "published"
        if not (refusal := refusal_for_memory(machines, nodes[0])):
            had_room_at = time.monotonic()
        return refusal if time.monotonic() > had_room_at + LASTING_SECONDS else None

    result = eventually(f"a version with {batch}", outcome)
    return None if result == "published" else result


def has_room_for(machines: Machines, nodes: list[Node], batch: str, lines: str) -> bool:
    refusal = obstacle(machines, nodes, batch, lines)
    assert all(node.is_running() for node in nodes)
    return refusal is None


def assert_room_for(machines: Machines, nodes: list[Node], batch: str, lines: str) -> None:
    if cause := obstacle(machines, nodes, batch, lines):
        raise NoRoomError(f"{batch} is in no version: {cause}")


@pytest.mark.xfail(raises=NoRoomError, reason="the absent node counts as one of the others' size")
def test_a_cluster_that_filled_without_its_smaller_node_outlasts_a_crash_once_that_is_back(machines: Machines) -> None:
    """Retention lets the batch of a new hour into a full cluster."""
    nodes = found(machines, 200, 200, 120)
    kill(nodes[2:], signal.SIGTERM)
    for seq in itertools.count():
        has_room = has_room_for(machines, nodes[:2], f"fill/{seq}", hosts(seq * BATCH, BATCH))
        if not has_room or refusal_for_memory(machines, nodes[0]):
            break
    nodes[2].start()
    machines.await_up(nodes)
    kill([nodes.pop(1)])
    assert_room_for(machines, nodes, "late/0", rows(100, FIRST_HOUR + 3600))


@pytest.mark.xfail(raises=NoRoomError, reason="it stays spared, and the others plan to hold all alone")
def test_batches_are_taken_after_the_restart_of_a_far_smaller_node(machines: Machines) -> None:
    """At rest the large nodes need 300 to 400 MB before the restart, and 450 or more after it."""
    nodes = found(machines, 460, 460, 235)
    for seq in range(5):
        if not has_room_for(machines, nodes, f"load/{seq}", hosts(seq * 4 * BATCH, 4 * BATCH)):
            pytest.skip("could not tell: the cluster was full before the restart")
    kill(nodes[2:], signal.SIGTERM)
    nodes[2].start()
    machines.await_up(nodes)
    for seq in range(3):  # One batch may get in before the nodes have judged their memory anew.
        assert_room_for(machines, nodes, f"trickle/{seq}", hosts(100 * seq, 100))


@pytest.fixture
def at_scale(pytestconfig: pytest.Config) -> None:
    if not pytestconfig.getoption("issues_at_scale"):
        pytest.skip("give --issues-at-scale")


def output_of(*command: object) -> str:
    return subprocess.run([*map(str, command)], cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.mark.usefixtures("at_scale")
def test_every_scan_is_listed_within_a_minute_at_a_billion_nonzeros() -> None:
    load = ("--entries", 2_900_000_000, "--nodes", 1, "--threads", 7, "--rate", 2_500_000)
    text = output_of(sys.executable, "bench/findings_accuracy.py", "--seeds", 333, 334, *load)
    assert float(re.findall(r"worst ([\d.]+) s", text)[0]) <= 60, text
