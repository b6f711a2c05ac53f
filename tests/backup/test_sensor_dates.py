"""A sensor's last batch keeps its date, however long the backup lay or the cluster was down."""

import time
from pathlib import Path

from promises.nemesis import eventually, kill, start
from promises.workload import FIRST_HOUR
from support.api import put, rows
from support.trial import TAKE_OVER, StartCluster, tidecp
from tidecp import Client


def test_neither_a_restore_nor_a_restart_dates_a_batch(start_cluster: StartCluster, tmp_path: Path) -> None:
    original, restored = start_cluster(1, rank=2), start_cluster(1, rank=2)
    for seq in range(2):  # The second comes before the leader dates batches again.
        assert put(original, f"a/{seq}", rows(5, FIRST_HOUR)).status == 200
    latest = time.time() + 5
    tidecp("backup", "--url", original.urls[0], tmp_path / "backup")
    kill(original.nodes)
    time.sleep(max(0, latest + 2 - time.time()))

    tidecp("restore", "--url", restored.urls[0], tmp_path / "backup", *TAKE_OVER)
    start(original.nodes)
    clients = [Client(it.urls) for it in (restored, original)]
    eventually("the batch's date", lambda: all(it.sensors()[0]["last_batch"] <= latest for it in clients))
