"""A small node that joins and gets no tiles still goes far past --memory-limit-mb, since it must back up a large node's rows.

Promise: O4 (a node is not taken past its limit), O12, C17.
Trigger: plain use. A node of 100 MB joins one that has 1.4 million source hosts at rank 32. In the control there are 20,000.
Cause: find_small_workers (src/engine/small_workers.cc) only keeps tiles from it. It stays a worker, so Location::backup_of makes it hold
its neighbour's rows for every readable version.
"""

import time

import numpy as np
from kit import CONTROL, Bug, Cluster, flows, run

LIMIT_MB = 100


def main():
    random = np.random.default_rng(1)

    def batch(size):
        source = random.integers(0, 20_000 if CONTROL else 2**24, size)
        return flows(
            0x0A000000 + source, 0x0B000000 + random.integers(0, 100, size), random.integers(0, 9, size), 1_700_002_800
        )

    with Cluster(1, "--memory-limit-mb", 4000, "--threads", 2) as cluster:
        cluster.send(batch(750_000))
        cluster.store(batch(750_000), 150)
        cluster.start(1, ["--memory-limit-mb", LIMIT_MB])
        cluster.await_ready()
        cluster.await_up()
        replies = []
        for _ in range(15):
            replies.append(cluster.offer(batch(1000), 0))
            time.sleep(1)
        peak, state = cluster.memory_mb(1, "VmHWM"), cluster.get("/v1/cluster")
        figures = (
            f"the new node has {state['nodes'][1]['nonzeros']} cells and reached {peak:.0f} of {LIMIT_MB} MB; "
            f"{sum(status == 200 for status, _ in replies)} of 15 batches were taken, and the refusal is '{state['refusal']}'"
        )
        if peak > LIMIT_MB:
            raise Bug(figures)
        return figures


run(main)
