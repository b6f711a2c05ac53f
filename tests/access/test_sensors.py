"""The operator sees the feed, and the console's controls suit its lists and its user."""

import json
import time

from promises.nemesis import eventually, kill, start
from promises.workload import FIRST_HOUR
from support.access import Secured, await_findings, port_scan, secured
from support.api import ask, latest, put, rows
from support.browser import Browser
from support.console import browser
from support.trial import StartCluster, tidecp
from tidecp import Client

__all__ = ["browser", "secured"]

# Makes the page's replies from one path look as they would in another state of the cluster.
AMEND = """const [path, change] = arguments, real = fetch;
window.fetch = async (url, options) => {
  const reply = await real(url, options);
  return url.startsWith(path) ? new Response((await reply.text()).replace(new RegExp(change[0]), change[1])) : reply;
};"""


def test_every_node_lists_all_sensors_also_after_a_restart(start_cluster: StartCluster, browser: Browser) -> None:
    cluster = start_cluster(3, rank=2)
    began = int(time.time())
    for batch, count in (
        ("a:1/0?site=north", 5),
        ("a:2/0?site=south", 7),
        ("%3Cb%3E/0", 3),
        ("%3Cb%3E/0", 3),
        ("idle/0", 0),
    ):
        assert put(cluster, batch, rows(count, FIRST_HOUR)).status == 200
    client = Client(cluster.urls)
    eventually("the batches' dates", lambda: max(int(it["last_batch"]) for it in client.sensors()) < time.time() - 2)
    sensors = client.sensors()
    assert [(it["name"], it["entries"], it["sites"], it["silent"]) for it in sensors] == [
        ("<b>", 3, [], False),
        ("a", 12, ["north", "south"], False),
    ]
    assert all(began <= it["last_batch"] for it in sensors)
    kill(cluster.nodes)
    start(cluster.nodes)
    assert [Client(url).sensors() for url in cluster.urls] == [sensors] * 3
    assert json.loads(tidecp("status", "--json", "--url", cluster.urls[0]))["sensors"] == sensors
    assert tidecp("status", "--url", cluster.urls[0]).splitlines()[-1].split()[-2:] == ["sending", "12"]

    browser.open(f"{cluster.urls[0]}/#/nodes")
    browser.wait_for("#sensors tbody tr", "<b>")
    browser.run(AMEND, "v1/sensors", ['(south"\\], "silent": )false', "$1true"])
    browser.wait_for("#sensors tbody tr:first-child .badge", "silent")
    browser.wait_for("#sensors .heading", "1 of 2")


def test_a_refusals_cause_is_on_the_page(start_cluster: StartCluster, browser: Browser) -> None:
    cluster = start_cluster(1, rank=2)
    latest(cluster, put(cluster, "p/0", rows(5, FIRST_HOUR)).json()["version"])
    kill(cluster.nodes)
    cluster.nodes[0].argv += ["--disk-limit-mb", "1"]
    start(cluster.nodes)
    cause = eventually("a refusal", lambda: str(ask(cluster, "GET", "/v1/cluster").json()["refusal"]))
    browser.open(cluster.urls[0])
    browser.wait_for("#notice", f"Batches are being refused: {cause[:20]}")


def test_lists_turn_both_ways_and_open_at_their_top(start_cluster: StartCluster, browser: Browser) -> None:
    cluster = start_cluster(1, rank=2)
    put(cluster, "p/0", "".join(port_scan(f"192.0.2.{it}", f"10.0.{it}.1", 40) for it in range(150)))
    await_findings(cluster, 150)

    def turn(text: str, shown: str) -> None:
        last = "[...document.querySelectorAll('button')].findLast((it) => it.textContent === arguments[0])"
        browser.run(f"scrollTo(0, 1e6); {last}.click()", text)
        browser.wait_for(".toolbar", shown)
        assert 0 < browser.run("return document.querySelector('tbody tr').getBoundingClientRect().top") < 500

    browser.open(cluster.urls[0])
    browser.wait_for(".toolbar", "1 to 100 of 150")
    turn("Next", "101 to 150")
    turn("Previous", "1 to 100")
    browser.open(f"{cluster.urls[0]}/#/query?order_by=labels")
    browser.wait_for(".toolbar", "Rows 1 to 100")
    first = browser.texts("tbody tr")
    for text, start_row in (("Next", 101), ("Next", 201), ("Previous", 101), ("Previous", 1)):
        turn(text, f"Rows {start_row} to")
    assert (browser.texts("tbody tr"), "Previous" in browser.texts("button")) == (first, False)


def test_controls_that_a_role_may_not_use_are_disabled(secured: Secured, browser: Browser) -> None:
    admin, url = (secured.keys / "admin.token").read_text().strip(), secured.cluster.urls[0]
    put(secured.cluster, "p/0", port_scan("192.0.2.1", "10.0.0.1"))
    (finding,) = await_findings(secured.cluster, 1)
    secured.ask(admin, "POST", "/v1/known-good?add=192.0.2.9")
    for role, disabled in (("read", 1), ("analyst", 0)):
        browser.open(f"{url}/#/findings/{finding['id']}")
        browser.wait_for("dialog[open]")
        browser.enter("[name=token]", secured.add(role, role))
        browser.wait_for("dd", "Hide it")
        assert (len(browser.texts("#triage button:disabled")), len(browser.texts("dd a[href*=known]"))) == (
            disabled,
            1 - disabled,
        )
        browser.click("nav [data-page=known-good]")
        browser.wait_for(".entries button")
        assert len(browser.texts("#known-good button:disabled, .entries button:disabled")) == 2 * disabled
        browser.click("#sign-out")
        browser.wait_for("dialog[open]")
