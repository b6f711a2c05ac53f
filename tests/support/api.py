"""Plain requests to a cluster, and rows to send it."""

import random
import socket

from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.transport import Reply
from promises.workload import FIRST_HOUR, HEADER


def rows(count: int, seconds: int, seed: int = 0) -> str:
    """Distinct cells among a few thousand labels."""
    cells = random.Random(seed).sample(range(1 << 32), count)
    return "".join(
        f"10.0.{c >> 28}.{c >> 20 & 255},10.1.{c >> 16 & 15}.{c >> 8 & 255},{c & 255},{seconds},1\n" for c in cells
    )


def ask(cluster: Cluster, method: str, path: str, body: str | None = None) -> Reply:
    """Through any node, until the outcome is known."""

    def attempt() -> Reply | None:
        reply = cluster.transport.request(method, random.choice(cluster.running()).url + path, body)
        return reply if 200 <= reply.status < 500 else None

    return eventually(f"an answer to {path}", attempt)


def put(cluster: Cluster, batch: str, lines: str) -> Reply:
    return ask(cluster, "PUT", f"/v1/batches/{batch}", f"{HEADER}\n{lines}")


def latest(cluster: Cluster, least: int = 1, query: str = "") -> Json:
    def attempt() -> Json | None:
        document = ask(cluster, "GET", f"/v1/versions/latest{query}").json()
        return document if document.get("version", 0) >= least else None

    return eventually(f"version {least}", attempt)


SOURCES = [f"10.0.0.{i}" for i in range(1, 41)]
ONE_MORE = "".join(f"{source},10.1.0.1,443,{FIRST_HOUR},1\n" for source in SOURCES)


def new_hosts(count: int) -> str:
    return "".join(f"10.{i >> 16}.{i >> 8 & 255}.{i & 255},11.0.0.1,80,{FIRST_HOUR},1\n" for i in range(count))


HOUR = 1_767_225_600
ONE_FLOW = {"src": ["10.0.0.1"], "dst": ["10.0.0.2"], "port": [443], "ts": [HOUR]}


ROW = f"10.0.0.1,10.0.0.2,443,{FIRST_HOUR},1\n"


BATCH = "src,dst,port,ts\n10.0.0.1,10.0.0.2,443,1700000000\n"


def connect(url: str) -> socket.socket:
    return socket.create_connection(("127.0.0.1", int(url.split(":")[-1])), 60)
