#!/usr/bin/python3
"""What many producers, many pins and old batch ids cost on three local nodes. See docs/performance.md."""

import argparse
import asyncio
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from promises.nemesis import Cluster
from promises.transport import Transport

BODY = "src,dst,port,ts\n10.0.0.1,10.0.0.2,443,1700000000\n"
Request = Callable[[str], Awaitable[int]]


def run_clients(urls: list[str], count: int, client: Callable[[int, Request], Awaitable[None]]) -> None:
    """Each client has one connection. Its requests are a method and a path, and give the status."""

    async def connect(number: int) -> None:
        url = urlsplit(urls[number % len(urls)])
        reader, writer = await asyncio.open_connection(url.hostname, url.port, limit=1 << 22)

        async def request(line: str) -> int:
            body = BODY if line.startswith("PUT") else ""
            writer.write(f"{line} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(head.lower().split(b"content-length:")[1].split()[0]))
            return int(head.split()[1])

        with closing(writer):
            await client(number, request)

    async def connect_all() -> None:
        await asyncio.gather(*map(connect, range(count)))

    asyncio.run(connect_all())


def send(urls: list[str], connections: int, ids: list[str], seconds: float = 1e9) -> int:
    """Takes ids from the end of the list, and returns how many were acknowledged."""
    end, total = time.monotonic() + seconds, len(ids)

    async def client(_: int, request: Request) -> None:
        while ids and time.monotonic() < end:
            batch = ids.pop()
            while await request(f"PUT /v1/batches/{batch}") != 200:
                await asyncio.sleep(0.1)

    run_clients(urls, connections, client)
    return total - len(ids)


def read(urls: list[str], readers: int, seconds: float) -> int:
    """Each reader asks for the whole latest document once a second."""
    end, answers = time.monotonic() + seconds, Counter[int]()

    async def client(number: int, request: Request) -> None:
        due = time.monotonic() + number / readers
        while max(due, time.monotonic()) < end:
            await asyncio.sleep(due - time.monotonic())
            answers[await request("GET /v1/versions/latest")] += 1
            due += 1

    run_clients(urls, readers, client)
    return answers[200]


def total(cluster: Cluster, figure: str) -> float:
    return float(sum(node[figure] for node in cluster.describe()["nodes"]))


def producers(cluster: Cluster) -> None:
    seconds, count = 5, 20_000
    ids = [f"sensor-{producer:05}/{seq}" for seq in range(60) for producer in random.sample(range(count), count)][::-1]
    send(cluster.urls, 256, [ids.pop() for _ in range(count)])
    rates: dict[int, list[float]] = {0: [], 400: []}
    with ProcessPoolExecutor(1) as pool:
        for readers in [0, 400] * 4:
            reads, cpu = pool.submit(read, cluster.urls, readers, seconds), total(cluster, "cpu_seconds")
            began = time.monotonic()
            rates[readers].append(send(cluster.urls, 64, ids, seconds) / (time.monotonic() - began))
            answered, cores = reads.result(), (total(cluster, "cpu_seconds") - cpu) / (time.monotonic() - began)
            print(f"{rates[readers][-1]:.0f} batches/s, {answered / seconds:.0f} reads/s, {cores:.2f} cores")
    print(f"readers cost {100 - 100 * statistics.median(rates[400]) / statistics.median(rates[0]):.0f}%")


def pins(cluster: Cluster, binary: Path, count: int) -> None:
    """Seven analysts a second pin for an hour, under a stream of 50,000 entries a second."""
    url, transport = cluster.urls[0], cluster.transport
    stream = ["--entries", "4000000", "--rate", "50000", "--scenario", "classic"]
    with subprocess.Popen([str(binary), "generate", "--url", url, *stream], stdout=subprocess.DEVNULL):
        time.sleep(5)
        replies, began = [], time.monotonic()
        for number in range(count):
            replies.append(transport.request("POST", f"{url}/v1/versions/latest/pin?seconds=3600"))
            time.sleep(max(0, began + number / 7 - time.monotonic()))
    versions = {reply.json()["version"] for reply in replies if reply.status == 200}
    print(f"pins {dict(Counter(reply.status for reply in replies))} on {len(versions)} versions")
    files = sum(path.stat().st_size for path in cluster.folder.glob("*/pinned-*"))
    memory = total(cluster, "memory_bytes") / len(cluster.nodes)
    print(
        f"a node has {memory / 2**20:.0f} MB of memory, and {files / len(cluster.nodes) / 2**20:.0f} MB of pinned files"
    )
    reads = [transport.get(f"{url}/v1/versions/{v}/factors/port") for v in random.sample(list(versions), len(versions))]
    worst = max((reply.end - reply.start for reply in reads), default=0)
    print(f"reads {dict(Counter(reply.status for reply in reads))}, the slowest in {worst:.3f} s")


def reused_ids(cluster: Cluster) -> None:
    send(cluster.urls, 1, ["quiet/0", "busy/0"])
    with ProcessPoolExecutor(3) as pool:
        for first in range(1, 1_800_000, 15_000):
            ids = [f"busy/{seq}" for seq in range(first, first + 15_000)]
            list(pool.map(send, [cluster.urls] * 3, [250] * 3, [ids[:5000], ids[5000:10_000], ids[10_000:]]))
    for batch in ("busy/0", "quiet/0", "busy/700000"):
        for kind, body in (("the same", BODY), ("other", BODY.replace("443", "22"))):
            reply = cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/{batch}", body)
            print(f"{batch} with {kind} rows: {reply.status} {json.dumps(reply.json())}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=("producers", "pins", "reused-ids"))
    parser.add_argument("--pins", type=int, default=400)
    parser.add_argument("--server", type=Path, help="another build of tidecp to run the nodes")
    options = parser.parse_args()
    binary = Path(__file__).resolve().parents[1] / "build" / "tidecp"
    flags = ("--rank", 32, "--threads", 1)
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(options.server or binary, Path(folder), 3, flags, Transport())) as cluster,
    ):
        cluster.up()
        if options.what == "pins":
            pins(cluster, binary, options.pins)
        else:
            (producers if options.what == "producers" else reused_ids)(cluster)


if __name__ == "__main__":
    main()
