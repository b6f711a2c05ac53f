"""A batch that is large for the memory limit is taken or told so, and shuts out nobody."""

import itertools
from collections.abc import Callable
from pathlib import Path

from promises.nemesis import Cluster, eventually
from promises.workload import FIRST_HOUR, HEADER
from support.api import latest, new_hosts, put, rows
from support.trial import StartCluster, tidecp


def test_a_batch_that_never_fits_gets_a_final_answer(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 300, rank=128)
    latest(cluster, put(cluster, "small/0", rows(10, FIRST_HOUR)).json()["version"])
    reply = put(cluster, "large/0", new_hosts(200_000))
    assert reply.status == 413
    assert "smaller batches" in reply.json()["error"]
    assert put(cluster, "large/0", rows(10, FIRST_HOUR)).status == 200


def test_a_large_batch_with_few_labels_is_taken(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 300, rank=128)
    assert put(cluster, "large/0", new_hosts(100) * 2000).status == 200


def test_ingest_splits_a_batch_that_never_fits(start_cluster: StartCluster, tmp_path: Path) -> None:
    """All rows but the first ten have expired when they come, so they take no room once they are in."""
    cluster, log = start_cluster(1, "--memory-limit-mb", 300, "--retain-hours", 1, rank=128), tmp_path / "flows.csv"
    put(cluster, "now/0", rows(10, FIRST_HOUR + 36_000))
    eventually("a window", lambda: bool(latest(cluster)["window_start"]))
    log.write_text(f"{HEADER}\n{new_hosts(150_000)}")
    for _ in range(2):
        tidecp("ingest", "--url", cluster.urls[0], log)
    get = cluster.transport.get
    (producer,) = (name for name in get(f"{cluster.urls[0]}/v1/producers").json()["producers"] if name[-2:] == ":0")
    receipts = get(f"{cluster.urls[0]}/v1/producers/{producer}").json()["receipts"]
    assert sum(receipt["entries"] for receipt in receipts) == 150_000


def fill_partly(cluster: Cluster) -> Callable[[], int]:
    """Returns a step of the search for a batch that must be split. Its rows have expired, so they take no room."""
    held = "".join(f"12.0.0.{i % 250},13.0.0.{i // 250},80,{FIRST_HOUR + 36_000},1\n" for i in range(50_000))
    latest(cluster, put(cluster, "now/0", held).json()["version"])
    eventually("a window", lambda: bool(latest(cluster)["window_start"]))
    fits, never_fits = 20_000, 200_000

    def size_that_fits_only_an_empty_node() -> int:
        nonlocal fits, never_fits
        size = (fits + never_fits) // 2
        reply = put(cluster, f"{size}/0", new_hosts(size))
        if reply.status == 200:
            fits = size
        elif reply.status == 413:
            never_fits = size
        return size if reply.json().get("code") == "only_smaller_batches" else 0

    return size_that_fits_only_an_empty_node


def test_a_large_batch_that_waits_for_the_window_shuts_out_nobody(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 300, "--retain-hours", 1, rank=128)
    send_large_batch, attempts = fill_partly(cluster), itertools.count()

    def small_batch_is_taken_while_the_cluster_counts_as_full() -> bool:
        send_large_batch()
        if not (refusal := cluster.describe().get("refusal")):
            return False
        reply = put(cluster, f"small/{next(attempts)}", rows(10, FIRST_HOUR + 36_000))
        return reply.status == 200 and cluster.describe().get("refusal") == refusal

    eventually("a small batch", small_batch_is_taken_while_the_cluster_counts_as_full)


def test_ingest_splits_a_batch_that_a_partly_full_node_has_no_room_for(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """The log's rows have expired when they come, so its parts take no room once they are in."""
    cluster, log = start_cluster(1, "--memory-limit-mb", 300, "--retain-hours", 1, rank=128), tmp_path / "flows.csv"
    size = 2 + eventually("the refusal", fill_partly(cluster))  # The first two rows go by themselves.
    log.write_text(f"{HEADER}\n{new_hosts(size)}")
    assert f"{size} sent" in tidecp("ingest", "--url", cluster.urls[0], "--patience", 60, log)


def test_ingest_gets_a_large_log_into_a_partly_full_node(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Here the rows do take room."""
    cluster, log = start_cluster(1, "--memory-limit-mb", 300, rank=128), tmp_path / "flows.csv"
    lines = new_hosts(105_000).splitlines(keepends=True)
    for first, end in itertools.pairwise([0, 15_000, 30_000, 45_000, 105_000]):
        log.write_text(f"{HEADER}\n{''.join(lines[first:end])}")
        assert f"{end - first} sent" in tidecp("ingest", "--url", cluster.urls[0], "--patience", 60, log)
