"""A monitor's polls are listed as beacons by every survey of beacons, and ended by every full one, if some of its hosts are popular.

Promises: F4 (a source with 8 such fibres to one port of a block is no beacon), F6.
Trigger: a monitor polls port 161 of 10 hosts of one /24 for 50 bins. Three of them are servers with other clients. The feed goes on, at 2.5 million cells.
Cause: a survey of beacons passes over popular destinations (gather_beacons() in src/findings/deep_survey.cc), so drop_sweeps() counts
7 fibres where a full survey counts 10.
"""

import time

from kit import CONTROL, Cluster, judge

MONITOR = "10.0.0.9"


def scene() -> list[str]:
    with Cluster() as cluster:
        rows = [(MONITOR, f"10.5.5.{i}", 161, h, 12) for i in range(1, 11) for h in range(50)]
        rows += [
            (f"10.1.0.{c}", f"10.5.{6 if CONTROL else 5}.{i}", 443, c, 3) for i in range(1, 4) for c in range(1, 21)
        ]
        # Surveys of beacons come between full ones only from a million cells on.
        cluster.send(
            rows
            + [
                (f"10.3.{c // 200}.{c % 200}", f"10.{100 + d}.0.1", 443, (c + d) % 50, 1)
                for c in range(50_000)
                for d in range(50)
            ]
        )
        counts = [len(cluster.settle(3))]
        end = time.monotonic() + 25
        while time.monotonic() < end and len(counts) < 6:
            n = cluster.batches
            cluster.send([(f"10.2.{n % 250}.{c}", "10.9.9.9", 443, 49, 1) for c in range(100)])
            now = len(cluster.findings(host=MONITOR))
            counts += [now] * (now != counts[-1])
            time.sleep(0.05)
    return (
        [f"expected no finding, got in turn {counts} beacons of the monitor, whose traffic did not change"]
        if any(counts)
        else []
    )


judge(scene, "the monitor is never listed")
