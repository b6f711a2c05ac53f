"""Decompositions: of a query's cells, and of the findings' cells into campaigns."""

import json
import sys
from functools import partial, reduce

import numpy as np
import pytest

from promises.nemesis import Cluster, eventually
from promises.record import Json
from support.api import ask, put
from support.trial import ROOT, StartCluster, tidecp

sys.path.insert(0, str(ROOT / "python" / "src"))
from support.queries import CAMPAIGNS, IN_TURNS, TOGETHER, Cell, attacks, lines_of, sources_by_id
from tidecp import Client

MODES = ["src", "dst", "port", "hour"]


@pytest.fixture(scope="module")
def sources(cluster: Cluster) -> dict[int, str]:
    put(cluster, "p/0", lines_of(attacks()))
    return eventually("all findings", partial(sources_by_id, cluster))


def fit_of(model: Json, values: dict[Cell, float]) -> float:
    """Rebuilds the model from its columns, which must be listed whole."""
    weights = np.array([it["weight"] for it in model["components"]])
    grams, terms = [], np.tile(weights, (len(values), 1))
    for place, mode in enumerate(MODES):
        columns = [{it["label"]: it["value"] for it in component["top"][mode]} for component in model["components"]]
        factor = np.array([[column.get(label, 0) for column in columns] for label in set().union(*columns)])
        assert factor.min() >= 0
        assert np.linalg.norm(factor, axis=0) == pytest.approx(1, abs=1e-4)
        grams.append(factor.T @ factor)
        terms *= [[column.get(cell[place], 0) for column in columns] for cell in values]
    x = np.array(list(values.values()))
    residual = x @ x - 2 * x @ terms.sum(axis=1) + weights @ reduce(np.multiply, grams) @ weights
    return float(1 - np.sqrt(max(residual, 0) / (x @ x)))


def test_findings_that_are_alike_share_a_component(cluster: Cluster, sources: dict[int, str]) -> None:
    models = [Client(url).decompose(findings=True, top=1000) for url in cluster.urls]
    model = models[0]
    assert all(it["components"] == model["components"] for it in models)
    assert sorted(sorted(sources[id] for id in it["findings"]) for it in model["components"]) == sorted(CAMPAIGNS)
    values = {cell: np.log1p(count) for cell, count in attacks().items() if cell[0] in sources.values()}
    norms = {src: np.linalg.norm([v for cell, v in values.items() if cell[0] == src]) for src in sources.values()}
    assert (model["nonzeros"], model["findings"], model["left_out"]) == (len(values), len(sources), [])
    scaled = {cell: value / norms[cell[0]] for cell, value in values.items()}
    assert model["fit"] == pytest.approx(fit_of(model, scaled), abs=1e-3)


def test_a_low_rank_goes_to_the_largest_campaigns(cluster: Cluster, sources: dict[int, str]) -> None:
    model = json.loads(tidecp("decompose", "--url", cluster.urls[1], "--findings", "--rank", 2, "--json"))
    assert sorted(sorted(sources[id] for id in it["findings"]) for it in model["components"]) == [TOGETHER, IN_TURNS]
    printed = tidecp("decompose", "--url", cluster.urls[1], "--finding", min(sources))
    assert f"{sources[min(sources)]} (1.00)" in printed
    assert "2. weight" not in printed


@pytest.mark.usefixtures("sources")
def test_a_querys_model_has_the_fit_that_it_reports(cluster: Cluster) -> None:
    client = Client(cluster.urls)
    model = client.decompose(dst=["10.1.0.0/16", "10.3.0.1", "10.5.0.0/16"], rank=3, top=1000)
    values = {cell: np.log1p(n) for cell, n in attacks().items() if cell[1].startswith(("10.1", "10.3.0.1", "10.5"))}
    assert (model["nonzeros"], len(model["components"])) == (len(values), 3)
    assert 0.6 < model["fit"] == pytest.approx(fit_of(model, values), abs=1e-3)
    exact = client.decompose(src=TOGETHER, rank=8)
    assert [it["weight"] for it in exact["components"]] == [pytest.approx(20 * np.log(2), rel=1e-3)]
    assert client.decompose(dst="9.9.9.9")["components"] == []
    assert client.decompose(src=TOGETHER[0], dst="10.1.0.1")["fit"] == pytest.approx(1, abs=1e-3)


@pytest.mark.usefixtures("sources")
@pytest.mark.parametrize(
    ("body", "status", "cause"),
    [
        ({"rank": 0}, 400, "from 1 to 64"),
        ({"group_by": []}, 400, "'group_by'"),
        ({"findings": "yes"}, 400, "findings must be"),
        ({"findings": []}, 400, "findings must be"),
        ({"findings": [99999]}, 404, "99999"),
    ],
)
def test_bad_input_is_named(cluster: Cluster, body: Json, status: int, cause: str) -> None:
    reply = ask(cluster, "POST", "/v1/decompose", json.dumps(body))
    assert (reply.status, cause in reply.json()["error"]) == (status, True), reply.json()


def test_a_generic_tensor_may_have_any_scale_and_sign(start_cluster: StartCluster) -> None:
    client = Client(start_cluster(1, "--modes", 3, "--values", "count", rank=2).urls)
    scales = [1e-14, 1e14, -1.0]
    rows = [(i, j, k, scales[i] * (j + 1)) for i in range(3) for j in range(2) for k in range(5)]
    ack = client.send("p", 0, dict(zip(("mode1", "mode2", "mode3", "value"), zip(*rows, strict=True), strict=True)))
    for i, scale in enumerate(scales):
        model = client.decompose(mode1=i, min_version=ack.version)
        assert [it["weight"] / scale for it in model["components"]] == [pytest.approx(5, rel=1e-3)] * (scale > 0)
        assert model["fit"] == pytest.approx(int(scale > 0), abs=1e-3)
