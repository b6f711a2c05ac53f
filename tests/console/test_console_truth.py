"""What the console states is true of the traffic, is current, and is the signed-in analyst's to see."""

import shutil
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.nemesis import eventually
from promises.workload import FIRST_HOUR
from support.browser import Browser, start_browser
from support.local_cluster import local_cluster
from support.trial import StartCluster, tidecp
from tidecp import Client

Row = tuple[str, str, int, int, int]  # Its time is in hours after the first.


@pytest.fixture
def browser() -> Iterator[Browser]:
    chromium, chromedriver = shutil.which("chromium"), shutil.which("chromedriver")
    if not chromium or not chromedriver:
        pytest.skip("needs chromium and chromedriver")
    with start_browser(chromium, chromedriver) as started:
        yield started
        assert started.script_errors() == []


def send(client: Client, rows: list[Row], unsure: bool = False) -> None:
    src, dst, port, hour, count = zip(*rows, strict=True)
    columns = {"src": src, "dst": dst, "port": port, "ts": [FIRST_HOUR + 3600 * it for it in hour], "count": count}
    client.query(limit=1, min_version=client.send("p", client.next_seq("p"), columns, unsure=unsure or None).version)


def await_findings(client: Client, count: int) -> None:
    eventually("the findings", lambda: int(client.get("/v1/versions/latest/findings")["total"]) == count)


def test_changes_leave_out_components_that_cancel(browser: Browser, start_cluster: StartCluster) -> None:
    """A service stops, and three scans begin. Two components fit those only by cancelling where they cross."""
    cluster = start_cluster(1, "--factors", "signed", rank=3)
    client = Client(cluster.urls)
    rows = [(f"12.0.0.{n // 40}", f"13.0.0.{n % 40}", 443, 0, 3) for n in range(2000)]
    rows += [("10.0.0.0", f"11.0.{n // 250}.{n % 250}", 22, 1, 1) for n in range(1000)]
    rows += [(f"10.0.{n // 250}.{n % 250}", "11.0.0.0", 22, 1, 1) for n in range(1000)]
    rows += [("10.0.0.0", "11.0.0.0", 100 + n, 1, 1) for n in range(1000)]
    send(client, rows)
    components = client.get("/v1/versions/latest/components")["components"]
    cancelled = {f"#{it['id']}" for it in components if it["cancelled"]}
    assert len(cancelled) == 2

    browser.open(f"{cluster.urls[0]}/#/changes?since=1970-01-01")
    browser.wait_for(".caveat", "others cancel")
    assert set(browser.texts(".caveat a")) == cancelled
    assert set(browser.texts("td:nth-child(2) a")) == {f"#{it['id']}" for it in components} - cancelled


def test_asking_again_reads_again(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    client = Client(cluster.urls)
    send(client, [("10.0.0.1", "192.0.2.1", 443, 0, 1)])
    browser.open(f"{cluster.urls[0]}/#/query")
    browser.enter("[name=port]", "22")
    browser.wait_for(".empty", "No such cell")
    send(client, [("10.0.0.1", "192.0.2.2", 22, 0, 1)])
    browser.click("form.query button")
    browser.wait_for("td", "192.0.2.2")

    browser.enter("#search input", "10.0.0.1")
    eventually("three cards", lambda: len(browser.texts(".reading h2")) == 3)
    send(client, [("10.0.0.1", "192.0.2.3", 22, 0, 1)])
    eventually("each to say that it is old", lambda: len(browser.texts(".reading .caveat:not([hidden])")) == 3)
    browser.enter("#search input", "10.0.0.1")
    browser.wait_for(".by-dst td", "192.0.2.3")


def test_campaigns_count_all_findings_and_name_the_hour_with_most_flows(
    browser: Browser, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, rank=2)
    client = Client(cluster.urls)
    # The first hour is the stronger in logarithms, and the second has the most flows.
    scan = [(port, 0, 4) for port in range(1, 101)] + [(port, 1, 1) for port in range(101, 521)]
    send(client, [(f"198.51.100.{i}", f"10.0.{i}.1", *it) for i in range(40) for it in scan])
    await_findings(client, 40)
    assert {it["counts"]["flows"] for it in client.get("/v1/versions/latest/findings")["findings"]} == {820}
    first, second = (time.strftime("%Y-%m-%d %H:%M", time.gmtime(FIRST_HOUR + it)) for it in (0, 3600))
    for page, note, hours in (
        ("campaigns", "32 of 40 findings", {second}),
        ("patterns?src=198.51.100.1", "520 cells", {first, second}),
    ):
        browser.open("about:blank")
        browser.open(f"{cluster.urls[0]}/#/{page}")
        browser.wait_for(".toolbar", note)
        assert set(browser.texts("td .time")) == hours


def test_a_draft_is_for_its_writer_alone(browser: Browser, tmp_path: Path) -> None:
    keys = tmp_path / "keys"
    tidecp("keys", "--dir", keys)
    with local_cluster(1, "--credentials", keys, "--rank", 2, "--threads", 1) as url:
        as_admin = ("--url", url, "--ca-file", keys / "ca.pem", "--token-file", keys / "admin.token")
        client = Client(url, token=(keys / "admin.token").read_text().strip(), ca_file=keys / "ca.pem")
        send(client, [("198.51.100.1", "10.0.0.1", port, 0, 1) for port in range(1, 201)])
        await_findings(client, 1)

        def draft_shown_to(name: str) -> str:
            token = tidecp("tokens", "add", name, "--role", "analyst", *as_admin).strip()
            browser.enter("dialog[open] [name=token]", token)
            browser.wait_for("dd", "Listed")
            return str(browser.run("return document.querySelector('[name=note]').value"))

        def revoke(name: str) -> None:
            tidecp("tokens", "revoke", name, *as_admin)
            browser.wait_for("dialog[open]")
            assert browser.texts("main *") == []

        browser.open(f"{url}/#/findings/{client.get('/v1/findings')['findings'][0]['id']}")
        assert draft_shown_to("ann") == ""
        browser.press("[name=note]", "I suspect Bob")
        revoke("ann")
        assert draft_shown_to("bob") == ""


def test_unsure_counts_have_their_own_column(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    client = Client(cluster.urls)
    send(client, [("10.0.0.1", "192.0.2.1", 443, 0, 3)])
    send(client, [("10.0.0.1", "192.0.2.1", 443, 0, 5), ("10.0.0.2", "192.0.2.2", 22, 0, 7)], unsure=True)
    browser.open(f"{cluster.urls[0]}/#/query?group_by=port")
    browser.wait_for("th", "Unsure")
    assert browser.texts("td") == ["443", "3", "1", "5", "22", "0", "0", "7"]
    browser.enter("#search input", "10.0.0.2")
    browser.wait_for("td", "22 unsure")
    browser.wait_for(".reading:last-child th", "Unsure")
    assert browser.texts(".reading:last-child td")[-2:] == ["0", "7"]
