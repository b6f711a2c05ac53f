"""A cell that keeps getting huge counts retires services that it does not touch, though there is rank to spare.

Promise: M3 (fewer than R components only if the data need no more), M6, and the limit in docs/model.md: beside one huge
  count, patterns "that have one keep it".
Trigger: --values count --rank 8. Six services have components. Then 30 batches each add 2^32 - 1 (COUNT) to one
  cell, which shares its hosts with the first service only. The control adds 1,000.
Cause: not traced; the fix of large_count_retires_all_patterns mends pruning only. Probably a challenger that lacks the
  services (an escape from nothing) wins by rounding, as contests cannot see such shares. They then never come back.
"""

import os

import kit
import numpy as np
from kit import block, joined, noise

COUNT = 1000 if kit.CONTROL else float(os.environ.get("COUNT", 2**32 - 1))


def main():
    services = [
        block((10 << 24) + 100 * k + np.arange(20), (32 << 24) + 100 * k + np.arange(10), 443, 0) for k in range(6)
    ]
    with kit.Cluster(rank=8, values="count") as cluster:
        first, _ = cluster.first_covering(joined(*services, noise(np.random.default_rng(3), 500, 0)))
        ids = {it["id"] for it in first["components"] if it["weight"] > 10}
        if len(ids) != 6:
            raise kit.Setup("the services have no components")
        for batch in range(30):
            cluster.first_covering(block(10 << 24, 32 << 24, 80, 0), COUNT)
        idle = cluster.settle()
        (sources, *_), (rows, *_) = cluster.model(idle)
    kept = ids & {it["id"] for it in idle["components"]}
    modelled = sum(np.abs(rows[(sources - (10 << 24)) // 100 == k]).max() > 0.01 for k in range(6))
    return modelled < 5 and len(kept) < 5, (
        f"in the idle cluster {modelled} of 6 services have a component, and {len(kept)} have "
        f"their ids. The version has {len(idle['components'])} components of 8"
    )


kit.run(main)
