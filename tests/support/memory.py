"""Clusters that are filled to their limits."""

import time
from collections.abc import Iterable

from promises.nemesis import Cluster, Node, eventually, start
from promises.workload import FIRST_HOUR, HEADER
from support.api import ask
from support.failures import settled
from support.machines import Machines
from support.trial import tidecp


def hosts(first: int, count: int) -> str:
    sources = range(first, first + count)
    return "".join(f"10.{i >> 16}.{i >> 8 & 255}.{i & 255},11.0.0.{i % 97},{i % 7},{FIRST_HOUR},1\n" for i in sources)


BATCH = 10_000


def found(machines: Machines, *limits_mb: int) -> list[Node]:
    nodes = machines.peers(len(limits_mb), "--retain-hours", 24, "--memory-limit-mb", 0)
    for node, limit_mb in zip(nodes, limits_mb, strict=True):
        node.set_flag("--memory-limit-mb", limit_mb)
        node.set_flag("--rank", 32)
    start(nodes)
    tidecp("init", "--url", nodes[0].url)
    machines.await_up(nodes)
    machines.publish(nodes[0], "first")
    return nodes


LASTING_SECONDS = 10


def refusal_for_memory(machines: Machines, node: Node) -> str:
    refusal = machines.describe(node).get("refusal") or ""
    return refusal if "memory" in refusal else ""


def obstacle(machines: Machines, nodes: list[Node], batch: str, lines: str, patience: float) -> str | None:
    """Sends a batch until it is published, or returns what prevents that: a death, or a lasting refusal for memory.

    Once the batch is acknowledged, the refusal may last for `patience`.
    """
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
        lasting = LASTING_SECONDS if version is None else patience
        return refusal if time.monotonic() > had_room_at + lasting else None

    result = eventually(f"a version with {batch}", outcome)
    return None if result == "published" else result


def has_room_for(machines: Machines, nodes: list[Node], batch: str, lines: str) -> bool:
    refusal = obstacle(machines, nodes, batch, lines, LASTING_SECONDS)
    assert all(node.is_running() for node in nodes)
    return refusal is None


def fill(cluster: Cluster, bodies: Iterable[str]) -> None:
    """Sends batches until one is refused although all before it are published."""
    for seq, body in enumerate(bodies):
        if ask(cluster, "PUT", f"/v1/batches/fill/{seq}", body).status != 200:
            return
        settled(cluster)
