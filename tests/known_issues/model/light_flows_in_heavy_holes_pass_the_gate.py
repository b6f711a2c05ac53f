"""Light flows that fill the holes of heavy patterns with no component are published far below 0.98 of a refit's fit.

Promise: B11, M1 (every version has 0.98 of a refit's fit, and publishing waits otherwise).
Trigger: plain use, default settings (rank 32, log1p). 64 like services, whose clients use half of their cells with
  about 3,000 flows each; 32 get a component. Then one batch has a single flow in some of the empty cells of the other 32.
  The control sends as many single flows of noise.
Cause: the gate books kLeadPerTurnover x turnover, here 2 d^2 for a new cell of value d (need() in src/cp/gate.cc). A refit
  that predicts N there gains 2 N d. N is the pattern's density times its usual value, here six times d. That is the
  assumption of journal/gate-bound.md, and it fails with no cancelling. `--count` shows it on raw counts.
"""

import sys

import kit
import numpy as np
from kit import block, joined, noise

COUNT = "--count" in sys.argv


def main():
    rng = np.random.default_rng(1)
    cells = [
        block((10 << 24) + 100 * k + np.arange(20), (32 << 24) + 100 * k + np.arange(10), 443, np.arange(8))
        for k in range(64)
    ]
    used = [rng.permutation(1600) < 800 for _ in cells]
    with kit.Cluster(values="count" if COUNT else "log1p") as cluster:
        cluster.send(joined(*(c[:, u] for c, u in zip(cells, used))), 30 if COUNT else 3000)
        before = cluster.settle()
        model = cluster.model(before)
        if cluster.judge_fit(before, model)[0]:
            raise kit.Setup("the first version is poor already")
        strength = np.bincount((model[0][0] - (10 << 24)) // 100, (model[1][0] ** 2).sum(1))
        holes = joined(*(cells[k][:, ~used[k]] for k in np.argsort(strength)[:32]))
        late = holes[:, rng.random(holes.shape[1]) < (1 if COUNT else 0.4)]
        late = noise(rng, late.shape[1], np.arange(8)) if kit.CONTROL else late
        return cluster.judge_fit(*cluster.first_covering(late))


kit.run(main)
