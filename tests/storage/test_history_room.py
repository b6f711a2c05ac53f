"""The window and the history move within the limits of disk and memory."""

import itertools
import json
import random

from promises.cap import MIB, peak_bytes
from promises.nemesis import Cluster, eventually, kill
from support.api import ask, latest, put, rows
from support.history import restart, ten_hours, time_of
from support.storage import admit, await_start, store, strangers
from support.trial import StartCluster, let_expire

CONTROL_MB = 4
KEPT_FREE_MB = 32  # No checkpoint or pack may take these.


def cells_by_hour(cluster: Cluster) -> dict[int, int]:
    reply = ask(cluster, "POST", "/v1/query", json.dumps({"from": 0, "group_by": ["hour"]}))
    return {row["hour"]: row["cells"] for row in reply.json()["rows"]}


def store_twelve_hours(cluster: Cluster) -> None:
    """They take about 6 MB, since their counts do not compress."""
    fraction = random.Random(1).random
    for hour in range(12):
        lines = rows(40_000, time_of(hour), hour).splitlines()
        store(cluster, f"p/{hour}", "".join(f"{line}{fraction():.15f}\n" for line in lines))


def leave_little_disk(cluster: Cluster, flags: dict[str, int]) -> None:
    """Restarts a lone node with about 2 MB to write in, once it holds those hours only once. Caches give way."""
    (node,) = cluster.nodes

    def stored_bytes() -> int | None:
        try:
            size = sum(file.stat().st_size for kind in ("log-*", "object-*") for file in node.folder.glob(kind))
        except FileNotFoundError:
            return None
        return size if size < 10 * MIB else None

    used = eventually("the log to be freed", stored_bytes)
    restart(cluster, [node], {"--disk-limit-mb": used // MIB + CONTROL_MB + KEPT_FREE_MB + 3, **flags})


def await_folds(cluster: Cluster) -> None:
    eventually("the late rows to be folded", lambda: bool(cluster.describe()["history"]["late_entries"] == 0))


def test_a_new_history_frees_a_disk_with_no_room_for_a_second_copy(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=1)
    store_twelve_hours(cluster)
    leave_little_disk(cluster, {"--retain-hours": 1, "--history-hours": 9})
    await_start(cluster, "history_start", 3)
    assert cells_by_hour(cluster) == {time_of(hour): 40_000 for hour in range(3, 12)}


def test_a_window_with_no_disk_to_widen_still_moves_on(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--retain-hours", 1, "--history-hours", 20, rank=1)
    store(cluster, "live/0", rows(200, time_of(12)))
    await_start(cluster, "window_start", 12)
    store_twelve_hours(cluster)
    await_folds(cluster)
    let_expire(cluster.urls)
    leave_little_disk(cluster, {"--retain-hours": 20})
    later = rows(100_000, time_of(50))

    def has_expired() -> bool:
        put(cluster, "live/1", later)
        return bool(latest(cluster)["history_start"] == time_of(31))

    eventually("the expiry", has_expired, pause=1)


def test_one_full_disk_of_five_does_not_stop_the_window(start_cluster: StartCluster) -> None:
    account = ten_hours(start_cluster, nodes=5)
    restart(account.cluster, account.cluster.nodes[4:], {"--disk-limit-mb": 30})
    seeds = itertools.count()

    def has_cells() -> bool:
        account.send(11, next(seeds))
        return bool(account.cluster.entry_of(account.cluster.nodes[4])["nonzeros"] > 50)

    eventually("that node to hold cells", has_cells)
    account.send(13)
    account.await_spans(4, 12)
    account.check()


def test_a_longer_window_takes_back_only_the_hosts_that_fit(start_cluster: StartCluster) -> None:
    limit_mb = 200
    cluster = start_cluster(1, "--memory-limit-mb", limit_mb, "--retain-hours", 1, "--history-hours", 50, rank=32)
    store(cluster, "live/0", rows(200, time_of(30)))
    await_start(cluster, "window_start", 30)
    for hour in range(30):
        store(cluster, f"p/{hour}", strangers(8000 * hour, 8000, hour))
    restart(cluster, cluster.nodes, {"--retain-hours": 50})
    eventually("a longer window", lambda: bool(latest(cluster)["window_start"] < time_of(30)))
    document = store(cluster, "live/1", rows(200, time_of(30)))
    assert document["window_start"] > time_of(0)
    assert document["nonzeros"] == 200 + 8000 * (time_of(30) - document["window_start"]) // 3600
    assert sum(cells_by_hour(cluster).values()) == 200 + 8000 * 30
    assert peak_bytes(cluster.nodes[0]) < limit_mb * MIB


def test_a_longer_window_gives_up_on_damaged_hours_and_they_expire(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--retain-hours", 2, "--history-hours", 8, rank=2)
    (node,) = cluster.nodes
    for hour in range(6):
        store(cluster, f"p/{hour}", rows(2000, time_of(hour), hour))
    await_start(cluster, "window_start", 4)
    kill([node])
    for file in node.folder.glob("object-*"):
        file.write_bytes(bytes(file.stat().st_size))
    restart(cluster, [node], {"--retain-hours": 8})
    for hour in range(6, 16):
        store(cluster, f"p/{hour}", rows(2000, time_of(hour), hour))
    await_start(cluster, "window_start", 8)
    assert cells_by_hour(cluster) == {time_of(hour): 2000 for hour in range(8, 16)}
    assert "could not read the history" in node.log.read_text()
    assert "stopped computing" not in node.log.read_text()


def test_late_rows_of_many_hosts_are_folded_within_the_memory_limit(start_cluster: StartCluster) -> None:
    limit_mb = 120
    cluster = start_cluster(1, "--memory-limit-mb", limit_mb, "--retain-hours", 1, "--history-hours", 50, rank=1)
    store(cluster, "live/0", rows(200, time_of(30)))
    await_start(cluster, "window_start", 30)
    for seq, lines in enumerate([strangers(20_000 * seq, 20_000, 0) for seq in range(60)]):
        admit(cluster, f"p/{seq}", lines)
    await_folds(cluster)
    assert peak_bytes(cluster.nodes[0]) < limit_mb * MIB
    assert cells_by_hour(cluster)[time_of(0)] == 1_200_000


def test_a_verification_that_can_neither_fit_nor_spill_is_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=32)
    store(cluster, "p/0", strangers(0, 100_000, 0))
    restart(cluster, cluster.nodes, {"--memory-limit-mb": 120, "--disk-limit-mb": 50})
    latest(cluster)
    reply = ask(cluster, "POST", "/v1/verify")
    assert reply.status == 429
    assert "too little memory" in reply.text
    assert peak_bytes(cluster.nodes[0]) < 120 * MIB
