"""An original that was only out of reach does not learn of a promotion."""

import signal
from pathlib import Path

import pytest

from promises.workload import FIRST_HOUR
from support.api import put, rows
from support.trial import TAKE_OVER, StartCluster, tidecp
from tidecp import Client


@pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)
def test_a_replaced_original_takes_no_batch(start_cluster: StartCluster, tmp_path: Path) -> None:
    """two_live_clusters"""
    original, restored = start_cluster(1, rank=2), start_cluster(1, rank=2)
    Client(original.urls).query(group_by=[], min_version=put(original, "a/0", rows(5, FIRST_HOUR)).json()["version"])
    tidecp("backup", "--url", original.urls[0], tmp_path / "backup")
    original.nodes[0].signal(signal.SIGSTOP)
    try:
        tidecp("restore", "--url", restored.urls[0], tmp_path / "backup", *TAKE_OVER)
    finally:
        original.nodes[0].signal(signal.SIGCONT)
    assert put(original, "a/1", rows(5, FIRST_HOUR)).status != 200
