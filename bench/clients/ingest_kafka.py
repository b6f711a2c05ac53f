"""Times one `tidecp ingest --kafka` on a full topic, and checks the number of entries that the cluster acknowledged."""

import argparse
import json
import os
import random
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, ClassVar
from urllib.parse import parse_qsl, quote, unquote, urlsplit

from support.local_cluster import await_publication, local_cluster, tidecp
from support.plant import Flow, Kafka, Program
from support.trial import TIDECP


def messages(partition: int, form: str, count: int, connections: int) -> list[bytes]:
    """Each connection has a request and a reply. Popular hosts and ports are far busier than the rest."""
    dice = random.Random(partition)

    def skewed(most: int) -> int:
        return int(most ** dice.random())

    found = []
    for number in range(connections):
        src, dst = skewed(65535), skewed(65535)
        hosts = f"10.{partition}.{src >> 8}.{src & 255}", f"198.18.{dst >> 8}.{dst & 255}"
        flow = Flow(*hosts, skewed(1000), 32768 + number % 30000, second=number // 1000)
        found += [it.json() if form == "json" else it.protobuf() for it in (flow, flow.reply())]
    return [(b"\n" if form == "json" else b"").join(found[at : at + count]) for at in range(0, len(found), count)]


class Discarder(BaseHTTPRequestHandler):
    """Acknowledges each batch at once and keeps only its size, to show what the consumer can do by itself."""

    sizes: ClassVar[dict[str, list[int]]] = {}
    cursors: ClassVar[dict[str, dict[str, Any]]] = {}

    def reply(self, **document: object) -> None:
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())

    def do_PUT(self) -> None:
        entries = int.from_bytes(self.rfile.read(int(self.headers["Content-Length"]))[12:16], "little")
        producer, query = unquote(self.path.split("/")[3]), dict(parse_qsl(urlsplit(self.path).query))
        sizes = self.sizes.setdefault(producer, [])
        sizes.append(entries)
        made = self.cursors.get(producer, {"time": int(query.get("time", 0)), "serial": len(self.cursors) + 1})
        self.cursors[producer] = made | {"producer": producer, "cursor": query["cursor"], "next_seq": len(sizes)}
        self.reply(entries=entries, version=1, outside_window=0, outside_history=0)

    def do_GET(self) -> None:
        if self.path.startswith("/v1/cursors"):
            query, known = dict(parse_qsl(urlsplit(self.path).query)), list(self.cursors.values())
            times, since = range(int(query.get("from", 0)), int(query.get("to", 2**62))), int(query.get("since", 0))
            cursors = [it for it in known[since:] if it["producer"].startswith(query["prefix"]) and it["time"] in times]
            unset = dict.fromkeys(["first_seq", "history_start", "complete_from", "next"])
            self.reply(cursors=cursors, serial=len(known), epoch="1", **unset)
        elif self.path.startswith("/v1/producers?"):
            self.reply(producers=[])
        elif self.path.startswith("/v1/producers"):
            self.reply(receipts=[{"entries": it} for it in self.sizes[unquote(self.path.split("/")[3])]])
        else:
            modes = ["src", "dst", "port", "hour"]
            self.reply(rank=8, values="log1p", factors="signed", modes=modes, bin_seconds=3600, nodes=[], protocol=8)


@contextmanager
def discarder() -> Iterator[str]:
    ThreadingHTTPServer.request_queue_size = 1024
    with ThreadingHTTPServer(("127.0.0.1", 0), Discarder) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def get(url: str) -> Any:
    with urllib.request.urlopen(url) as reply:
        return json.load(reply)


def acknowledged(url: str, sensor: str) -> int:
    names = [quote(it["producer"], safe="") for it in get(f"{url}/v1/cursors?prefix={sensor}")["cursors"]]
    return sum(it["entries"] for name in names for it in get(f"{url}/v1/producers/{name}")["receipts"])


def time_run(url: str, kafka: Kafka, sensor: str, entries: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        source = ["--kafka", kafka.brokers, "--topic", kafka.topic, "--sensor", sensor]
        consumer = Program(Path(folder) / "log", TIDECP, "ingest", "--url", url, *source)
        try:
            while "reading partitions" not in consumer.log.read_text():  # Joining the group takes 3 s.
                time.sleep(0.005)
            began = time.monotonic()
            while acknowledged(url, sensor) < entries:
                time.sleep(0.05)
            seconds = time.monotonic() - began
            peak = Path(f"/proc/{consumer.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]
        finally:
            consumer.process.terminate()
        usage = os.wait4(consumer.process.pid, 0)[2]
    assert acknowledged(url, sensor) == entries
    flows, cpu = 2 * entries, usage.ru_utime + usage.ru_stime
    print(
        f"{flows / seconds / 1e6:.2f}M flows/s, {1e6 * cpu / flows:.2f} us of CPU each, {int(peak) >> 10} MiB at most"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("form", choices=["json", "protobuf"])
    parser.add_argument("--partitions", type=int, default=16)
    parser.add_argument("--connections", type=int, default=100_000, help="of a partition, which must fit 5 MB packed")
    parser.add_argument("--flows-per-message", type=int, default=1)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--discard", action="store_true", help="send to a server that stores nothing")
    parser.add_argument("--threads", type=int, default=1, help="of each of the three nodes")
    parser.add_argument("--preload", help="so many generated entries come first, such as 100M")
    flags = parser.parse_args()
    with ProcessPoolExecutor(8) as pool:
        shape = flags.form, flags.flows_per_message, flags.connections
        made = [pool.submit(messages, partition, *shape) for partition in range(flags.partitions)]
    with closing(Kafka(flags.partitions, 3, "zstd")) as kafka:
        for partition in reversed(range(flags.partitions)):
            kafka.produce(made.pop().result(), partition, is_keyed=True)
            assert not (lost := kafka.first_offset(partition)), f"the mock had no room for {lost} messages"
        for run in range(flags.runs):
            with discarder() if flags.discard else local_cluster(3, "--rank", 8, "--threads", flags.threads) as url:
                if flags.preload:
                    tidecp("generate", "--entries", flags.preload, "--batch-entries", "200k", "--url", url)
                    await_publication(url)
                time_run(url, kafka, f"run{run}", flags.partitions * flags.connections)


if __name__ == "__main__":
    main()
