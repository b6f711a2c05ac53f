"""While scans grow slowly, another optimum pulls ahead, and full refreshes do not try for it.

Promise: model.md ("Every version has at least 0.98 of the fit of the best of three refits").
Trigger: raw counts and signed factors of rank 4. Six scans cross in two cells, and grow by 0.6% of the tensor a batch.
Cause: only random starts find the three components that cancel, and a calm refresh seldom earns a try.
"""

import sys
from pathlib import Path

import kit
import numpy as np

ROOT = Path(__file__).resolve().parents[3]
sys.path += [str(path) for path in (*ROOT.glob("bench/*/"), ROOT / "tests", ROOT / "python" / "src")]

from creeping_fit import scene
from large_fit import tensor_of
from promises.refit import Refitter


def main():
    rank, load, feed = scene(885008)
    batches = np.array_split(feed, 160, axis=1)[:61]
    with kit.Cluster(rank=rank, values="count") as cluster:
        for flows in np.array_split(kit.joined(load, *batches[:52]), 2, axis=1):
            cluster.send(*kit.multiplied(flows[:4], flows[4], 19))
        cluster.wait()
        for flows in batches[52:]:
            document, _ = cluster.first_covering(*kit.multiplied(flows[:4], flows[4], 19))
    refitter = Refitter(tensor_of(kit.joined(load, *batches), "count"))
    ratio = document["fit"] / max(refitter.from_random_start(rank, seed)[1] for seed in range(5))
    return ratio < 0.98, f"a fit of {document['fit']:.4f} is {ratio:.4f} of the best of five random starts"


kit.run(main)
