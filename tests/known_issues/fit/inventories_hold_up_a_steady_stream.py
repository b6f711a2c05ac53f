"""With many small services, the versions of a slow and steady stream stop for seconds at a time, again and again.

Promise: model.md ("a steady stream seldom waits").
  A regression of f2ab4237, mended in part.
Trigger: plain use with default settings and one thread. Eight large services and 1,000 small ones, all on port 443, in
  under a million cells. The same traffic goes on at 1,200 cells a second. In the control there are 24 small ones, with the
  same cells in all.
Cause: about one full refresh in ten lists all left-out services anew, with up to 32 parties of scouts.
  The verdict goes by their number, since their time depends on the machine.
"""

import time

import kit
import numpy as np


def main():
    rng = np.random.default_rng(1)
    sizes = [1000] * 8 + ([416] * 24 if kit.CONTROL else [10] * 1000)

    def hour(h):
        cells = kit.joined(
            *(
                kit.block((10 << 24) + 2500 * k + np.arange(n), (32 << 24) + 100 * k + np.arange(5), 443, h)
                for k, n in enumerate(sizes)
            )
        )
        return kit.joined(cells[:, rng.random(cells.shape[1]) < 0.8], kit.noise(rng, 2000, h))

    with kit.Cluster(flags=["--memory-limit-mb", 4000, "--log-level", "debug"]) as cluster:

        def inventories():
            return open(f"{cluster.folder}/0.log").read().count("an inventory has")

        cluster.send(kit.joined(*map(hour, range(12))))
        cluster.settle()
        batches, waits = np.array_split(rng.permutation(hour(12), axis=1), 120, axis=1)[:70], []
        before = inventories()
        start = time.monotonic()
        for n, batch in enumerate(batches):
            time.sleep(max(0, start + 0.5 * n - time.monotonic()))
            sent = time.monotonic()
            cluster.send(batch)
            cluster.wait()
            waits.append(time.monotonic() - sent)
        slow = sum(wait > 1 for wait in waits)
        vain = inventories() - before
        return vain > 0, (
            f"{slow} of 70 versions took over 1 s, and the slowest {max(waits):.1f} s; "
            f"35 s of the stream took {time.monotonic() - start:.0f} s; it had {vain} inventories"
        )


kit.run(main)
