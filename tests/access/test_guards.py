"""What a caller with no token, or the sender of the watched flows, must not be able to do to a node."""

import contextlib
import http.client
import re
import resource
import socket
import struct
import subprocess
from pathlib import Path

import numpy as np
import pytest

from promises.nemesis import Cluster, Node, eventually, kill
from promises.transport import Transport
from support.api import BATCH, connect
from support.trial import ROOT, TIDECP, StartCluster, run, tidecp

WORD = 2**64
FACTORS = 0xBF58476D1CE4E5B9, 0x94D049BB133111EB


def answer_to(url: str, request: bytes) -> bytes:
    """All that the node says until it hangs up."""
    with connect(url) as client:
        client.sendall(request)
        client.shutdown(socket.SHUT_WR)
        return client.makefile("rb").read()


def status_field(node: Node, name: str) -> int:
    return int(Path(f"/proc/{node.pid}/status").read_text().split(f"{name}:")[1].split()[0])


@pytest.mark.parametrize("shift", range(5))
def test_a_header_is_limited_wherever_the_reads_end(cluster: Cluster, shift: int) -> None:
    start = b"GET /healthz HTTP/1.1\r\nX-Pad: ".ljust(1022 - shift, b"a") + b"\r\n"
    line = b"X-Note: ".ljust(1022, b"a") + b"\r\n"
    assert answer_to(cluster.urls[0], start + line * 30 + b"\r\n").startswith(b"HTTP/1.1 200")
    assert answer_to(cluster.urls[0], start + line * 33 + b"\r\n").startswith(b"HTTP/1.1 431")


def test_the_fields_of_a_header_and_of_a_trailer_are_limited(cluster: Cluster) -> None:
    assert answer_to(cluster.urls[0], b"GET /healthz HTTP/1.1\r\n" + b"a:\r\n" * 300 + b"\r\n")[9:12] == b"431"
    upload = (
        f"PUT /v1/batches/trailer/0 HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{len(BATCH):x}\r\n{BATCH}\r\n0\r\n"
    )
    for trailer in ("a:\r\n" * 300, f"a: {'b' * 70_000}\r\n"):
        assert answer_to(cluster.urls[0], f"{upload}{trailer}\r\n".encode())[9:12] == b"431"


@pytest.mark.parametrize("coding", ["gzip", "chunked, gzip", "identity", "chunked\r\nTransfer-Encoding: gzip"])
def test_a_body_of_an_unknown_coding_is_no_request(cluster: Cluster, coding: str) -> None:
    request = f"PUT /v1/batches/p/0 HTTP/1.1\r\nTransfer-Encoding: {coding}\r\n\r\nGET /healthz HTTP/1.1\r\n\r\n"
    answer = answer_to(cluster.urls[0], request.encode())
    assert answer.startswith(b"HTTP/1.1 400")
    assert answer.count(b"\r\nContent-Length") == 1


def test_waiting_requests_hold_little_more_than_their_headers(
    start_cluster: StartCluster,
    held: contextlib.ExitStack,
) -> None:
    node = start_cluster(1).nodes[0]
    before = status_field(node, "VmHWM")
    for seq in range(300):
        client = held.enter_context(connect(node.url))
        fields = "Content-Length: 9\r\nExpect: 100-continue\r\n\r\n"
        client.sendall(f"PUT /v1/batches/p/{seq}?{'&' * 32_000} HTTP/1.1\r\n{fields}".encode())
        assert client.recv(12) == b"HTTP/1.1 100"
    assert status_field(node, "VmHWM") - before < 100_000


@pytest.mark.parametrize("greeting", [b"", b"tidecp\x05\x00\x00"], ids=["silent", "half"])
def test_strangers_on_the_peer_port_leave_a_node_its_descriptors(
    start_cluster: StartCluster,
    held: contextlib.ExitStack,
    greeting: bytes,
) -> None:
    cluster = start_cluster(2)
    node, other = cluster.nodes
    assert node.pid
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (400, 400))
    peer_port = node.argv[node.argv.index("--peer-port") + 1]
    kill([other])
    for _ in range(500):
        held.enter_context(connect(peer_port)).sendall(greeting)
    other.start()
    cluster.await_repair()
    eventually("a batch", lambda: cluster.transport.request("PUT", f"{node.url}/v1/batches/p/0", BATCH).status == 200)
    assert "Too many open files" not in node.log.read_text()


def mix(x: int) -> int:
    x = (x ^ x >> 30) * FACTORS[0] % WORD
    x = (x ^ x >> 27) * FACTORS[1] % WORD
    return x ^ x >> 31


def unmix(x: int) -> int:
    x = (x ^ x >> 31 ^ x >> 62) * pow(FACTORS[1], -1, WORD) % WORD
    x = (x ^ x >> 27 ^ x >> 54) * pow(FACTORS[0], -1, WORD) % WORD
    return x ^ x >> 30 ^ x >> 60


def processor_ticks(node: Node) -> int:
    return sum(map(int, Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[11:13]))


