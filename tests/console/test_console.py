"""The web console, in a real browser, on a real cluster."""

import math
import urllib.request
from pathlib import Path

import pytest

from promises.nemesis import eventually, kill, start
from support.api import latest, put
from support.browser import Browser
from support.console import BEACON, SCANNER, START, open_form_to_hide
from support.console import browser as browser
from support.console import flows as flows
from support.hunt import EARLY_VICTIM, start_under_attack
from support.local_cluster import local_cluster, tidecp
from support.queries import TOGETHER, attacks, lines_of
from support.trial import StartCluster, let_expire


def test_leads_from_a_live_finding_to_its_traffic(browser: Browser, flows: Path) -> None:
    with local_cluster(3, "--rank", 2, "--threads", 1) as url:
        browser.open(url)
        browser.wait_for("#notice", "Nothing is published yet")
        tidecp("ingest", "--url", url, flows)
        browser.wait_for("tbody tr", "about 12 flows")
        browser.wait_for("tbody tr", "Tried 300 ports")
        browser.wait_for("#staleness.fresh", "s stale")

        browser.enter("[name=hide]", "10.0.0.0/8")
        browser.wait_for(".tabs button", "Beacon0")
        assert browser.texts("tbody .badge") == ["Port scan"]

        browser.click("tbody a[href^='#/findings']")
        browser.wait_for(".hosts", SCANNER)
        browser.click(".heading a[href^='#/components']")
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


def test_shows_a_host_and_a_finding_only_their_own(browser: Browser, tmp_path: Path) -> None:
    """At rank 1, one component holds two beacons, and a host whose only flow is next to nothing."""
    quiet, busy, bystander = "10.0.0.1", "10.0.0.2", "10.0.0.3"
    rows = [
        f"{source},192.0.2.1,443,{START + 3600 * hour},{count}"
        for source, count in ((quiet, 12), (busy, 60))
        for hour in range(48)
    ]
    rows.append(f"{bystander},192.0.2.1,443,{START},1")
    (flows := tmp_path / "flows.csv").write_text("\n".join(["src,dst,port,ts,count", *rows, ""]))
    with local_cluster(1, "--rank", 1, "--threads", 1) as url:
        tidecp("ingest", "--url", url, flows)
        browser.open(f"{url}/#/")
        browser.click("tbody a[href^='#/findings/']")
        browser.wait_for("h2", "Its largest cells")
        assert browser.texts("main > div > div:last-child tbody td:first-child") == [busy] * 48 + [quiet] * 48

        browser.enter("#search input", bystander)
        browser.wait_for(".empty", "no component describes it")
        assert browser.texts("main .badge, main .meter") == []
        browser.enter("#search input", quiet)
        browser.wait_for("h2", "Findings that name it")
        bar = browser.run("return [...document.querySelectorAll('.meter span')].at(-1).style.width")
        assert float(bar.rstrip("%")) == pytest.approx(100 * math.log1p(12) / math.log1p(60), abs=2)


def test_a_mistyped_filter_does_not_stop_the_list(browser: Browser, flows: Path) -> None:
    lines = flows.read_text().splitlines(keepends=True)
    (beacon_only := flows.with_name("first.csv")).write_text("".join(lines[: 1 + 12 * 24]))
    flows.write_text("".join(lines[:1] + lines[1 + 12 * 24 :]))
    with local_cluster(1, "--rank", 2, "--threads", 1) as url:
        tidecp("ingest", "--url", url, beacon_only)
        browser.open(url)
        browser.wait_for("tbody .badge", "Beacon")
        browser.enter("[name=hide]", "10.0.0/8")
        browser.wait_for(".fault:not([hidden])", "10.0.0/8")
        tidecp("ingest", "--url", url, flows)
        browser.wait_for("tbody .badge", "Port scan")
        browser.enter("[name=hide]", "10.0.0.0/8")
        browser.wait_for(".tabs button", "Beacon0")
        assert browser.texts(".fault:not([hidden])") == []
        browser.enter("[name=since]", "yesterday")
        browser.wait_for(".fault:not([hidden])", "since must be")


