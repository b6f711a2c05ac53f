"""Many clients and slow ones, at a real node. bench/speed/connections.py measures what they cost."""

import contextlib
import resource
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from promises.nemesis import eventually
from promises.transport import Transport
from support.api import BATCH, connect
from support.trial import StartCluster, tidecp


def test_thousands_of_connections_stay_open_and_are_all_served(
    start_cluster: StartCluster, held: contextlib.ExitStack
) -> None:
    count = min(20_000, resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 500)
    cluster = start_cluster(1)
    url = cluster.urls[0]
    clients = [held.enter_context(connect(url)) for _ in range(count)]
    assert cluster.transport.request("PUT", f"{url}/v1/batches/p/0", BATCH).status == 200
    for client in clients:
        client.sendall(b"GET /v1/producers/p HTTP/1.1\r\n\r\n")
    assert {client.recv(12) for client in clients} == {b"HTTP/1.1 200"}


@pytest.mark.parametrize(("limit", "free"), [(400, 200), (160, 100)])
def test_idle_clients_leave_a_node_its_descriptors(
    start_cluster: StartCluster, held: contextlib.ExitStack, limit: int, free: int
) -> None:
    cluster = start_cluster(1)
    url, pid = cluster.urls[0], cluster.nodes[0].pid
    assert pid
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
    clients = [held.enter_context(connect(url)) for _ in range(limit * 5 // 4)]
    assert Transport(timeout=60).request("PUT", f"{url}/v1/batches/p/0", BATCH).status == 200
    assert clients[0].recv(1) == b""
    assert len(list(Path(f"/proc/{pid}/fd").iterdir())) < limit - free


def test_stalled_tls_clients_hold_up_nobody(
    start_cluster: StartCluster, held: contextlib.ExitStack, tmp_path: Path
) -> None:
    tidecp("keys", "--dir", keys := tmp_path / "keys")
    token = (keys / "admin.token").read_text().strip()
    transport, tls = Transport(token, keys / "ca.pem", 60), ssl.create_default_context(cafile=keys / "ca.pem")
    url = start_cluster(1, "--credentials", keys, transport=transport).urls[0]

    def stall(request: str, rest: str = "\r\n") -> ssl.SSLSocket:
        client = held.enter_context(tls.wrap_socket(connect(url), server_hostname="localhost"))
        client.sendall(f"{request} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{rest}".encode())
        return client

    for _ in range(20):
        held.enter_context(connect(url)).sendall(b"\x16\x03\x01")  # The start of a handshake.
    uploads = [stall(f"PUT /v1/batches/slow/{i}", "Content-Length: 60000000\r\n\r\nsrc") for i in range(40)]
    sources = [f"10.{i >> 16}.{i >> 8 & 255}.{i & 255}" for i in range(100_000)]
    body = "src,dst,port,ts\n" + "".join(f"{source},192.0.2.1,443,1700000000\n" for source in sources)
    assert transport.request("PUT", f"{url}/v1/batches/p/0", body).status == 200
    for upload in uploads:
        upload.setblocking(False)
        with pytest.raises(ssl.SSLWantReadError):  # The batch did not have to wait for their end.
            upload.recv(1)

    eventually("a version", lambda: transport.request("POST", f"{url}/v1/versions/latest/pin").status == 200)
    path = "/v1/versions/latest/factors/src?format=labels"
    downloads = [stall(f"GET {path}", "Connection: close\r\n\r\n") for _ in range(8)]
    assert transport.get(url + path).text.split() == sources
    for download in downloads:
        with download.makefile("rb") as reply:
            assert reply.read().endswith(sources[-1].encode() + b"\n\r\n0\r\n\r\n")


def test_stalled_uploads_that_keep_coming_starve_no_batch(start_cluster: StartCluster) -> None:
    url = start_cluster(1, "--memory-limit-mb", "2000").urls[0]
    one_was_cut, over = threading.Event(), threading.Event()
    most_of_a_body = b" " * 1_000_000

    def stall(link: socket.socket) -> None:
        with contextlib.suppress(OSError), link:
            link.sendall(b"PUT /v1/batches/stalled/0 HTTP/1.1\r\nContent-Length: 1001000\r\n\r\n")
            link.sendall(most_of_a_body)
            if link.recv(12) == b"HTTP/1.1 408":
                one_was_cut.set()

    def keep_stalling() -> None:
        while not over.wait(1 / 120):
            threading.Thread(target=stall, args=[connect(url)], daemon=True).start()

    def send(seq: int) -> int:
        return Transport(timeout=60).request("PUT", f"{url}/v1/batches/p/{seq}", BATCH.ljust(500_000)).status

    with ThreadPoolExecutor(4) as pool:
        pool.submit(keep_stalling)
        try:
            eventually("a stalled upload is cut", one_was_cut.is_set)
            assert list(pool.map(send, range(9))) == [200] * 9
        finally:
            over.set()
