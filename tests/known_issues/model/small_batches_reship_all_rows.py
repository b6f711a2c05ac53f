"""Below a million cells, most small batches of a new hour make the nodes exchange the rows of the whole tensor.

Promise: C23 (a round's bytes follow the batch), B4 (the old region's MTTKRP is not recomputed and reshipped), B6.
Trigger: plain use, three nodes, default settings. 920,000 cells, with some hosts that reach 100,000 addresses. Then
  batches of 20 flows (0.4 kB) of eight known services in a new hour. The control sends them to an hour that is full.
Cause: a8b2cba. Round::solve_mode() sets `unmended` whenever any component's share of an open bin grows by a fifth, and
  cp::mend() (src/cp/mend.cc) then lays out all cells, shares all rows, and computes two whole MTTKRPs, within the round.
"""

import re
import statistics
import time

import kit
import numpy as np
from kit import block, joined, noise


def sent(cluster):
    pages = (cluster.get_metrics(node) for node in range(3))
    return sum(float(re.search(r"^tidecp_round_bytes_sent\S* (\S+)", page, re.M)[1]) for page in pages)


def service(k, first, end, hours):
    return block((10 << 24) + 1000 * k + np.arange(first, end), (32 << 24) + 100 * k + np.arange(4), 443, hours)


def main():
    rng, hours = np.random.default_rng(1), np.arange(8)
    crawlers = [
        block((20 << 24) + 10 * k + np.arange(3), (40 << 24) + rng.choice(100_000, 8000, replace=False), 80, k % 8)
        for k in range(24)
    ]
    usual = joined(*[service(k, 0, 500, hours) for k in range(8)], *crawlers, noise(rng, 200_000, hours, 100_000))
    with kit.Cluster(3) as cluster:
        cluster.get_metrics = lambda node: cluster.request("GET", "/metrics", node=node)[1].decode()
        cluster.send(usual)
        cluster.settle()
        costs, times = [], []
        for n in range(64):
            before, start = sent(cluster), time.monotonic()
            cluster.send(service(n % 8, 5 * (n // 8), 5 * (n // 8) + 5, 7 if kit.CONTROL else 8))
            cluster.until(lambda: cluster.covered(cluster.latest()) == len(cluster.sent), 60, "a version")
            times.append(time.monotonic() - start)
            costs.append(sent(cluster) - before)
    median = statistics.median(costs)
    return median > 200_000, (
        f"a batch of 20 flows cost a median of {median / 1000:.0f} kB of round traffic (most "
        f"{max(costs) / 1000:.0f} kB), and {statistics.median(times):.2f} s; expected some 20 kB"
    )


kit.run(main)
