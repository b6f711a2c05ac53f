"""From two million cells on, a few heavy pairs of hosts get no component, and versions stay far below 0.98 of a refit.

Promise: B11, M1 (0.98 of a refit), M6 (a campaign gets a component once it outweighs the weakest), B3.
Trigger: plain use, one node, rank 16, log1p, no fault. 2.5 million cells with a fit of 0.25, and then one batch of
  192 flows: 8 pairs of hosts, each with a count of a million in each of 24 hours. Each outweighs the weakest component
  by far. The control has 1.8 million cells, so that there is no miniature.
  The rival is the version itself with its weakest components replaced by the pairs that it lacks, in NumPy.
Cause: heavy_labels() in src/cp/miniature.cc judges which labels are heavy from a Glimpse of one cell in about 64,
  which misses a label with few, large cells. The miniature then keeps it once in 27 times. Looks
  (Refresher::look(), cp::check()) and full refreshes (Search::scout_miniature()) scout only there. A probe does
  find the pairs, but the look or sweep that follows forgets its suspects, and opens the gate.
"""

import os

import kit
import numpy as np
from kit import block, joined, noise

COUNT, HOURS = 1e6, np.arange(24)


def judge(cluster, document, model, pairs):
    tensor = cluster.tensor(document)
    rival = tensor.aligned(*model)
    lacking = [p for p in pairs if np.abs(rival[0][np.searchsorted(tensor.keys[0], p[0, 0])]).max() < 0.1]
    for column, pair in zip(np.argsort([c["weight"] for c in document["components"]]), lacking):
        for mode in range(4):
            rival[mode][:, column] = np.isin(tensor.keys[mode], pair[mode]) * (np.log1p(COUNT) if mode == 3 else 1)
    fit, other = tensor.fit(*model), tensor.fit(tensor.keys, rival)
    return fit < 0.98 * other, (
        f"version {document['version']} (exact: {document['fit_is_exact']}) lacks {len(lacking)} of 8 "
        f"pairs, and its fit of {fit:.4f} is {fit / other:.3f} of {other:.4f}"
    )


def main():
    rng = np.random.default_rng(int(os.environ.get("SEED", 1)))
    scale = 0.7 if kit.CONTROL else 1
    sizes = [int(1200 * scale), int(1100 * scale)] + [3] * 14
    services = [
        block((10 << 24) + 2000 * k + np.arange(n), (32 << 24) + 100 * k + np.arange(20), 443, HOURS)
        for k, n in enumerate(sizes)
    ]
    usual = joined(*services, noise(rng, int(1_400_000 * scale), HOURS, 20000))
    pairs = [block((70 << 24) + k, (71 << 24) + k, 5000 + k, HOURS) for k in range(8)]
    with kit.Cluster(rank=16, threads=2) as cluster:
        for part in np.array_split(usual, 3, axis=1):
            cluster.send(part)
        cluster.settle()
        first = cluster.first_covering(joined(*pairs), COUNT)
        cluster.settle(quiet=6)
        last = cluster.pin()
        results = [judge(cluster, *first, pairs), judge(cluster, last, cluster.model(last), pairs)]
        text = f"at first {results[0][1]}; once idle, {results[1][1]}; expected 0.98 or more"
        if os.environ.get("VERIFY"):
            text += f"; verify says {cluster.verify()}"
    return any(broken for broken, _ in results), text


kit.run(main)
