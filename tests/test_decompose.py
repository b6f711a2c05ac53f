"""Decompositions: of a query's cells, and of the findings' cells into campaigns."""

import json
import random
import sys
from collections import Counter
from functools import partial, reduce

import numpy as np
import pytest

from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.workload import FIRST_HOUR
from test_ledger import ask, put
from trial import ROOT, StartCluster, tidecp

sys.path.insert(0, str(ROOT / "python" / "src"))
from tidecp import Client

MODES = ["src", "dst", "port", "hour"]
TOGETHER = [f"198.51.100.{i}" for i in range(1, 5)]
IN_TURNS = [f"203.0.113.{i}" for i in range(1, 6)]
CAMPAIGNS = [TOGETHER, IN_TURNS, ["192.0.2.1"], ["192.0.2.2"], ["10.9.9.9"]]
Cell = tuple[str, str, int, int]


def attacks() -> Counter[Cell]:
    """Two campaigns, a large and a slow port scan, and a beacon, beside a service that outweighs them all."""
    rng, hours = random.Random(1), [FIRST_HOUR + 3600 * i for i in range(8)]
    cells = Counter((src, f"10.1.0.{i}", 22, hours[1]) for src in TOGETHER for i in range(100))
    for src, hour in zip(IN_TURNS, hours, strict=False):
        cells.update((src, f"10.2.0.{i}", 3389, hour) for i in rng.sample(range(200), 140))
    cells.update(("192.0.2.1", "10.3.0.1", port, hours[2]) for port in range(1, 900))
    cells.update(("192.0.2.2", "10.3.0.2", port, hours[port % 8]) for port in range(1, 300))
    cells.update({("10.9.9.9", "192.0.2.99", 8443, hour): 12 for hour in hours})
    for hour in hours:
        cells.update({(f"10.4.0.{i}", "10.5.0.1", 443, hour): 2 ** rng.randrange(2, 12) for i in range(100)})
    return cells


def lines_of(cells: Counter[Cell]) -> str:
    return "".join(f"{','.join(map(str, cell))},{count}\n" for cell, count in cells.items())


def sources_by_id(cluster: Cluster) -> dict[int, str] | None:
    findings = ask(cluster, "GET", "/v1/versions/latest/findings").json().get("findings", [])
    sources = {it["id"]: it["src"][0] for it in findings}
    return sources if len(sources) == sum(map(len, CAMPAIGNS)) else None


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
