"""A node on a file system that is really full."""

import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes
from promises.nemesis import eventually
from promises.workload import FIRST_HOUR
from support.access import make_keys, transport_for
from support.api import latest, put, rows
from support.history import Account, time_of
from support.model import patternless
from support.storage import admit, store
from support.trial import StartCluster


@pytest.fixture
def drive(tmp_path: Path) -> Iterator[Path]:
    (folder := tmp_path / "cluster-0" / "node-0").mkdir(parents=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", folder], check=False).returncode:
        pytest.skip("this user cannot mount a file system")
    yield folder
    subprocess.run(["umount", "--lazy", folder], check=True)


def test_readers_go_on_after_a_long_query_on_a_full_disk(
    drive: Path, start_cluster: StartCluster, tmp_path: Path
) -> None:
    keys = make_keys(tmp_path / "keys")
    cluster = start_cluster(
        1, "--credentials", keys, "--disk-limit-mb", 1024, rank=2, transport=transport_for(keys, "admin")
    )
    latest(cluster, put(cluster, "p/0", rows(100, FIRST_HOUR)).json()["version"])
    with pytest.raises(OSError, match="No space"):
        (drive / "other").write_bytes(bytes(200 << 20))
    reader = transport_for(keys, "read")
    for hosts in [1100, *[1] * 200]:
        query = json.dumps({"group_by": [], "src": [f"10.0.{i >> 8}.{i & 255}" for i in range(hosts)]})
        reply = reader.request("POST", f"{cluster.urls[0]}/v1/query", query)
        assert "audit" not in reply.text
    assert reply.status == 200


def test_work_still_spills_after_another_program_has_filled_the_disk(drive: Path, start_cluster: StartCluster) -> None:
    """The last batch is admitted first. Its refresh needs more than the memory."""
    limit_mb = 90
    cluster = start_cluster(1, "--memory-limit-mb", limit_mb, rank=32)
    node = cluster.nodes[0]
    store(cluster, "p/0", patternless(0, 70_000, hosts=20_000))
    version = admit(cluster, "p/1", patternless(1, 70_000, hosts=20_000))
    with pytest.raises(OSError, match="No space"):
        (drive / "other").write_bytes(bytes(200 << 20))
    eventually("the version", lambda: bool(latest(cluster)["version"] >= version), patience=300)
    assert peak_bytes(node) <= limit_mb * MIB


def test_a_misdated_batch_that_it_refuses_deletes_nothing(drive: Path, start_cluster: StartCluster) -> None:
    account = Account(start_cluster(1, "--retain-hours", 1, "--history-hours", 720, rank=2))
    cluster = account.cluster
    for hour in range(40):
        account.send(hour)
    account.await_spans(40 - 720, 39)
    (drive / "other").write_bytes(bytes(shutil.disk_usage(drive).free - (8 << 20)))
    eventually("a refusal", lambda: "is full" in cluster.describe().get("refusal", ""))

    def has_failed_to_file() -> bool:
        assert put(cluster, "stray/0", rows(200, time_of(5000))).status == 429
        assert put(cluster, "next/0", rows(200, time_of(40))).status == 429
        return "to the history" in cluster.nodes[0].log.read_text().partition("could not")[2]

    eventually("a filing with no room", has_failed_to_file)
    (drive / "other").unlink()
    account.send(39, seed=1)
    eventually("the filing", lambda: bool(latest(cluster)["window_start"] > time_of(39)))
    account.check()
