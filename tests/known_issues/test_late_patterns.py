"""Late rows in a window under 75 hours."""

import pytest

from findings.test_whole_patterns import search
from promises.nemesis import eventually, kill, start
from promises.workload import FIRST_HOUR
from support.api import latest, put
from support.patterns import SCANNER, SERVER, VICTIM, WORM, patterns, row, usual
from support.trial import StartCluster

ISSUE = pytest.mark.xfail(reason="a known issue", raises=AssertionError)


@pytest.mark.parametrize("restarts", [pytest.param(True, marks=ISSUE), False])
def test_a_late_scan_makes_a_pattern_after_a_restart(start_cluster: StartCluster, restarts: bool) -> None:
    cluster = start_cluster(1, "--retain-hours", 48)
    search(cluster, 0, usual(range(40)), 39)
    search(cluster, 1, usual(range(40, 56)), 55)
    eventually("expiry", lambda: bool(latest(cluster)["window_start"] == FIRST_HOUR + 8 * 3600))
    assert put(cluster, "late/0", "".join(row(SCANNER, VICTIM, port, 50) for port in range(1, 201))).status == 200
    if restarts:
        kill(cluster.nodes)
        start(cluster.nodes)
    eventually("a batch", lambda: put(cluster, "x/0", row(WORM, SERVER, 22, 55)).status == 200)
    search(cluster, 2, "", 55)
    search(cluster, 3, "", 55)
    assert [it["counts"]["flows"] for it in patterns(cluster, f"host={SCANNER}")] == [200]


@pytest.mark.parametrize("is_late", [pytest.param(True, marks=ISSUE), False])
def test_a_nightly_job_whose_log_is_late_makes_no_pattern(start_cluster: StartCluster, is_late: bool) -> None:
    def job(hour: int) -> str:
        return "".join(row("10.5.0.1", f"10.6.0.{i}", 445, hour, 5) for i in range(1, 100))

    cluster = start_cluster(1, "--retain-hours", 48)
    search(cluster, 0, usual(range(40)) + job(2) + job(26), 39)
    search(cluster, 1, usual(range(40, 56)) + job(50) * (not is_late), 55)
    eventually("expiry", lambda: bool(latest(cluster)["window_start"] == FIRST_HOUR + 8 * 3600))
    search(cluster, 2, job(50) * is_late, 55)
    assert patterns(cluster, "host=10.5.0.1") == []


@pytest.mark.parametrize("nodes", [pytest.param(3, marks=ISSUE), 1])
def test_late_scans_make_patterns(start_cluster: StartCluster, nodes: int) -> None:
    cluster = start_cluster(nodes, "--retain-hours", 48)
    search(cluster, 0, usual(range(40)), 39)
    search(cluster, 1, usual(range(40, 56)), 55)
    eventually("expiry", lambda: bool(latest(cluster)["window_start"] == FIRST_HOUR + 8 * 3600))
    scans = (
        row(f"192.0.2.{it}", f"10.1.0.{it}", 2000 + 100 * it + port, 50) for port in range(100) for it in range(1, 7)
    )
    search(cluster, 2, "".join(scans), 55)
    search(cluster, 3, "", 55)
    flows = [sum(it["counts"]["flows"] for it in patterns(cluster, f"host=192.0.2.{n}")) for n in range(1, 7)]
    assert min(flows) >= 95, flows
