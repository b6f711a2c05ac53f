"""Hours that leave the window are stored for --history-hours."""

import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pytest

from promises.nemesis import eventually, kill, start
from promises.record import Json
from promises.workload import FIRST_HOUR, HEADER
from support.api import ask, latest, put, rows
from support.trial import ROOT, TAKE_OVER, StartCluster, let_expire, run, tidecp

sys.path.insert(0, str(ROOT / "python" / "src"))

from support.history import Account, restart, ten_hours, time_of
from tidecp import Client, Error


def test_late_rows_are_in_the_next_version_and_outlive_a_crash_of_all(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster)
    for hour, outside in ((1, (200, 200)), (2, (200, 0)), (9, (200, 0)), (10, (0, 0))):
        ack = account.send(hour)
        assert (ack["outside_window"], ack["outside_history"]) == outside
        account.check()
    account.send(5, seed=1)
    restart(account.cluster, account.cluster.nodes, {})
    account.check()
    assert latest(account.cluster)["nonzeros"] == 400


def test_a_month_loads_in_any_order_while_nodes_crash(start_cluster: StartCluster) -> None:
    account = Account(start_cluster(3, "--retain-hours", 24, "--history-hours", 720, rank=2))
    let_expire(account.cluster.urls)
    hours = [*range(0, 720, 3), 719, *random.Random(1).sample(range(720), 120)]
    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(lambda: [account.send(hour, count=50) for hour in hours])
        for turn, node in enumerate(account.cluster.nodes, 1):
            eventually("more batches", lambda: sending.done() or account.batches > 90 * turn)  # noqa: B023
            restart(account.cluster, [node], {})
        assert not any(ack["outside_history"] for ack in sending.result())
    account.await_spans(0, 696)
    account.check()


def test_every_hour_outlives_two_lost_disks_and_then_two_others(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster, nodes=5)
    for seed, victims in enumerate((account.cluster.nodes[:2], account.cluster.nodes[2:4])):
        account.send(4, seed)
        kill(victims)
        for node in victims:
            node.wipe()
        account.check()
        start(victims)
        account.cluster.await_repair()
    account.check()


def test_all_must_agree_to_shorten_it_and_one_can_lengthen_it(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster)
    cluster = account.cluster
    restart(cluster, cluster.nodes[:2], {"--history-hours": 4})
    account.send(12)
    account.await_spans(3, 11)
    account.check()
    restart(cluster, cluster.nodes[2:], {"--history-hours": 4})
    account.await_spans(9, 11)
    restart(cluster, cluster.nodes[:1], {"--history-hours": 13})
    account.await_spans(0, 11)
    assert account.send(5)["outside_history"] == 0
    account.check()
    assert latest(cluster)["complete_from"] == time_of(9)
    assert ask(cluster, "GET", f"/v1/hours/{time_of(7)}/components").status == 410
    assert "retention was shorter" in tidecp("status", "--url", cluster.urls[0])
    for path in ("/v1/query", "/v1/decompose"):
        replies = [ask(cluster, "POST", path, json.dumps({"from": time_of(hour)})).json() for hour in (8, 9)]
        assert "may be missing" in replies[0]["warning"]
        assert "warning" not in replies[1]


def test_a_longer_window_models_the_stored_hours_again(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster)
    account.send(7, seed=1)
    for _ in ("lengthened", "started again"):
        restart(account.cluster, account.cluster.nodes, {"--retain-hours": 6})
        account.await_spans(2, 6)
        assert latest(account.cluster)["nonzeros"] == 7 * 200
        account.check()
    assert ask(account.cluster, "GET", f"/v1/versions/latest/rows/hour/{time_of(6)}").status == 200


