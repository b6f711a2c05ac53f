"""Rows from a sensor whose clock is wrong."""

import pytest

from test_history import ten_hours, time_of
from test_ledger import latest
from test_outage import settled
from trial import StartCluster

pytestmark = pytest.mark.xfail(reason="a known issue")


def test_two_hours_with_a_wrong_date_expire_nothing(start_cluster: StartCluster) -> None:
    """misdated_rows_expire_history"""
    account = ten_hours(start_cluster, nodes=1)
    for hour in (1000, 1001, *[11] * 10):
        account.send(hour)
        settled(account.cluster)
    assert latest(account.cluster)["history_start"] == time_of(2)