def test_updates_keep_the_readers_place_and_links_last(browser: Browser, tmp_path: Path) -> None:
    def scans(sources: range, ports: int, hour: int = 0) -> Path:
        rows = [f"198.51.100.{i},10.0.0.1,{p + 1},{START + 3600 * hour}" for i in sources for p in range(ports + i)]
        (path := tmp_path / f"{sources[0]}.csv").write_text("\n".join(["src,dst,port,ts", *rows, ""]))
        return path

    with local_cluster(1, "--rank", 2, "--threads", 1, "--retain-hours", 4) as url:
        let_expire([url])
        tidecp("ingest", "--url", url, scans(range(60), 70))
        browser.open(url)
        browser.wait_for(".tabs button", "Port scan60")
        browser.click(".tabs button:nth-child(2)")
        browser.enter("[name=host]", "198.51.100.0/24")
        browser.wait_for(".tabs [aria-pressed=true]", "Port scan")
        browser.run("(window.link = document.querySelectorAll('tbody td:last-child a')[40]).focus()")
        top = browser.run("return link.getBoundingClientRect().top")

        tidecp("ingest", "--url", url, scans(range(60, 70), 200))
        browser.wait_for(".tabs button", "Port scan70")
        assert browser.run("return document.activeElement === link && link.isConnected")
        assert browser.run("return link.getBoundingClientRect().top") == pytest.approx(top, abs=2)

        browser.run("link.click()")
        browser.wait_for(".hosts", "198.51.100.19")
        address = browser.run("return location.href")
        browser.run("history.back()")
        browser.wait_for(".tabs [aria-pressed=true]", "Port scan")
        assert browser.run("return document.querySelector('[name=host]').value") == "198.51.100.0/24"

        tidecp("ingest", "--url", url, scans(range(100, 105), 200, hour=10))
        hosts = [f"{i >> 8}.{i & 255}" for i in range(15_000)]  # After a gap, only a whole feed moves the window.
        (feed := tmp_path / "feed.csv").write_text(
            "src,dst,port,ts\n" + "".join(f"10.7.{it},10.8.{it},443,{START + 36_000}\n" for it in hosts)
        )
        tidecp("ingest", "--url", url, feed)
        browser.open(address)
        browser.wait_for("dd", "Ended in version")
        browser.wait_for(".hosts", "198.51.100.19")


def test_asks_for_a_token(browser: Browser, tmp_path: Path) -> None:
    tidecp("keys", "--dir", tmp_path)
    with local_cluster(1, "--credentials", tmp_path) as url:
        browser.open(f"{url}/#/nodes")
        browser.wait_for("dialog[open]", "needs a bearer token")
        browser.enter("[name=token]", "a guess")
        browser.wait_for("dialog[open]", "not one of this cluster's")
        browser.enter("[name=token]", (tmp_path / "read.token").read_text().strip())
        browser.wait_for("dd", "1 of 1")
        browser.click("#sign-out:not([hidden])")
        browser.wait_for("dialog[open]", "needs a bearer token")
        assert browser.texts("dd") == []


def test_shows_all_of_an_answer_or_says_what_is_missing(browser: Browser, tmp_path: Path) -> None:
    rows = [f"192.0.2.1,10.0.0.1,{port},{START},1" for port in range(1, 1201)]
    rows += [f"10.8.0.{i},203.0.113.1,443,{START + 3600 * hour},12" for i in range(99) for hour in range(6)]
    rows += [f"10.8.1.1,203.0.113.1,443,{START + 3600 * hour},{n}" for hour, n in enumerate((8, 8, 77777, 8, 8))]
    (flows := tmp_path / "flows.csv").write_text("\n".join(["src,dst,port,ts,count", *rows, ""]))
    with local_cluster(1, "--rank", 2, "--threads", 1) as url:
        tidecp("ingest", "--url", url, flows)
        browser.open(url)
        browser.wait_for(".tabs button", "All2")
        browser.enter("[name=hide]", "10.99.0/16")
        browser.wait_for(".fault:not([hidden])", "10.99.0/16")
        browser.click(".tabs button:nth-child(4)")
        browser.wait_for(".tabs [aria-pressed=true]", "Beacon")
        assert browser.texts("tbody .badge") == ["Beacon"]
        browser.click("tbody a[href^='#/findings/']")
        browser.wait_for("tbody td", "77,777")

        browser.enter("#search input", "1100")
        browser.wait_for("tbody tr", "Tried 1,200 ports")
        browser.click("tbody a[href^='#/findings/']")
        browser.wait_for(".caveat", "Only the largest 1,000")
        browser.click("nav [data-page=components]")
        browser.click("tbody a[href^='#/components/']")
        browser.wait_for("dt", "As of version")
        browser.click(".heading button")
        browser.wait_for("p", "Read at version")

        browser.open(f"{url}/#/lookup/100%")
        browser.wait_for("#notice", "100%")


