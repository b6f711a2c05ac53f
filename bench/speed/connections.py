"""Measures what many clients, and slow ones, cost one node on loopback. Prints a line for each trial.

    ./dev bench connections build/tidecp [--tls] [--connections 19000] [--only idle,reads]

Each trial has a node of its own. Costs are the whole process's, from /proc.
"""

import argparse
import contextlib
import http.client
import json
import os
import resource
import selectors
import socket
import ssl
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path

from promises.nemesis import Cluster, eventually
from promises.transport import Transport

PATIENCE = 5  # Seconds, after which a client counts as blocked.
HEADER = "src,dst,port,ts\n"


def flows(first: int, count: int) -> str:
    sources = (f"10.{i >> 16}.{i >> 8 & 255}.{i & 255}" for i in range(first, first + count))
    return HEADER + "".join(f"{source},192.0.2.1,443,1700000000\n" for source in sources)


class Node:
    def __init__(self, binary: Path, tls: bool, stack: ExitStack) -> None:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        flags: list[object] = ["--rank", 4, "--threads", 2]
        self.token, ca_file = None, None
        if tls:
            subprocess.run([binary, "keys", "--dir", folder / "keys"], check=True, capture_output=True)
            flags += ["--credentials", folder / "keys"]
            self.token, ca_file = (folder / "keys/admin.token").read_text().strip(), folder / "keys/ca.pem"
        self.tls = ssl.create_default_context(cafile=ca_file) if tls else None
        self.stack = stack
        self.slow: list[socket.socket] = []
        self.transport = Transport(self.token, ca_file, PATIENCE)
        cluster = stack.enter_context(closing(Cluster(binary, folder / "data", 1, tuple(flags), self.transport)))
        cluster.up()
        self.url, self.proc = cluster.urls[0], Path(f"/proc/{cluster.nodes[0].pid}")
        self.load(0, 1000)

    def load(self, seq: int, sources: int) -> None:
        url, body = f"{self.url}/v1/batches/load/{seq}", flows(0, sources)
        eventually("a batch", lambda: self.transport.request("PUT", url, body).status == 200)
        latest = f"{self.url}/v1/versions/latest"
        eventually("its version", lambda: self.transport.get(latest).json().get("nonzeros") == sources)

    def request(self, method: str, path: str, body: str = "", length: int = 0) -> bytes:
        headers = f"Host: localhost\r\nAuthorization: Bearer {self.token}\r\nContent-Length: {length or len(body)}"
        return f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()

    def connect(self, first_words: bytes = b"") -> socket.socket:
        client = socket.create_connection(("127.0.0.1", int(self.url.split(":")[-1])), PATIENCE)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client = self.stack.enter_context(
            self.tls.wrap_socket(client, server_hostname="localhost") if self.tls else client
        )
        client.sendall(first_words)
        return client

    def status(self, field: str) -> int:
        return int((self.proc / "status").read_text().split(f"{field}:")[1].split()[0])

    def cpu_seconds(self) -> float:
        fields = (self.proc / "stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def probe(self, method: str, path: str, body: str | None = None) -> str:
        reply = self.transport.request(method, self.url + path, body)
        return f"{1000 * (reply.end - reply.start):.1f} ms" if reply.status == 200 else "blocked"


def reply_status(client: socket.socket) -> int:
    reply = http.client.HTTPResponse(client)
    reply.begin()
    reply.read()
    return reply.status


def open_many(node: Node, count: int) -> list[socket.socket]:
    clients: list[socket.socket] = []
    with contextlib.suppress(OSError):
        while len(clients) < count:
            clients.append(node.connect())
    return clients


def exchange_all(clients: list[socket.socket], request: Callable[[int], bytes]) -> dict[int, int]:
    """Sends on every connection before it reads from any. Counts the replies by status, with 0 for none."""
    statuses: dict[int, int] = {}
    with selectors.DefaultSelector() as selector:
        for number, client in enumerate(clients):
            with contextlib.suppress(OSError):
                client.sendall(request(number))
                selector.register(client, selectors.EVENT_READ)
        while selector.get_map() and (ready := selector.select(PATIENCE)):
            for key, _ in ready:
                client = selector.unregister(key.fileobj).fileobj  # type: ignore[assignment]
                with contextlib.suppress(OSError, http.client.HTTPException):
                    status = reply_status(client)
                    statuses[status] = statuses.get(status, 0) + 1
    return statuses | {0: len(clients) - sum(statuses.values())}


def idle(node: Node, count: int) -> Iterator[tuple[str, object]]:
    before, cpu_before = node.status("VmRSS"), node.cpu_seconds()
    clients = open_many(node, count)
    yield "opened", len(clients)
    yield "us each", round(1e6 * (node.cpu_seconds() - cpu_before) / len(clients))
    yield "healthz", node.probe("GET", "/healthz")
    yield "kB each", round((node.status("VmRSS") - before) / len(clients), 1)


def active(node: Node, count: int) -> Iterator[tuple[str, object]]:
    """Every connection sends a batch at once, and then they all read, three times over."""
    before = node.status("VmRSS")
    clients = open_many(node, count)
    start = time.monotonic()
    for turn in range(3):

        def batch(number: int, first: int = turn * count) -> bytes:
            return node.request("PUT", f"/v1/batches/many/{first + number}", flows(number, 20))

        batches = exchange_all(clients, batch)
        reads = exchange_all(clients, lambda _: node.request("GET", "/v1/versions/latest/components?top=10"))
    yield from {"opened": len(clients), "last batches": batches, "last reads": reads}.items()
    yield "seconds", round(time.monotonic() - start, 1)
    yield "threads", node.status("Threads")
    yield "peak MB more", (node.status("VmHWM") - before) // 1000


def uploads(node: Node, _: int) -> Iterator[tuple[str, object]]:
    for total, sent in ((40, 1000), (1000, 1000), (1100, 4_000_000)):
        with contextlib.suppress(OSError):
            for seq in range(total - len(node.slow)):
                node.slow.append(node.connect(node.request("PUT", f"/v1/batches/slow/{seq}", "x" * sent, 8 << 20)))
        time.sleep(1.5)
        yield f"a batch beside {len(node.slow)}", node.probe("PUT", f"/v1/batches/fast/{total}", flows(0, 1000))
    yield "peak MB", node.status("VmHWM") // 1000


def downloads(node: Node, _: int) -> Iterator[tuple[str, object]]:
    node.load(1, 600_000)
    node.transport.request("POST", f"{node.url}/v1/versions/latest/pin?seconds=600")
    path = "/v1/versions/latest/factors/src?format=csv"
    yield "an export alone", node.probe("GET", path)
    for total in (4, 100, 400):
        node.slow += [node.connect(node.request("GET", path)) for _ in range(total - len(node.slow))]
        time.sleep(2 + total / 100)
        yield f"beside {total}", node.probe("GET", path)
    yield "MB", node.status("VmRSS") // 1000


def reads(node: Node, _: int) -> Iterator[tuple[str, object]]:
    """Processor time of a request: one at a time, and from 400 readers at once."""
    for path in ("/healthz", "/v1/versions/latest", "/v1/versions/latest/components?top=10"):
        for readers in (1, 400):
            clients, request, count = open_many(node, readers), node.request("GET", path), 20_000
            before = node.cpu_seconds()
            for _ in range(count // readers):
                for client in clients:
                    client.sendall(request)
                assert all(reply_status(client) == 200 for client in clients)
            yield f"us {path.split('/')[-1]} x{readers}", round(1e6 * (node.cpu_seconds() - before) / count)


def bodies(node: Node, _: int) -> Iterator[tuple[str, object]]:
    """Processor time of a body's byte. Its first bytes are refused, so that reading it is all the work."""
    for size in (100_000, 2_000_000):
        client, count = node.connect(), 500_000_000 // size
        request = node.request("PUT", "/v1/batches/bad/0", "x,y\n".ljust(size, "\n"))
        before = node.cpu_seconds()
        for _ in range(count):
            client.sendall(request)
            assert reply_status(client) == 400
        yield f"ns a byte of {size}", round(1e9 * (node.cpu_seconds() - before) / count / size, 2)


def main() -> None:
    trials = {trial.__name__: trial for trial in (idle, active, uploads, downloads, reads, bodies)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--connections", type=int, default=19_000)
    parser.add_argument("--only", default=",".join(trials))
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for name in options.only.split(","):
        with ExitStack() as stack:
            node = Node(options.binary.resolve(), options.tls, stack)
            print(name, json.dumps(dict(trials[name](node, options.connections))), flush=True)


if __name__ == "__main__":
    main()
