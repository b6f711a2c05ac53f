"""A read of a pinned version while the large node is away loads its whole share into a spared node, which passes its limit and then stops all ingest until the pin ends.

Promises: O4, C17 (ingest resumes by itself), and docs/operations.md: such a node "holds no rows".
Trigger: one node of 6,000 MB with 3 million hosts, and two of 100 MB that get no tiles. A version is pinned, the large node is restarted,
and meanwhile an analyst reads the pinned components at a small one. The control leaves the read out.
Cause: a share is read back from the fragment store whole, by whichever node is asked, with no regard to later.spared (Holder::restore in
src/versions/holder_reads.cc). Headroom then reports kFull, and leader::refusal (limits.cc) heeds spared workers.
"""

import time

from kit import CONTROL, Bug, Cluster, Setup, run, until
from scenes import all_up, fill, hosts, refusal, say, tell

LARGE, SMALL = 6000, 100


def main():
    with Cluster(1, "--memory-limit-mb", LARGE, "--threads", 2) as cluster:
        fill(cluster, most=3_000_000, size=500_000, quiet=30)
        time.sleep(3)
        for i in (1, 2):
            cluster.start(i, ["--memory-limit-mb", SMALL])
            all_up(cluster, i + 1)
        cluster.store(hosts(0, 100))
        status, pinned = cluster.ask(0, "POST", "/v1/versions/latest/pin?seconds=600&pin=a")
        if status != 200:
            raise Setup(f"the pin got {status}: {pinned}")
        cluster.store(hosts(0, 100))
        tell(cluster, "pinned")
        cluster.stop(0)
        time.sleep(4)
        if not CONTROL:
            say("the read got", cluster.ask(1, "GET", f"/v1/versions/{pinned['version']}/components?top=10")[0])
        cluster.start(0)
        time.sleep(3)
        all_up(cluster, 3)
        tell(cluster, "back")
        began = time.monotonic()
        taken = until(lambda: cluster.offer(hosts(0, 100), 0)[0] == 200, 45, 1)
        tell(cluster, "at the end")
        peak = max(cluster.memory_mb(i, "VmHWM") for i in (1, 2))
        ingest = (
            f"taken after {time.monotonic() - began:.0f} s"
            if taken
            else f"refused for 45 s with all up: '{refusal(cluster)}'"
        )
        if peak > SMALL or not taken:
            raise Bug(
                f"expected the spared nodes to stay within {SMALL} MB, and ingest to go on; one peaked at {peak:.0f}, and 100 rows were {ingest}"
            )
        return f"the spared nodes peaked at {peak:.0f} MB, and 100 rows were {ingest}"


run(main)