def test_a_scans_page_leaves_out_its_sources_ordinary_traffic(browser: Browser, tmp_path: Path) -> None:
    rows = [f"192.0.2.1,10.0.0.{i},{port},{START},1" for i in range(100) for port in (22, 443) if i > 0 or port == 22]
    rows.append(f"192.0.2.1,10.0.0.0,443,{START},900")
    (flows := tmp_path / "flows.csv").write_text("\n".join(["src,dst,port,ts,count", *rows, ""]))
    with local_cluster(1, "--rank", 1, "--threads", 1) as url:
        tidecp("ingest", "--url", url, flows)
        browser.open(url)
        browser.click("tbody a[href^='#/findings/']")
        browser.wait_for("h2", "Its largest cells")
        assert browser.texts("main > div > div:last-child tbody td:last-child") == ["1"] * 199


def test_shows_a_generic_tensors_long_labels_and_small_counts(browser: Browser) -> None:
    label = 2**63 + 12345
    with local_cluster(1, "--rank", 1, "--threads", 1, "--modes", 3, "--values", "count") as url:
        body = f"mode1,mode2,mode3,value\n{label},7,8,0.0004\n".encode()
        urllib.request.urlopen(urllib.request.Request(f"{url}/v1/batches/a/0", body, method="PUT")).close()
        browser.open(f"{url}/#/lookup/{label}")
        browser.click("tbody a[href^='#/components/']")
        browser.wait_for(".loadings", str(label))
        browser.click(".heading button")
        browser.wait_for("tbody tr", f"{label}780.0004")


def beacon_of(source: str, hours: range = range(12)) -> str:
    return "".join(f"{source},192.0.2.1,443,{START + 3600 * hour},12\n" for hour in hours)


