"""What takes a node's memory without being counted against its limit."""

from pathlib import Path

import pytest

from support.ingest import send_logs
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
