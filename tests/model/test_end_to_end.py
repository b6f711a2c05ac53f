"""The main job: streams go in, and NumPy confirms the versions that come out."""

import functools
import json
import signal

import numpy as np
import pytest

from promises.client import Client
from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Settings, factor_part
from promises.tensor import Entries, parse_factor
from promises.workload import Workload
from support.model import ONE_HOST, needs_captures, zeek_flows
from support.trial import StartCluster, batches_of, deliver, generated_batches, judge, publish, run, tidecp


def stream_and_lose_two(cluster: Cluster, bodies: list[str]) -> None:
    client, half = Client(cluster.urls, cluster.transport), len(bodies) // 2
    publish(client, "stream", bodies[:half])
    kill(cluster.largest_minority())
    publish(client, "stream", bodies[half:], first_seq=half)
    history = judge(cluster, client.record, refits=2, versions_may_be_lost=True).history
    assert history.documents[history.versions[-1]]["covers"] == {"stream": [[0, len(bodies) - 1]]}


def test_five_nodes_take_the_generated_stream(start_cluster: StartCluster) -> None:
    stream_and_lose_two(start_cluster(5, rank=16), generated_batches(60_000, 2000))


@needs_captures
def test_five_nodes_take_real_logs(start_cluster: StartCluster) -> None:
    stream_and_lose_two(start_cluster(5), batches_of(zeek_flows(ONE_HOST), 2000))


@needs_captures
def test_ingest_sends_each_flow_of_real_logs_once(start_cluster: StartCluster) -> None:
    """The digest hashes every cell's count, and the test above holds CSV batches to NumPy."""
    flows = zeek_flows(ONE_HOST)
    by_tool, by_hand = start_cluster(5), start_cluster(1)
    for url in by_tool.urls[:2]:
        tidecp("ingest", "--url", url, ONE_HOST)
    documents = []
    for cluster, bodies in ((by_tool, flows[:1]), (by_hand, ["\n".join(flows)])):
        client = Client(cluster.urls, cluster.transport)
        documents.append(json.loads(client.read(cluster.urls[0], version=publish(client, "last", bodies))[1]))
    assert documents[0]["nonzeros"] == Entries([(1, "\n".join(flows))], Settings(8)).nonzeros(1, None)
    assert documents[0]["cell_digest"] == documents[1]["cell_digest"]


@pytest.mark.parametrize("first", range(4))
def test_any_two_of_five_may_be_killed(start_cluster: StartCluster, first: int) -> None:
    """Together the cases cover all ten pairs. Each pair dies right after an acknowledgement."""
    cluster = start_cluster(5)
    client, workload = Client(cluster.urls, cluster.transport), Workload(batch_entries=1000)
    for second in range(first + 1, 5):
        pair = [cluster.nodes[first], cluster.nodes[second]]
        cluster.await_repair()
        client.put(pair[0].url, ("before", second), workload.batch(second))
        kill(pair)
        publish(client, "after", [workload.batch(5 + second)], first_seq=second)
        start(pair)
    judge(cluster, client.record, versions_may_be_lost=True)


@pytest.mark.parametrize("victim", range(3))
def test_a_pinned_version_survives_any_one_node(start_cluster: StartCluster, victim: int) -> None:
    cluster = start_cluster(3)
    client, workload = Client(cluster.urls, cluster.transport), Workload(batch_entries=2000)
    publish(client, "p", map(workload.batch, range(3)))
    pinned = eventually("a pin", lambda: client.read(client.any_node(), pin_seconds=600)[0].version)
    factors = client.factors(client.any_node(), pinned)
    kill([cluster.nodes[victim]])
    publish(client, "q", map(workload.batch, range(3, 6)))
    for node in cluster.running():
        assert eventually("the pinned factors", functools.partial(client.factors, node.url, pinned)) == factors
    judge(cluster, client.record)


@pytest.mark.parametrize("modes", [3, 5])
def test_a_generic_tensor(start_cluster: StartCluster, modes: int) -> None:
    """Sent twice under two ids, since duplicates add. Index 0 is a label like any other."""
    rng = np.random.default_rng(modes)
    dense = rng.integers(1, 9, [5] * modes) * (rng.random([5] * modes) < 0.5)
    names = [f"mode{mode + 1}" for mode in range(modes)]
    lines = [",".join(map(str, [*cell, dense[tuple(cell)]])) for cell in np.argwhere(dense)]
    cluster = start_cluster(3, "--modes", modes, "--values", "count", rank=4)
    client = Client(cluster.urls, cluster.transport)
    body = "\n".join([",".join([*names, "value"]), *lines])
    version = max(deliver(client, ("p", seq), body).reply["version"] for seq in range(2))
    document = json.loads(eventually("the version", lambda: client.read(client.any_node(), version=version)[1]))
    model = np.array([component["weight"] for component in document["components"]])
    for name in names:
        rows = parse_factor(client.read(client.any_node(), factor_part(name), version)[1])
        model = model[..., None, :] * np.array([rows[str(index)] for index in range(5)])
    fit = 1 - np.linalg.norm(2 * dense - model.sum(axis=-1)) / np.linalg.norm(2 * dense)
    assert document["nonzeros"] == len(lines)
    assert document["fit"] == pytest.approx(fit, abs=0.005)


@pytest.mark.parametrize(("size", "stop"), [(1, signal.SIGINT), (3, signal.SIGTERM)])
def test_up_stops_on_a_signal_and_resumes(start_cluster: StartCluster, size: int, stop: signal.Signals) -> None:
    cluster = start_cluster(size)
    client, bodies = Client(cluster.urls, cluster.transport), [Workload(batch_entries=500).batch(n) for n in range(9)]
    version = publish(client, "p", bodies[:6])
    assert cluster.down(stop) == 0
    assert not any(node.is_running() for node in cluster.nodes)
    cluster.up()
    assert eventually("a version", lambda: client.read(cluster.urls[0])[0].version) >= version
    client.factors(cluster.urls[-1], version)
    assert client.put(cluster.urls[-1], ("p", 0), bodies[1]).status == 409
    publish(client, "p", bodies)
    judge(cluster, client.record, refits=1, versions_may_be_lost=True)


def test_up_refuses_to_resume_with_another_rank(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    cluster.down()
    port = cluster.urls[0].rpartition(":")[2]
    refused = run("up", "--nodes", 1, "--dir", cluster.folder, "--port", port, "--rank", 9)
    assert refused.returncode != 0
    assert "rank" in refused.stderr


@pytest.mark.parametrize("partitioning", ["greedy-target", "naive"])
def test_other_partitionings_and_bins(start_cluster: StartCluster, partitioning: str) -> None:
    cluster = start_cluster(3, "--partitioning", partitioning, "--bin-seconds", 1200, rank=7)
    client = Client(cluster.urls, cluster.transport)
    publish(client, "p", map(Workload(batch_entries=1000).batch, range(12)))
    judge(cluster, client.record, refits=1)
