"""A fibre of flows is never split, so with few and long fibres one node may hold most of the tensor.

Promises: C23 (stored nonzeros have max/mean at most 1.10), B5.
Trigger: four connections that recur in each of 30,000 bins of a second, and no other traffic, on three nodes. The
control gives each flow a source of its own.
Cause: findings judge a fibre within one tile, so the positions of flows (src/base/key.h) leave out the time.
"""

import numpy as np
from kit import CONTROL, Bug, Cluster, flows, run, until


def main():
    cells = np.arange(120_000)
    with Cluster(3, "--rank", 2, "--bin-seconds", 1) as cluster:
        for part in np.array_split(cells, 8):
            same = np.ones(len(part), int)
            cluster.store(flows(1 + (part if CONTROL else part % 4), 9 * same, 443 * same, 1_700_000_000 + part // 4))

        def shares():
            return [node.get("nonzeros", 0) for node in cluster.get("/v1/cluster")["nodes"]]

        def is_balanced():
            now = shares()
            return sum(now) == len(cells) and max(now) <= 1.1 * np.mean(now)

        if not until(is_balanced, 20, 0.5):
            raise Bug(f"expected max/mean of at most 1.10; after 20 s at rest the nodes hold {shares()}")
        return f"the nodes hold {shares()}"


run(main)
