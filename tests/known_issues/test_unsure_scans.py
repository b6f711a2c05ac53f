"""The rules pass over unsure cells, so a scan whose probes all look like replies is no finding."""

import pytest

from support.api import put
from support.findings import START, Feed
from support.trial import StartCluster

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError)


def test_a_scan_of_unsure_rows_is_listed(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, rank=2))
    rows = "".join(f"198.51.100.1,10.0.0.1,{65536 + port},{START},1\n" for port in range(1, 1000))
    put(feed.cluster, "rows/0?unsure=true", rows)
    feed.batches += 1
    assert feed.surveyed()["findings"]
