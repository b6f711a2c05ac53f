"""In a large tensor, services that overlap an older one in every mode stay merged with it, and versions fall below 0.98.

Promise: B11, M1.
Trigger: plain use, one node, default settings, no fault. 15 services of 72,000 cells among noise. Then, batch by batch,
  one service after another gets a neighbour that shares nine tenths of its hosts, ports and hours. Each version is
  read when the cluster is idle and the fit exact. The rival has one component for each service, neighbour and overlap
  (at most 32), and so explains all but the noise. In the control the neighbours share nothing.
Cause: the best rank-1 pattern in what a merged component leaves has a small part of what a split would gain, and each
  split gains under kSplitPromise (Search::quick_challenger() and split_contest() in src/cp/search.cc). So every full
  refresh ends with no contest, and the losses add up. Only a random contest mends it, and
  Improver::random_contest_is_due() (src/cp/effort.cc) holds one for each third to two thirds of growth.
"""

import os

import kit
import numpy as np
from kit import block, joined, noise

NOISE, COUNT = int(os.environ.get("NOISE", 1_150_000)), float(os.environ.get("COUNT", 1))


def service(k, shift=0):
    return block(
        (10 << 24) + 10000 * k + 4 * shift + np.arange(40),
        (32 << 24) + 10000 * k + shift + np.arange(10),
        1000 + 40 * k + shift + np.arange(10),
        min(2 * shift, 6) + np.arange(18),
    )


def main():
    rng = np.random.default_rng(int(os.environ.get("SEED", 1)))
    usual = joined(*map(service, range(15)), noise(rng, NOISE, np.arange(24), 20000))
    with kit.Cluster() as cluster:

        def idle():
            d = cluster.latest()
            return (
                cluster.covered(d) == len(cluster.sent) and d["fit_is_exact"] and not d["staleness"]["refreshing"] and d
            )

        for part in np.array_split(usual, 4, axis=1):
            cluster.send(part)
        cluster.until(idle, 120, "an exact version")
        energy, ratios = usual.shape[1] * np.log(2) ** 2, []
        shared = 0 if kit.CONTROL else 36 * 9 * 9 * 16
        for k in range(8):
            cluster.send(service(k, 11 if kit.CONTROL else 1), COUNT)
            document = cluster.until(idle, 120, "an exact version")
            energy += (72000 - shared) * np.log1p(COUNT) ** 2 + shared * (np.log(2 + COUNT) ** 2 - np.log(2) ** 2)
            rival = 1 - np.sqrt(NOISE * np.log(2) ** 2 / energy)
            ratios.append(round(document["fit"] / rival, 4))
            if ratios[-1] < float(os.environ.get("STOP", 0.979)):
                break
        document = cluster.pin()
        text = (
            f"version {document['version']} has a fit of {cluster.tensor(document).fit(*cluster.model(document)):.4f}, "
            f"and the rival {rival:.4f}; the ratios were {ratios}; expected 0.98 or more"
        )
        if os.environ.get("VERIFY"):
            text += f"; verify says {cluster.verify()}"
    return min(ratios) < 0.98, text


kit.run(main)
