"""Signing in to the console, in browsers that check the node's certificate."""

import shutil
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from pathlib import Path

import pytest

from support.browser import Tab, start_browser, trust
from support.console import BEACON, SCANNER
from support.console import flows as flows
from support.firefox import FirefoxError, start_firefox
from support.local_cluster import local_cluster, tidecp

# Starts a browser that trusts the authority in this file.
StartTab = Callable[[Path], AbstractContextManager[Tab]]


def program(name: str) -> str:
    return shutil.which(name) or pytest.skip(f"needs {name}")


@pytest.fixture(params=["chromium", "firefox-esr"])
def start_tab(request: pytest.FixtureRequest, tmp_path: Path) -> StartTab:
    browser, home = program(request.param), tmp_path / "home"
    program("certutil")

    def start(authority: Path) -> AbstractContextManager[Tab]:
        store = trust(home, authority)
        if request.param == "chromium":
            return start_browser(browser, program("chromedriver"), home)
        return start_firefox(browser, store)

    return start


def test_an_analyst_signs_in_works_and_signs_out(start_tab: StartTab, flows: Path, tmp_path: Path) -> None:
    keys = tmp_path / "keys"
    tidecp("keys", "--dir", keys)
    with local_cluster(1, "--credentials", keys, "--rank", 2, "--threads", 1) as url, start_tab(keys / "ca.pem") as tab:
        as_admin = ("--url", url, "--ca-file", keys / "ca.pem", "--token-file", keys / "admin.token")
        tidecp("ingest", flows, *as_admin)
        token = tidecp("tokens", "add", "ann", "--role", "analyst", *as_admin).strip()
        tab.open(url)
        assert tab.run("return location.protocol") == "https:"
        tab.wait_for("dialog[open]", "needs a bearer token")
        tab.enter("[name=token]", "a guess")
        tab.wait_for("dialog[open]", "not one of this cluster's")
        tab.enter("[name=token]", token)
        tab.wait_for("tbody tr", "Tried 300 ports")

        tab.enter("#search input", SCANNER)
        tab.wait_for("h2", "Findings that name it")
        tab.click("tbody a[href^='#/findings/']")
        tab.wait_for(".hosts", SCANNER)
        tab.enter("[name=note]", "Call the site")
        tab.click("#triage button")
        tab.wait_for(".note", "ann")
        tab.click("dd a[href^='#/campaigns/']")
        tab.wait_for(".victims td", "2001:db8::2")
        tab.click(".victims .heading a")
        tab.wait_for("h2", "Rows, read at")
        tab.click("nav [data-page=components]")
        tab.wait_for("tbody tr", BEACON)
        tab.click("tbody a[href^='#/components/']")
        tab.wait_for(".time-plot rect")
        tab.click("nav [data-page=known-good]")
        tab.wait_for(".empty", "Nothing is hidden")

        tab.open("about:blank")
        tab.open(f"{url}/#/nodes")
        tab.wait_for("dd", "1 of 1")
        tab.click("#sign-out:not([hidden])")
        tab.wait_for("dialog[open]", "needs a bearer token")
        assert tab.texts("dd") == []


def test_trusts_a_renewed_certificate_and_no_other_clusters(start_tab: StartTab, tmp_path: Path) -> None:
    own, other = tmp_path / "own", tmp_path / "other"
    for keys in (own, other):
        tidecp("keys", "--dir", keys)
    with start_tab(own / "ca.pem") as tab:
        for _ in range(2):
            with local_cluster(1, "--credentials", own) as url:
                tab.open(url)
                tab.enter("dialog[open] [name=token]", (own / "read.token").read_text().strip())
                tab.wait_for("#notice", "Nothing is published yet")
                # The next cluster may get the same port, where the tab would still have this token.
                tab.run("sessionStorage.clear()")
                tab.open("about:blank")
            tidecp("keys", "--dir", own, "--renew")
        with local_cluster(1, "--credentials", other) as url:
            with suppress(FirefoxError):
                tab.open(url)
            page = tab.run("return document.documentURI + document.documentElement.textContent")
            assert "ERR_CERT_AUTHORITY_INVALID" in page or page.startswith("about:certerror")


def test_the_driver_reads_a_page_that_reloads_as_signing_out_does(start_tab: StartTab, tmp_path: Path) -> None:
    tidecp("keys", "--dir", tmp_path / "keys")
    with local_cluster(1) as url, start_tab(tmp_path / "keys" / "ca.pem") as tab:
        tab.open(url)
        for delay in range(30):
            tab.run("document.body.id = 'old'; setTimeout(() => location.reload(), arguments[0])", delay)
            while tab.texts("#old"):
                pass
            tab.wait_for("nav", "Findings")
