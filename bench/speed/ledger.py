#!/usr/bin/python3
"""What many producers, pins, old batch ids and logs cost on three local nodes. See docs/performance.md."""

import argparse
import asyncio
import json
import random
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Protocol
from urllib.parse import urlsplit

from promises.nemesis import Cluster, eventually
from promises.transport import Transport

BODY = "src,dst,port,ts\n10.0.0.1,10.0.0.2,443,1700000000\n"
SENSORS, FILE_SECONDS, RETAINED_HOURS, FIRST_SECOND = 100, 300, 24, 1_700_002_800


class Request(Protocol):
    async def __call__(self, line: str, body: str = ...) -> int: ...


def run_clients(urls: list[str], count: int, client: Callable[[int, Request], Awaitable[None]]) -> None:
    """Each client has one connection. Its requests are a method and a path, and give the status."""

    async def connect(number: int) -> None:
        url = urlsplit(urls[number % len(urls)])
        reader, writer = await asyncio.open_connection(url.hostname, url.port, limit=1 << 22)

        async def request(line: str, body: str = "") -> int:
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
            while await request(f"PUT /v1/batches/{batch}", BODY) != 200:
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


def time_of(file: int) -> int:
    return FIRST_SECOND + file // SENSORS * FILE_SECONDS


def send_files(urls: list[str], numbers: range) -> None:
    """Each file is one batch with a cursor of the size that `tidecp ingest` writes, and has a cell of its own."""
    left = iter(numbers)

    async def client(_: int, request: Request) -> None:
        for file in left:
            name, seconds = f"sensor-{file % SENSORS}:{random.getrandbits(64):016x}:0", time_of(file)
            line = f"PUT /v1/batches/{name}/0?time={seconds}&cursor={random.getrandbits(400):0100x}"
            while (status := await request(line, f"src,dst,port,ts\n10.0.0.1,10.0.0.2,{file % 1200},{seconds}")) != 200:
                assert status in (429, 503), status
                await asyncio.sleep(0.1)

    run_clients(urls, 900, client)


def files(cluster: Cluster, count: int) -> None:
    """A hundred sensors send five-minute files, as fast as the cluster takes them."""
    url, transport, step = cluster.urls[0], cluster.transport, count // 20

    def report(sent: int, seconds: float) -> bool:
        reply = transport.get(f"{url}/v1/versions/latest")
        if reply.status != 200 or reply.json()["staleness"]["batches_behind"]:
            return False
        version = reply.json()
        stored = sent - max(0, version["window_start"] - FIRST_SECOND) // FILE_SECONDS * SENSORS
        assert version["nonzeros"] == stored, (version["nonzeros"], stored)
        known = len(transport.get(f"{url}/v1/producers").json()["producers"])
        control = max(path.stat().st_size for path in cluster.folder.glob("*/control-*"))
        print(
            f"{sent} files, {step / seconds:.0f} a second: {stored} stored, {len(version['covers'])} in covers, "
            f"{known} cursors, {control / 1e6:.0f} MB of control file, "
            f"{total(cluster, 'memory_bytes') / len(cluster.nodes) / 1e6:.0f} MB of memory a node",
            flush=True,
        )
        return True

    with ProcessPoolExecutor(3) as pool:
        for first in range(0, count, step):
            began = time.monotonic()
            list(pool.map(send_files, [cluster.urls] * 3, [range(first + k, first + step, 3) for k in range(3)]))
            eventually("a version with all files", partial(report, first + step, time.monotonic() - began))
    print("From here on, one empty batch a second.")
    for seq in range(60):
        transport.request("PUT", f"{url}/v1/batches/idle/{seq}", "src,dst,port,ts")
        time.sleep(1)
    eventually("the last version", partial(report, count, float("inf")))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=("producers", "pins", "reused-ids", "files"))
    parser.add_argument("--files", type=int, default=5_000_000)
    parser.add_argument("--pins", type=int, default=400)
    parser.add_argument("--server", type=Path, help="another build of tidecp to run the nodes")
    options = parser.parse_args()
    binary = Path(__file__).resolve().parents[2] / "build" / "tidecp"
    model = ("--rank", 1, "--retain-hours", RETAINED_HOURS) if options.what == "files" else ("--rank", 32)
    flags = (*model, "--threads", 1)
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(options.server or binary, Path(folder), 3, flags, Transport())) as cluster,
    ):
        cluster.up()
        if options.what == "pins":
            pins(cluster, binary, options.pins)
        elif options.what == "files":
            files(cluster, options.files)
        else:
            (producers if options.what == "producers" else reused_ids)(cluster)


if __name__ == "__main__":
    main()
