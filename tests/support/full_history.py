"""What several tests share with test_full_history.py."""

from promises.nemesis import Cluster, eventually
from support.api import rows
from support.history import restart, time_of
from support.storage import await_start, store
from support.trial import StartCluster

HOURS = 40
CELLS = 2000  # In each.


def full_history(start_cluster: StartCluster, window: int = 2) -> Cluster:
    """A lone node with a whole history, which is restarted with that window and too little disk for batches."""
    cluster = start_cluster(1, "--retain-hours", 2, "--history-hours", HOURS, rank=1)
    store(cluster, "old/0", "".join(rows(CELLS, time_of(hour)) for hour in range(HOURS)))
    await_start(cluster, "window_start", HOURS - 2)
    restart(cluster, cluster.nodes, {"--disk-limit-mb": 50, "--retain-hours": window})
    eventually("a full disk", lambda: "disk" in (cluster.describe().get("refusal") or ""))
    return cluster
