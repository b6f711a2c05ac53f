"""Hours that are sealed in files, through restarts, damage, lost disks and upgrades."""

import csv
import json
import random
import signal
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from promises.nemesis import Cluster, Node, eventually, kill, start
from promises.record import Json
from promises.transport import Transport
from support.failures import settled
from support.trial import TIDECP, print_logs, tidecp

ENTRIES = 9_000_000  # Three hours, each just large enough for three workers to seal.
HOUR = ENTRIES // 3
LOADED = 7_000_000


def send(cluster: Cluster, first: int, end: int) -> None:
    urls = ",".join(node.url for node in cluster.running())
    tidecp("generate", "--url", urls, "--entries", ENTRIES, "--hours", 3, "--from", first, "--to", end)


@contextmanager
def loaded(program: Path, folder: Path, step: int = LOADED) -> Iterator[Cluster]:
    """The batches of each `step` entries race each other, and so the sealing of their hour."""
    with closing(Cluster(program, folder, 3, ["--rank", 2, "--threads", 1], Transport(timeout=30))) as cluster:
        try:
            cluster.up()
            cluster.await_repair()
            for first in range(0, LOADED, step):
                send(cluster, first, min(first + step, LOADED))
            yield cluster
        finally:
            print_logs(folder)


def copies(node: Node) -> list[Path]:
    return sorted(node.folder.glob("cells-*"))


def await_sealing(cluster: Cluster) -> None:
    def is_sealed() -> bool:
        entries = [entry for entry in cluster.describe()["nodes"] if entry["up"]]
        return bool(entries) and all(2 * entry["sealed_nonzeros"] > entry["nonzeros"] for entry in entries)

    settled(cluster)
    eventually("most cells to be in files", is_sealed, patience=600)


def contents(cluster: Cluster, after: int = 0) -> Json:
    """What a version later than `after` has. The hosts that it asks for lie in every file."""
    eventually("a new version", lambda: int(settled(cluster)["version"]) > after, patience=600)
    latest = settled(cluster)

    rows = csv.DictReader(tidecp("generate", "--entries", ENTRIES, "--hours", 3, "--to", 10_000).splitlines())
    sources = ",".join(sorted({row["src"] for row in rows})[:64])

    def largest_cells() -> Json | None:
        reply = cluster.transport.get(f"{cluster.running()[0].url}/v1/versions/latest/cells?src={sources}&top=1000")
        return reply.json() if reply.status == 200 else None

    cells = eventually("the cells", largest_cells)["cells"]
    return {"digest": latest["cell_digest"], "nonzeros": latest["nonzeros"], "cells": sorted(map(json.dumps, cells))}


def test_sealed_hours_outlive_restarts_damage_and_a_lost_disk(tmp_path: Path) -> None:
    with loaded(TIDECP, tmp_path) as cluster:
        await_sealing(cluster)
        send(cluster, LOADED, LOADED + 500_000)  # Some of these rows are late.
        before = contents(cluster)
        first, second, third = cluster.nodes

        version = settled(cluster)["version"]
        kill(cluster.nodes)
        for path in copies(first):
            path.unlink()
        for path in copies(second):
            path.write_bytes(random.Random(1).randbytes(path.stat().st_size))
        start(cluster.nodes)
        assert contents(cluster, after=version) == before
        assert copies(first)
        assert "is damaged, and is fetched again" in second.log.read_text()
        assert "is damaged, and is fetched again" not in third.log.read_text()

        cluster.await_repair()
        version = settled(cluster)["version"]
        kill([third])
        third.wipe()
        assert contents(cluster, after=version) == before
        third.start()
        cluster.await_repair()
        await_sealing(cluster)
        assert contents(cluster) == before


def test_a_planned_stop_sends_no_sealed_cells(tmp_path: Path) -> None:
    # A batch that came after its hour was sealed would stay in memory, and be sent.
    with loaded(TIDECP, tmp_path, step=HOUR) as cluster:
        await_sealing(cluster)
        before = contents(cluster)
        stopped, *others = cluster.nodes
        kill([stopped], signal.SIGTERM)
        sent = sum(cluster.entry_of(node)["moved_bytes"] for node in others)
        stopped.start()
        share: float = 0.3 * before["nonzeros"]
        eventually("its share", lambda: int(cluster.entry_of(stopped).get("nonzeros") or 0) > share)
        sent = sum(cluster.entry_of(node)["moved_bytes"] for node in others) - sent
        assert sent < 2.5 * cluster.entry_of(stopped)["nonzeros"]  # A cell that is sent takes over four bytes.
        assert contents(cluster) == before
