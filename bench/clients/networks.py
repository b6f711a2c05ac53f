"""What a table of a million networks costs one node: its load, and the processor time of reads and of ingest.

    ./dev bench networks

Three nodes take turns: one has no table, one a table that names every host, and one a table that names an eighth.
"""

import argparse
import http.client
import operator
import statistics
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial
from ipaddress import IPv4Address
from pathlib import Path

from many_findings import Bench, scattered
from promises.nemesis import Cluster
from promises.transport import Transport
from support.local_cluster import await_publication
from support.trial import TIDECP, tidecp

READS_IN_A_ROW = 10
ENTRIES = 100_000
READS = (
    "versions/latest/findings?limit=100",
    "events?limit=100",
    "findings/1",
    "versions/latest/components",
    "hosts/16.0.0.0",
)


def seconds_of(cluster: Cluster) -> float:
    """The processor time of the node, by the clock that Linux numbers after its process."""
    return time.clock_gettime(~(cluster.nodes[0].pid or 0) << 3 | 2)


def table_of(numbers: range) -> str:
    return "".join(f"{IPv4Address(int(scattered(it)) & ~255)}/24,network {it},,list{it % 5}\n" for it in numbers)


def read(path: str, cluster: Cluster, _: int) -> None:
    with closing(http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"))) as connection:
        for _ in range(READS_IN_A_ROW):
            connection.request("GET", f"/v1/{path}")
            connection.getresponse().read()


def ingest(cluster: Cluster, turn: int) -> None:
    tidecp("generate", "--url", cluster.urls[0], "--entries", ENTRIES, "--seed", turn, "--producer", f"p{turn}")
    await_publication(cluster.urls[0])


def compare(
    what: str, clusters: dict[str, Cluster], rounds: int, scale: float, work: Callable[[Cluster, int], None]
) -> None:
    costs: dict[str, list[float]] = {name: [] for name in clusters}
    for turn in range(rounds):
        for name, cluster in clusters.items():
            before = seconds_of(cluster)
            work(cluster, turn)
            costs[name].append((seconds_of(cluster) - before) * scale)
    ratios = {name: statistics.median(map(operator.truediv, it, costs["none"])) for name, it in costs.items()}
    print(
        f"{what}:", "; ".join(f"{name} {statistics.median(it):.0f} ({ratios[name]:.3f})" for name, it in costs.items())
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=200)
    parser.add_argument("--ingests", type=int, default=6)
    options = parser.parse_args()
    half = 500_000
    tables = {
        "none": "network\n",
        "all named": table_of(range(half)) + table_of(range(1 << 22, (1 << 22) + half)),
        "few named": table_of(range(0, 2 * half * 8, 8)),
    }
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        clusters = {}
        for name, table in tables.items():
            cluster = Cluster(TIDECP, Path(folder) / name[:3], 1, ("--rank", 4, "--threads", 1), Transport())
            clusters[name] = stack.enter_context(closing(cluster))
            cluster.up()
            began = time.monotonic()
            assert cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/networks", table).status == 200
            stored = time.monotonic() - began
            Bench(cluster).get("hosts/16.0.0.0")
            print(f"{name}: stored in {stored:.1f} s, and read after {time.monotonic() - began:.1f} s")
            Bench(cluster).load(2000, 3, is_harmless=False)
        for path in READS:
            compare(f"{path}, us", clusters, options.rounds, 1e6 / READS_IN_A_ROW, partial(read, path))
        compare("an entry, ns", clusters, options.ingests, 1e9 / ENTRIES, ingest)


if __name__ == "__main__":
    main()
