"""Twenty thousand growing scans take a node past its memory limit, while `tidecp_needed_memory_bytes` says that it is a quarter full.

Promise: OP3.
Trigger: 20,000 sources, as of a worm, each try about 100 hosts an hour on port 445. The control has the same cells, with those sources on the known-good list.
Cause: the ledger's findings and events (findings/book.cc, findings/policy.h) have fixed limits, and the prices of node/memory_watch.cc leave the ledger out.
"""

import kit
import numpy as np
from kit import CONTROL, Bug, Cluster, body, now, wait_for

LIMIT_MB = 400
SOURCES = 20_000


def scene():
    cluster = Cluster(size=3, flags=["--memory-limit-mb", LIMIT_MB], rank=1)
    if CONTROL:
        cluster.must("known-good", "--add", "10.0.0.0/16")
    rng = np.random.default_rng(1)
    peak = needed = 0

    def measure():
        nonlocal peak, needed
        for process in cluster.nodes.values():
            status = dict(line.split(":", 1) for line in open(f"/proc/{process.pid}/status"))
            peak = max(peak, int(status["RssAnon"].split()[0]) * 1024 // 10**6)
        needed = max(
            [needed, *(node["needed_memory_bytes"] // 10**6 for node in cluster.get("/v1/cluster").get("nodes", []))]
        )
        if peak > 1.1 * LIMIT_MB:
            raise Bug(
                f"expected at most {LIMIT_MB} MB, got {peak} MB without file pages, while needed_memory_bytes never passed {needed} MB"
            )
        return now() > kit.BEGAN + 160

    for seq in range(200):
        if measure():
            break
        src = np.repeat(np.arange(SOURCES), 20)
        batch = body(src, rng.integers(0, 2500, len(src)), np.full(len(src), 445), np.full(len(src), seq // 5))
        wait_for(lambda: measure() or cluster.ask("PUT", f"/v1/batches/feed/{seq}", batch)[0] == 200, 170)
        wait_for(
            lambda: measure() or cluster.get("/v1/versions/latest").get("staleness", {}).get("batches_behind") == 0, 170
        )
        if seq % 10 == 9:
            kit.say(
                f"{peak} MB, {needed} MB needed, findings:",
                cluster.get("/v1/versions/latest/findings?limit=1").get("total"),
                cluster.get("/v1/cluster").get("refusal"),
            )
    return f"the peak was {peak} MB"


kit.run(scene)
