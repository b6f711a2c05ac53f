"""What takes a node's memory without being counted against its limit."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from promises.cap import MIB, peak_bytes
from promises.nemesis import eventually
from promises.workload import FIRST_HOUR
from test_ledger import put
from test_long_refreshes import patternless
from test_outage import settled
from trial import StartCluster

pytestmark = pytest.mark.xfail(reason="a known issue")


def test_cursors_do_not_fill_a_node(start_cluster: StartCluster) -> None:
    """cursors_grow_without_bound. The tensor has one cell."""
    limit_mb, step = 80, 2000
    cluster = start_cluster(1, "--memory-limit-mb", limit_mb, rank=2)

    def send(log: int) -> None:
        batch, row = f"log-{log}/0?cursor={'c' * 1000}", f"10.0.0.1,10.0.0.2,443,{FIRST_HOUR},1\n"
        eventually(f"room for log {log}", lambda: put(cluster, batch, row).status == 200, patience=10)

    with ThreadPoolExecutor(32) as pool:
        for first in range(0, 100_000, step):
            list(pool.map(send, range(first, first + step)))
            assert peak_bytes(cluster.nodes[0]) / MIB <= limit_mb, f"after {first + step} logs"


@pytest.mark.usefixtures("at_scale")
def test_flows_with_no_pattern_keep_within_the_memory_limit(start_cluster: StartCluster) -> None:
    """memory_outside_the_budgets"""
    cluster = start_cluster(1, "--memory-limit-mb", 100, rank=32)
    for seq in range(100):
        if put(cluster, f"fill/{seq}", patternless(seq, 100_000, hosts=20_000)).status != 200:
            break
        settled(cluster)
    assert peak_bytes(cluster.nodes[0]) / MIB <= 100
