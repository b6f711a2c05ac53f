"""What an acknowledgement says, what the ledger lets grow, and pins."""

import itertools
import math
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from promises.transport import Reply
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put, rows
from support.trial import StartCluster

YEAR_2100 = 4_102_444_800


def test_an_acknowledgement_counts_the_rows_outside_the_window(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--retain-hours", 2, rank=2)
    now = FIRST_HOUR + 100 * 3600
    first = put(cluster, "p/0", rows(50, now) + rows(70, YEAR_2100)).json()
    assert (first["entries"], first["outside_window"], first["ahead_of_clock"]) == (120, 70, 70)
    eventually("a window", lambda: bool(latest(cluster)["window_start"] == now - 3600))

    mixed = rows(3, now - 2 * 3600) + rows(5, now - 3600) + rows(7, YEAR_2100) + rows(2, int(time.time()) + 14 * 3600)
    ack = put(cluster, "p/1", mixed).json()
    assert (ack["entries"], ack["outside_window"], ack["ahead_of_clock"]) == (17, 10, 7)
    assert put(cluster, "p/1", mixed).json() == ack
    assert put(cluster, "p/1", mixed + rows(1, YEAR_2100, seed=1)).status == 409
    last = put(cluster, "p/2", rows(5000, YEAR_2100)).json()
    assert last["outside_window"] == 5000

    for _ in ("before", "after a replay of the log"):
        document = latest(cluster, last["version"])
        assert (document["nonzeros"], document["window_start"]) == (50 + 5 + 2, now - 3600)
        kill(cluster.nodes)
        start(cluster.nodes)
        last = put(cluster, f"p/{last['seq'] + 1}", "").json()


def test_rows_of_the_far_future_expire_once_retention_is_set(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    now = FIRST_HOUR + 100 * 3600
    ack = put(cluster, "p/0", rows(50, now) + rows(70, YEAR_2100)).json()
    assert latest(cluster, ack["version"])["nonzeros"] == 120
    for node in cluster.nodes:
        node.set_flag("--retain-hours", 2)
    for seq in (1, 2):
        kill(cluster.nodes)
        start(cluster.nodes)
        eventually("the expiry", lambda: bool(latest(cluster)["nonzeros"] < 120))
        ack = put(cluster, f"p/{seq}", rows(1, now, seed=seq)).json()
        assert latest(cluster, ack["version"])["nonzeros"] == 50 + seq


def surge(cluster: Cluster) -> Iterator[Reply]:
    """Spoofed sources in the first hour, from a collector that sends each batch until it is taken."""
    for seq in itertools.count():
        lines = "".join(f"2001:db8:{seq:x}::{host:x},10.0.0.1,80,{FIRST_HOUR},1\n" for host in range(20_000))
        while (reply := put(cluster, f"surge/{seq}", lines)).status != 200:
            yield reply
        yield reply


def test_later_hours_get_into_a_cluster_that_a_surge_has_filled(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--retain-hours", 3, "--memory-limit-mb", 200, rank=2)
    replies = surge(cluster)
    # Until a version has a window, no hour is later than it, and a refusal only asks to wait for that version.
    eventually("a window", lambda: bool(latest(cluster, next(replies).json()["version"])["window_start"]))

    stored, hours = 0, 0

    def fills_it() -> bool:
        """Sends more of the surge until that is refused, or has expired."""
        nonlocal stored
        while "memory" not in (reply := next(replies)).text:
            if reply.json().get("outside_window"):
                return False
            stored += 20_000 * (reply.status == 200)
        return True

    # Hours this light must add up to a hundredth of the surge at most, beyond the two that share its window.
    while fills_it() and 500 * (hours - 3) < stored / 100:
        hours += 1
        assert put(cluster, f"later/{hours}", rows(500, FIRST_HOUR + hours * 3600)).status == 200
    assert hours >= 3
    eventually("the last three hours alone", lambda: bool(latest(cluster)["nonzeros"] == 1500))
    eventually("the surge to expire", lambda: next(replies).json().get("outside_window") == 20_000)


def test_a_surge_leaves_the_window_in_time_though_no_later_row_comes(start_cluster: StartCluster) -> None:
    """A collector that sends in order never gets past the batch that was refused."""
    cluster = start_cluster(1, "--retain-hours", 1 / 3600, "--bin-seconds", 2, "--memory-limit-mb", 200, rank=2)
    replies = surge(cluster)
    next(reply for reply in replies if "memory" in reply.text)
    ack = eventually("the surge to leave", lambda: it if (it := next(replies).json()).get("outside_window") else None)
    assert (ack["outside_window"], ack["outside_history"]) == (20_000, 0)
    assert latest(cluster, ack["version"])["nonzeros"] == 0
    stored = ask(cluster, "POST", "/v1/query", '{"from": 0, "group_by": []}').json()
    assert stored["rows"][0]["cells"] == 20_000 * (ack["seq"] + 1)


def test_a_higher_limit_lets_in_the_rest_of_a_surge(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--retain-hours", 3, "--memory-limit-mb", 200, rank=2)
    replies = surge(cluster)
    next(reply for reply in replies if "memory" in reply.text)
    kill(cluster.nodes)
    cluster.nodes[0].set_flag("--memory-limit-mb", 1000)
    start(cluster.nodes)
    ack = eventually("room", lambda: reply.json() if (reply := next(replies)).status == 200 else None)
    assert latest(cluster, ack["version"])["nonzeros"] == 20_000 * (ack["seq"] + 1)


def test_covers_can_be_narrowed_and_timestamps_as_seq_reach_a_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    seqs = [FIRST_HOUR + 10 * i for i in range(10_000)]
    with ThreadPoolExecutor(64) as pool:
        assert {reply.status for reply in pool.map(lambda seq: put(cluster, f"clock/{seq}", ""), seqs)} == {200}
    refusal = put(cluster, f"clock/{seqs[-1] + 10}", "")
    assert refusal.status == 400
    assert f"consecutively, going on from {seqs[-1] + 1}" in refusal.text
    assert [put(cluster, f"clock/{seq}", "").status for seq in (seqs[0], seqs[-1] + 1)] == [200, 200]

    version = put(cluster, "other/0", rows(1, FIRST_HOUR)).json()["version"]
    assert len(latest(cluster, version)["covers"]["clock"]) == 10_000
    assert latest(cluster, query="?producer=other")["covers"] == {"other": [[0, 0]]}
    assert "covers" not in latest(cluster, query="?covers=false")


def test_staleness_after_a_restart_of_all_is_a_bound(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=32)
    latest(cluster, put(cluster, "p/0", rows(1000, FIRST_HOUR)).json()["version"])
    ack = put(cluster, "p/1", rows(300_000, FIRST_HOUR, seed=1))
    kill(cluster.nodes)
    start(cluster.nodes)
    reply = ask(cluster, "GET", "/v1/versions/latest")
    staleness, header = reply.json()["staleness"], float(reply.headers["tidecp-staleness-seconds"])
    if staleness["batches_behind"]:
        assert math.inf > staleness["seconds"] == header >= reply.start - ack.end
    assert latest(cluster, ack.json()["version"])["staleness"]["seconds"] < time.monotonic() - ack.start


def test_400_analysts_pin_a_version_each_and_release_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(2, rank=2)
    pins: dict[str, tuple[int, str, str]] = {}
    for seq in range(400):
        version = put(cluster, f"p/{seq}", rows(3, FIRST_HOUR, seq)).json()["version"]
        while ask(cluster, "GET", f"/v1/versions/{version}").status != 200:
            pass
        reply = ask(cluster, "POST", "/v1/versions/latest/pin?seconds=3600")
        assert reply.json()["version"] >= version
        path = f"/v1/versions/{reply.json()['version']}/factors/src"
        pins[reply.headers["tidecp-pin"]] = seq, path, ask(cluster, "GET", path).text
    assert len({path for _, path, _ in pins.values()}) == 400
    put(cluster, "last/0", rows(3, FIRST_HOUR))

    def files() -> int:
        return sum(len(list(node.folder.glob("pinned-*"))) for node in cluster.nodes)

    eventually("both nodes to move both halves of each version to disk", lambda: files() >= 4 * 400)
    for name, (seq, path, text) in pins.items():
        assert ask(cluster, "GET", path).text == text
        assert ask(cluster, "GET", path.removesuffix("/factors/src")).json()["covers"] == {"p": [[0, seq]]}
        assert ask(cluster, "DELETE", f"/v1/pins/{name}").status == 200
    eventually("the last version to expire", lambda: ask(cluster, "GET", path).status == 410)


def test_a_pin_too_many_gets_429_and_the_others_stay(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    put(cluster, "p/0", rows(3, FIRST_HOUR))
    version = latest(cluster)["version"]

    def pin(_: int) -> Reply:
        return cluster.transport.request("POST", f"{cluster.urls[0]}/v1/versions/latest/pin?seconds=3600")

    with ThreadPoolExecutor(32) as analysts:
        assert {reply.status for reply in analysts.map(pin, range(9_999))} == {200}
    last, refusal = pin(0), pin(0)
    assert (last.status, refusal.status) == (200, 429)
    assert "10000 pins" in refusal.json()["error"]
    assert ask(cluster, "GET", f"/v1/versions/{version}/factors/src").status == 200
    assert ask(cluster, "DELETE", f"/v1/pins/{last.headers['tidecp-pin']}").status == 200
    assert pin(0).status == 200


@pytest.mark.parametrize(("values", "counts"), [("log1p", (0.1, 0.7, 1e-3)), ("count", (0.1, 0.2, -0.3, 1e9, -1e9))])
def test_fractions_pass_the_check_of_a_recovery(start_cluster: StartCluster, values: str, counts: tuple[float]) -> None:
    """A replay adds them in other groups than the rounds did, so its sums are rounded otherwise."""
    cluster = start_cluster(3, "--modes", 3, "--values", values, rank=2)
    rng = random.Random(1)
    for seq in range(45):
        cells = [f"{rng.randrange(20)},{rng.randrange(9)},{rng.randrange(9)},{rng.choice(counts)}" for _ in range(500)]
        ack = ask(cluster, "PUT", f"/v1/batches/p/{seq}", "\n".join(["mode1,mode2,mode3,value", *cells])).json()
        latest(cluster, ack["version"])
        if seq % 20 == 19:
            kill(cluster.nodes)
            start(cluster.nodes)
    assert not any("differ" in node.log.read_text() for node in cluster.nodes)


@pytest.mark.parametrize(
    "other",
    [
        pytest.param([(1, 1800, 2), (2, 1801, 1)], id="later in the hour"),
        pytest.param([(1, 1, 2), (2, 0, 1)], id="times swapped"),
        pytest.param([(1, 0, 1), (1, 0, 1), (2, 1, 1)], id="a count split"),
    ],
)
def test_other_flows_that_add_up_to_the_same_cells_are_no_resend(
    other: list[tuple[int, int, int]], start_cluster: StartCluster
) -> None:
    def lines(flows: list[tuple[int, int, int]]) -> str:
        return "".join(f"10.0.0.{host},192.0.2.1,443,{FIRST_HOUR + second},{count}\n" for host, second, count in flows)

    cluster = start_cluster(3, rank=2)
    first = [(1, 0, 2), (2, 1, 1)]
    ack = put(cluster, "p/0", lines(first)).json()
    for _ in ("before", "after a replay of the log"):
        assert put(cluster, "p/0", lines(other)).status == 409
        assert put(cluster, "p/0", lines(first[::-1])).json() == ack
        kill(cluster.nodes)
        start(cluster.nodes)
