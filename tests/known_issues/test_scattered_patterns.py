"""A pattern keeps only a sample of its labels, so it cannot count the cells of scattered ones again."""

import pytest

from promises.nemesis import eventually
from support.api import latest, put
from support.patterns import SCANNER, patterns, row, usual
from support.trial import StartCluster

pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError, strict=True)


def test_a_pattern_of_scattered_hosts_counts_all_of_its_cells(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    cells = {(i, port, 4) for i in range(300) for port in (139, 445)}
    cells |= {(i, 445, hour) for i in range(20) for hour in range(8)}
    sweep = "".join(row(SCANNER, f"10.{3 + (i >> 8)}.{i & 255}.9", port, hour) for i, port, hour in sorted(cells))
    put(cluster, "p/0", usual(range(8)) + sweep)
    latest(cluster)
    eventually("the search", lambda: patterns(cluster, f"host={SCANNER}"))
    assert [it["counts"]["cells"] for it in patterns(cluster, f"host={SCANNER}")] == [600]
