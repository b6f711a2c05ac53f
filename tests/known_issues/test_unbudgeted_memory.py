"""What takes a node's memory without being counted against its limit."""

from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes
from support.api import put
from support.failures import settled
from support.ingest import send_logs
from support.model import patternless
from support.trial import StartCluster

pytestmark = pytest.mark.xfail(reason="a known issue")


@pytest.mark.usefixtures("at_scale")
def test_new_cursors_cost_the_same_however_many_are_kept(start_cluster: StartCluster) -> None:
    """cursors_grow_without_bound. Each snapshot writes all of them again."""
    cluster, step = start_cluster(1, "--memory-limit-mb", 80, rank=2), 6000

    def written_after(first: int) -> int:
        send_logs(cluster, range(first, first + step))
        return int(Path(f"/proc/{cluster.nodes[0].pid}/io").read_text().partition("wchar:")[2].split()[0])

    totals = [written_after(first) for first in range(0, 6 * step, step)]
    assert totals[-1] - totals[-2] < 2 * totals[0]


@pytest.mark.usefixtures("at_scale")
def test_flows_with_no_pattern_keep_within_the_memory_limit(start_cluster: StartCluster) -> None:
    """memory_outside_the_budgets"""
    cluster = start_cluster(1, "--memory-limit-mb", 100, rank=32)
    for seq in range(100):
        if put(cluster, f"fill/{seq}", patternless(seq, 100_000, hosts=20_000)).status != 200:
            break
        settled(cluster)
    assert peak_bytes(cluster.nodes[0]) / MIB <= 100
