"""Overload, a full disk, full memory, and retention."""

import dataclasses
import functools
import itertools
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

from promises.cap import MIB, Cap
from promises.nemesis import Cluster, Node, eventually, kill
from promises.record import FULL_DISKS
from promises.workload import FIRST_HOUR, HEADER, Workload
from support.trial import LIGHT_LOAD, TIDECP, StartCluster, StartTrial, Trial, deliver, generated_batches


@contextmanager
def flood(trial: Trial, bodies: list[str], connections: int) -> Iterator[None]:
    """Sends the bodies over and over under new ids, as fast as replies come, and never resends a refused one."""
    stop, numbers = threading.Event(), itertools.count()

    def send() -> None:
        while not stop.is_set():
            seq = next(numbers)
            if trial.client.put(trial.client.any_node(), ("flood", seq), bodies[seq % len(bodies)]).status != 200:
                stop.wait(0.05)

    with ThreadPoolExecutor(connections) as pool:
        senders = [pool.submit(send) for _ in range(connections)]
        try:
            yield
        finally:
            stop.set()
    for sender in senders:
        sender.result()


def raise_limit(cluster: Cluster, flag: str) -> None:
    """One node at a time, as an operator would."""

    def serves(node: Node) -> bool:
        return cluster.transport.get(f"{node.url}/v1/versions/latest").status == 200

    for node in cluster.nodes:
        kill([node])
        node.set_flag(flag, 4096)
        node.start()
        eventually(f"{node} to serve", functools.partial(serves, node))


def expect_refusal(trial: Trial, cause: str) -> None:
    """Reads must go on meanwhile, and say why."""
    puts = trial.client.record.puts
    eventually(f"a 429 that names {cause}", lambda: any(p.status == 429 and cause in p.reply["error"] for p in puts))
    eventually(f"staleness to name {cause}", lambda: cause in trial.latest()["staleness"]["refusal"])


@pytest.mark.parametrize("limit_mb", [600, 130])
def test_overload_is_refused_and_passes(start_cluster: StartCluster, start_trial: StartTrial, limit_mb: int) -> None:
    """The flood adds no cell. It keeps a line of batches waiting, however fast the nodes are."""
    cluster = start_cluster(3, "--memory-limit-mb", limit_mb, rank=32)
    trial = start_trial(cluster)
    with flood(trial, generated_batches(200_000, 100_000), connections=64):
        trial.await_refusal()
        time.sleep(3)
    trial.await_progress("after the flood")
    assert not trial.latest()["staleness"]["refusing"]
    assert all(node["peak_memory_bytes"] < limit_mb * MIB for node in cluster.describe()["nodes"])
    assert trial.finish(refits=0).cases["refusals_are_explicit"] > 0


def test_a_minority_fails_under_a_flood(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    """Queues are long and checkpoints frequent. With raw counts, a batch that is lost or doubled moves the fit."""
    cluster = start_cluster(5, "--values", "count")
    trial = start_trial(cluster)
    with flood(trial, generated_batches(200_000, 20_000), connections=8):
        trial.await_progress("under the flood")
        victims = cluster.largest_minority()
        kill(victims)
        trial.await_progress(f"without {victims}")
        for node in victims:
            node.wipe()
            node.start()
        cluster.await_repair()
        kill([node for node in cluster.nodes if node not in victims][:2])
        trial.await_progress("without two others")
    trial.finish(refits=0, versions_may_be_lost=True)


def bytes_on_disk(node: Node) -> int:
    """Counts afresh if the node deletes a file meanwhile, since another may have replaced it."""
    while True:
        paths = list(node.folder.iterdir())
        with suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in paths)