@pytest.mark.parametrize("seed", [1, 5], ids=["rows", "dictionary"])
def test_destinations_chosen_for_one_hash_cost_no_more_than_others(start_cluster: StartCluster, seed: int) -> None:
    """Processor time is compared with that for scattered hosts, so the machine's speed does not matter."""
    count = 100_000

    def ticks_for(hashes: list[int]) -> int:
        cluster = start_cluster(1, rank=2)
        node = cluster.nodes[0]
        networks = range(0x2001_0DB8 << 32, (0x2001_0DB8 << 32) + count)
        salts = (mix((network + (seed + 1) * 0x9E3779B97F4A7C15) % WORD) for network in networks)
        hosts = [[network, hashed ^ salt] for network, hashed, salt in zip(networks, hashes, salts, strict=True)]
        columns = (
            np.full(count, 0xC000_0201, ">u4"),
            np.array(hosts, ">u8"),
            np.full(count, 443, "<u2"),
            np.full(count, 1_700_000_000, "<u4"),
        )
        body = struct.pack("<4s3B5BI", b"\x89TCB", 1, 0, 4, 4, 16, 2, 4, 0, count)
        body += b"".join(column.tobytes() for column in columns)
        for seq in range(2):
            reply = cluster.transport.request("PUT", f"{node.url}/v1/batches/p/{seq}", body)
            assert reply.status == 200, reply.text
            url = f"{node.url}/v1/versions/latest?min_version={reply.json()['version']}"
            eventually("its version", lambda: cluster.transport.get(url).status == 200)  # noqa: B023
        ticks = processor_ticks(node)
        kill([node])
        return ticks

    assert ticks_for([unmix(7)] * count) < 4 * ticks_for([mix(i + 1) for i in range(count)]) + 100


def test_no_token_is_sent_in_the_clear(tmp_path: Path) -> None:
    tidecp("keys", "--dir", keys := tmp_path / "keys")
    token = (keys / "admin.token").read_bytes().strip()
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        status = [str(TIDECP), "status", "--url", url, "--token-file", str(keys / "admin.token")]
        with subprocess.Popen(status) as command, server.accept()[0] as caller:
            heard = caller.recv(65536)
            command.kill()
        assert heard.startswith(b"GET")
        assert token not in heard

        joined = run("node", "--dir", tmp_path / "node", "--join", url, "--credentials", keys)
        assert "--join takes https:// URLs" in joined.stderr


def test_the_manual_gives_a_node_its_keys_but_not_the_authority_s(start_cluster: StartCluster, tmp_path: Path) -> None:
    tidecp("keys", "--dir", tmp_path / "keys")
    [line] = re.findall(r"mkdir node-keys.*", (ROOT / "docs" / "operations.md").read_text())
    subprocess.run(["bash", "-ec", line], cwd=tmp_path, check=True)
    keys = tmp_path / "node-keys"
    assert not (keys / "ca.key").exists()
    transport = Transport((keys / "admin.token").read_text().strip(), keys / "ca.pem")
    start_cluster(2, "--credentials", keys, transport=transport).await_repair()


def test_a_refused_request_moves_no_pin(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    url, transport = cluster.urls[0], cluster.transport

    def publish(seq: int) -> int:
        version: int = transport.request("PUT", f"{url}/v1/batches/p/{seq}", BATCH).json()["version"]
        eventually("its version", lambda: transport.get(f"{url}/v1/versions/{version}").status == 200)
        return version

    publish(0)
    pinned = transport.request("POST", f"{url}/v1/versions/latest/pin?pin=mine&seconds=600").json()["version"]
    unpinned = publish(1)
    publish(2)
    assert transport.request("POST", f"{url}/v1/versions/latest/pin?pin=mine&covers=no").status == 400
    eventually("a later version to expire", lambda: transport.get(f"{url}/v1/versions/{unpinned}").status == 410)
    assert transport.get(f"{url}/v1/versions/{pinned}").status == 200


def test_a_factor_over_http_1_0_is_whole_or_visibly_cut(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    node, count = cluster.nodes[0], 200_000
    body = "src,dst,port,ts\n" + "".join(
        f"2001:db8::{i >> 16}:{i & 65535:x},::1,443,1700000000\n" for i in range(count)
    )
    assert Transport(timeout=120).request("PUT", f"{node.url}/v1/batches/p/0", body).status == 200
    eventually(
        "a version", lambda: cluster.transport.request("POST", f"{node.url}/v1/versions/latest/pin").status == 200
    )

    def download(client: socket.socket) -> http.client.HTTPResponse:
        client.sendall(b"GET /v1/versions/latest/factors/src HTTP/1.0\r\n\r\n")
        reply = http.client.HTTPResponse(client)
        reply.begin()
        assert reply.status == 200
        return reply

    with connect(node.url) as client:
        assert len(download(client).read().splitlines()) == count + 1
    with connect(node.url) as client:
        reply = download(client)
        kill([node])
        with pytest.raises(ConnectionResetError):
            reply.read()
