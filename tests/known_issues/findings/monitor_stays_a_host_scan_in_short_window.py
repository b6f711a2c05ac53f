"""With --retain-hours 8, a monitor that polls one block every ten minutes is still listed as a host scan for good.

Promises: K13 as fixed (docs/findings.md: listed "for its first 11 bins"; at 0.4.0: "ends once it calls the same hosts again").
Trigger: monitor_stays_a_host_scan, for 30 hours, on a cluster that keeps 8, as the manual's own runs do.
Cause: is_probe() in src/findings/pace.cc wants 12 stored bins, which a window of under 12 never has.
"""

import time

import kit
from kit import CONTROL, Cluster, judge

kit.START = (int(time.time()) // 3600 - 29) * 3600


def scene() -> list[str]:
    with Cluster("--retain-hours", "24" if CONTROL else "8") as cluster:
        for first in range(0, 30, 3):
            cluster.send(
                [("10.0.0.9", f"10.5.5.{i}", 161, h, 6) for i in range(1, 101) for h in range(first, first + 3)]
            )
        listed = cluster.settle()
    return (
        [f"expected no finding after 30 hours of polls, got a {listed[0]['kind']}: {listed[0]['reason']}"]
        if listed
        else []
    )


judge(scene, "the monitor is not listed")
