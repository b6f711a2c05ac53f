"""So many batches that the cluster forgets what the oldest held. It takes minutes, and runs only with `--forget`."""

import asyncio
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest

from promises.nemesis import kill, start
from promises.record import Settings
from promises.tensor import Entries
from promises.workload import FIRST_HOUR, HEADER
from support.api import latest, put
from support.trial import StartCluster

BATCHES = 2_050_000
CONNECTIONS = 900
ROW = f"10.0.0.1,10.0.0.2,80,{FIRST_HOUR}"


async def send(url: str, seqs: Iterator[int]) -> None:
    address, body = urlsplit(url), f"{HEADER}\n{ROW},1\n"
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    for seq in seqs:
        head = f"PUT /v1/batches/busy/{seq} HTTP/1.1\r\nHost: {address.netloc}\r\nContent-Length: {len(body)}\r\n\r\n"
        status = b""
        while status != b"200":
            writer.write((head + body).encode())
            reply = (await reader.readuntil(b"\r\n\r\n")).lower()
            await reader.readexactly(int(reply.partition(b"content-length:")[2].split()[0]))
            status = reply.split()[1]
            assert status in (b"200", b"429", b"503")
    writer.close()


async def flood(urls: list[str]) -> None:
    seqs = iter(range(BATCHES))
    await asyncio.gather(*(send(urls[number % len(urls)], seqs) for number in range(CONNECTIONS)))


def test_a_forgotten_id_gets_410_and_counts_once(start_cluster: StartCluster, pytestconfig: pytest.Config) -> None:
    if not pytestconfig.getoption("forget"):
        pytest.skip("give --forget")
    cluster = start_cluster(3, "--freshness-seconds", 0.05, rank=2)
    assert put(cluster, "quiet/0", f"{ROW},1\n").status == 200
    asyncio.run(flood(cluster.urls))
    digest = Entries([(1, f"{HEADER}\n{ROW},{BATCHES + 1}\n")], Settings(2)).digests({1: 0})[1]

    for turn, wiped in enumerate(cluster.nodes):
        expected = {"busy/0": [410, 410], f"busy/{BATCHES - 1_000_000}": [200, 409], "quiet/0": [200, 409]}
        found = {batch: [put(cluster, batch, f"{ROW},{count}\n").status for count in (1, 2)] for batch in expected}
        assert found == expected
        document = latest(cluster, put(cluster, f"empty/{turn}", "").json()["version"])
        assert (document["covers"]["busy"], document["cell_digest"]) == ([[0, BATCHES - 1]], f"{digest:016x}")
        kill(cluster.nodes)
        wiped.wipe()
        start(cluster.nodes)
        cluster.await_repair()
