"""All that a small batch sets off between the nodes follows the batch, and not the tensor."""

import itertools
import re
import time

from promises.client import Client
from promises.nemesis import eventually
from trial import StartCluster, batches_of, deliver, tidecp

STORED_ENTRIES = 2_500_000
# A full refresh and a save of the rows take several megabytes at this size.
MOST_BYTES = 500_000
# What a pause sets off has begun by then. On a slow machine less has, which fails nothing.
WATCHED_SECONDS = 6


def test_a_small_batch_costs_few_bytes_with_all_that_follows_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    client = Client(cluster.urls, cluster.transport)
    tidecp("generate", "--entries", STORED_ENTRIES, "--url", cluster.urls[0])
    lines = tidecp("generate", "--entries", STORED_ENTRIES, "--from", STORED_ENTRIES - 10_000).splitlines()
    batches = enumerate(itertools.cycle(batches_of(lines, 100)))

    def all_bytes_sent() -> float:
        metrics = "".join(cluster.transport.get(f"{url}/metrics").body.decode() for url in cluster.urls)
        counters = re.findall(r"^tidecp_(?:control|round|bulk)_bytes_sent\S* (\S+)", metrics, re.MULTILINE)
        assert len(counters) == 3 * len(cluster.urls)
        return sum(map(float, counters))

    def is_cheap() -> bool:
        before = all_bytes_sent()
        seq, body = next(batches)
        version: int = deliver(client, ("small", seq), body).reply["version"]
        eventually("its version", lambda: (client.read(client.good_node())[0].version or 0) >= version)
        time.sleep(WATCHED_SECONDS)
        sent = all_bytes_sent() - before
        print(f"batch {seq} cost {sent:.0f} bytes")
        return sent < MOST_BYTES

    # The first batches may overlap the work that the load has paid for.
    eventually("two cheap batches in a row", lambda: is_cheap() and is_cheap())
