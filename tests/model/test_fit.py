"""The promise of fit, against NumPy refits. Set TIDECP_FIT_SEED to try other streams."""

import itertools
import json
import os
import re
import subprocess

import numpy as np
import pytest

from promises.client import Client
from promises.history import History
from promises.model import Models
from promises.nemesis import eventually
from promises.refit import REFITTERS, Refitter
from promises.workload import FIRST_HOUR, HEADER, Workload
from support.trial import ROOT, StartCluster, generated_batches, judge, publish, run, tidecp

SEED = int(os.environ.get("TIDECP_FIT_SEED", "1"))


@pytest.fixture(params=REFITTERS)
def kind(request: pytest.FixtureRequest) -> tuple[str, str]:
    """The flag for each kind of factors in turn."""
    return "--factors", request.param


def stream(client: Client, bodies: list[str], stops: int) -> None:
    """Keeps a version at evenly spaced points of the stream."""
    step = -(-len(bodies) // stops)
    for first in range(0, len(bodies), step):
        publish(client, "p", bodies[first : first + step], first)


@pytest.mark.parametrize("values", ["log1p", "count", "binary"])
def test_more_campaigns_than_the_rank(start_cluster: StartCluster, kind: tuple[str, str], values: str) -> None:
    cluster = start_cluster(3, *kind, "--values", values)
    client = Client(cluster.urls, cluster.transport)
    stream(client, [Workload(SEED, batch_entries=600).batch(n) for n in range(100)], stops=4)
    judge(cluster, client.record, refits=4)


@pytest.mark.parametrize("scenario", ["steady", "many-campaigns", "shifting-heavy-hosts", "backfill", "one-off-flood"])
def test_generated_scenarios(start_cluster: StartCluster, kind: tuple[str, str], scenario: str) -> None:
    cluster = start_cluster(2, *kind)
    client = Client(cluster.urls, cluster.transport)
    stream(client, generated_batches(40_000, 1000, "--scenario", scenario, "--seed", SEED), stops=3)
    judge(cluster, client.record, refits=3)


def test_verify_shows_its_progress(start_cluster: StartCluster) -> None:
    """The tensor grows until a verification lasts long enough to be seen."""
    cluster = start_cluster(2)
    client = Client(cluster.urls, cluster.transport)
    turns = itertools.count(1)

    def shows_progress() -> bool:
        turn = next(turns)
        publish(client, f"p{turn}", generated_batches(20_000 * turn, 10_000, "--seed", turn))
        done = run("verify", "--url", cluster.urls[1], "--json")
        return bool(re.search(rf"version {json.loads(done.stdout)['version']}: [1-9]\d* of 12 steps", done.stderr))

    eventually("a line of progress", shows_progress)
    assert not cluster.transport.get(f"{cluster.urls[1]}/v1/verify").json()["running"]


def test_verify_agrees_with_numpy(start_cluster: StartCluster, kind: tuple[str, str]) -> None:
    cluster = start_cluster(3, *kind)
    client = Client(cluster.urls, cluster.transport)
    publish(client, "p", map(Workload(SEED, batch_entries=1000).batch, range(30)))
    verified = json.loads(tidecp("verify", "--url", cluster.urls[0], "--json"))
    assert client.read(cluster.urls[1], version=verified["version"])[0].status == 200
    for factor in client.factors(cluster.urls[1], verified["version"]) or ():
        client.record.keep(factor)
    ours = {refit.version: refit for refit in judge(cluster, client.record, refits=2).refits}[verified["version"]]
    assert verified["exact_fit"] == pytest.approx(ours.published, abs=1e-4)
    assert verified["continued_fit"] == pytest.approx(ours.continued, rel=0.005)
    assert verified["seeded_fit"] == pytest.approx(ours.seeded, rel=0.03)
    # Random starts land in different optima, so theirs need only be of the same order as ours.
    assert 0.7 * ours.random < verified["random_fit"] < 1.02 * max(ours.seeded, ours.continued)


def test_a_new_host_gets_a_meaningful_row_at_once(start_cluster: StartCluster, kind: tuple[str, str]) -> None:
    """A newcomer that repeats what a member of a beacon does must get that member's row."""
    cluster = start_cluster(3, *kind)
    client = Client(cluster.urls, cluster.transport)

    def beacon(hosts: list[str]) -> str:
        lines = [f"{host},172.16.0.1,4444,{FIRST_HOUR + 3600 * hour},3" for host in hosts for hour in range(5)]
        return "\n".join([HEADER, *lines, ""])

    publish(client, "p", map(Workload(SEED, batch_entries=1000).batch, range(30)))
    publish(client, "beacon", [beacon([f"172.17.0.{n}" for n in range(200)])])
    version = publish(client, "newcomer", [beacon(["172.18.0.1"])])
    member, newcomer = (
        np.array(json.loads(client.read(client.any_node(), f"/rows/src/{host}", version)[1])["values"])
        for host in ("172.17.0.1", "172.18.0.1")
    )
    assert np.linalg.norm(newcomer - member) < 0.1 * np.linalg.norm(member)


def test_components_keep_their_ids_and_signs(start_cluster: StartCluster, kind: tuple[str, str]) -> None:
    cluster = start_cluster(3, *kind)
    client = Client(cluster.urls, cluster.transport)
    stream(client, [Workload(SEED, batch_entries=600).batch(n) for n in range(60)], stops=12)
    history = History(client.record)
    models = Models(history)
    last_seen: dict[int, list[dict[str, float]]] = {}
    compared = 0
    for version, rows in models.rows.items():
        for column, component in enumerate(history.documents[version]["components"]):
            now = [{label: row[column] for label, row in factor.items()} for factor in rows[:3]]
            for before, after in zip(last_seen.get(component["id"], ()), now, strict=False):
                assert sum(value * after[label] for label, value in before.items()) > 0, (version, component)
                compared += 1
            last_seen[component["id"]] = now
    assert compared > 100


def flows(count: int, value: float = 1) -> list[str]:
    return [f"10.0.0.{n % 20},10.0.1.{n // 20},80,{FIRST_HOUR},{value}" for n in range(count)]


@pytest.mark.parametrize(
    "batches",
    [[[], flows(1)], [flows(1)] * 30, [flows(200), flows(400)], [flows(50), flows(1, 1e15), flows(60)]],
    ids=["empty first", "one cell", "true rank one", "one huge count"],
)
@pytest.mark.parametrize("values", ["log1p", "count"])
def test_degenerate_tensors_stay_finite(start_cluster: StartCluster, batches: list[list[str]], values: str) -> None:
    cluster = start_cluster(2, "--values", values, rank=32)
    client = Client(cluster.urls, cluster.transport)
    stream(client, ["\n".join([HEADER, *lines, ""]) for lines in batches], stops=3)
    history = judge(cluster, client.record, refits=3).history
    model = Models(history).model(history.versions[-1])
    assert model
    assert Refitter(model[0]).fit(model[1]) > 0.98


@pytest.mark.parametrize("scale", [1e-18, 1e14])
def test_a_tensor_of_rank_one_is_fitted_at_any_scale(start_cluster: StartCluster, scale: float) -> None:
    cluster = start_cluster(2, "--values", "count")
    client = Client(cluster.urls, cluster.transport)
    publish(client, "p", ["\n".join([HEADER, *flows(400, scale), ""])])
    verified = json.loads(tidecp("verify", "--url", cluster.urls[0], "--json"))
    assert min(verified[f"{kind}_fit"] for kind in ("reported", "exact", "continued", "random", "seeded")) > 0.99


@pytest.mark.usefixtures("at_scale")
@pytest.mark.parametrize(
    "scene",
    ["large_fit --seeds 618 88020", "creeping_fit --scenes holed --seeds 774012 --ahead 2"],
    ids=["near ties", "shared services"],
)
def test_a_large_nonnegative_scene_that_once_fell_short(scene: str) -> None:
    assert subprocess.call([ROOT / "dev", "bench", *scene.split(), "--factors", "nonnegative"]) == 0
