"""A beacon is dropped as part of a host scan that does not count it, if the scan has its host on one port and its port on other hosts.

Promises: F4 (only a listed scan's fibre is no beacon). A variant of ordinary_traffic_counted_in_host_scan.
Trigger: a host calls 10.5.5.7:443 six times an hour. It sweeps port 445 of 10.5.5.0/24, and port 443 of 10.6.6.0/24.
Cause: Reach::has() in src/findings/beacons.cc tests the scan's hosts and ports apart, and not as pairs.
"""

from kit import CONTROL, Cluster, judge, only

SOURCE = "10.0.0.9"


def scene() -> list[str]:
    with Cluster() as cluster:
        cluster.send([(SOURCE, "10.5.5.7", 443, h, 6) for h in range(8)])
        only(cluster.settle(3), "beacon")
        rows = [(SOURCE, f"10.5.5.{i}", 445, 7, 1) for i in range(1, 101)]
        cluster.send(rows + [(SOURCE, f"10.6.6.{i}", 444 if CONTROL else 443, 7, 1) for i in range(1, 101)])
        listed = cluster.settle()
    scan = only(listed, "host_scan")
    if any(it["kind"] == "beacon" for it in listed):
        return []
    return [
        f"expected the beacon to stay, got only a host scan of {scan['counts']['flows']} flows (the sweeps have 200, the beacon 48)"
    ]


judge(scene, "the beacon stays")
