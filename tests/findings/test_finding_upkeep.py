"""What becomes of findings after the last batch."""

import itertools
import random
import subprocess
import time
from pathlib import Path

from promises.nemesis import Cluster, eventually
from promises.record import Json
from support.local_cluster import tidecp
from support.trial import TIDECP, StartCluster

START = 1_700_002_800


def send(cluster: Cluster, batch: str, rows: list[str]) -> None:
    body = "\n".join(["src,dst,port,ts,count", *rows, ""]).encode()
    url = f"{cluster.urls[0]}/v1/batches/{batch}"
    eventually("room for a batch", lambda: cluster.transport.request("PUT", url, body).status == 200)


def latest(cluster: Cluster, path: str = "") -> Json:
    url = f"{cluster.urls[0]}/v1/versions/latest{path}"
    return eventually("a version", lambda: it if (it := cluster.transport.get(url)).status == 200 else None).json()


def test_a_scan_names_the_component_that_the_last_refresh_gives_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=32)
    pick = random.Random(1).randrange
    rows = [
        f"10.0.{service}.{src},32.0.{service}.{dst},443,{START + 3600 * hour},{1 if hour % 2 else 3}"
        for service in range(12)
        for src in range(50)
        for dst in range(10)
        for hour in range(24)
    ]
    rows += [
        f"11.0.{pick(20)}.{pick(250)},33.0.{pick(20)}.{pick(250)},{pick(1000)},{START + 3600 * pick(24)},1"
        for _ in range(12_000)
    ]
    send(cluster, "rows/0", rows)
    eventually("a survey", lambda: bool(latest(cluster, "/findings")["surveyed_batches"]))
    time.sleep(3)  # So that the next survey is due at once, and ends before the refresh.
    send(cluster, "rows/1", [f"70.0.0.1,71.0.0.{host},445,{START + 3600 * 23},1" for host in range(256)])
    eventually("its component", lambda: any(it["component"] for it in latest(cluster, "/findings")["findings"]))


def test_surveyed_batches_hold_no_finding_that_is_not_listed(start_cluster: StartCluster) -> None:
    """The tensor is large enough for lesser surveys, and only a full one finds a beacon to a popular host."""
    cluster = start_cluster(1, rank=1)
    tidecp("generate", "--url", cluster.urls[0], "--entries", "3M")
    send(cluster, "rows/0", [f"70.0.0.{host},71.0.0.1,443,{START},1" for host in range(100)])
    eventually("a version with all batches", lambda: bool(latest(cluster)["staleness"]["batches_behind"] == 0))
    tidecp("findings", "--url", cluster.urls[0])
    batches = latest(cluster, "/findings")["batches"] + 1
    send(cluster, "rows/1", [f"70.0.1.1,71.0.0.1,443,{START + 3600 * hour},12" for hour in range(48)])
    trickle = itertools.count()

    def surveyed() -> Json | None:
        send(cluster, f"trickle/{next(trickle)}", [f"70.0.0.1,71.0.0.2,443,{START},1"])
        reply = latest(cluster, "/findings?host=70.0.1.1")
        return reply if reply["surveyed_batches"] >= batches else None

    assert eventually("a survey", surveyed)["total"] == 1


def test_a_list_that_cannot_be_written_is_an_error(start_cluster: StartCluster) -> None:
    url = start_cluster(1).urls[0]
    command = [str(TIDECP), "known-good", "--url", url, "--add", "10.0.0.1"]
    with Path("/dev/full").open("w") as full:
        done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
    assert done.returncode == 1
    assert "could not write the output" in done.stderr
