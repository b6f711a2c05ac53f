"""Patterns leave out no stored cells, whether those came late or the pattern is wide."""

import pytest

from promises.nemesis import Cluster, eventually
from promises.workload import FIRST_HOUR
from support.api import latest, put
from support.patterns import SCANNER, VICTIM, patterns, row, usual
from support.trial import StartCluster


def search(cluster: Cluster, seq: int, rows: str, hour: int) -> None:
    """Sends `rows` with a scan in `hour`, whose pattern shows that a search has read the batch."""
    marker = f"198.51.100.{seq + 1}"
    scan = "".join(row(marker, f"10.9.{seq}.1", 1000 * (seq + 1) + port, hour) for port in range(100))
    reply = put(cluster, f"p/{seq}", rows + scan)
    assert reply.status == 200, reply.text
    latest(cluster)
    eventually("the search", lambda: patterns(cluster, f"host={marker}"))


@pytest.mark.parametrize(("window", "late_hour"), [(75, 20), (48, 45), (48, 20)])
def test_a_late_scan_within_the_window_makes_a_pattern(
    start_cluster: StartCluster, window: int, late_hour: int
) -> None:
    cluster = start_cluster(1, "--retain-hours", window)
    search(cluster, 0, usual(range(40)), 39)
    search(cluster, 1, usual(range(40, 56)), 55)
    if window < 56:
        eventually("expiry", lambda: bool(latest(cluster)["window_start"] == FIRST_HOUR + (56 - window) * 3600))
    search(cluster, 2, "".join(row(SCANNER, VICTIM, port, late_hour) for port in range(1, 201)), 55)
    assert [it["counts"]["flows"] for it in patterns(cluster, f"host={SCANNER}")] == [200]


@pytest.mark.parametrize("hosts", [250, 300])
def test_a_pattern_counts_all_cells_of_its_labels_and_hours(start_cluster: StartCluster, hosts: int) -> None:
    """A sweep of two ports includes 20 fibres that its source has in every hour, so they do not stand out."""
    cluster = start_cluster(1)
    cells = {(i, port, 4) for i in range(hosts) for port in (139, 445)}
    cells |= {(i, 445, hour) for i in range(20) for hour in range(8)}
    sweep = "".join(row(SCANNER, f"10.3.{i >> 8}.{i & 255}", port, hour) for i, port, hour in sorted(cells))
    search(cluster, 0, usual(range(8)) + sweep, 7)
    search(cluster, 1, "", 7)  # A search that is in a hurry leaves the counting to the next.
    (counts,) = (it["counts"] for it in patterns(cluster, f"host={SCANNER}"))
    assert (counts["hour"], counts["port"], counts["dst"]) == (1, 2, pytest.approx(hosts, rel=0.15)), counts
    assert (counts["cells"], counts["flows"]) == (2 * hosts, 2 * hosts)
