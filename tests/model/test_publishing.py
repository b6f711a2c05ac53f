"""What was acknowledged gets published, and a cluster that cannot publish refuses batches."""

import random
from concurrent.futures import ThreadPoolExecutor

from promises.nemesis import eventually, kill, start
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put, rows
from support.trial import StartCluster


def test_a_cell_whose_sum_has_rounded_is_recovered(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    rng = random.Random(1)
    for seq in range(8):
        counts = (rng.randrange(9 * 10**11, 10**12) for _ in range(24_000))
        lines = "".join(f"10.0.0.{i % 8},10.1.0.1,443,{FIRST_HOUR},{count}\n" for i, count in enumerate(counts))
        latest(cluster, put(cluster, f"hot/{seq}", lines).json()["version"])
    kill(cluster.nodes)
    start(cluster.nodes)
    assert latest(cluster, put(cluster, "p/0", rows(10, FIRST_HOUR)).json()["version"])["nonzeros"] == 18


def test_a_resumed_cluster_that_lacks_fragments_refuses_and_says_why(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    for seq in range(3):
        latest(cluster, put(cluster, f"p/{seq}", rows(100_000, FIRST_HOUR, seq)).json()["version"])
    eventually("an idle save", lambda: "MB of whole bins" in "".join(node.log.read_text() for node in cluster.nodes))
    kill(cluster.nodes)
    for node in cluster.nodes[1:]:
        node.wipe()
    start(cluster.nodes)
    eventually(
        "a resume", lambda: cluster.transport.request("POST", f"{cluster.urls[0]}/v1/cluster/resume").status == 200
    )
    eventually("a refusal", lambda: cluster.describe().get("refusal"))
    reply = put(cluster, "late/0", rows(10, FIRST_HOUR))
    assert reply.status == 429
    assert "too few of the running nodes" in reply.json()["error"]


def test_a_batch_is_priced_by_its_labels(start_cluster: StartCluster) -> None:
    """Both have as many entries, and a row takes 512 bytes."""
    cluster = start_cluster(1, "--modes", 5, "--memory-limit-mb", 300, rank=128)

    def batch(labels: int) -> str:
        return "mode1,mode2,mode3,mode4,mode5,value\n" + "".join(f"{i % labels}," * 5 + "1\n" for i in range(50_000))

    assert ask(cluster, "PUT", "/v1/batches/many/0", batch(50_000)).status == 413
    eventually("a 200", lambda: ask(cluster, "PUT", "/v1/batches/few/0", batch(3)).status == 200)


def test_a_new_bin_does_not_take_a_node_past_its_memory(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--retain-hours", 24, "--memory-limit-mb", 200, rank=32)
    put(cluster, "p/0", rows(100, FIRST_HOUR))
    eventually("a window", lambda: bool(latest(cluster)["window_start"]))
    lines = "".join(f"2001:db8::{i >> 16:x}:{i & 65535:x},10.0.0.1,80,{FIRST_HOUR + 3600},1\n" for i in range(300_000))
    assert put(cluster, "p/1", lines).status == 413
    assert put(cluster, "q/0", rows(100, FIRST_HOUR + 3600)).status == 200


def test_a_new_bin_that_would_fit_an_empty_node_must_wait_on_a_fuller_one(start_cluster: StartCluster) -> None:
    """The node learns from its second refresh what one takes, and then has room for under half of the new bin."""
    cluster = start_cluster(1, "--retain-hours", 24, "--memory-limit-mb", 200, rank=32)

    def hosts(hour: int, first: int, count: int) -> str:
        seconds, sources = FIRST_HOUR + 3600 * hour, range(first, first + count)
        return "".join(f"2001:db8::{hour}:{i >> 16}:{i & 65535:x},10.0.0.1,80,{seconds},1\n" for i in sources)

    def store(seq: int) -> None:
        body = hosts(0, seq * 80_000, 80_000)
        latest(cluster, eventually("a 200", lambda: put(cluster, f"p/{seq}", body).json().get("version")))

    store(0)
    store(1)
    eventually("a window", lambda: bool(latest(cluster)["window_start"]))
    new_bin = hosts(1, 0, 160_000)

    def is_told_to_split_though_the_cluster_refuses() -> bool:
        """The batch makes the cluster count as full, so that its window moves."""
        refusal, reply = cluster.describe().get("refusal"), put(cluster, "p/2", new_bin)
        assert reply.status == 429
        assert "memory" in reply.json()["error"]
        return bool(refusal) and "only for smaller batches" in reply.json()["error"]

    eventually("the advice to split", is_told_to_split_though_the_cluster_refuses)
    assert put(cluster, "q/0", rows(100, FIRST_HOUR + 3600)).status == 200
    assert cluster.entry_of(cluster.nodes[0])["peak_memory_bytes"] < 200 << 20


def test_a_full_disk_takes_a_batch_of_each_new_bin(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--retain-hours", 2, rank=2)
    put(cluster, "p/0", rows(1000, FIRST_HOUR))
    eventually("a window", lambda: bool(latest(cluster)["window_start"]))
    kill(cluster.nodes)
    cluster.nodes[0].set_flag("--disk-limit-mb", 60)
    start(cluster.nodes)
    eventually("a refusal", lambda: "disk" in (cluster.describe().get("refusal") or ""))
    assert put(cluster, "q/0", rows(100, FIRST_HOUR, seed=1)).status == 429
    for hour in (1, 2):
        assert put(cluster, f"p/{hour}", rows(100, FIRST_HOUR + 3600 * hour)).status == 200
    eventually("the first hour to expire", lambda: bool(latest(cluster)["nonzeros"] == 200))


def test_many_large_reads_at_once_stay_within_the_memory_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 200, rank=16)
    hosts = [(service, f"{service}.{host >> 8}.{host & 255}") for service in range(16) for host in range(1000)]
    lines = "".join(
        f"10.{host},11.{service}.0.0,{service},{FIRST_HOUR},3\n10.{service}.0.0,11.{host},{service},{FIRST_HOUR},5\n"
        for service, host in hosts
    )
    latest(cluster, put(cluster, "p/0", lines).json()["version"])
    with ThreadPoolExecutor(100) as pool:
        replies = pool.map(lambda _: ask(cluster, "GET", "/v1/versions/latest/components?top=1000").status, range(100))
        assert set(replies) == {200}
    assert cluster.entry_of(cluster.nodes[0])["peak_memory_bytes"] < 200 << 20
