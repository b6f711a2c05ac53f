"""Patterns in a real browser, in an export and in Python."""

import csv
import json
import math
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

from conftest import clusters_in
from promises.nemesis import Cluster, eventually
from promises.workload import FIRST_HOUR
from support.api import latest, put
from support.browser import Browser
from support.console import browser as browser
from support.patterns import ATTACKS, GUESSER, SCANNER, SERVER, VICTIM, WORM, await_sources, row, usual
from support.trial import StartCluster, tidecp
from tidecp import Client

SWEEPER = "192.0.2.11"
SWEEP = "".join(row(SWEEPER, f"10.4.{i >> 8}.{i & 255}", 23, 3 + i % 3) for i in range(1000))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with clusters_in(tmp_path_factory.mktemp("patterns")) as start_cluster:
        cluster = start_cluster(3)
        assert put(cluster, "p/0", usual(range(6)) + ATTACKS + SWEEP).status == 200
        await_sources(cluster, SCANNER, GUESSER, WORM, SWEEPER)
        yield cluster


def test_leads_from_a_pattern_to_its_cells(cluster: Cluster, browser: Browser) -> None:
    browser.open(cluster.urls[1])
    for host, link, bins, cells in (WORM, "Cells", 1, "25"), (SWEEPER, "Cells in its ranges", 3, "1,000"):
        browser.click("nav [data-page=new]")
        browser.wait_for(".toolbar", "1 to 4 of 4")
        browser.enter("[name=host]", host)
        browser.wait_for(".toolbar", "1 to 1 of 1")
        browser.wait_for(".novelty tbody tr", f"{cells} in all")
        assert (len(browser.texts(".novelty rect")), browser.texts(".novelty td:last-child")) == (bins, [link])
        browser.click(".novelty a[href^='#/query']")
        browser.wait_for(".toolbar", f" of {cells} from")


def test_the_link_has_all_cells_with_short_bins_and_hidden_hosts(start_cluster: StartCluster, browser: Browser) -> None:
    cluster = start_cluster(1, "--bin-seconds", 60)
    flood = "".join(f"11.0.{i >> 8}.{i & 255},{VICTIM},80,{FIRST_HOUR + 3 * 3600 + i},1\n" for i in range(1024))
    assert put(cluster, "p/0", usual(range(6)) + flood).status == 200
    latest(cluster)
    for query in ("", "?hide=11.0.1.0/24"):
        browser.open(f"{cluster.urls[0]}/#/new{query}")
        browser.click(".novelty a[href^='#/query']")
        browser.wait_for(".toolbar", " of 1,024 from")


def test_a_hosts_page_has_its_patterns_and_they_lead_to_findings(cluster: Cluster, browser: Browser) -> None:
    browser.open(f"{cluster.urls[2]}/#/lookup/{SERVER}")
    browser.wait_for(".novelty tbody tr", GUESSER)
    assert len(browser.texts(".novelty tbody tr")) == 1
    browser.enter("#search input", SCANNER)
    browser.wait_for(".novelty tbody tr", "200 in all")
    browser.click(".novelty a[href^='#/findings/']")
    browser.wait_for(".hosts", SCANNER)


def test_a_mistyped_filter_is_named_and_can_be_mended(cluster: Cluster, browser: Browser) -> None:
    browser.open(f"{cluster.urls[0]}/#/new?host=<img src=x>")
    browser.wait_for("main .caveat", "<img")
    browser.enter("[name=host]", "10.99.0.0/16")
    eventually("an empty list", lambda: browser.texts("main .empty") == ["No pattern matches."])
    assert browser.texts("main img") == []


def test_python_and_an_export_have_the_same_sparse_factors(cluster: Cluster, tmp_path: Path) -> None:
    patterns = Client(cluster.urls).patterns(limit=3)
    (column,) = (place for place, it in enumerate(patterns) if it["top"]["src"][0]["label"] == WORM)
    cell = patterns.weights[column]
    labels = (WORM, "10.3.0.9", 445, np.datetime64(FIRST_HOUR + 5 * 3600, "s"))
    for label, names, (values, (rows, columns)) in zip(labels, patterns.labels.values(), patterns.factors, strict=True):
        (value,) = values[(names[rows] == label) & (columns == column)]
        cell *= value
    assert (len(patterns), cell) == (4, pytest.approx(math.log1p(3), rel=0.01))
    assert [len(it.values) for it in Client(cluster.urls).patterns(host="10.99.0.1").factors] == [0] * 4

    tidecp("export", "--url", cluster.urls[0], tmp_path)
    ids = [it["id"] for it in patterns]
    assert [it["id"] for it in json.loads((tmp_path / "patterns.json").read_text())["patterns"]] == ids
    lines = list(csv.DictReader((tmp_path / "patterns.csv").read_text().splitlines()))
    for (mode, names), (values, (rows, columns)) in zip(patterns.labels.items(), patterns.factors, strict=True):
        texts = (names.astype(np.int64) if mode == "hour" else names).astype(str)
        exported = [(int(it["pattern"]), it["label"], np.float32(it["value"])) for it in lines if it["mode"] == mode]
        assert exported == list(zip(np.array(ids)[columns], texts[rows], values, strict=True))
    tidecp("export", "--url", cluster.urls[0], "--format", "npy", tmp_path)
    assert [it.name for it in tmp_path.glob("patterns.*")] == ["patterns.json"]
