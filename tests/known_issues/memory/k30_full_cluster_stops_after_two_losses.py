"""K30: a full cluster of five that loses two nodes never publishes the batches that it has acknowledged.

Promises: C1, C2, B7 (publishing goes on while any minority is lost).
Trigger: five nodes with --memory-limit-mb 200 are fed until they are full. Two are killed just after one more batch
is acknowledged, which retention lets in since it is of a new hour. The control kills one.
Cause: room is kept for one failed peer only (failover in src/node/memory_watch.cc), and with fewer workers than
the nodes say they need, Supervisor::next_attempt (src/cluster/leader/supervisor.cc) starts no attempt.
"""

import time

import numpy as np
from kit import CONTROL, Bug, Cluster, Setup, flows, run

LIMIT_MB = 200


def main():
    random = np.random.default_rng(1)

    def batch(size, hour=0):
        src, dst = random.integers(0x0A000000, 0x0B000000, size), 0x0B000000 + random.integers(0, 4, size)
        return flows(src, dst, 443, 1_700_002_800 + 3600 * hour)

    with Cluster(5, "--memory-limit-mb", LIMIT_MB, "--rank", 16, "--retain-hours", 24) as cluster:
        # Full is when a batch has been refused for 15 s, in which the nodes come to rest.
        end, taken_at = time.monotonic() + 200, time.monotonic()
        while time.monotonic() < taken_at + 15:
            if cluster.offer(batch(30_000), node=cluster.seq % 5)[0] == 200:
                taken_at = time.monotonic()
            else:
                time.sleep(0.3)
            if time.monotonic() > end:
                raise Setup("the cluster did not fill")
        ack = cluster.send(batch(2000, hour=1), 20)
        for node in (4,) if CONTROL else (3, 4):
            cluster.procs[node].kill()
        time.sleep(1)
        # That one may have been published in time.
        status, reply = cluster.offer(batch(2000, hour=2))
        ack = reply if status == 200 else ack
        if not cluster.published(ack, 45):
            version = cluster.latest()
            raise Bug(
                f"expected version {ack['version']}, which an acknowledgement named; after 45 s the latest is "
                f"{version['version']}, {version['staleness']['batches_behind']} batches behind: "
                f"'{version['staleness']['refusal']}'"
            )
        return "every acknowledged batch was published"


run(main)
