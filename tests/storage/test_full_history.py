"""A full disk lets its history expire for the new hours that it is offered."""

import pytest

from promises.nemesis import Cluster, eventually
from support.api import latest, put, rows
from support.full_history import CELLS, HOURS, full_history
from support.history import restart, time_of
from support.storage import store
from support.trial import StartCluster, let_expire


def await_expiry(cluster: Cluster, hours: int) -> None:
    eventually(f"{hours} hours to expire", lambda: bool(latest(cluster)["history_start"] >= time_of(hours)))


def test_a_window_that_found_no_disk_to_widen_takes_new_hours(start_cluster: StartCluster) -> None:
    cluster = full_history(start_cluster, window=30)
    for hour in (HOURS, HOURS + 1):
        assert put(cluster, f"new/{hour}", rows(CELLS, time_of(hour))).status == 200
    await_expiry(cluster, 2)


@pytest.mark.parametrize("restarts", [False, True])
def test_refused_hours_after_a_gap_expire_old_ones_on_the_operators_word(
    start_cluster: StartCluster, restarts: bool
) -> None:
    """The reserve gets many rows of few cells, so only the refused cells show that the hours are whole."""
    cluster = full_history(start_cluster)
    for hour in range(100, 104):
        if restarts and hour == 103:
            restart(cluster, cluster.nodes, {})
            eventually("a full disk", lambda: "disk" in (cluster.describe().get("refusal") or ""))
        store(cluster, f"few/{hour}", rows(CELLS // 10, time_of(hour)) * 10)
        refusal = put(cluster, f"whole/{hour}", rows(CELLS, time_of(hour)))
        assert refusal.status == 429
        assert "tidecp expire" in refusal.json()["error"]
    assert latest(cluster)["history_start"] == time_of(0)
    let_expire(cluster.urls, time_of(3))
    await_expiry(cluster, 3)
    assert latest(cluster)["history_start"] == time_of(3)
