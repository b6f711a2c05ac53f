"""A known-good scanner still hides a real scattered scan, because its cells make the targets "busy".

Promises: F11 (known-good hosts are left out as sources), F3. A variant of known_good_scanners_hide_real_findings.
Trigger: the site's known-good vulnerability scanner tries 20 ports of 200 scattered hosts. Then a worm tries port 445 of the same hosts.
Cause: BusyHosts::count() in src/findings/busy_hosts.cc counts every cell, and is not given Terms::known_good.
"""

from kit import CONTROL, Cluster, Setup, judge

GOOD, WORM = "10.0.0.2", "10.0.0.9"
HOSTS = [f"10.{20 + i % 100}.{i}.7" for i in range(200)]


def scene() -> list[str]:
    with Cluster() as cluster:
        if cluster.call("POST", "known-good", add=GOOD)[0] != 200:
            raise Setup("the list was not changed")
        scanned = [it.replace(".7", ".8") for it in HOSTS] if CONTROL else HOSTS
        cluster.send([(GOOD, host, port, 1, 1) for host in scanned for port in range(1, 21)])
        cluster.send([(WORM, host, 445, 5, 1) for host in HOSTS])
        listed = [it for it in cluster.settle() if it["kind"] == "host_scan" and it["src"] == [WORM]]
    return (
        []
        if listed
        else ["expected the worm's scan of 200 hosts that only a known-good scanner had touched, got no host scan"]
    )


judge(scene, "the scan is listed")
