"""After a restart, a node that was well within its memory limit passes it.

Promise: a node keeps within --memory-limit-mb (operations.md).
Trigger: a generic tensor of four modes and over a million cells, at rank 128, with 210,000 labels in mode 3. The node is killed just
  after a small batch, and started again. In the control it is killed after the idle refresh, so no rows are owed.
  With flows the third mode is the ports, and the cost is at most about 85 MB, at rank 128.
Cause: solve_hosts() in src/cp/update/hosts.cc now solves that mode too if rows are owed. solve_mode() takes the last two
  modes whole, with no slabs, and Comparison::add() holds five dense copies of their rows, outside any budget.
"""

import os
import time

import kit
import numpy as np

LIMIT, RANK, LABELS = map(int, os.environ.get("SCENE", "500 128 210000").split())


def main():
    rng = np.random.default_rng(1)

    def hour(h, n=LABELS // 20):
        strays = [
            (11 << 24) + rng.integers(5000, size=n),
            (40 << 24) + rng.integers(5000, size=n),
            rng.integers(1 << 28, size=n),
            [h] * n,
        ]
        return kit.joined(
            *(
                kit.block((10 << 24) + 2500 * k + np.arange(size), (32 << 24) + 100 * k + np.arange(10), 443, h)
                for k, size in enumerate([500] * 4 + [20] * 100)
            ),
            strays,
        )

    with kit.Cluster(1, RANK, modes=4, flags=["--memory-limit-mb", LIMIT]) as cluster:

        def peak():
            return next(
                int(line.split()[1]) // 1024
                for line in open(f"/proc/{cluster.processes[0].pid}/status")
                if "VmHWM" in line
            )

        for h in range(20):
            cluster.send(hour(h))
        cluster.settle()
        cluster.send(rng.permutation(hour(20), axis=1)[:, :1200])
        cluster.wait()
        if kit.CONTROL:
            cluster.until(lambda: cluster.latest()["fit_is_exact"], 60, "the idle refresh")
            time.sleep(20)
        before = peak()
        cluster.kill(0)
        cluster.start(0)
        time.sleep(10)
        cluster.settle()
        return (
            peak() > LIMIT,
            f"with a limit of {LIMIT} MB, the peak was {before} MB before the restart and {peak()} MB after it",
        )


kit.run(main)
