"""A node's folder that holds more than the node wrote, or more than its limit."""

from promises.client import Client
from promises.nemesis import eventually, kill, start
from promises.workload import Workload
from support.trial import StartCluster, generated_batches, publish


def test_reads_go_on_under_a_limit_below_the_folders_size(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    (node,) = cluster.nodes
    version = publish(Client(cluster.urls, cluster.transport), "early", generated_batches(20_000, 20_000))
    kill([node])
    (node.folder / "ballast").write_bytes(bytes(2 << 20))
    node.set_flag("--disk-limit-mb", 1)
    start([node])
    eventually(
        "a read", lambda: cluster.transport.get(f"{node.url}/v1/versions/latest?min_version={version}").status == 200
    )

    def is_refused() -> bool:
        return cluster.transport.request("PUT", f"{node.url}/v1/batches/late/0", Workload().batch(0)).status == 429

    eventually("a refusal", is_refused)


def test_a_node_leaves_other_files_alone(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    (node,) = cluster.nodes
    kill([node])
    others = [node.folder / name for name in ("log-2026-01.csv", "pinned-notes.txt", "sealed.tar", "generation-x")]
    litter = node.folder / "pinned-99"
    for path in (*others, litter):
        path.write_text("notes")
    start([node])
    publish(Client(cluster.urls, cluster.transport), "late", [Workload().batch(0)])
    eventually("the folder to be tidied", lambda: not litter.exists())
    assert [path.read_text() for path in others] == ["notes"] * len(others)
