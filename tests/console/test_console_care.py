"""The console neither loses nor overdoes what an analyst does in it."""

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from support.api import ask, latest, put
from support.browser import Browser
from support.console import START, open_form_to_hide
from support.console import browser as browser
from support.findings import listed
from support.trial import StartCluster


def port_scan(source: str, ports: range, hour: int = 0) -> str:
    return "".join(f"{source},10.0.0.1,{port},{START + 3600 * hour},1\n" for port in ports)


def open_finding(browser: Browser, cluster: Cluster, query: str = "") -> None:
    finding = eventually("the finding", lambda: listed(cluster, query))[0]
    browser.open(f"{cluster.urls[0]}/#/findings/{finding['id']}")


def loaded(start_cluster: StartCluster, rows: str, *flags: object) -> Cluster:
    cluster = start_cluster(1, *flags, rank=2)
    latest(cluster, put(cluster, "p/0", rows).json()["version"])
    return cluster


def test_a_double_click_removes_one_entry(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    ask(cluster, "POST", "/v1/known-good?add=192.0.2.1,192.0.2.2,192.0.2.3")
    browser.open(f"{cluster.urls[0]}/#/known-good")

    def click(row: str, milliseconds: int) -> None:
        browser.wait_for(".entries button")
        script = "document.querySelector(arguments[0]).onclick({detail: 1, timeStamp: arguments[1]})"
        browser.run(script, f".entries tr:{row}-child button", milliseconds)

    click("first", 0)
    eventually("the next row to move up", lambda: len(browser.texts(".entries button")) == 2)
    click("first", 180)
    click("last", 5000)
    eventually("the last row to go", lambda: "192.0.2.3" not in browser.texts(".entries td"))
    assert ask(cluster, "GET", "/v1/known-good").json()["known_good"] == ["192.0.2.2"]


def test_hiding_a_finding_spares_the_hosts_of_others(browser: Browser, start_cluster: StartCluster) -> None:
    crew = [f"198.51.100.{i}" for i in range(40)]
    rows = [f"{crew[i % 40]},10.5.{i // 250}.{i % 250},3389,{START},1\n" for i in range(2000)]
    rows += [f"{crew[7]},192.0.2.1,3389,{START + 3600 * hour},12\n" for hour in range(12)]
    cluster = loaded(start_cluster, "".join(rows))
    eventually("the beacon", lambda: listed(cluster, "kind=beacon"))
    open_finding(browser, cluster, "kind=distributed_scan")
    assert set(crew) - set(open_form_to_hide(browser)) == {crew[7]}
    browser.wait_for(".caveat", "so as not to hide 1 other finding")
    browser.wait_for("#known-good", "This adds 39 entries")


def test_an_expired_finding_shows_its_cells_from_the_history(browser: Browser, start_cluster: StartCluster) -> None:
    flags = ("--retain-hours", 4, "--history-hours", 100)
    cluster = loaded(start_cluster, port_scan("198.51.100.1", range(1, 201)), *flags)
    open_finding(browser, cluster)
    put(cluster, "p/1", "".join(port_scan("198.51.100.2", range(1, 201), hour) for hour in range(1, 9)))
    browser.wait_for("dd", "expired")
    address = browser.run("return location.href")
    browser.open("about:blank")
    browser.open(address)
    browser.wait_for("h2", "Its largest cells, read at")
    assert len(browser.texts("main > div > div:last-child tbody tr")) == 200


def test_a_draft_outlasts_a_link_and_its_owner_is_found(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = loaded(start_cluster, port_scan("198.51.100.1", range(1, 201)))
    open_finding(browser, cluster)
    browser.wait_for(".hosts")
    browser.enter("[name=note]", "Half a thought")
    browser.run("const it = document.querySelector('select'); it.value = 'false'; it.oninput({target: it})")
    browser.click(".hosts a")
    browser.wait_for("h1", "198.51.100.1")
    browser.run("history.back()")
    browser.wait_for("dd", "Listed")
    browser.enter("[name=owner]", "Ann ")
    browser.wait_for(".note", "Half a thought")
    assert [it["status"] for it in listed(cluster, "owner=Ann")] == ["new"]


def test_the_list_stays_when_its_top_rows_in_view_sink(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = loaded(start_cluster, "".join(port_scan(f"198.51.100.{i}", range(1, 71 + i)) for i in range(80)))
    browser.open(cluster.urls[0])
    browser.wait_for(".tabs button", "Port scan80")
    browser.run("window.rows = [...document.querySelectorAll('tbody tr')]; rows[40].scrollIntoView(); scrollBy(0, 5)")
    place = "return rows[45].getBoundingClientRect().top"
    before = browser.run(place)
    put(cluster, "p/1", "".join(port_scan(f"198.51.100.{i}", range(200, 300)) for i in range(80) if not 37 <= i <= 40))
    browser.wait_for("tbody tr:last-child", "198.51.100.37")
    assert browser.run(place) == pytest.approx(before, abs=2)


def test_next_goes_on_once_the_result_has_been_forgotten(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = loaded(start_cluster, port_scan("198.51.100.1", range(1, 301)))
    browser.open(f"{cluster.urls[0]}/#/query?order_by=labels")
    browser.wait_for(".toolbar", "Rows 1 to 100 of 300")
    kill(cluster.nodes)
    start(cluster.nodes)
    browser.click(".heading button:nth-child(2)")
    browser.wait_for(".toolbar", "Rows 101 to 200 of 300")
    assert browser.texts("tbody tr:first-child td")[2] == "101"


def test_a_rhythm_is_no_change_and_a_burst_no_growth(browser: Browser, start_cluster: StartCluster) -> None:
    spans = {1: range(0, 36, 4), 2: range(26, 28)}
    rows = [f"10.0.0.{i},192.0.2.{i},{i},{START + 3600 * hour},50\n" for i, hours in spans.items() for hour in hours]
    rows += [f"10.0.0.3,192.0.2.3,3,{START + 3600 * hour},50\n" for hour in range(36)]
    put(cluster := start_cluster(1, rank=3), "p/0", "".join(rows))
    eventually("a component for each", lambda: float(latest(cluster)["fit"]) > 0.99)
    browser.open(f"{cluster.urls[0]}/#/changes?since=2023-11-15+21:00")
    browser.wait_for("h2", "Since 2023-11-15 21:00")
    assert (browser.texts("td:nth-child(1)"), browser.texts("td:nth-child(3)")) == (["Spiked"], ["10.0.0.2"])


def test_a_campaigns_victims_are_no_strangers(browser: Browser, start_cluster: StartCluster) -> None:
    rows = [f"198.51.100.1,10.0.1.{i},443,{START},30\n" for i in range(12)]
    rows += [f"10.9.0.1,192.0.2.1,443,{START + 3600 * hour},60\n" for hour in range(24)]
    rows += [f"10.9.0.2,192.0.2.1,443,{START},3\n"]
    cluster = loaded(start_cluster, port_scan("198.51.100.1", range(1, 201)) + "".join(rows))
    findings = eventually("both findings", lambda: it if len(it := listed(cluster, "")) == 2 else None)
    for finding in findings:
        browser.open("about:blank")
        browser.open(f"{cluster.urls[0]}/#/campaigns/{finding['id']}")
        browser.wait_for(".victims tbody tr")
        victim = "10.9.0.1" if finding["kind"] == "beacon" else "10.0.0.1"
        assert browser.texts(".victims tbody td:first-child") == [victim]


def test_a_sweeps_victims_are_its_targets(browser: Browser, start_cluster: StartCluster) -> None:
    """There are more than a finding or a component lists, and a server that the sources use lies among them."""
    targets = [f"10.5.{i // 250}.{i % 250}" for i in range(1251)]
    server = targets.pop(70)
    rows = []
    for source in ("198.51.100.1", "198.51.100.2"):
        rows += [f"{source},{host},445,{START},1\n" for host in targets]
        rows += [f"{source},{host},445,{START},900\n" for host in (server, "10.76.0.1")]
        rows += [f"{source},172.16.0.1,445,{START - 86400},30\n"]
    cluster = loaded(start_cluster, "".join(rows))
    findings = eventually("both sweeps", lambda: it if len(it := listed(cluster, "")) == 2 else None)
    assert [it["counts"]["destinations"] for it in findings] == [1250, 1250]
    browser.open(f"{cluster.urls[0]}/#/campaigns/{findings[0]['id']}")
    browser.wait_for(".victims tbody tr")
    assert browser.texts(".victims tbody td") == [text for host in targets[:100] for text in (host, "2", "2")]
    browser.click(".victims .heading button:nth-child(2)")
    browser.wait_for(".victims .toolbar", "Rows 101 to 200 of 1,250")
    browser.click(".victims a[href^='#/query?findings']")
    browser.enter(".query [name=dst]", "10.5.0.0/24")
    browser.wait_for(".toolbar", "of 249")
