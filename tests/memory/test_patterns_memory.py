"""The search for patterns keeps within the memory limit, whatever backlog it meets."""

import random

from promises.cap import MIB, peak_bytes
from promises.nemesis import eventually
from support.api import ask
from support.patterns import SCANNER, VICTIM, patterns, row, usual
from support.storage import admit
from support.trial import StartCluster

LIMIT_MB, HOURS, SOURCES, PROBES = 130, 11, 800, 260


def test_a_backlog_of_background_scans(start_cluster: StartCluster) -> None:
    """Each source of the noise makes a pattern with hundreds of labels. A narrow scan is still listed."""
    cluster, draw = start_cluster(1, "--memory-limit-mb", LIMIT_MB, rank=2), random.Random(1).choices
    hosts, ports = [f"12.0.{i >> 8}.{i & 255}" for i in range(4096)], range(1000, 5096)
    scan = "".join(row(SCANNER, VICTIM, port, HOURS - 1) for port in range(1, 201))
    batches = [usual(range(HOURS))]
    for hour in range(3, HOURS):
        for first in range(0, SOURCES, 200):
            sources = [f"48.{hour}.{i >> 8}.{i & 255}" for i in range(first, first + 200)] * PROBES
            probes = zip(sources, draw(hosts, k=len(sources)), draw(ports, k=len(sources)), strict=True)
            batches.append("".join(row(*probe, hour) for probe in probes))
    for seq, lines in enumerate([*reversed(batches), scan]):  # No hour can be judged before the first has come.
        admit(cluster, f"p/{seq}", lines)
    listing = f"/v1/versions/latest/patterns?host={SCANNER}"
    eventually("the scan's pattern", lambda: bool(ask(cluster, "GET", listing).json()["patterns"]))
    assert len(patterns(cluster)) > 50
    assert peak_bytes(cluster.nodes[0]) <= LIMIT_MB * MIB
