"""A cluster's room for batches is the sum of its nodes', so they must share both the work and the offer of it."""

import http.client
from contextlib import ExitStack, closing

from promises.cap import MIB, peak_bytes
from promises.nemesis import eventually
from promises.workload import FIRST_HOUR, HEADER
from support.api import ask, latest, put, rows
from support.trial import StartCluster


def test_a_young_tensor_is_not_gathered_on_a_node_that_cannot_hold_it(start_cluster: StartCluster) -> None:
    """Each node takes half of its limit, and one alone would take half as much again as its limit."""
    cluster = start_cluster(5, "--memory-limit-mb", 300, rank=32)
    hosts = (f"{i >> 16}.{i >> 8 & 255}.{i & 255}" for i in range(350_000))
    lines = "".join(f"20.{host},30.{host},443,{FIRST_HOUR},1\n" for host in hosts)
    latest(cluster, eventually("a 200", lambda: put(cluster, "p/0", lines).json().get("version")))
    assert max(map(peak_bytes, cluster.nodes)) < 300 * MIB


def test_nor_is_one_of_rank_1_whose_rows_are_mostly_padding(start_cluster: StartCluster) -> None:
    cluster = start_cluster(5, "--memory-limit-mb", 300, "--modes", 5, rank=1)
    body = "mode1,mode2,mode3,mode4,mode5,value\n" + "".join(f"{i},{i},{i},{i},0,1\n" for i in range(320_000))
    latest(cluster, eventually("a 200", lambda: ask(cluster, "PUT", "/v1/batches/p/0", body).json().get("version")))
    assert max(map(peak_bytes, cluster.nodes)) < 300 * MIB


def test_batches_that_reach_all_nodes_at_once_do_not_each_get_all_the_room(
    start_cluster: StartCluster, held: ExitStack
) -> None:
    """Each takes four fifths of it. A second may fit once the first has been measured."""
    cluster = start_cluster(5, "--memory-limit-mb", 200, rank=128)
    latest(cluster, put(cluster, "first/0", rows(10, FIRST_HOUR)).json()["version"])
    links = []
    for i, url in enumerate(cluster.urls):
        lines = (f"2{i}.{n >> 16}.{n >> 8 & 255}.{n & 255},11.0.0.1,80,{FIRST_HOUR},1\n" for n in range(140_000))
        body = f"{HEADER}\n{''.join(lines)}".encode()
        links.append(held.enter_context(closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=120))))
        links[-1].request("PUT", f"/v1/batches/at-once/{i}", body[:-1], {"Content-Length": str(len(body))})
    for link in links:
        link.send(b"\n")
    statuses = [link.getresponse().status for link in links]
    assert 413 not in statuses
    assert statuses.count(200) <= 2, statuses
