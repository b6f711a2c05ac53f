"""A full node counts the cells that it refuses only in memory."""

import pytest

from promises.nemesis import eventually
from test_full_history import CELLS, await_expiry, full_history
from test_history import restart, time_of
from test_history_room import await_start, store
from test_ledger import latest, put, rows
from trial import StartCluster

pytestmark = pytest.mark.xfail(reason="a known issue")


def test_refused_hours_after_a_gap_outlast_a_restart(start_cluster: StartCluster) -> None:
    """full_disk_forgets_refused_bins_after_gap"""
    cluster = full_history(start_cluster)
    for hour in range(100, 104):
        if hour == 103:
            await_expiry(cluster, 2)
            restart(cluster, cluster.nodes, {})
            eventually("a full disk", lambda: "disk" in (cluster.describe().get("refusal") or ""))
        store(cluster, f"few/{hour}", rows(CELLS // 10, time_of(hour)) * 10)
        assert put(cluster, f"whole/{hour}", rows(CELLS, time_of(hour))).status == 429
        await_start(cluster, "window_start", hour - 1)
    eventually("a third hour to expire", lambda: bool(latest(cluster)["history_start"] >= time_of(3)), patience=15)
