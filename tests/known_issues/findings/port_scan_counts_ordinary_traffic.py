"""A port scan is dated by, and counts, its source's ordinary use of the same server.

Promises: F7 (`counts`, `hours` in which it was active, `first_seen`). ordinary_traffic_counted_in_host_scan, for the other kind of scan.
Trigger: a workstation uses port 443 of a server for 19 hours. In the 20th it tries 99 other ports of it, once each.
Cause: SourceCounter::count() in src/findings/source_counter.cc asks is_probe() only for host scans.
"""

from kit import CONTROL, Cluster, hours_of, judge, only


def scene() -> list[str]:
    with Cluster() as cluster:
        rows = [("10.0.0.6", "10.7.7.8" if CONTROL else "10.7.7.7", 443, h, 400 + 9 * h * h) for h in range(19)]
        cluster.send(rows + [("10.0.0.6", "10.7.7.7", port, 19, 1) for port in range(1, 100)])
        scan = only(cluster.settle(3), "port_scan")
    got = scan["counts"]["flows"], hours_of(scan)
    return [] if got == (99, [19]) else [f"expected 99 flows in hour 19, got {got[0]} flows from hour {got[1][0]} on"]


judge(scene, "the scan has its own flows and hour")
