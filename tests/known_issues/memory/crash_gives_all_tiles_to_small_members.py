"""When the only large node of three crashes, the two small ones that were spared tiles take them all, and go far past --memory-limit-mb.

Promise: O4 (survivors take no more tiles than fit; docs/operations.md: "If the survivors could not hold the lost tiles, they leave them"), C2.
Trigger: two nodes of 100 MB join one that holds 15 million cells, and get none. The large one is killed. The control leaves it running.
Cause: find_small_workers (src/engine/small_workers.cc) compares with the owners that are present, and finds nobody small if there is none.
fewest_workers (src/node/memory_watch.cc) is 0 on a node with no share, so the leader does not hold the attempt back either.
"""

import time

import numpy as np
from kit import CONTROL, Bug, Cluster, Setup, flows, run, until

LIMIT_MB = 100


def main():
    random = np.random.default_rng(1)
    with Cluster(1, "--rank", 2, "--memory-limit-mb", 4000, "--threads", 2) as cluster:
        for number in range(30):
            hosts = random.integers(0, 20_000, (3, 500_000))
            ack = cluster.send(
                flows(
                    0x0A000000 + hosts[0],
                    0x0B000000 + hosts[1],
                    hosts[2] % 1000,
                    1_700_002_800 + 3600 * (number // 4),
                    random.random(500_000) + 1,
                )
            )
        if not cluster.published(ack, 120):
            raise Setup("the load was not published")
        for i in (1, 2):
            cluster.start(i, ["--memory-limit-mb", LIMIT_MB])
            cluster.await_ready()
            cluster.await_up(120)
        time.sleep(10)
        cluster.await_up(120)

        def peak():
            return max(cluster.memory_mb(i, "VmHWM") for i in (1, 2))

        def shares():
            return [node.get("nonzeros") for node in (cluster.get("/v1/cluster") or {}).get("nodes", [])]

        before = f"a peak of {peak():.0f} of {LIMIT_MB} MB, with shares {shares()}"
        if peak() > LIMIT_MB:
            raise Setup("before the crash there was " + before)
        if not CONTROL:
            cluster.stop(0)
        if until(lambda: peak() > LIMIT_MB, 25):
            time.sleep(8)
            raise Bug(f"the small nodes had {before}; after one crash {peak():.0f} MB, with {shares()}")
        return f"the small nodes had {before}, and then {peak():.0f} MB"


run(main)