def test_every_page_of_a_node_that_is_cut_off_says_so(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    survivor, *others = cluster.nodes
    put(cluster, "p/0", "".join(beacon_of(f"10.0.0.{i}") for i in range(1, 30)))
    url = f"{survivor.url}/v1/versions/latest"
    eventually("a finding", lambda: bool(cluster.transport.get(f"{url}/findings").json().get("findings")))
    finding = cluster.transport.get(f"{url}/findings").json()["findings"]
    component = cluster.transport.get(url).json()["components"][0]["id"]
    kill(others)
    eventually("the loss of the quorum", lambda: cluster.transport.get(url).status == 503)
    finding_page = f"findings/{finding[0]['id']}"
    for page in ("lookup/10.0.0.1", "lookup/10.9.9.9", f"components/{component}", "nodes", finding_page):
        browser.open("about:blank")
        browser.open(f"{survivor.url}/#/{page}")
        browser.wait_for("#staleness.late", "stale · node cut off")
    browser.wait_for(".hosts", "10.0.0.29")
    start(others)
    browser.wait_for("#staleness.fresh")
    browser.wait_for("h2", "Its largest cells, read at")


def test_figures_that_stay_behind_say_how_old_they_are(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    url = cluster.urls[0]
    latest(cluster, put(cluster, "p/0", beacon_of(BEACON)).json()["version"])
    browser.open(f"{url}/#/lookup/{BEACON}")
    browser.wait_for("h2", "What it sent")
    put(cluster, "p/1", beacon_of(BEACON, range(12, 13)))
    browser.wait_for(".caveat:not([hidden])", "s stale")

    browser.block("*/lookup/*")
    newer = latest(cluster, put(cluster, "p/2", beacon_of(BEACON, range(13, 14))).json()["version"])["version"]
    browser.wait_for("#notice", "does not answer")
    assert int(browser.texts("#staleness")[0].split()[1]) < newer

    browser.block("*/v1/*")
    browser.wait_for("#staleness.late", "no answer")
    # While a computer sleeps, only its wall clock goes on.
    browser.run("const now = Date.now; Date.now = () => now() + 3600e3")
    browser.wait_for("#staleness", "at most 36")


def test_follows_a_host_of_a_site(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    put(cluster, "p/0?site=north", beacon_of(BEACON))
    latest(cluster, put(cluster, "p/1?site=south", beacon_of(BEACON, range(6))).json()["version"])
    browser.open(cluster.urls[0])
    browser.enter("[name=hide]", "10.0.0.0/8@south")
    browser.click("tbody a[href*='north']")
    browser.wait_for("h1", f"{BEACON}@north")
    browser.wait_for("h2", "Findings that name it")
    browser.wait_for("h2", "What it sent")
    assert browser.texts("main > div > div:last-child tbody td:first-child") == [f"{BEACON}@north"] * 12
    browser.click("tbody a[href^='#/findings/']")
    browser.wait_for("main > div > div:last-child tbody td", f"{BEACON}@north")
    browser.enter("#search input", f"{BEACON}@south")
    browser.wait_for("main > div > div:last-child tbody td", f"{BEACON}@south")


def test_a_team_triages_a_long_list_on_a_small_screen(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    wide = "2001:db8:aaaa:bbbb:cccc:dddd:eeee"
    rows = [f"{wide}:{1000 + i},{wide}:ffff,{10000 + port},{START},1" for i in range(60) for port in range(70 + i)]
    latest(cluster, put(cluster, "p/0", "\n".join(rows)).json()["version"])
    browser.resize(1280, 800)
    browser.open(cluster.urls[0])
    browser.wait_for(".tabs button", "Port scan60")
    assert browser.run("const it = document.querySelector('.findings'); return it.scrollWidth <= it.clientWidth")

    browser.run("(window.link = document.querySelectorAll('tbody td:last-child a')[40]).focus()")
    place = browser.run("link.click(); return scrollY")
    assert place > 1000
    browser.wait_for(".hosts", wide)
    browser.enter("[name=note]", "<b>Call the site</b>")
    browser.run("const it = document.querySelector('select'); it.value = 'confirmed'; it.oninput({target: it})")
    browser.enter("[name=owner]", "Zoë")
    browser.wait_for(".note", "<b>Call the site</b>")
    browser.run("history.back()")
    browser.wait_for(".tabs button", "Port scan60")
    browser.wait_for(".case", "ConfirmedZoë")
    eventually("the old place", lambda: abs(float(browser.run("return scrollY")) - float(place)) < 2)
    browser.enter("[name=owner]", "Zoë")
    browser.wait_for(".tabs button", "All1")


def test_shows_gaps_in_time_and_a_component_that_is_gone(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=1)
    hours = [*range(24), *range(17_000, 17_024)]
    rows = [f"{BEACON},192.0.2.1,443,{START + 3600 * hour},{20 + hour % 3}" for hour in hours]
    version = latest(cluster, put(cluster, "p/0", "\n".join(rows)).json()["version"])
    browser.open(cluster.urls[0])
    browser.click("tbody a[href^='#/findings/']")
    browser.wait_for("h2", "Its largest cells")
    by_count = browser.texts("main > div > div:last-child tbody .time")
    browser.click(".by-time")
    assert browser.texts("main > div > div:last-child tbody .time") == sorted(by_count) != by_count

    browser.click("nav [data-page=components]")
    browser.click("tbody a[href^='#/components/']")
    browser.wait_for(".time-plot .gap", "No flows from 2023-11-15 23:00 to 2025-10-23 07:00")
    assert len(browser.texts(".time-plot .gap")) == 1
    flood = [f"10.1.0.{i},10.2.0.{j},80,{START},1000" for i in range(100) for j in range(100)]
    assert version["components"][0]["id"] not in [
        it["id"] for it in latest(cluster, put(cluster, "p/1", "\n".join(flood)).json()["version"])["components"]
    ]
    browser.wait_for(".caveat", "it was retired in version")


def test_a_hosts_page_shows_what_it_received_and_its_ended_findings(
    browser: Browser, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(1, "--retain-hours", 4, rank=2)
    let_expire(cluster.urls)
    put(cluster, "p/0", "".join(f"{SCANNER},2001:db8::2,{port},{START},1\n" for port in range(1, 301)))
    browser.open(f"{cluster.urls[0]}/#/lookup/2001:db8::2")
    browser.wait_for("h2", "Findings that name it")
    calls = [("10.0.0.1", 443, 10, 7), ("10.0.0.1", 443, 11, 5), ("10.0.0.2", 22, 11, 3)]
    put(cluster, "p/1", 200 * "".join(f"{src},2001:db8::2,{p},{START + 3600 * h},{n}\n" for src, p, h, n in calls))
    put(cluster, "p/2", "".join(f"10.7.0.{i},10.8.0.1,80,{START + 11 * 3600},1\n" for i in range(200)))
    browser.wait_for("h2", "Findings that have ended")

    def sources_of(wanted: str) -> list[str]:
        browser.enter("#search input", wanted)
        browser.wait_for("h1", wanted)
        browser.wait_for(".by-src h2", "read at version")
        return browser.texts(".by-src tbody td")

    assert sources_of("[2001:db8::2]:22") == ["10.0.0.2", "600", "1"]
    assert sources_of("10.0.0.1:443") == []
    browser.wait_for(".by-dst tbody tr", "2001:db8::22,4002")
    assert sources_of("2001:db8::/32") == ["10.0.0.1", "2,400", "2", "10.0.0.2", "600", "1"]
    assert browser.texts(".by-src .time-plot rect") == ["2023-11-15 09:00: 1,400", "2023-11-15 10:00: 1,600"]
    browser.click(".by-src .heading a")
    browser.wait_for("tbody tr", "10.0.0.14432023-11-15 10:001,0001")
    browser.enter("#search input", "10.0.0.0/33")
    browser.wait_for("#notice", "neither an address nor a CIDR network")


def test_an_analyst_writes_a_query_and_finds_its_patterns(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    put(cluster, "p/0", lines_of(attacks()))
    browser.open(f"{cluster.urls[0]}/#/query")
    browser.enter(".query [name=dst]", "<img/src=x>")
    browser.wait_for(".caveat", "'<img/src=x>' is neither")
    assert browser.texts("main img") == []
    browser.enter(".query [name=dst]", "10.1.0.0/24, 10.3.0.1")
    browser.wait_for(".toolbar", "Rows 1 to 100 of 1,299")
    browser.click(".heading button:nth-child(2)")
    browser.wait_for(".toolbar", "Rows 101 to 200 of 1,299")
    browser.click(".heading a")
    browser.wait_for(".toolbar", "The fit is 1.000, on 1,299 cells")
    browser.click("tbody tr:nth-child(2) a[href^='#/query']")
    browser.wait_for(".toolbar", "Rows 1 to 100 of 400")


def test_leads_from_an_event_to_its_campaign_last_weeks_victims_and_a_note(
    browser: Browser, start_cluster: StartCluster
) -> None:
    cluster, event = start_under_attack(start_cluster)
    browser.open(f"{cluster.urls[1]}/#/campaigns")
    browser.wait_for(".toolbar", "These hold 12 of 12 findings")
    assert browser.texts("tbody td:nth-child(2)") == ["5", "4", "1", "1", "1"]

    browser.open(f"{cluster.urls[1]}/#/findings/{event['finding']['id']}")
    browser.click("dd a[href^='#/campaigns/']")
    browser.wait_for(".victims .toolbar", "of 100")
    assert sorted(browser.texts(".findings td:nth-child(3)")) == TOGETHER
    assert EARLY_VICTIM not in browser.texts(".victims td")
    browser.click(".victims a[href^='#/query?src']")
    browser.wait_for(".toolbar", "of 101")
    assert browser.texts("tbody tr:first-child td") == [EARLY_VICTIM, "5", "1"]
    browser.click("tbody a")
    browser.wait_for(".by-src tbody tr", TOGETHER[3])

    browser.run("history.go(-3)")
    browser.wait_for(".hosts", TOGETHER[0])
    browser.enter("[name=note]", f"It reached {EARLY_VICTIM} last week")
    browser.click("#triage button")
    browser.wait_for(".note")
    browser.open(f"{cluster.urls[2]}/#/lookup/{TOGETHER[0]}")
    browser.click("tbody a[href^='#/findings/']")
    browser.wait_for(".note", f"It reached {EARLY_VICTIM} last week")


def test_what_one_analyst_hides_is_hidden_for_all(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    put(cluster, "p/0", beacon_of(BEACON) + beacon_of(BEACON).replace(",443,", ",4444,"))
    browser.open(f"{cluster.urls[0]}/#/?port=443")
    browser.click("tbody a[href^='#/findings/']")
    open_form_to_hide(browser)
    browser.enter("[name=until]", "soon")
    browser.wait_for(".fault:not([hidden])", "was not saved: until must be")
    browser.run("document.querySelector('[name=reason]').value = '<b>Updates</b>'")
    browser.enter("[name=until]", "2200-01-31")
    browser.wait_for(".entries td")
    assert browser.texts(".entries td")[:5] == ["192.0.2.1", BEACON, "443", "<b>Updates</b>", "2200-01-31 00:00"]

    browser.open(f"{cluster.urls[1]}/#/lookup/{BEACON}")
    browser.wait_for("h2", "Findings that have ended")
    assert browser.texts(".findings td:nth-child(5)") == ["4444", "443"]
    browser.click("nav [data-page=known-good]")
    browser.click(".entries button")
    browser.wait_for(".empty", "Nothing is hidden")
    browser.run("localStorage.hide = '10.0.0.0/8,192.0.2.7'")
    browser.click("nav [data-page=findings]")
    browser.wait_for(".tabs button", "Beacon2")
    browser.click(".caveat a")
    browser.click("#known-good button")
    browser.wait_for(".entries td", "192.0.2.7")
    browser.enter("[name=entry]", "/8")
    eventually("one match", lambda: browser.texts(".entries td:first-child") == ["10.0.0.0/8"])
    browser.open(cluster.urls[2])
    browser.wait_for(".tabs button", "Beacon0")


def test_shows_what_changed_in_the_model(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=3)
    spans = {1: range(24), 2: range(8), 3: range(16, 24)}
    rows = [f"10.0.0.{i},192.0.2.{i},{i},{START + 3600 * hour},50" for i, hours in spans.items() for hour in hours]
    put(cluster, "p/0", "\n".join(rows))
    eventually("a component for each", lambda: float(latest(cluster)["fit"]) > 0.99)
    browser.open(f"{cluster.urls[0]}/#/components")
    browser.click(".heading a[href='#/changes']")
    browser.enter("[name=since]", "2023-11-15 03:30")
    browser.wait_for("h2", "Since 2023-11-15 03:00")
    changes = zip(browser.texts("td:nth-child(1)"), browser.texts("td:nth-child(3)"), strict=True)
    assert sorted(changes) == [("Began", "10.0.0.3"), ("Stopped", "10.0.0.2")]
    browser.enter("[name=since]", "0")
    browser.wait_for("h2", "Since version 0")
    assert browser.texts("td:nth-child(1)") == ["Born"] * 3
    browser.enter("[name=since]", "8h")
    browser.wait_for(".caveat", "no hour after 2023-11-15 22:00")
    browser.enter("[name=since]", "lunch")
    browser.wait_for(".caveat", "Give a span")


def test_follows_and_hides_a_distributed_scan(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=1)
    rows = [f"198.51.100.{i % 200},10.5.{i // 250}.{i % 250},3389,{START},1" for i in range(10_000)]
    put(cluster, "p/0", "\n".join(rows))
    browser.open(cluster.urls[0])
    browser.wait_for(".tabs button", "Distributed scan1")
    assert 0 < float(browser.texts("tbody .score")[0]) <= 1
    browser.click("tbody a[href^='#/findings/']")
    browser.wait_for(".hosts", "198.51.100.199")
    browser.wait_for(".caveat", "Only the largest 1,000")
    browser.click("dd a[href^='#/campaigns/']")
    browser.wait_for(".victims .toolbar", "of 10,000")
    browser.run("history.back()")
    open_form_to_hide(browser)
    browser.click("#known-good button")
    browser.wait_for(".entries td", "3389")
    browser.click("nav [data-page=findings]")
    browser.wait_for(".tabs button", "All0")
