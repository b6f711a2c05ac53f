"""One restart of a large node hands its tiles to the spared nodes for good, and a cluster with gigabytes of room refuses for ever.

Promise: C17 (429 is for full memory, and ingest resumes by itself when the cause ends), C2.
Trigger: one node of 4,000 MB and four small ones that get no tiles. The cluster takes batches. The large node crashes and is
started again. The control leaves it running.
Cause: can_take_over lets the small nodes take the tiles with no margin. best_deal (src/cluster/leader/capacity.cc) never spares
an owner, and nothing sheds a node's tiles for its memory, so they keep even shares after the large node is back.
"""

import time

from kit import CONTROL, Bug, Cluster, Setup, run, until
from scenes import all_up, fill, hosts, refusal, tell

LARGE, SMALL = 4000, 150


def main():
    with Cluster(1, "--memory-limit-mb", LARGE) as cluster:
        fill(cluster, most=120_000)
        time.sleep(3)
        for i in range(1, 5):
            cluster.start(i, ["--memory-limit-mb", SMALL])
            all_up(cluster, i + 1)
        cluster.store(hosts(0, 100))
        tell(cluster, "joined")
        if any(node["nonzeros"] for node in cluster.get("/v1/cluster")["nodes"][1:]) or refusal(cluster):
            raise Setup("the small nodes were not spared")
        if not CONTROL:
            cluster.stop(0)
            time.sleep(10)
            tell(cluster, "crashed")
            cluster.start(0)
            time.sleep(3)
            all_up(cluster, 5)
        time.sleep(5)
        taken = until(lambda: cluster.offer(hosts(0, 100), 0)[0] == 200, 75, 1)
        tell(cluster, "at the end")
        peak = max(cluster.memory_mb(i, "VmHWM") for i in range(1, 5))
        if not taken:
            raise Bug(
                f"expected batches to be taken as before the restart; for 75 s with all five up, 100 rows got '{refusal(cluster)}', "
                f"while node 0 holds {cluster.memory_mb(0):.0f} of {LARGE} MB (small nodes' peak: {peak:.0f} of {SMALL})"
            )
        return "batches are taken"


run(main)
