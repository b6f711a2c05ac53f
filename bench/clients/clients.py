"""Times what analysts and collectors call on a loaded cluster: components, findings, export and Python's send.

    ./dev bench clients --entries 300M --nodes 3 --threads 3

With --url it loads nothing, and uses that cluster.
"""

import argparse
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from contextlib import nullcontext
from ipaddress import IPv4Address
from pathlib import Path

import numpy as np

from promises.transport import Transport
from support.local_cluster import await_publication, local_cluster, tidecp
from support.trial import TIDECP
from tidecp import Client

BATCH_ROWS = 500_000


def seconds_of(work: Callable[..., object], *arguments: object) -> float:
    began = time.monotonic()
    work(*arguments)
    return time.monotonic() - began


def time_reads(url: str) -> None:
    print(f"components?top=1000: {seconds_of(Client(url).get, '/v1/versions/latest/components?top=1000'):.2f} s")
    print(f"findings: {seconds_of(tidecp, 'findings', '--url', url):.2f} s")
    for form in ("npy", "csv", "both"):
        with tempfile.TemporaryDirectory() as folder:
            seconds = seconds_of(tidecp, "export", "--url", url, "--format", form, folder)
            megabytes = sum(path.stat().st_size for path in Path(folder).iterdir()) / 1e6
        print(f"export of {form}: {megabytes:.0f} MB in {seconds:.2f} s, {megabytes / seconds:.0f} MB/s")


def time_sends(url: str) -> None:
    client, dice = Client(url), np.random.default_rng()
    hour = int(Transport().get(f"{url}/v1/versions/latest/factors/hour?format=labels").text.split()[-1])
    producer = str(uuid.uuid4())
    for seq in range(3):
        src, dst = ([str(IPv4Address(int(it) % 2**20 * 4093)) for it in dice.zipf(1.1, BATCH_ROWS)] for _ in range(2))
        columns = {"src": src, "dst": dst, "port": dice.integers(0, 1024, BATCH_ROWS), "ts": np.full(BATCH_ROWS, hour)}
        print(f"send of text addresses: {BATCH_ROWS / seconds_of(client.send, producer, seq, columns):,.0f} rows/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--url")
    parser.add_argument("--entries", default="300M")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=3)
    flags = parser.parse_args()
    with nullcontext(flags.url) if flags.url else local_cluster(flags.nodes, "--threads", flags.threads) as url:
        if not flags.url:
            subprocess.run([TIDECP, "generate", "--url", url, "--entries", flags.entries], check=True)
        await_publication(url)
        time_reads(url)
        time_sends(url)


if __name__ == "__main__":
    main()
