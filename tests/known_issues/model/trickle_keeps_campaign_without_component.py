"""One flow a second keeps a scan that far outweighs the weakest component from getting one.

Promise: M6 (a campaign gets a component once it outweighs the weakest, by a quarter in a calm tensor).
Trigger: plain use, default settings. The scene of idle_cluster_never_models_small_campaign with a scan of 100 hosts,
  but a quiet sensor goes on
  sending one stray flow a second. In the control it is silent.
Cause: the fix, RefreshSchedule::is_owed(), needs a pause of 2 s, which any entry ends. Otherwise only growth starts a
  refresh, and no clock does: here about ten minutes of this trickle, and longer in proportion to the tensor.
"""

import time

import kit
import numpy as np
from kit import block, joined, noise

SCANNER = 70 << 24


def main():
    rng, day = np.random.default_rng(1), np.arange(24)
    services = [
        block((10 << 24) + 1000 * k + np.arange(50), (32 << 24) + 100 * k + np.arange(10), 443, day) for k in range(12)
    ]
    scanned = 100
    with kit.Cluster() as cluster:
        cluster.send(joined(*services, noise(rng, 12_000, day)))
        cluster.settle()
        cluster.first_covering(block(SCANNER, (71 << 24) + np.arange(scanned), 445, 23))
        for _ in range(20):
            if not kit.CONTROL:
                cluster.send(noise(rng, 1, 23))
            time.sleep(1)
        idle = cluster.wait()
        listed = cluster.json(f"/v1/versions/{idle['version']}/lookup/{kit.address(SCANNER)}")["modes"]["src"]
    weight, weakest = np.log(2) * np.sqrt(scanned), min(it["weight"] for it in idle["components"])
    strength = max((it["strength"] for it in listed), default=0)
    return weight > 2 * weakest and strength < weight / 2, (
        f"the scan would weigh {weight:.1f}, and the weakest component weighs {weakest:.1f}. After 20 s "
        f"the scanner is in {len(listed)} components, with a strength of {strength:.1f}; expected about {weight:.1f}"
    )


kit.run(main)
