"""All that a small batch sets off between the nodes follows the batch, and not the tensor."""

import itertools
import re
import time

import pytest

from promises.client import Client
from promises.nemesis import eventually
from support.trial import StartCluster, batches_of, deliver, tidecp

# A full refresh and a save of the rows take several megabytes at the larger size. On eight nodes the largest sources
# span tiles, and to survey those anew would take over one.
MOST_BYTES = 500_000
# What a pause sets off has begun by then. On a slow machine less has, which fails nothing.
SHORT_PAUSE_SECONDS = 6
# After a few rows, the search for patterns waits for a pause of 45 s. A slow machine needs longer for it.
LONG_PAUSE_SECONDS = 150
OPEN_HOURS_ARE_SEARCHED_WHOLE = pytest.mark.xfail(
    reason="a search for patterns sends bytes that follow the open hours", raises=AssertionError, strict=True
)


@pytest.mark.parametrize(
    ("nodes", "stored", "watched_seconds"),
    [
        (3, 2_500_000, SHORT_PAUSE_SECONDS),
        (8, 250_000, SHORT_PAUSE_SECONDS),
        (8, 2_500_000, SHORT_PAUSE_SECONDS),
        pytest.param(8, 2_500_000, LONG_PAUSE_SECONDS, marks=OPEN_HOURS_ARE_SEARCHED_WHOLE),
    ],
)
def test_a_small_batch_costs_few_bytes_with_all_that_follows_it(
    start_cluster: StartCluster, nodes: int, stored: int, watched_seconds: int
) -> None:
    cluster = start_cluster(nodes)
    client = Client(cluster.urls, cluster.transport)
    tidecp("generate", "--entries", stored, "--url", cluster.urls[0])
    lines = tidecp("generate", "--entries", stored, "--from", stored - 10_000).splitlines()
    batches = enumerate(itertools.cycle(batches_of(lines, 100)))

    def all_bytes_sent() -> float:
        metrics = "".join(cluster.transport.get(f"{url}/metrics").body.decode() for url in cluster.urls)
        counters = re.findall(r"^tidecp_(?:control|round|bulk)_bytes_sent\S* (\S+)", metrics, re.MULTILINE)
        assert len(counters) == 3 * len(cluster.urls)
        return sum(map(float, counters))

    def is_surveyed() -> bool:
        reply = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/latest/findings?limit=1")
        return reply.status == 200 and reply.json()["surveyed_batches"] == reply.json()["batches"]

    def is_cheap(seconds: int = SHORT_PAUSE_SECONDS) -> bool:
        before = all_bytes_sent()
        seq, body = next(batches)
        version: int = deliver(client, ("small", seq), body).reply["version"]
        eventually("its version", lambda: (client.read(client.good_node())[0].version or 0) >= version)
        eventually("its survey", is_surveyed)
        end = time.monotonic() + seconds
        while (sent := all_bytes_sent() - before) < MOST_BYTES and time.monotonic() < end:
            time.sleep(0.5)
        print(f"batch {seq} cost {sent:.0f} bytes")
        return sent < MOST_BYTES

    # The first batches may overlap the work that the load has paid for.
    eventually("two cheap batches in a row", lambda: is_cheap() and is_cheap())
    assert watched_seconds == SHORT_PAUSE_SECONDS or is_cheap(watched_seconds)
