"""What many findings cost a real cluster: disk, memory, and the time of a survey, a page and an event.

    ./dev bench many_findings --findings 100000

Of the findings, six in ten are port scans, one is a sweep, and three are beacons. With --harmless the same number of
cells make no finding, which gives the memory to compare with.
"""

import argparse
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from ipaddress import IPv4Address
from pathlib import Path

from promises.nemesis import Cluster
from promises.record import Json
from promises.transport import Transport
from support.trial import TIDECP, tidecp

START = 1_700_002_800
BATCH_FINDINGS = 10_000
PAGES = (
    "versions/latest/findings?limit=100",
    "versions/latest/findings?limit=100&offset=50000",
    "versions/latest/findings",
    "versions/latest/findings?host=16.0.0.0/16",
    "versions/latest/findings?port=22&limit=100",
    "versions/latest/findings?hide=16.0.0.0/4&limit=100",
    "findings?after=50000",
    "findings/1",
    "events?after=50000",
    "events?after=99999999",
)


def scattered(number: int) -> IPv4Address:
    """Each number has a block of its own, so that nothing compresses better than real addresses would."""
    return IPv4Address((16 << 24) + (number * 5_184_443 % (1 << 23) << 8) + number * 37 % 251)


def rows_of(number: int, hour: int, is_harmless: bool) -> Iterator[str]:
    source, target, at = scattered(number), int(scattered(number + (1 << 22))) & ~255, START + 3600 * hour
    dice = random.Random(number)
    first, level = dice.randrange(1, 9000), dice.randrange(9, 60)
    spread = 1024 * is_harmless
    if number % 10 < 6:
        yield from (f"{source},{IPv4Address(target + spread * i)},{first + i},{at},1\n" for i in range(20 + number % 9))
    elif number % 10 == 6:
        yield from (f"{source},{IPv4Address(target + i)},{22 + i * is_harmless},{at},1\n" for i in range(64))
    else:
        bins = range(4) if hour == 3 else [hour]
        yield from (f"{source},{IPv4Address(target)},443,{START + 3600 * i},{level + spread * i * i}\n" for i in bins)


class Bench:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.batches = 0

    def get(self, path: str) -> Json:
        while (reply := self.cluster.transport.get(f"{self.cluster.urls[-1]}/v1/{path}")).status != 200:
            time.sleep(0.1)
        return reply.json()

    def send(self, rows: str) -> None:
        url = f"{self.cluster.urls[0]}/v1/batches/rows/{self.batches}"
        while self.cluster.transport.request("PUT", url, "src,dst,port,ts,count\n" + rows).status != 200:
            time.sleep(0.2)
        self.batches += 1

    def load(self, findings: int, hour: int, is_harmless: bool) -> None:
        for first in range(0, findings, BATCH_FINDINGS):
            numbers = range(first, min(first + BATCH_FINDINGS, findings))
            self.send("".join(row for number in numbers for row in rows_of(number, hour, is_harmless)))
        sent = time.monotonic()
        while (reply := self.get("versions/latest/findings?limit=1"))["surveyed_batches"] < self.batches:
            time.sleep(0.1)
        print(f"hour {hour}: {reply['kinds']} listed {time.monotonic() - sent:.1f} s after the last batch")
        time.sleep(15)  # The older versions expire.
        memory = [node["memory_bytes"] >> 20 for node in self.get("cluster")["nodes"]]
        logs = sorted(
            it.stat().st_size / 2**20 for it in self.cluster.nodes[0].folder.rglob("control*") if it.is_file()
        )
        print(f"  memory of the nodes: {memory} MiB; control files of one: {[round(it, 1) for it in logs]} MiB")

    def event_delay(self, number: int) -> float:
        after = self.get("events?limit=1")["last"]
        self.send("".join(f"198.51.100.{number},10.0.0.1,{port},{START + 3600 * 4},1\n" for port in range(40)))
        sent = time.monotonic()
        while not self.get(f"events?after={after}&host=198.51.100.{number}")["events"]:
            time.sleep(0.02)
        return time.monotonic() - sent


def milliseconds(action: Callable[..., object], *arguments: object) -> float:
    def once() -> float:
        began = time.monotonic()
        action(*arguments)
        return 1000 * (time.monotonic() - began)

    return statistics.median(once() for _ in range(9))


def main() -> None:
    parser = argparse.ArgumentParser(description="What many findings cost.")
    parser.add_argument("--findings", type=int, default=100_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--harmless", action="store_true")
    options = parser.parse_args()
    flags = ("--rank", 4, "--threads", 1)
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(TIDECP, Path(folder), options.nodes, flags, Transport())) as cluster,
    ):
        cluster.up()
        bench, url = Bench(cluster), cluster.urls[-1]
        for hour in (3, 4):  # The second hour revises every finding.
            bench.load(options.findings, hour, options.harmless)
        if options.harmless:
            return
        for path in PAGES:
            if (status := cluster.transport.get(f"{url}/v1/{path}").status) != 200:
                print(f"{status} for {path}")
            else:
                print(f"{milliseconds(cluster.transport.get, f'{url}/v1/{path}'):7.1f} ms  {path}")
        print(f"{milliseconds(tidecp, 'findings', '--url', url):7.1f} ms  tidecp findings")
        if cluster.transport.get(f"{url}/v1/events").status == 200:
            delays = sorted(bench.event_delay(number) for number in range(20))
            print(f"from a scan's acknowledgement to its event: median {delays[10]:.1f} s, worst {delays[-1]:.1f} s")
        for node in cluster.nodes:
            print(*(line for line in node.log.read_text().splitlines() if "a survey of" in line), sep="\n")


if __name__ == "__main__":
    main()