def test_a_full_disk_refuses_and_says_so(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    """A node keeps 64 MB free for itself, and as much again as it holds."""
    cluster = start_cluster(3, "--disk-limit-mb", 76)
    trial = start_trial(cluster)
    trial.recorder.note(FULL_DISKS)
    with flood(trial, generated_batches(100_000, 10_000), connections=2):
        expect_refusal(trial, "disk")
    for node in cluster.nodes:
        assert bytes_on_disk(node) <= 76 * MIB
    raise_limit(cluster, "--disk-limit-mb")
    trial.await_progress("with larger disks")
    trial.finish(refits=0, versions_may_be_lost=True)


def test_one_full_disk_does_not_stop_the_rest(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(5)
    trial = start_trial(cluster)
    small = cluster.followers()[0]
    kill([small])
    small.set_flag("--disk-limit-mb", 1)
    trial.recorder.note(FULL_DISKS)
    small.start()
    for seq, body in enumerate(generated_batches(100_000, 20_000)):
        deliver(trial.client, ("bulk", seq), body)
    trial.await_progress(f"with {small} full")
    trial.finish(refits=0)


def test_near_its_memory_limit_it_refuses_and_says_so(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 64)
    trial = start_trial(cluster)
    with flood(trial, generated_batches(1_000_000, 5000, "--scenario", "one-off-flood"), connections=2):
        expect_refusal(trial, "memory")
    raise_limit(cluster, "--memory-limit-mb")
    trial.await_progress("with more memory")
    trial.finish(refits=0, versions_may_be_lost=True)


def holds_every_cell(cluster: Cluster) -> bool:
    latest = cluster.transport.get(f"{cluster.running()[0].url}/v1/versions/latest")
    held = sum(node.get("nonzeros", 0) for node in cluster.describe()["nodes"])
    return latest.status == 200 and held == latest.json()["nonzeros"]


def test_a_spoofed_flood_is_refused_before_a_node_is_killed(start_cluster: StartCluster) -> None:
    """The feed goes on while a peer fails and while all restart, and the nodes must publish after each."""
    cluster = start_cluster(3, "--memory-limit-mb", 500, rank=32)
    command = [
        str(TIDECP),
        "generate",
        "--url",
        ",".join(cluster.urls),
        "--scenario",
        "spoofed-flood",
        "--entries",
        "200M",
    ]

    with Cap(cluster, 500 * MIB) as cap, subprocess.Popen(command) as feed:
        try:
            eventually("a refusal", lambda: "memory" in (cluster.describe().get("refusal") or "") or cap.kills)
            kill(cluster.nodes[-1:])
            eventually("two nodes to hold every cell", lambda: holds_every_cell(cluster))
            kill(cluster.running())
            for node in cluster.nodes:
                node.start()
            cluster.await_repair()
        finally:
            feed.kill()
    assert cap.kills == 0, f"a node reached {cap.highest // MIB} MB"


def test_retention_follows_the_stream_and_not_a_stray_row(start_cluster: StartCluster, start_trial: StartTrial) -> None:
    hours, workload = 3, Workload(batch_entries=500)
    cluster = start_cluster(3, "--retain-hours", hours)
    trial = start_trial(cluster, dataclasses.replace(LIGHT_LOAD, workload=workload))
    for seq, seconds in enumerate((FIRST_HOUR + 1000 * 3600, 200_000_000_000)):
        deliver(trial.client, ("stray", seq), f"{HEADER}\n10.0.0.1,10.0.0.2,80,{seconds},1\n")
    eventually("two hours to expire", lambda: (trial.latest()["window_start"] or 0) >= FIRST_HOUR + 2 * 3600)
    kill([cluster.leader()])
    trial.await_progress("without the leader", batches=20)
    history = trial.finish(retain_hours=hours).history
    starts = [history.documents[version]["window_start"] or 0 for version in history.versions]
    assert starts == sorted(starts)
    for version, start in zip(history.versions, starts, strict=True):
        last_seq = max(ranges[-1][1] for ranges in history.documents[version]["covers"].values())
        newest_hour = (last_seq + 1) * LIGHT_LOAD.producers * workload.batch_entries // workload.hour_entries
        assert start <= FIRST_HOUR + 3600 * (newest_hour + 1 - hours), version
