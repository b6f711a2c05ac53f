"""K21 is left on more than one node: three equal nodes refuse for good while the busiest has never held 80% of its limit.

Promise: C17. The thresholds are those of k21_small_node_refuses_for_good, applied to the node that holds most.
Trigger: plain use. Three nodes of 300 MB are fed the standard stream until they have taken nothing for 40 s. The control feeds 100k entries.
Cause: Headroom::note (src/intake/headroom.cc) multiplies all of a refresh's rise by rise_margin and by `failover`, though not all of it
grows with the share.
"""

import time

from kit import CONTROL, Bug, Cluster, Setup, run
from scenes import tell

LIMIT = 300


def main():
    with Cluster(3, "--memory-limit-mb", LIMIT) as cluster:
        feed = cluster.generate("--entries", "200M", "--hours", 8, "--to", "100k" if CONTROL else "10M")
        end, cells, grew_at = time.monotonic() + 240, 0, time.monotonic()
        while feed.poll() is None:
            time.sleep(1)
            version = cluster.latest()
            if time.monotonic() > end:
                raise Setup("the nodes neither filled nor took the stream")
            if not version or version["nonzeros"] != cells or version["staleness"]["batches_behind"]:
                cells, grew_at = version["nonzeros"] if version else 0, time.monotonic()
            elif time.monotonic() > grew_at + 40:
                tell(cluster, "at the end")
                resident, peak = (max(cluster.memory_mb(i, field) for i in range(3)) for field in ("VmRSS", "VmHWM"))
                figures = f"{cells} cells, at most {resident:.0f} of {LIMIT} MB resident and a peak of {peak:.0f}"
                if resident < 0.45 * LIMIT and peak < 0.8 * LIMIT:
                    raise Bug(
                        f"expected more batches to be taken at {figures}; for 40 s all got '{version['staleness']['refusal']}'"
                    )
                return f"the nodes are truly full at {figures}"
        if feed.returncode:
            raise Setup("the generator failed")
        return "the whole stream was taken"


run(main)
