"""A model that was fitted under protocol 4, whose search misses clients that rotate among servers."""

import random
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from machines import Machines, machines_in
from promises.client import Client
from promises.nemesis import Node, eventually, kill, start
from promises.workload import FIRST_HOUR, HEADER
from test_previous_protocol import PAUSE_SECONDS, PREVIOUS, found, stop_for_upgrade
from test_room_for_failures import hosts
from trial import TIDECP, publish

PROMISED_FIT = 0.98 * 0.1402  # Of the seeded refit of the day.


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def day() -> str:
    rng = random.Random(1)
    flows = [(f"10.0.{c >> 8}.{c & 255}", f"32.0.0.{(c + h) % 20}", 443, h) for c in range(600) for h in range(24)]
    flows += [(f"60.0.0.{k}", f"61.0.{k}.{i}", 22 + k, 23) for k in range(8) for i in range(100)]
    flows += [
        (f"11.0.{rng.randrange(20)}.{i % 250}", f"33.0.{rng.randrange(20)}.{rng.randrange(250)}", i % 997, i % 24)
        for i in range(3000)
    ]
    return HEADER + "".join(f"\n{src},{dst},{port},{FIRST_HOUR + 3600 * hour},1" for src, dst, port, hour in flows)


def version(machines: Machines, node: Node, name: int | str = "latest") -> Any:
    url = f"{node.url}/v1/versions/{name}"
    return eventually("a version", lambda: r if (r := machines.transport.get(url)).status == 200 else None).json()


def upgrade_poor_model(machines: Machines) -> tuple[Node, int]:
    """Returns a lone node and its last version under protocol 4. That search is lucky now and then."""
    for _ in range(20):
        (node,) = found(machines, [PREVIOUS], rank=8)
        publish(Client([node.url], machines.transport), "day", [day()])
        last = version(machines, node)
        kill([node])
        if last["fit"] < PROMISED_FIT:
            node.argv[0] = str(TIDECP)
            start([node])
            return node, last["version"]
    raise RuntimeError("protocol 4 left no poor model")


def test_an_idle_cluster_searches_it_once_after_the_upgrade(machines: Machines) -> None:
    node, _ = upgrade_poor_model(machines)
    eventually("a good fit", lambda: bool(version(machines, node)["fit"] >= PROMISED_FIT))
    searched = version(machines, node)["version"]
    kill([node])
    start([node])
    eventually("a new version", lambda: bool(version(machines, node)["version"] > searched))
    time.sleep(2 * PAUSE_SECONDS)
    assert machines.describe(node)["nodes"][0]["refreshes"] == 0


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
def test_the_first_version_after_the_upgrade_keeps_the_promise(machines: Machines) -> None:
    node, last = upgrade_poor_model(machines)
    assert version(machines, node, last + 1)["fit"] >= PROMISED_FIT


def test_nodes_that_kept_no_guess_of_its_refresh_still_hold_that_back(machines: Machines) -> None:
    """A node keeps none if it stops within 2 s of making it, or gets an empty disk."""
    nodes = found(machines, [PREVIOUS] * 3)
    publish(Client([nodes[0].url], machines.transport), "hosts", [f"{HEADER}\n{hosts(0, 300_000)}"])

    def is_held_back() -> bool:
        return "needs a higher limit" in (machines.describe(nodes[0]).get("refusal") or "")

    for node in nodes:
        stop_for_upgrade(node, 150)
        node.start()
        machines.await_up(nodes)
    eventually("a refusal", is_held_back)
    kill(nodes)
    for node in nodes:
        (node.folder / "memory").unlink(missing_ok=True)
    start(nodes)
    machines.await_up(nodes)
    time.sleep(2 * PAUSE_SECONDS)
    assert not any(node["refreshes"] for node in machines.describe(nodes[0])["nodes"])
    assert is_held_back()
