"""A cluster that is, or was, held at protocol 4. TIDECP_PREVIOUS names a program that speaks no later one."""

import os
import signal
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import count, islice
from pathlib import Path
from typing import Any

import pytest

from machines import Machines, address, flag, machines_in, reboot, said
from promises.cap import MIB, peak_bytes
from promises.client import Client
from promises.nemesis import Node, eventually, kill, start
from promises.workload import FIRST_HOUR, HEADER, Workload
from test_room_for_failures import hosts
from trial import TIDECP, publish, tidecp

PREVIOUS = Path(os.environ.get("TIDECP_PREVIOUS", TIDECP.with_name("tidecp_previous")))
PAUSE_SECONDS = 4  # Twice what a small tensor waits before it is refreshed.
LOW_MB = 330


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def found(machines: Machines, programs: list[Path], rank: int = 4, flags: Sequence[object] = ()) -> list[Node]:
    nodes = machines.peers(len(programs), *flags)
    for node, program in zip(nodes, programs, strict=True):
        node.argv[0] = str(program)
        node.set_flag("--rank", rank)
    start(nodes)
    tidecp("init", "--url", nodes[0].url)
    machines.await_up(nodes)
    return nodes


def test_a_cluster_that_moved_before_its_upgrade_goes_on_after_a_reboot(machines: Machines) -> None:
    """Protocol 4 stores no new address, so the log still has the first ones."""
    nodes = found(machines, [PREVIOUS] * 3)
    kill(nodes)
    for node in nodes:
        machines.readdress(node)
    for node in nodes:
        node.set_flag("--peers", ",".join(map(address, nodes)))
        node.argv.append("--moved")
    start(nodes)
    machines.await_up(nodes)
    machines.publish(nodes[0], "early")

    reboot(nodes)
    for node in nodes:
        node.argv[0] = str(TIDECP)
    start(nodes)
    assert machines.publish(nodes[0], "late") == {"early", "late"}


def test_the_control_files_shut_the_last_release_out_once_it_cannot_return(machines: Machines) -> None:
    """It refuses a newer format before it writes. A write of its own would make the node count as rebooted."""
    first, last = nodes = found(machines, [TIDECP, PREVIOUS])

    def newest_format() -> int:
        """The number follows the size of a file's first frame."""
        return max(max(file.read_bytes()[1:2], default=0) for file in first.folder.glob("control-*"))

    machines.publish(first, "early")
    assert (machines.describe(first)["protocol"], newest_format()) == (4, 2)
    kill([last])
    last.argv[0] = str(TIDECP)
    last.start()
    machines.await_up(nodes)
    machines.publish(first, "late")
    eventually("the newer format", lambda: newest_format() == 3)


def test_a_witness_is_where_the_last_release_looks_until_that_cannot_return(machines: Machines) -> None:
    """Also one that is made anew, as after a reboot. That release names it after the folder alone."""
    first, last = nodes = found(machines, [TIDECP, PREVIOUS])

    def witnesses() -> list[str]:
        return [file.name for file in Path(flag(first, "--witness-dir")).iterdir()]

    reboot([first])
    first.start()
    machines.await_up(nodes)
    machines.publish(first, "early")
    (former,) = witnesses()
    kill([last])
    last.argv[0] = str(TIDECP)
    last.start()
    machines.await_up(nodes)
    eventually("this release's name", lambda: former not in witnesses())


def upgrade(machines: Machines, nodes: list[Node], node: Node) -> None:
    kill([node], signal.SIGTERM)
    node.argv[0] = str(TIDECP)
    node.start()
    machines.await_up(nodes)


def pin_a_new_version(machines: Machines, node: Node) -> str:
    """Returns the path of some of its rows."""
    machines.publish(node, "pinned")
    url = f"{node.url}/v1/versions/latest/pin?seconds=3600"
    version: int = eventually("a pin", lambda: machines.transport.request("POST", url).json().get("version"))
    return f"/v1/versions/{version}/factors/port"


def test_pins_from_before_an_upgrade_are_stored_once_all_are_up(machines: Machines) -> None:
    first, _, last = nodes = found(machines, [TIDECP, TIDECP, PREVIOUS], rank=32)
    publish(Client([first.url], machines.transport), "hosts", [f"{HEADER}\n{hosts(0, 200_000)}"])
    paths = [pin_a_new_version(machines, first) for _ in range(25)]
    upgrade(machines, nodes, last)
    kill(nodes)
    start(nodes)
    machines.await_up(nodes)
    assert [path for path in paths if machines.transport.get(first.url + path).status != 200] == []


