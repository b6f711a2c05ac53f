"""A removal from four nodes with nearly full disks gets 202, never ends, and the node that is added to make room stays `joining`.

Promise: O12, and docs/operations.md ("A removal gets 409 if ... half of their disks have no room even for a checkpoint").
It is full_disk_holds_removal_and_joiners again, which d19b61f brought back.
Trigger: each disk has free, beyond its reserve, 45% of what it holds, as after other files or a lowered --disk-limit-mb. A node is removed.
Cause: Shelf::has_room_to_rewrite (src/fragments/shelf.h) asks for a quarter of what is held. But a small checkpoint is written whole, and
on three nodes each stores half as much again as on four. So have_disk_without (src/cluster/leader/removal.cc) lets it begin.
--control leaves 250% free.
"""

import signal
import time

import numpy as np
from kit import CONTROL, Bug, Cluster, Setup, flows, run, until


def main():
    rng, size = np.random.default_rng(1), 250_000
    with Cluster(4, "--rank", 1) as c:
        for _ in range(16):
            ack = c.send(
                flows(*rng.integers(1, 4000, (2, size)), rng.integers(1, 9, size), 1767225600, 9 + rng.random(size))
            )
        c.published(ack)
        time.sleep(20)
        for i in range(4):
            limit = int(c.disk_mb(i) * (3.5 if CONTROL else 1.45) + 33)
            c.stop(i, signal.SIGTERM)
            c.start(i, ["--rank", 1, "--disk-limit-mb", limit])
            time.sleep(1)
            c.await_up()
        time.sleep(3)
        status, reply = c.ask(0, "DELETE", "/v1/cluster/nodes/3")
        if status == 409:
            return f"the removal was refused: {reply}"
        if status != 202:
            raise Setup(f"the removal got {status}: {reply}")
        states = lambda: {it["id"]: it["state"] for it in c.get("/v1/cluster")["nodes"]}
        if until(lambda: 3 not in states(), 45, 1):
            return "the node was removed"
        c.start(4, ["--rank", 1])
        if until(lambda: 3 not in states(), 60, 1):
            return "the node was removed once another had joined"
        raise Bug(f"105 s after the 202, and 60 s after a large node was started, the nodes are {states()}")


run(main)