def test_hours_keep_their_components_through_a_longer_window(start_cluster: StartCluster, tmp_path: Path) -> None:
    account = ten_hours(start_cluster)

    def components() -> list[Json]:
        return [
            ask(account.cluster, "GET", f"/v1/hours/{time_of(it)}/components").json()["components"]
            for it in range(2, 10)
        ]

    before = components()
    for hours in (10, 2):
        restart(account.cluster, account.cluster.nodes[2:], {"--retain-hours": hours})
        account.await_spans(2, 12 - hours)
        account.check()
    assert components() == before
    tidecp("backup", "--url", account.cluster.urls[0], tmp_path / "backup")
    account.cluster = start_cluster(1, "--retain-hours", 2, "--history-hours", 10, rank=2)
    tidecp("restore", *TAKE_OVER, "--url", account.cluster.urls[0], tmp_path / "backup")
    account.check()
    assert components() == before


def test_components_that_were_set_aside_outlast_a_merge(start_cluster: StartCluster) -> None:
    """Their two packs are merged with each other, while the pack of most cells is too large to join them."""
    cluster = start_cluster(1, "--retain-hours", 2, "--history-hours", 720, rank=2)
    (node,) = cluster.nodes
    day = time_of(0) // 86_400 * 86_400

    def await_window(hour: int) -> None:
        eventually("the window to move", lambda: bool(latest(cluster)["window_start"] == day + 3600 * hour))

    def components() -> list[Json]:
        replies = [ask(cluster, "GET", f"/v1/hours/{day + 3600 * it}/components") for it in range(5)]
        assert [reply.status for reply in replies] == [200] * 5
        return [reply.json()["components"] for reply in replies]

    for seq, hours in enumerate([range(6), range(6, 7)]):
        assert put(cluster, f"p/{seq}", "".join(rows(15_000, day + 3600 * it, it) for it in hours)).status == 200
        await_window(hours[-1] - 1)
    before = components()
    packs = set(node.folder.glob("object-*"))
    restart(cluster, [node], {"--retain-hours": 7})
    await_window(0)
    aside = set(node.folder.glob("object-*")) - packs
    restart(cluster, [node], {"--retain-hours": 2})
    await_window(5)
    eventually("the merge", lambda: not any(file.exists() for file in aside))
    assert components() == before


def test_a_stray_in_the_feeds_own_pack_does_not_let_misdated_bins_delete_it(start_cluster: StartCluster) -> None:
    account = Account(start_cluster(1, "--retain-hours", 2, "--history-hours", 720, rank=2))
    day = -(time_of(0) % 86_400) // 3600

    def send(cells_by_hour: dict[int, int]) -> None:
        lines = "".join(rows(cells, time_of(day + hour), hour) for hour, cells in cells_by_hour.items())
        account.note(lines, put(account.cluster, f"p/{account.batches}", lines).json())

    send({0: 1} | dict.fromkeys(range(18, 24), 2000) | dict.fromkeys((24, 25), 400))
    account.await_spans(day + 26 - 720, day + 24)
    send(dict.fromkeys(range(1000, 1010), 400))
    send({26: 400})  # Its move shows that the window was checked.
    account.await_spans(day + 27 - 720, day + 25)
    account.check()


def test_a_full_disk_refuses_batches_and_drops_nothing(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster)
    cluster = account.cluster
    restart(cluster, cluster.nodes, {"--disk-limit-mb": 40})
    eventually("a refusal", lambda: "is full" in cluster.describe().get("refusal", ""))
    refused = put(cluster, "q/0", rows(200, time_of(5), seed=1))
    assert refused.status == 429
    assert "disk" in refused.json()["error"]
    account.await_spans(2, 10)
    account.check()
    restart(cluster, cluster.nodes, {"--disk-limit-mb": 1000})
    account.send(5, seed=2)
    account.check()


def test_a_backup_has_the_history_and_its_late_rows(start_cluster: StartCluster, tmp_path: Path) -> None:
    account = ten_hours(start_cluster)
    account.send(3, seed=1)
    tidecp("backup", "--url", account.cluster.urls[0], tmp_path / "backup")
    kill(account.cluster.nodes)
    account.cluster = start_cluster(2, "--retain-hours", 2, "--history-hours", 10, rank=3)
    tidecp("restore", *TAKE_OVER, "--url", account.cluster.urls[0], tmp_path / "backup")
    account.check()
    account.send(13)
    account.await_spans(4, 12)
    account.check()


