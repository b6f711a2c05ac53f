"""The console's links keep their filters, and its figures and warnings are about what it shows."""

import itertools
import re

from promises.nemesis import eventually, kill, start
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put
from support.browser import Browser
from support.console import browser as browser
from support.findings import Feed, port_scan
from support.patterns import row, usual
from support.trial import StartCluster


def test_a_link_keeps_to_a_pattern_whose_hosts_are_of_no_one_network(
    start_cluster: StartCluster, browser: Browser
) -> None:
    cluster = start_cluster(1)
    sweep = "".join(row("192.0.2.11", f"2001:db8::{i:x}", 23, 4) for i in range(1, 1000))
    put(cluster, "p/0", usual(range(6)) + sweep)
    browser.open(f"{cluster.urls[0]}/#/new?host=192.0.2.11")
    browser.wait_for(".novelty td:last-child", "Cells of some of its hosts")
    browser.click(".novelty a[href^='#/query']")
    browser.wait_for(".toolbar", " of 256 from")


def test_the_balance_of_arrivals_outlasts_a_restart(start_cluster: StartCluster, browser: Browser) -> None:
    feed, numbers = Feed(start_cluster(3, rank=2)), itertools.count()

    def send(rows: int) -> None:
        feed.send(
            (f"10.{it >> 16}.{it >> 8 & 255}.{it & 255}", "192.0.2.1", 443, 0, 1)
            for it in itertools.islice(numbers, rows)
        )

    send(300_000)
    feed.surveyed()
    kill(feed.cluster.nodes[2:])
    start(feed.cluster.nodes[2:])
    feed.cluster.await_repair()
    eventually("its share", lambda: all(it["nonzeros"] > 85_000 for it in feed.cluster.describe()["nodes"]))
    browser.open(f"{feed.cluster.urls[0]}/#/nodes")
    browser.wait_for(".figures", "Arriving entries, max / mean")
    send(5000)

    def balance() -> float | None:
        found = re.search(r"Arriving entries, max / mean([\d.]+)", browser.texts(".figures")[0])
        return float(found[1]) if found else None

    eventually("a fair balance", lambda: (balance() or 3) < 1.3)


def test_a_long_name_and_many_tags_fit_the_table(start_cluster: StartCluster, browser: Browser) -> None:
    feed = Feed(start_cluster(1, rank=2))
    table = f"network,name,tags\n0.0.0.0/0,{'a long name ' * 20},one;two;three;four;five\n"
    assert ask(feed.cluster, "PUT", "/v1/networks", table).status == 200
    feed.send(port_scan("198.51.100.1", "10.0.0.1"))
    browser.resize(1280, 800)
    browser.open(f"{feed.cluster.urls[0]}/#/findings")
    browser.wait_for(".findings .tag", "+2")
    assert browser.run("return document.querySelector('.findings').scrollWidth") < 1280


def test_unsure_rows_alone_get_no_chart(start_cluster: StartCluster, browser: Browser) -> None:
    cluster = start_cluster(1, rank=2)
    rows = "".join(f"10.0.0.1,10.0.0.2,{65536 + 80},{FIRST_HOUR + 3600 * it},1\n" for it in range(5))
    latest(cluster, put(cluster, "p/0?unsure=true", rows).json()["version"])
    browser.open(f"{cluster.urls[0]}/#/query?src=10.0.0.1")
    browser.wait_for(".toolbar", "Rows 1 to 5 of 5")
    assert not browser.texts("main svg text")


def test_a_campaigns_page_does_not_warn_of_other_findings(start_cluster: StartCluster, browser: Browser) -> None:
    feed = Feed(start_cluster(1, rank=2))
    feed.send(it for i in range(200) for it in port_scan(f"198.51.100.{i}", f"10.0.{i}.1"))
    feed.send(it for i in range(9) for it in port_scan(f"203.0.113.{i}", "10.1.0.1", 300))
    finding = feed.surveyed("host=203.0.113.1&kind=port_scan")["findings"][0]["id"]
    assert feed.client.decompose(findings=True)["left_out"]
    browser.open(f"{feed.cluster.urls[0]}/#/campaigns/{finding}")
    browser.wait_for(".findings", "203.0.113.8")
    assert not any("no room" in it for it in browser.texts(".caveat"))
