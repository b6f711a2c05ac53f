"""What docs/operations.md and docs/api.md promise an operator, beyond the fault tests."""

import json
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from promises.client import Client
from promises.nemesis import Cluster, eventually, kill, start
from promises.record import MODES, factor_part
from promises.tensor import Entries, parse_factor
from promises.workload import FIRST_HOUR, HEADER, Workload
from support.trial import StartCluster, StartTrial, deliver, judge, publish, tidecp

WORKLOAD = Workload(batch_entries=2000)


@pytest.fixture(scope="module")
def client(cluster: Cluster) -> Iterator[Client]:
    client = Client(cluster.urls, cluster.transport)
    for seq in range(6):
        publish(client, "p", [WORKLOAD.batch(5 * seq)], first_seq=2 * seq)
    yield client
    judge(cluster, client.record)


def test_receipts_name_what_was_acknowledged(cluster: Cluster, client: Client) -> None:
    for url in cluster.urls:
        producer = cluster.transport.get(f"{url}/v1/producers/p").json()
        assert producer["admitted"] == [[seq, seq] for seq in range(0, 12, 2)]
        assert [receipt["entries"] for receipt in producer["receipts"]] == [WORKLOAD.batch_entries] * 6


def test_columns_have_unit_norm_and_changes_add_up(cluster: Cluster, client: Client) -> None:
    documents = [json.loads(client.record.texts[r.content]) for r in client.record.reads if r.pin_seconds and r.version]
    first, last = documents[0], documents[-1]
    for mode in MODES:
        rows = parse_factor(client.read(client.any_node(), factor_part(mode), last["version"])[1])
        assert np.linalg.norm(list(rows.values()), axis=0) == pytest.approx(1, abs=1e-3)
    before, after = ({component["id"] for component in document["components"]} for document in (first, last))
    url = f"{cluster.urls[0]}/v1/versions/{last['version']}/changes?since={first['version']}"
    changes = cluster.transport.get(url).json()
    assert {component["id"] for component in changes["born"]} == after - before != set()
    assert {component["id"] for component in changes["retired"]} == before - after


def test_a_drill_down_gives_the_counts_that_were_sent(cluster: Cluster, client: Client) -> None:
    x = Entries([(1, WORKLOAD.batch(5 * seq)) for seq in range(6)], client.record.settings).tensor(1)
    cells = zip(*(np.array(labels)[index] for labels, index in zip(x.labels, x.index, strict=True)), strict=True)
    sent = dict(zip(cells, x.values, strict=True))
    latest = f"{cluster.urls[0]}/v1/versions/latest"
    for component in cluster.transport.get(latest).json()["components"]:
        found = cluster.transport.get(f"{latest}/components/{component['id']}/cells?top=100").json()["cells"]
        assert found
        for cell in found:
            value = sent[tuple(str(cell[mode]) for mode in MODES)]
            assert [np.log1p(cell["count"]), cell["value"]] == pytest.approx([value] * 2)


def test_an_export_has_the_versions_own_numbers(cluster: Cluster, client: Client, tmp_path: Path) -> None:
    tidecp("export", "--url", cluster.urls[1], tmp_path)
    document = json.loads((tmp_path / "version.json").read_text())
    assert np.load(tmp_path / "weights.npy").tolist() == [component["weight"] for component in document["components"]]
    for mode in MODES:
        text = client.read(cluster.urls[2], factor_part(mode), document["version"])[1]
        rows = parse_factor(text)
        assert (tmp_path / f"{mode}.csv").read_text() == text
        assert (tmp_path / f"{mode}.labels.txt").read_text().splitlines() == list(rows)
        assert np.array_equal(np.load(tmp_path / f"{mode}.npy"), np.array(list(rows.values()), dtype=np.float32))


def test_status_and_members_list_every_node(cluster: Cluster, client: Client) -> None:
    for command in ("status", "members"):
        printed = tidecp(command, "--url", cluster.urls[0])
        assert all(url in printed for url in cluster.urls)


def test_the_metrics_to_watch_exist(cluster: Cluster, client: Client) -> None:
    text = cluster.transport.get(f"{cluster.urls[0]}/metrics").text
    for name in (
        *("staleness_seconds", "gate_closed", "recovering", "ready", "refusing", "batches_refused_total"),
        *("memory_bytes", "disk_bytes", "http_requests_total"),
    ):
        assert f"# HELP tidecp_{name} " in text


