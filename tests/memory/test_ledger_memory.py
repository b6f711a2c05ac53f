"""What every node holds of the ledger counts against its memory limit."""

import json
from concurrent.futures import ThreadPoolExecutor

from promises.nemesis import Cluster, eventually
from promises.workload import FIRST_HOUR
from support.access import await_findings, port_scan
from support.api import ask, put
from support.failures import settled
from support.trial import StartCluster


def needed(cluster: Cluster) -> int:
    return int(ask(cluster, "GET", "/v1/cluster").json()["nodes"][0]["needed_memory_bytes"])


def test_cursors_count_as_needed_memory(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 200, rank=1)
    row, logs, cursor = f"10.0.0.1,10.0.0.2,443,{FIRST_HOUR},1\n", 1000, "c" * 1000
    before = eventually("a figure", lambda: needed(cluster))
    with ThreadPoolExecutor(16) as pool:
        replies = pool.map(lambda log: put(cluster, f"log-{log}/0?cursor={cursor}", row), range(logs))
        assert {reply.status for reply in replies} == {200}
    eventually("the cursors to count", lambda: needed(cluster) > before + 2 * logs * len(cursor))


def test_ids_without_cursors_count_as_needed_memory(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 200, rank=1)
    row, producers = f"10.0.0.1,10.0.0.2,443,{FIRST_HOUR},1\n", 900
    assert put(cluster, "first/0", row).status == 200
    settled(cluster)
    before = eventually("a figure", lambda: needed(cluster))
    with ThreadPoolExecutor(16) as pool:
        replies = pool.map(lambda producer: put(cluster, f"p-{producer}/0", row), range(producers))
        assert {reply.status for reply in replies} == {200}
    eventually("the ids to count", lambda: needed(cluster) > before + 250 * producers)


def test_triage_counts_as_needed_memory(start_cluster: StartCluster) -> None:
    cluster, scans, notes, note = start_cluster(1, "--memory-limit-mb", 200, rank=1), 5, 100, "n" * 2000
    assert put(cluster, "p/0", "".join(port_scan(f"192.0.2.{i}", "10.0.0.1") for i in range(scans))).status == 200
    paths = [f"/v1/findings/{it['id']}" for it in await_findings(cluster, scans)]
    before = eventually("a figure", lambda: needed(cluster))

    def add_notes(path: str) -> None:
        for i in range(notes):
            assert ask(cluster, "PATCH", path, json.dumps({"note": f"{i} {note}"})).status == 200

    with ThreadPoolExecutor(scans) as pool:
        list(pool.map(add_notes, paths))
    eventually("the notes to count", lambda: needed(cluster) > before + 2 * scans * notes * len(note))


def test_findings_count_as_needed_memory(start_cluster: StartCluster) -> None:
    """Two clusters have the same cells, and one of them excuses their sources."""
    excusing, finding = (start_cluster(1, "--memory-limit-mb", 400, rank=1) for _ in range(2))
    assert ask(excusing, "POST", "/v1/known-good?add=10.0.0.0/16").status == 200
    scans = 2000
    lines = [f"10.0.{i // 250}.{i % 250},10.1.0.{k},445,{FIRST_HOUR},1\n" for i in range(scans) for k in range(70)]
    for cluster in (excusing, finding):
        assert put(cluster, "worm/0", "".join(lines)).status == 200
        settled(cluster)
    listing = "/v1/versions/latest/findings?limit=1"
    eventually("the findings", lambda: int(ask(finding, "GET", listing).json()["total"]) >= scans)
    eventually("the findings to count", lambda: needed(finding) > needed(excusing) + 1000 * scans)
