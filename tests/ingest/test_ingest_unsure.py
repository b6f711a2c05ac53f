"""`ingest` stores a row as unsure where it cannot tell, also beside the last release."""

import json
import os
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from promises.nemesis import eventually
from promises.transport import Transport
from support.machines import Machines, machines_in
from support.trial import TIDECP, StartCluster

PREVIOUS = Path(os.environ.get("TIDECP_PREVIOUS", TIDECP.with_name("tidecp_previous")))
HEADER = "ts,td,sa,da,sp,dp,pr,flg,ipkt\n"
START = 1767225600
TUNNELS = 20


def minute(number: int) -> str:
    """A call and a reply with no request. From minute 3 on, tunnels by TCP and UDP, and one that was open before."""
    time = START + 60 * number
    rows = [
        f"{time},0,10.0.1.1,10.0.0.1,{40000 + number},80,TCP,APSF,9",
        f"{time + 30},0,10.0.0.1,10.0.2.1,80,{40000 + number},TCP,APSF,9",
        f"{time},59,10.0.3.1,10.0.0.1,40000,22,TCP,AP,9",
    ]
    for port in range(40000, 40000 + TUNNELS) if number >= 3 else []:
        kind = "UDP," if port % 2 else "TCP,APS" if number == 3 else "TCP,AP"
        rows.append(f"{time},59,10.0.4.1,10.0.0.1,{port},443,{kind},9")
    return "".join(f"{row}\n" for row in rows)


def log(path: Path, minutes: range) -> Path:
    path.write_text(HEADER + "".join(map(minute, minutes)))
    return path


def ingest(program: Path, url: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(it) for it in (program, "ingest", "--url", url, *arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def stored(transport: Transport, url: str) -> dict[str, tuple[int, int]]:
    """The count and the unsure count of each source."""

    def is_current() -> bool:
        latest = transport.get(f"{url}/v1/versions/latest")
        return latest.status == 200 and not latest.json()["staleness"]["batches_behind"]

    eventually("a version with every batch", is_current)
    reply = transport.request("POST", f"{url}/v1/query", json.dumps({"from": 0, "group_by": ["src"]}))
    return {row["src"]: (row["count"], row["unsure"]) for row in reply.json()["rows"]}


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def test_logs_that_are_sent_in_turn_are_exact(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=2)
    for first in range(0, 20, 5):
        assert ingest(TIDECP, cluster.urls[0], log(tmp_path / "a.csv", range(first, first + 5))).returncode == 0
    wanted = {"10.0.1.1": (20, 0), "10.0.2.1": (0, 20), "10.0.3.1": (0, 1), "10.0.4.1": (TUNNELS, 0)}
    assert stored(cluster.transport, cluster.urls[0]) == wanted


def test_an_idle_connection_outlasts_its_log_where_flags_hide_ack(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=2)
    for number, flags in enumerate((2, 0, 0, 1)):
        time = START + 300 * number
        rows = [f"eni-1 10.0.4.1 10.0.0.1 40000 22 6 9 3000 {time} {time + 1} {flags}"]
        rows += [f"eni-1 10.0.1.1 10.0.0.1 {40000 + it} 80 6 9 3000 {time + it} {time + it} 3" for it in range(300)]
        header = "interface-id srcaddr dstaddr srcport dstport protocol packets bytes start end tcp-flags"
        (tmp_path / "a.log").write_text("\n".join([header, *rows, ""]))
        assert ingest(TIDECP, cluster.urls[0], tmp_path / "a.log").returncode == 0
    assert stored(cluster.transport, cluster.urls[0])["10.0.4.1"] == (1, 0)


def test_a_parallel_backfill_counts_each_tunnel_once(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=2)
    logs = [log(tmp_path / f"{first}.csv", range(first, first + 5)) for first in range(0, 60, 5)]
    with ThreadPoolExecutor(len(logs)) as pool:
        assert not any(pool.map(lambda it: ingest(TIDECP, cluster.urls[0], it).returncode, logs))
    found = stored(cluster.transport, cluster.urls[0])
    assert (found["10.0.1.1"], found["10.0.2.1"], found["10.0.4.1"][0]) == ((60, 0), (0, 60), TUNNELS)


@pytest.mark.previous
@pytest.mark.parametrize("flags", [[], ["--portless"]], ids=["with the same flags", "with others"])
def test_a_log_that_the_last_release_began_goes_on(
    start_cluster: StartCluster, tmp_path: Path, flags: list[str]
) -> None:
    cluster = start_cluster(1, rank=2)
    url = cluster.urls[0]
    assert ingest(PREVIOUS, url, log(tmp_path / "a.csv", range(6))).returncode == 0
    before = stored(cluster.transport, url)
    done = ingest(TIDECP, url, *flags, log(tmp_path / "a.csv", range(10)))
    assert (done.returncode, done.stderr) == (0, "")
    replies = before.get("10.0.2.1", (0, 0))[1] + 4
    assert stored(cluster.transport, url) == before | {"10.0.1.1": (10, 0), "10.0.2.1": (0, replies)}


@pytest.mark.previous
def test_a_log_follows_one_that_the_last_release_sent(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=2)
    for program, first in (PREVIOUS, 0), (PREVIOUS, 5), (TIDECP, 10), (TIDECP, 15):
        assert ingest(program, cluster.urls[0], log(tmp_path / "a.csv", range(first, first + 5))).returncode == 0
    found = stored(cluster.transport, cluster.urls[0])
    assert (found["10.0.1.1"], found["10.0.4.1"][0]) == ((20, 0), TUNNELS)
    assert found["10.0.4.1"][1] <= TUNNELS