def test_a_pin_that_was_lost_before_an_upgrade_keeps_no_node_from_being_up(machines: Machines) -> None:
    nodes = found(machines, [PREVIOUS] * 3)
    paths = [pin_a_new_version(machines, nodes[0]) for _ in range(8)]  # Some are saved with the tensor.
    kill(nodes)
    for node in nodes:
        node.argv[0] = str(TIDECP)
    start(nodes)
    machines.await_up(nodes)
    assert any(machines.transport.get(nodes[0].url + path).status == 410 for path in paths)


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_pause_starts_a_refresh_only_once_every_node_is_upgraded(machines: Machines, upgraded: bool) -> None:
    """A worker of protocol 4 is not told that such a refresh is a full one, and would wait in another collective."""
    nodes = found(machines, [TIDECP, TIDECP if upgraded else PREVIOUS])
    client = Client([nodes[0].url], machines.transport)

    def refreshes() -> int:
        return int(machines.describe(nodes[0])["nodes"][0]["refreshes"])

    def is_refreshed_in_a_pause(turn: int) -> bool:
        publish(client, f"drop-{turn}", [Workload(batch_entries=1).batch(0)])
        before = refreshes()
        time.sleep(PAUSE_SECONDS)
        return refreshes() > before

    publish(client, "stream", map(Workload().batch, range(10)))
    turns = (is_refreshed_in_a_pause(turn) for turn in range(30))
    if upgraded:
        assert any(turns)
    else:
        assert not all(islice(turns, 3))  # The stream itself may still have been owed one.
    machines.publish(nodes[1], "late")


def test_an_upgraded_node_that_is_full_by_a_guess_has_a_refresh_measured(machines: Machines) -> None:
    """Four copies of its rows fit the new limit, but not after a failure. With an exact fit no refresh is due."""
    nodes = machines.peers(5)
    for node in nodes:
        node.argv[0] = str(PREVIOUS)
        node.set_flag("--rank", 128)
    start(nodes)
    tidecp("init", "--url", nodes[0].url)
    machines.await_up(nodes)
    url, body = f"{nodes[0].url}/v1/batches/all/0", f"{HEADER}\n{hosts(0, 400_000)}"
    eventually("a 200", lambda: machines.transport.request("PUT", url, body).status == 200)
    eventually("a version", lambda: machines.transport.get(f"{nodes[0].url}/v1/versions/latest").status == 200)

    kill(nodes)
    for node in nodes:
        (node.folder / "memory").unlink(missing_ok=True)  # Release 0.4.0 wrote none.
        node.argv = [str(TIDECP), *node.argv[1:], "--memory-limit-mb", "370"]
    start(nodes)
    machines.await_up(nodes)
    eventually("a guess", lambda: any("awaits a refresh" in said(node) for node in nodes))

    def is_measured() -> bool:
        cluster = machines.describe(nodes[0])
        return any(node["refreshes"] for node in cluster["nodes"]) and "awaits" not in (cluster["refusal"] or "")

    eventually("a refresh", is_measured)


def test_the_first_refresh_after_an_upgrade_waits_for_a_limit_that_holds_it(machines: Machines) -> None:
    """The nodes can hold these rows, but not refresh them. The last flows have left a model that is not exact."""
    nodes = found(machines, [PREVIOUS] * 3, rank=32)
    client = Client([node.url for node in nodes], machines.transport)
    turns = count()

    def latest() -> Any:
        url = f"{nodes[0].url}/v1/versions/latest"
        return eventually(
            "a version", lambda: reply if (reply := machines.transport.get(url)).status == 200 else None
        ).json()

    def leaves_inexact(flows: int) -> bool:
        publish(client, f"hosts-{next(turns)}", [f"{HEADER}\n{hosts(0, flows)}"])
        return not latest()["fit_is_exact"]

    def restart_in_turn(limit_mb: int) -> None:
        for node in nodes:
            kill([node], signal.SIGTERM)
            if node.argv[0] == str(PREVIOUS):
                (node.folder / "memory").unlink(missing_ok=True)  # Release 0.4.0 wrote none.
            node.argv[0] = str(TIDECP)
            node.set_flag("--memory-limit-mb", limit_mb)
            node.start()
            machines.await_up(nodes)

    leaves_inexact(900_000)
    eventually("a model that is not exact", lambda: leaves_inexact(1))
    digest = latest()["cell_digest"]
    restart_in_turn(LOW_MB)

    def has_decided() -> bool:
        return latest()["fit_is_exact"] or "needs a higher limit" in (machines.describe(nodes[0]).get("refusal") or "")

    eventually("a refresh or a refusal", has_decided)
    time.sleep(2 * PAUSE_SECONDS)
    assert max(map(peak_bytes, nodes)) < LOW_MB * MIB
    assert not latest()["fit_is_exact"]

    restart_in_turn(2000)
    eventually("a full refresh", lambda: bool(latest()["fit_is_exact"]))
    assert latest()["cell_digest"] == digest
    machines.publish(nodes[0], "late")


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
def test_so_does_a_refresh_that_the_first_version_after_an_upgrade_needs(machines: Machines) -> None:
    """All nodes stop with a batch that is acknowledged, and cannot be published without a full refresh."""
    nodes = found(machines, [PREVIOUS] * 3, rank=32)
    publish(Client([nodes[0].url], machines.transport), "hosts", [f"{HEADER}\n{hosts(0, 600_000)}"])
    url, body = f"{nodes[0].url}/v1/batches/more/0", f"{HEADER}\n{hosts(600_000, 600_000)}"
    eventually("a 200", lambda: machines.transport.request("PUT", url, body).status == 200)
    kill(nodes)
    for node in nodes:
        (node.folder / "memory").unlink(missing_ok=True)  # Release 0.4.0 wrote none.
        node.argv = [str(TIDECP), *node.argv[1:], "--memory-limit-mb", str(LOW_MB)]
    start(nodes)

    def has_decided() -> bool:
        reply = machines.transport.get(f"{nodes[0].url}/v1/versions/latest")
        covered = reply.status == 200 and "more" in reply.json()["covers"]
        return covered or max(map(peak_bytes, nodes)) > LOW_MB * MIB

    with suppress(TimeoutError):
        eventually("a version or a peak", has_decided)
    assert max(map(peak_bytes, nodes)) < LOW_MB * MIB


