"""A cluster that fills while its smaller node is down has no room for a failure once that node is back.

Promise: C2, B7, O4. The manual excuses only a cluster that "was full before a small node joined".
Trigger: founders of 600, 600 and 200 MB, all with tiles. The small one is stopped, and the feed goes on. It returns, and all are `up`. A large one crashes.
Cause: `State::spared_members` (cluster/ledger/state.cc) counts an absent node only if it was spared when it left. One that had tiles counts
as a full heir while `smallest_footprint` (cluster/leader/capacity.cc) forgets its limit, and it is spared on its return.
--control leaves the small node running.
"""

import signal
import time

from kit import CONTROL, Bug, Cluster, Setup, run
from scenes import hosts


def fill(cluster):
    """Sends new hosts until none was taken for 10 s."""
    sent, taken_at = 1000, time.monotonic()
    while time.monotonic() < taken_at + 10:
        status, reply = cluster.offer(hosts(sent, 20_000), 0)
        if status == 200:
            sent, taken_at, ack = sent + 20_000, time.monotonic(), reply
        else:
            time.sleep(0.2)
    if not cluster.published(ack, 90):
        raise Setup("the load was not published")
    time.sleep(5)


def survives_crash(cluster):
    """A follower with tiles crashes, just as the next hour's first batch comes, which a full cluster with retention takes."""
    view = cluster.get("/v1/cluster")
    victim = max(node["id"] for node in view["nodes"] if node["nonzeros"] and node["url"] != view["leader"])
    other = min(set(cluster.running()) - {victim})
    cluster.procs[victim].send_signal(signal.SIGSTOP)
    status, ack = cluster.offer(hosts(0, 20, hour=1), other)
    cluster.stop(victim)
    if status != 200:
        raise Setup(f"the last batch got {status}: {ack}")
    if not cluster.published(ack, 60):
        refusal = cluster.get("/v1/cluster")["refusal"]
        raise Bug(
            f"with one of {len(view['nodes'])} nodes down, an acknowledged batch is in no version after 60 s: {refusal}"
        )
    return f"the batch was published with one of {len(view['nodes'])} nodes down"


class Unequal(Cluster):
    def start(self, i, flags=None):
        super().start(i, ["--memory-limit-mb", (600, 600, 200)[i], "--retain-hours", 8])


def main():
    with Unequal(3) as cluster:
        cluster.await_up()
        cluster.store(hosts(0, 1000))
        time.sleep(3)
        if not CONTROL:
            cluster.stop(2, signal.SIGTERM)
        fill(cluster)
        if not CONTROL:
            cluster.start(2)
        cluster.await_up()
        time.sleep(10)
        return survives_crash(cluster)


run(main)
