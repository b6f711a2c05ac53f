"""What was acknowledged gets published, and a cluster that cannot publish refuses batches."""

import random

from promises.nemesis import kill, start
from promises.workload import FIRST_HOUR
from test_ledger import latest, put, rows
from trial import StartCluster


def test_a_cell_whose_sum_has_rounded_is_recovered(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    rng = random.Random(1)
    for seq in range(8):
        counts = (rng.randrange(9 * 10**11, 10**12) for _ in range(24_000))
        lines = "".join(f"10.0.0.{i % 8},10.1.0.1,443,{FIRST_HOUR},{count}\n" for i, count in enumerate(counts))
        latest(cluster, put(cluster, f"hot/{seq}", lines).json()["version"])
    kill(cluster.nodes)
    start(cluster.nodes)
    assert latest(cluster, put(cluster, "p/0", rows(10, FIRST_HOUR)).json()["version"])["nonzeros"] == 18