def stop_for_upgrade(node: Node, limit_mb: int) -> None:
    kill([node], signal.SIGTERM)
    (node.folder / "memory").unlink(missing_ok=True)  # Release 0.4.0 wrote none.
    node.argv[0] = str(TIDECP)
    node.set_flag("--memory-limit-mb", limit_mb)


def test_tiles_that_a_node_held_for_its_peers_do_not_hold_back_that_refresh(machines: Machines) -> None:
    """The limit has room to refresh a third of these hosts, but not the two thirds that the first node has seen."""
    flows, limit_mb = 500_000, 520
    nodes = found(machines, [PREVIOUS] * 3)
    publish(Client([nodes[0].url], machines.transport), "hosts", [f"{HEADER}\n{hosts(0, flows)}"])

    def figures(name: str, of: list[Node]) -> list[int]:
        urls = {node.url for node in of}
        return [entry.get(name) or 0 for entry in machines.describe(of[0])["nodes"] if entry["url"] in urls]

    def await_all_cells(holders: list[Node]) -> None:
        def are_even() -> bool:
            shares = figures("nonzeros", holders)
            return sum(shares) == flows and min(shares) > 0.75 * flows / len(holders)

        eventually(f"{holders} to share all cells", are_even)

    for node in nodes:
        await_all_cells(nodes)
        stop_for_upgrade(node, limit_mb)
        await_all_cells([other for other in nodes if other is not node])
        node.start()
        machines.await_up(nodes)
    eventually("a refresh", lambda: any(figures("refreshes", nodes[-1:])))
    assert max(map(peak_bytes, nodes)) < limit_mb * MIB


@pytest.mark.parametrize("shortened", [False, True])
def test_the_window_does_not_move_while_that_refresh_is_held_back(machines: Machines, shortened: bool) -> None:
    """It would move by itself in a cluster that is full for 10 s and a bin, or at once for a shorter retention."""
    nodes = found(machines, [PREVIOUS] * 3, flags=("--bin-seconds", 1, "--retain-hours", 2))
    late = hosts(0, 10_000).replace(str(FIRST_HOUR), str(FIRST_HOUR + 5400))
    publish(Client([nodes[0].url], machines.transport), "hosts", [f"{HEADER}\n{hosts(0, 300_000)}{late}"])

    def window_start() -> Any:
        url = f"{nodes[0].url}/v1/versions/latest"
        reply = eventually("a version", lambda: r if (r := machines.transport.get(url)).status == 200 else None)
        return reply.json()["window_start"]

    def is_held_back() -> bool:
        return "needs a higher limit" in (machines.describe(nodes[0]).get("refusal") or "")

    def restart_in_turn(name: str, value: int) -> None:
        for node in nodes:
            kill([node], signal.SIGTERM)
            node.set_flag(name, value)
            node.start()
            machines.await_up(nodes)

    before: int = eventually("a window", window_start)
    for node in nodes:
        stop_for_upgrade(node, 150)
        if node is nodes[-1]:
            eventually("a refusal", is_held_back)
        node.start()
        machines.await_up(nodes)
    if shortened:
        restart_in_turn("--retain-hours", 1)
    time.sleep(15)
    assert window_start() == before
    assert is_held_back()

    if shortened:
        restart_in_turn("--memory-limit-mb", 2000)
        eventually("the shorter window", lambda: bool(window_start() == before + 3600))


@pytest.mark.parametrize("limit_mb", [0, 2000])
def test_a_window_that_the_upgrade_shortens_moves_only_after_a_pause(machines: Machines, limit_mb: int) -> None:
    """A lack of room would be reported in that pause. A busy machine can only make it longer."""
    (node,) = found(machines, [PREVIOUS], flags=("--bin-seconds", 1, "--retain-hours", 2))
    late = hosts(0, 1000).replace(str(FIRST_HOUR), str(FIRST_HOUR + 5400))
    publish(Client([node.url], machines.transport), "hosts", [f"{HEADER}\n{hosts(0, 1000)}{late}"])

    def window_start() -> Any:
        reply = machines.transport.get(f"{node.url}/v1/versions/latest")
        return reply.json()["window_start"] if reply.status == 200 else None

    before: int = eventually("a window", window_start)
    stop_for_upgrade(node, limit_mb)
    node.set_flag("--retain-hours", 1)
    stopped_at = time.monotonic()
    node.start()
    eventually("the shorter window", lambda: bool(window_start() == before + 3600))
    assert time.monotonic() - stopped_at > PAUSE_SECONDS / 2
