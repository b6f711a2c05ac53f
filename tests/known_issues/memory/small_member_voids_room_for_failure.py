"""With a small member that gets no tiles, no room is kept for a failed peer, and one crash takes the survivor past --memory-limit-mb.

Promise: O4 (a node keeps room for one failed peer; survivors take no more tiles than fit), C2.
Trigger: two nodes of 520 MB are joined by a third of 130 MB, which gets no tiles, as docs/operations.md says. Batches are sent until
they are refused. Then one large node is killed. In the control the third node has 520 MB too.
Cause: failover() (src/node/memory_watch.cc) and fewest_workers() (src/cluster/leader/choice.cc) count every voter as an heir, but
plan_recovery (src/engine/recovery.cc) gives small workers nothing. So the reserve is a factor of 1 where the share doubles.
"""

import time

import numpy as np
from kit import CONTROL, Bug, Cluster, flows, run, until

LIMIT_MB = 520
SMALL_MB = 130


def main():
    random = np.random.default_rng(1)

    def batch(size=100_000):
        hosts = random.integers(0, 20_000, (2, size))
        return flows(
            0x0A000000 + hosts[0],
            0x0B000000 + hosts[1],
            random.integers(0, 1000, size),
            1_700_002_800 + 3600 * (cluster.seq // 20),
            random.random(size) + 1,
        )

    def fill(most):
        refused = 0
        while refused < 12 and cluster.seq < most:
            status, _ = cluster.offer(batch(), cluster.seq % 2)
            refused = 0 if status == 200 else refused + 1
            time.sleep(1 if refused else 0)
        until(lambda: (v := cluster.latest()) and not v["staleness"]["batches_behind"], 60)

    def shares():
        return [node["nonzeros"] for node in cluster.get("/v1/cluster")["nodes"]]

    with Cluster(2, "--rank", 4, "--memory-limit-mb", LIMIT_MB) as cluster:
        fill(100)
        cluster.start(2, ["--rank", 4, "--memory-limit-mb", LIMIT_MB if CONTROL else SMALL_MB])
        cluster.await_ready()
        cluster.await_up()
        fill(10_000)
        before, peak = shares(), cluster.memory_mb(0, "VmHWM")
        cluster.stop(1)
        until(lambda: cluster.memory_mb(0, "VmHWM") > LIMIT_MB, 45)
        time.sleep(5)
        after = cluster.memory_mb(0, "VmHWM")
        figures = (
            f"its peak went from {peak:.0f} to {after:.0f} of {LIMIT_MB} MB, and the shares from {before} to {shares()}"
        )
        if after > LIMIT_MB:
            raise Bug("expected the survivor of one crash to stay within its limit; " + figures)
        return figures


run(main)
