"""What the scripts of this folder share, on top of the unchanged kit."""

import sys
import time

import numpy as np
from kit import Setup, flows, until

HOUR = 1_700_000_000 // 3600 * 3600
T0 = time.monotonic()


def say(*words):
    print(f"[{time.monotonic() - T0:4.0f} s]", *words, file=sys.stderr, flush=True)


def hosts(first, count, hour=0):
    """One flow from each of so many new sources."""
    i = np.arange(first, first + count)
    return flows((10 << 24) + i, (11 << 24) + i % 97, i % 7, HOUR + 3600 * hour)


def dense(first, count, hour=0):
    """Scattered cells among a few thousand labels, so that the cells take the memory and not the search."""
    rng = np.random.default_rng(first)
    src, dst, port = (rng.integers(0, n, count) for n in (4000, 4000, 1000))
    return flows((10 << 24) + src, (11 << 24) + dst, port, HOUR + 3600 * hour, rng.integers(1, 1000, count))


def refusal(cluster):
    return (cluster.get("/v1/cluster") or {}).get("refusal") or ""


def tell(cluster, when):
    view = cluster.get("/v1/cluster") or {"nodes": []}
    cells = [(n["id"], n.get("state"), n["nonzeros"]) for n in view["nodes"]]
    memory = {i: f"{cluster.memory_mb(i):.0f}/{cluster.memory_mb(i, 'VmHWM'):.0f}" for i in cluster.running()}
    say(when, cells, "resident/peak", memory, repr(view.get("refusal")))


def fill(cluster, size=20_000, most=None, quiet=8, node=0, seconds=250, make=hosts):
    """Sends new hosts until none was taken for `quiet` seconds, or `most` are in. Returns how many are."""
    taken_at = began = time.monotonic()
    sent, ack = getattr(cluster, "sent", 0), None
    while time.monotonic() < taken_at + quiet and (most is None or sent < most):
        if time.monotonic() > began + seconds:
            raise Setup("the cluster did not fill")
        status, reply = cluster.offer(make(sent, size), node)
        if status == 200:
            sent, taken_at, ack = sent + size, time.monotonic(), reply
        elif status in (0, 429, 503):
            time.sleep(0.2)
        else:
            raise Setup(f"a batch got {status}: {reply}")
    if ack and not cluster.published(ack):
        raise Setup("the load was not published")
    cluster.sent = sent
    return sent


def all_up(cluster, count, seconds=90):
    def test():
        nodes = (cluster.get("/v1/cluster") or {}).get("nodes", [])
        return len(nodes) == count and all(node["up"] for node in nodes)

    if not until(test, seconds, 0.3):
        raise Setup(f"{count} nodes did not come up")


def needed_mb(cluster, node):
    text = cluster.ask(node, "GET", "/metrics")[1]
    return (
        next(
            float(line.split()[-1])
            for line in text.decode().splitlines()
            if line.startswith("tidecp_needed_memory_bytes")
        )
        / 2**20
    )