def test_a_cluster_with_no_retention_answers_for_a_restored_history(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    account = ten_hours(start_cluster)
    tidecp("backup", "--url", account.cluster.urls[0], tmp_path / "backup")
    account.cluster = start_cluster(1, rank=2)
    tidecp("restore", *TAKE_OVER, "--url", account.cluster.urls[0], tmp_path / "backup")
    eventually("all hours to be stored", lambda: latest(account.cluster)["history_start"] is None)
    account.check()


def test_ingest_reports_what_is_not_stored_and_sends_no_stored_log_twice(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    account = ten_hours(start_cluster)
    lines = rows(30, time_of(4), seed=5)
    (tmp_path / "stored.csv").write_text(f"{HEADER}\n{lines}")
    (tmp_path / "expired.csv").write_text(f"{HEADER}\n{rows(7, time_of(0), seed=6)}")
    command = ("ingest", "--url", account.cluster.urls[0])
    tidecp(*command, tmp_path / "stored.csv")
    assert "7 sent, 7 of them outside the window that the cluster retains, 7 outside the history" in tidecp(
        *command, tmp_path / "expired.csv"
    )
    account.note(lines, {"version": 0, "outside_history": 0})
    producers = len(latest(account.cluster, account.send(11)["version"])["covers"])
    eventually(
        "the expired log to be forgotten",
        lambda: len(latest(account.cluster, account.send(11)["version"])["covers"]) < producers,
        pause=1,
    )
    assert "0 sent, 30 sent before" in tidecp(*command, tmp_path / "stored.csv")
    assert len(latest(account.cluster)["covers"]) == producers - 1
    account.check()


def test_each_hour_keeps_its_components(start_cluster: StartCluster) -> None:
    """In each hour sixteen hosts call a server of that hour's own."""
    cluster = start_cluster(3, "--retain-hours", 1, "--history-hours", 4, "--values", "count", rank=2)
    client = Client(cluster.urls)
    for hour in (0, 1, 3, 4):
        put(cluster, f"p/{hour}", "".join(f"10.0.0.{i},10.1.0.{hour},443,{time_of(hour)},3\n" for i in range(16)))
        eventually("the window", lambda: bool(latest(cluster)["window_start"] == time_of(hour)))  # noqa: B023
    late = client.send("q", 0, {"src": ["10.0.0.1"], "dst": ["10.0.0.2"], "port": [22], "ts": [time_of(2)]})
    assert (late.outside_window, late.outside_history) == (1, 0)

    for hour in (1, 3, 4):
        strongest = client.components(time_of(hour) + 1800, top=10)[0]
        assert strongest["weight_in_hour"] == pytest.approx(12, rel=0.01)
        assert strongest["top"]["dst"][0] == {"label": f"10.1.0.{hour}", "value": pytest.approx(1, rel=0.01)}
        assert [it["value"] for it in strongest["top"]["src"]] == pytest.approx([0.25] * 10, rel=0.01)
    kept = client.components(time_of(1))
    assert kept == client.components(datetime.fromtimestamp(time_of(1), UTC))
    assert kept == client.components(np.datetime64(time_of(1), "s"))
    for hour, status in ((0, 410), (2, 404), (9, 404)):
        with pytest.raises(Error) as refusal:
            client.components(time_of(hour))
        assert refusal.value.status == status
    assert ask(cluster, "GET", "/v1/hours/noon/components").status == 400

    table = tidecp("components", "--url", cluster.urls[1], "--hour", time_of(1), "--hour", time_of(4))
    assert 0 < table.index("in the history") < table.index("10.1.0.1") < table.index("in the window")
    assert "4 hours, from " in tidecp("status", "--url", cluster.urls[0])
    eventually("the late row's file", lambda: b"\ntidecp_history_cells 33\n" in ask(cluster, "GET", "/metrics").body)


def test_a_row_in_every_hour_expires_nothing(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster, nodes=1)
    strays = "".join(rows(1, time_of(hour)) for hour in range(100, 172))
    account.note(strays, put(account.cluster, "strays/0", strays).json())
    account.send(12)
    account.await_spans(3, 11)
    account.check()


def test_a_few_rows_with_a_wrong_date_expire_nothing(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster, nodes=1)
    for hour, count in ((12, 20), (13, 60), (14, 60)):
        latest(account.cluster, account.send(1000 + hour, count=count)["version"])
        account.send(hour)
        account.await_spans(hour - 9, hour - 1)
    account.check()


def test_a_feed_that_resumes_expires_the_rest_on_the_operators_word(start_cluster: StartCluster) -> None:
    account = Account(start_cluster(1, "--retain-hours", 2, "--history-hours", 30, rank=2))
    for hour in range(30):
        account.send(hour)
    account.await_spans(0, 28)
    for hour in range(900, 903):
        account.send(hour)
        account.await_spans(0, 28)
        account.check()
    let_expire(account.cluster.urls, time_of(900))
    for hour in (903, 904):
        account.send(hour)
        account.await_spans(hour - 29, hour - 1)
        account.check()


def test_a_stray_row_costs_no_hour_of_a_backlog_its_components(start_cluster: StartCluster) -> None:
    account = Account(start_cluster(1, "--retain-hours", 3, "--history-hours", 100, rank=2))
    for hour, count in ((0, 400), (1, 400), (2, 400), (20, 1)):
        latest(account.cluster, account.send(hour, count=count)["version"])
    time.sleep(5)  # After a pause the window is checked at once, before the refresh that the backlog calls for.
    assert put(account.cluster, "backlog/0", "".join(rows(400, time_of(hour)) for hour in range(3, 12))).status == 200
    account.await_spans(-88, 9)
    for hour in range(12):
        assert ask(account.cluster, "GET", f"/v1/hours/{time_of(hour)}/components").status == 200, hour


@pytest.mark.parametrize(
    ("flags", "cause"), [(("--retain-hours", 8), "cannot be less than"), (("--modes", 3), "needs flows")]
)
def test_flags_that_contradict_it_are_refused(tmp_path: Path, flags: tuple[object, ...], cause: str) -> None:
    outcome = run("node", "--dir", tmp_path / "node", "--history-hours", 4, *flags)
    assert outcome.returncode == 1
    assert cause in outcome.stderr


def test_no_number_of_rows_beyond_a_gap_expires_an_hour_until_the_operator_says_so(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster)
    for hour in range(1000, 1024):
        account.send(hour, count=400)
    restart(account.cluster, account.cluster.nodes, {})
    for hour in (12, 13):  # The feed goes on, and its move shows that the window was checked.
        assert account.send(hour)["outside_window"] == 0
        account.await_spans(hour - 9, hour - 1)
    account.check()

    for before, window in ((7, 12), (13, 13)):
        let_expire(account.cluster.urls, time_of(before))
        account.await_spans(before, window)
        account.check()
    let_expire(account.cluster.urls, time_of(14))
    account.await_spans(1014, 1022)
    account.check()


def test_bins_before_a_gap_go_once_the_clocks_have_passed_the_span(start_cluster: StartCluster) -> None:
    seconds = 12
    cluster = start_cluster(1, "--bin-seconds", 3, "--retain-hours", seconds / 3600, rank=2)
    began = time.time()
    for seq, second in enumerate((0, 3, 6, 9, 3000, 3003)):
        latest(cluster, put(cluster, f"p/{seq}", rows(200, FIRST_HOUR + second)).json()["version"])
    eventually("the first expiry", lambda: bool((latest(cluster)["window_start"] or 0) > FIRST_HOUR))
    assert time.time() > began + seconds - 1  # The ledger counts whole seconds.
    eventually("the later bins alone", lambda: bool(latest(cluster)["nonzeros"] == 400))


def test_expire_needs_retention_and_a_time(start_cluster: StartCluster) -> None:
    url = start_cluster(1, rank=2).urls[0]
    assert "--retain-hours" in run("expire", "--url", url, "--before", "7d").stderr
    assert "soon" in run("expire", "--url", url, "--before", "soon").stderr
