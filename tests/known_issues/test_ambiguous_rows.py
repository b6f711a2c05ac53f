"""Rows whose bytes do not tell whether they are new calls."""

from pathlib import Path

import pytest

from support.sensor import Site
from support.trial import StartCluster, run

pytestmark = pytest.mark.xfail(reason="a known issue")


def test_a_small_piece_is_not_sent_again(start_cluster: StartCluster, tmp_path: Path) -> None:
    """k9_piece_counts_twice"""
    site = Site(start_cluster(1, rank=2), tmp_path)
    site.ingest(site.log("whole.csv", range(900)))
    run(*site.command, site.log("piece.csv", range(500, 505)))
    site.await_rows(range(900))