def test_disk_bytes_count_the_whole_folder(cluster: Cluster, client: Client) -> None:
    node = cluster.nodes[0]

    def counts_all() -> bool:
        with suppress(FileNotFoundError):
            files = [path for path in node.folder.iterdir() if path.name.startswith(("log-", "model-", "control-"))]
            return bool(cluster.entry_of(node)["disk_bytes"] >= sum(path.stat().st_size for path in files))
        return False

    eventually("disk_bytes to cover every file", counts_all)


def test_nothing_expires_until_every_node_agrees(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    client = Client(cluster.urls, cluster.transport)
    for number, node in enumerate(cluster.nodes):
        publish(client, f"before-{number}", map(WORKLOAD.batch, range(12)))
        assert json.loads(client.read(node.url)[1])["window_start"] is None
        kill([node])
        node.set_flag("--retain-hours", 1)
        node.start()
        cluster.await_repair()
    publish(client, "after", [WORKLOAD.batch(12)])
    eventually("a window", lambda: bool(json.loads(client.read(client.any_node())[1] or "{}").get("window_start")))
    publish(client, "last", [WORKLOAD.batch(13)])
    judge(cluster, client.record, versions_may_be_lost=True, retain_hours=1)


def test_a_wiped_joiner_waits_for_the_node_that_it_joins(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(3)
    trial = start_trial(cluster)
    joiner = trial.join()
    cluster.await_repair()
    kill(cluster.nodes)
    joiner.wipe()
    joiner.start()
    time.sleep(3)
    start(cluster.nodes[:3])
    cluster.await_repair()
    trial.await_progress("with the joiner back")
    trial.finish(versions_may_be_lost=True)


def test_an_export_covers_what_was_just_acknowledged(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3)
    client = Client(cluster.urls, cluster.transport)
    for seq in range(3):
        deliver(client, ("p", seq), Workload(batch_entries=20_000).batch(seq))
        tidecp("export", "--url", cluster.urls[0], tmp_path / "out")
        assert json.loads((tmp_path / "out" / "version.json").read_text())["covers"] == {"p": [[0, seq]]}


def test_a_long_freshness_reaches_every_node_and_still_publishes_a_trickle(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--freshness-seconds", 10, "--trust-rebooted-disks", "--log-level", "debug")
    for node in cluster.nodes:
        assert node.argv[node.argv.index("--freshness-seconds") + 1] == "10"
        assert node.argv[node.argv.index("--trust-rebooted-disks") + 1].startswith("--")
    client = Client(cluster.urls, cluster.transport)
    publish(client, "p", map(WORKLOAD.batch, range(6)))
    judge(cluster, client.record)


def test_a_heavy_source_is_split_and_a_pin_outlives_the_moves(start_cluster: StartCluster) -> None:
    """One source comes to hold four fifths of the cells, which no placement of whole sources could balance."""
    cluster = start_cluster(5)
    client = Client(cluster.urls, cluster.transport)
    publish(client, "p", map(WORKLOAD.batch, range(20)))
    pinned = eventually("a pin", lambda: client.read(client.any_node(), pin_seconds=600)[0].version)
    factors = client.factors(client.any_node(), pinned)
    for seq in range(10):
        scan = [f"172.16.0.1,172.17.{seq}.{n % 200},{n // 200},{FIRST_HOUR},1" for n in range(10_000)]
        publish(client, "scan", ["\n".join([HEADER, *scan, ""])], first_seq=seq)

    def is_balanced() -> bool:
        cells = [node["nonzeros"] for node in cluster.describe()["nodes"]]
        return bool(cells and max(cells) < 1.25 * np.mean(cells))

    eventually("the cells to be balanced", is_balanced)
    assert all(client.factors(url, pinned) == factors for url in cluster.urls)
    judge(cluster, client.record, refits=1)


@pytest.mark.parametrize(("flag", "cause"), [("--dir", "belongs to node 1"), ("--rank", "other settings")])
def test_a_node_with_anothers_folder_or_rank_stops(start_cluster: StartCluster, flag: str, cause: str) -> None:
    cluster = start_cluster(3)
    client = Client(cluster.urls, cluster.transport)
    publish(client, "p", [WORKLOAD.batch(0)])
    node, other = cluster.nodes[:2]
    argv = list(node.argv)
    kill([node, other])
    node.set_flag(flag, other.folder if flag == "--dir" else 9)
    node.start()
    eventually(f"{node} to stop", lambda: not node.is_running())
    assert cause in node.log.read_text()
    kill([node])
    node.argv = argv
    start([node, other])
    cluster.await_repair()
    publish(client, "q", [WORKLOAD.batch(1)])
    judge(cluster, client.record, versions_may_be_lost=True)
