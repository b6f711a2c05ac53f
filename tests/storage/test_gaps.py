"""Traffic beyond a gap deletes nothing early, however the earlier hours came."""

import signal
import time
from collections.abc import Iterable
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.trial import TAKE_OVER, StartCluster, let_expire, tidecp
from tidecp import Client


class Feed:
    def __init__(self, cluster: Cluster, width: int = 3600) -> None:
        self.width = width
        self.cluster = cluster
        self.client = Client(cluster.urls)
        self.batches = 0

    def send(self, bins: Iterable[int], cells: int = 200) -> None:
        """One batch, which is published when this returns."""
        times = [FIRST_HOUR + self.width * it for it in bins for _ in range(cells)]
        hosts = [(10 << 24) + it % cells for it in range(len(times))]
        columns = {"src": hosts, "dst": hosts, "port": [443] * len(times), "ts": times}
        ack = self.client.send("p", self.batches, columns)
        self.client.query(group_by=[], min_version=ack.version)
        self.batches += 1

    def latest(self) -> Json:
        return dict(self.client.get("/v1/versions/latest"))

    def await_start(self, field: str, first: int) -> None:
        eventually(f"{field} at bin {first}", lambda: bool(self.latest()[field] == FIRST_HOUR + self.width * first))

    def stored(self) -> list[int]:
        rows = self.client.query(from_=0, group_by=["hour"], limit=None).rows
        return [(it["hour"] - FIRST_HOUR) // self.width for it in rows]

    def restart(self, **flags: float) -> None:
        kill(self.cluster.nodes, signal.SIGTERM)
        for node in self.cluster.nodes:
            for flag, value in flags.items():
                node.set_flag("--" + flag.replace("_", "-"), value)
        start(self.cluster.nodes)
        self.cluster.await_repair()


def test_rows_that_came_late_are_guarded_too(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 2, "--history-hours", 100, rank=2))
    feed.send([90])
    feed.await_start("window_start", 89)
    feed.send(range(12))
    feed.send(range(91, 130))
    feed.await_start("window_start", 128)
    assert feed.stored() == [*range(12), *range(90, 130)]
    let_expire(feed.cluster.urls)
    feed.await_start("history_start", 30)


def test_a_shorter_history_deletes_nothing_across_a_gap_that_it_had_room_for(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 50, "--history-hours", 100, rank=2))
    feed.send(range(12))
    feed.send([40])
    feed.await_start("history_start", -59)
    feed.restart(retain_hours=5, history_hours=10)
    feed.await_start("history_start", 2)
    assert feed.stored() == [*range(2, 12), 40]
    let_expire(feed.cluster.urls)
    feed.await_start("history_start", 31)


def test_scattered_strays_before_a_load_leave_it_a_window(start_cluster: StartCluster) -> None:
    """Without one, a full cluster could move no bin to disk."""
    feed = Feed(start_cluster(1, "--retain-hours", 2, rank=2))
    feed.send(range(0, 60, 5), cells=1)
    feed.send(range(100, 110))
    eventually("a window", lambda: bool(feed.latest()["window_start"]))
    assert feed.stored() == [*range(0, 60, 5), *range(100, 110)]


def test_a_failover_and_a_restore_keep_the_wait(start_cluster: StartCluster, tmp_path: Path) -> None:
    feed = Feed(start_cluster(3, "--retain-hours", 2, rank=2))
    feed.send([0, 1, *range(1000, 1030)])
    feed.await_start("window_start", 0)
    kill([feed.cluster.leader()])
    feed.send([2])
    feed.await_start("window_start", 1)
    tidecp("backup", "--url", feed.cluster.running()[0].url, tmp_path / "backup")
    feed.cluster.close()

    restored = Feed(start_cluster(1, "--retain-hours", 2, rank=2))
    tidecp("restore", *TAKE_OVER, "--url", restored.cluster.urls[0], tmp_path / "backup")
    restored.batches = feed.batches
    restored.send([3])
    restored.await_start("window_start", 2)
    assert restored.stored() == [2, 3, *range(1000, 1030)]


@pytest.mark.parametrize("late", [[0, 1, 2, 88], [-500, 0, 1, 2, 88]])
def test_a_gap_inside_one_batch_of_late_rows_is_seen(start_cluster: StartCluster, late: list[int]) -> None:
    """gap_among_late_rows_goes_unseen"""
    feed = Feed(start_cluster(1, "--retain-hours", 2, "--history-hours", 100, rank=2))
    feed.send([90])
    feed.await_start("window_start", 89)
    feed.send(late)
    feed.send(range(91, 130))
    feed.await_start("window_start", 128)
    assert feed.stored()[:3] == [0, 1, 2]
    let_expire(feed.cluster.urls)
    feed.await_start("history_start", 30)


def test_the_window_catches_up_once_heavy_bins_have_gone(start_cluster: StartCluster) -> None:
    flags = ("--bin-seconds", 2, "--retain-hours", 4 / 3600, "--history-hours", 60 / 3600)
    feed = Feed(start_cluster(1, *flags, rank=2), width=2)
    feed.send(range(10), 20_000)
    feed.await_start("window_start", 8)
    feed.send(range(12, 91), 60)
    eventually("the window's crossing", lambda: bool(feed.latest()["window_start"] > FIRST_HOUR + 2 * 12))
    time.sleep(6)  # Until the checks that the crossing calls for have ended.
    let_expire(feed.cluster.urls)
    feed.await_start("window_start", 89)
    feed.await_start("history_start", 61)
