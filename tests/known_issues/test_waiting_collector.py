"""A collector that sends in order shows nothing of its later traffic while it waits."""

import pytest

from promises.nemesis import eventually
from support.api import put, rows
from support.full_history import CELLS, HOURS, full_history
from support.history import time_of
from support.trial import StartCluster

pytestmark = pytest.mark.xfail(reason="a known issue")


def test_a_collector_that_waits_at_a_full_disk_gets_on(start_cluster: StartCluster) -> None:
    """full_cluster_expires_in_a_pause"""
    cluster = full_history(start_cluster)
    rest = rows(CELLS, time_of(HOURS - 1), 1)
    eventually("room for the rest of the hour", lambda: put(cluster, "old/1", rest).status == 200, patience=20)
