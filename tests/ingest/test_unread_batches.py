"""A batch that a node has no memory to read or decode is refused before that."""

import http.client
import itertools
import struct
from contextlib import closing
from ipaddress import IPv4Address

import pytest

from promises.cap import MIB, peak_bytes
from promises.nemesis import eventually
from promises.workload import FIRST_HOUR, HEADER
from support.api import ask, new_hosts, put, rows
from support.trial import StartCluster

ROWS = 1_000_000
ROW = f"10.0.0.1,11.0.0.1,80,{FIRST_HOUR},1"


def body_of(form: str) -> bytes:
    """Either the body or its decoded rows take more than 100 MB."""
    if form == "binary":
        return struct.pack("<4s3B5BI", b"\x89TCB", 1, 0, 4, 4, 4, 1, 1, 0, ROWS) + bytes(10 * ROWS)
    if form == "short rows":
        return f"{HEADER}\r".encode() + b"::,::,1,1700000000,\r" * ROWS
    return f"{HEADER},note\n".encode() + f"{ROW},{'x' * 6000}\n".encode() * 10_000


@pytest.mark.parametrize("form", ["binary", "short rows", "long rows", "chunks"])
def test_a_batch_that_is_refused_does_not_take_a_node_past_its_limit(start_cluster: StartCluster, form: str) -> None:
    cluster, body = start_cluster(1, "--memory-limit-mb", 100, rank=32), body_of(form)
    assert put(cluster, "first/0", rows(10, FIRST_HOUR)).status == 200
    with closing(http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=120)) as link:
        link.request("PUT", "/v1/batches/p/0", iter([body]) if form == "chunks" else body)
        reply = link.getresponse()
        assert reply.status == 413
        assert b"smaller batches" in reply.read()
        link.request("PUT", "/v1/batches/p/0", f"{HEADER}\n{ROW}\n")
        assert link.getresponse().status == 200
    assert peak_bytes(cluster.nodes[0]) < 100 * MIB


def test_nor_does_a_first_batch_of_new_hosts_on_a_smaller_node(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 64, rank=32)
    assert put(cluster, "p/0", new_hosts(ROWS)).status == 413
    assert peak_bytes(cluster.nodes[0]) < 64 * MIB


def test_an_admitted_batch_is_never_refused_unread(start_cluster: StartCluster) -> None:
    """Its sender would split it, and its rows would count twice."""
    cluster = start_cluster(1, "--memory-limit-mb", 100, rank=32)
    assert ask(cluster, "PUT", "/v1/batches/p/0", f"{HEADER}\n" + f"{ROW}\n" * 10_000).status == 200
    reply = cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/p/0", body_of("long rows"))
    assert reply.status == 503
    assert "already sent" in reply.json()["error"]


def test_a_batch_that_is_refused_unread_gets_the_window_moving(start_cluster: StartCluster) -> None:
    """The window follows refused batches while the cluster counts as full."""
    cluster = start_cluster(1, "--memory-limit-mb", 140, "--retain-hours", 1, rank=8)
    padded = f"{HEADER},note\n" + f"{ROW},{'x' * 450}\n" * 100_000
    turns = itertools.count()
    first = "".join(f"10.0.0.1,10.0.0.2,{port},{FIRST_HOUR},1\n" for port in range(20))
    ask(cluster, "PUT", "/v1/batches/first/0", f"{HEADER}\n{first}")

    def counts_as_full() -> bool:
        turn = next(turns)
        if cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/large/{turn}", padded).status == 200:
            hosts = range(5000 * turn, 5000 * turn + 5000)
            more = "".join(f"{IPv4Address(1 << 28 | i)},{IPv4Address(1 << 29 | i)},80,{FIRST_HOUR},1\n" for i in hosts)
            ask(cluster, "PUT", f"/v1/batches/small/{turn}", f"{HEADER}\n{more}")
        return "smaller batches" in (cluster.describe()["refusal"] or "")

    eventually("the cluster to count as full", counts_as_full)
    later = f"{HEADER},note\n" + "".join(f"10.0.0.1,10.0.0.2,{port},{FIRST_HOUR + 3600},1,\n" for port in range(2000))
    later += f"10.0.0.1,10.0.0.2,80,{FIRST_HOUR + 3600},1,{'x' * 450}\n" * 100_000
    url = f"{cluster.urls[0]}/v1/batches/later/0"

    def has_moved() -> bool:
        cluster.transport.request("PUT", url, later)
        return bool(ask(cluster, "GET", "/v1/versions/latest").json().get("window_start") == FIRST_HOUR + 3600)

    eventually("the window to move", has_moved, pause=1)
