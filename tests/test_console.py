"""The web console, in a real browser, on a real cluster."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from browser import Browser, start_browser
from local_cluster import local_cluster, tidecp

BEACON, SCANNER = "10.0.0.1", "2001:db8::bad"
START = 1_700_002_800


@pytest.fixture
def browser() -> Iterator[Browser]:
    chromium, chromedriver = shutil.which("chromium"), shutil.which("chromedriver")
    if not chromium or not chromedriver:
        pytest.skip("needs chromium and chromedriver")
    with start_browser(chromium, chromedriver) as started:
        yield started
        assert started.script_errors() == []


@pytest.fixture
def flows(tmp_path: Path) -> Path:
    rows = [f"{BEACON},192.0.2.1,443,{START + 300 * i}" for i in range(12 * 24)]
    rows += [f"{SCANNER},2001:db8::2,{port},{START + 7200}" for port in range(1, 301)]
    path = tmp_path / "flows.csv"
    path.write_text("\n".join(["src,dst,port,ts", *rows, ""]))
    return path


def test_leads_from_a_live_finding_to_its_traffic(browser: Browser, flows: Path) -> None:
    with local_cluster(3, "--rank", 2, "--threads", 1) as url:
        browser.open(url)
        browser.wait_for("#notice", "Nothing is published yet")
        tidecp("ingest", "--url", url, flows)
        browser.wait_for("tbody tr", "about 12 flows")
        browser.wait_for("tbody tr", "about 300 ports")
        browser.wait_for("#staleness.fresh", "s stale")

        browser.enter("[name=hide]", "10.0.0.0/8")
        browser.wait_for(".tabs button", "Beacon0")
        assert browser.texts("tbody .badge") == ["Port scan"]

        browser.click("tbody a[href^='#/components']")
        browser.wait_for(".loadings", SCANNER)
        assert len(browser.texts(".loadings")) == 3
        assert len(browser.texts(".time-plot rect")) == 24
        browser.click(".heading button")
        browser.wait_for("tbody tr", "2023-11-15 01:0010.693")

        browser.enter("#search input", BEACON)
        browser.wait_for("h2", "As source")
        browser.enter("#search input", "<img src=x>")
        browser.wait_for("#notice", "'<img src=x>' is not an address")
        assert browser.texts("main img, #notice img") == []

        browser.click("nav [data-page=components]")
        browser.wait_for("tbody tr", "Beacon")
        browser.click("nav [data-page=nodes]")
        browser.wait_for("dd", "3 of 3")
        loaded = browser.run("return performance.getEntriesByType('resource').map((it) => it.name)")
        assert loaded
        assert all(name.startswith(url) for name in loaded)
    browser.wait_for("#notice", "does not answer")
    browser.wait_for("#staleness.late")


def test_asks_for_a_token(browser: Browser, tmp_path: Path) -> None:
    tidecp("keys", "--dir", tmp_path)
    with local_cluster(1, "--credentials", tmp_path) as url:
        browser.open(f"{url}/#/nodes")
        browser.wait_for("dialog[open]", "needs a bearer token")
        browser.enter("[name=token]", "a guess")
        browser.wait_for("dialog[open]", "not one of this cluster's")
        browser.enter("[name=token]", (tmp_path / "read.token").read_text().strip())
        browser.wait_for("dd", "1 of 1")
