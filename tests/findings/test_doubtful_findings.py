"""The console, the commands and the clients, with findings that look ordinary, lack figures or know hosts roughly."""

import json
import shutil
from collections.abc import Iterator
from contextlib import suppress
from ipaddress import IPv4Address
from urllib.request import urlopen

import pytest

from promises.nemesis import eventually
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.browser import Browser, start_browser
from support.receivers import Plant, plant
from support.trial import StartCluster, tidecp
from tidecp import Client, Error

__all__ = ["plant"]

Row = tuple[object, object, int, int, int]  # Its time is in hours after the first.
HIDDEN = "10.8.0.8/29"


@pytest.fixture
def browser() -> Iterator[Browser]:
    chromium, chromedriver = shutil.which("chromium"), shutil.which("chromedriver")
    if not chromium or not chromedriver:
        pytest.skip("needs chromium and chromedriver")
    with start_browser(chromium, chromedriver) as started:
        yield started
        assert started.script_errors() == []


def send(url: str, seq: int, rows: list[Row], kind: str = "host_scan") -> Json:
    """Returns the only finding of this kind, once a full survey has counted these rows."""
    src, dst, port, hour, count = zip(*rows, strict=True)
    times = [FIRST_HOUR + 3600 * it for it in hour]
    client = Client(url)
    client.send("p", seq, {"src": [*map(str, src)], "dst": [*map(str, dst)], "port": port, "ts": times, "count": count})

    def surveyed() -> Json | None:
        with suppress(Error):
            reply: Json = client.get(f"/v1/versions/latest/findings?kind={kind}")
            return reply if reply["surveyed_batches"] > seq else None
        return None

    (finding,) = eventually("a full survey", surveyed)["findings"]
    return dict(finding)


def polls(hours: range, flows: int) -> list[Row]:
    return [("10.0.0.8", f"10.4.4.{i}", 161, hour, flows) for i in range(100) for hour in hours]


def shared_sweep() -> list[Row]:
    """So many hosts leave no room for each source's share."""
    return [(f"10.8.0.{10 + i % 20}", IPv4Address((11 << 24) + 200 * i), 3389, 0, 1) for i in range(70_000)]


def scattered_sweep() -> list[Row]:
    return [("10.1.1.1", IPv4Address((20 << 24) + 5 * i), 445, 0, 1) for i in range(135_000)]


def await_alert(url: str, looks_like: str | None) -> Json:
    """Alertmanager's only active alert, once it has this label."""

    def attempt() -> Json | None:
        with suppress(OSError), urlopen(f"{url}/api/v2/alerts") as reply:
            alerts: list[Json] = json.load(reply)
            return alerts[0] if [it["labels"].get("looks_like") for it in alerts] == [looks_like] else None
        return None

    return eventually(f"one alert that looks like {looks_like}", attempt)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_alert_gives_way_to_one_that_says_what_its_scan_looks_like(
    start_cluster: StartCluster, plant: Plant, restarts: bool
) -> None:
    cluster, (_, manager) = start_cluster(1, rank=2), plant.alertmanager()
    forwarder = plant.forward(cluster, "--alertmanager", manager)
    send(cluster.urls[0], 0, polls(range(1), 1))
    first = await_alert(manager, None)
    if restarts:
        eventually(
            "a bookmark", lambda: any(it.read_text()[:1] == "1" for it in plant.folder.glob("state/*-" + "?" * 16))
        )
        forwarder.stop()
    send(cluster.urls[0], 1, polls(range(1, 24), 6))
    if restarts:
        forwarder.start()
    second = await_alert(manager, "monitor")
    assert second["labels"] == first["labels"] | {"looks_like": "monitor"}
    assert second["annotations"]["description"].endswith("It now looks like a monitor.")

    def is_quiet() -> bool:
        with urlopen(f"{manager}/api/v2/alerts") as reply:
            return not json.load(reply)

    tidecp("known-good", "--url", cluster.urls[0], "--add", "10.0.0.8")
    eventually("the alert's end", is_quiet)


def test_the_console_says_what_a_scan_looks_like(start_cluster: StartCluster, browser: Browser) -> None:
    (url,) = start_cluster(1, rank=2).urls
    send(url, 0, polls(range(1), 1))
    browser.open(url)
    browser.wait_for(".findings td", "Host scan")
    assert browser.texts(".findings td:first-child") == ["Host scan"]
    send(url, 1, polls(range(1, 24), 6))
    browser.wait_for(".findings td:first-child", "Looks like a monitor")
    browser.click("tbody a[href^='#/findings']")
    browser.wait_for(".hosts", "10.4.4.0")
    assert browser.texts(".likeness") == ["Looks like a monitor"]


def test_the_commands_and_clients_take_unknown_figures(start_cluster: StartCluster, plant: Plant) -> None:
    cluster, hook, (_, manager) = start_cluster(1, rank=2), plant.webhook(), plant.alertmanager()
    send(url := cluster.urls[0], 0, shared_sweep(), "distributed_scan")
    flags = "--kind", "distributed_scan", "--hide", HIDDEN
    counts = {"sources": 14, "destinations": None, "ports": 1, "flows": None}
    assert [it["finding"]["counts"] for it in Client(url).events(kind="distributed_scan", hide=HIDDEN)] == [counts]
    assert ["to", "unknown"] in map(str.split, tidecp("findings", "--url", url, *flags).splitlines())
    (listed,) = json.loads(tidecp("findings", "--url", url, *flags, "--json"))["findings"]
    assert listed["counts"] == counts
    assert "and 69997 more port 3389" in tidecp("events", "--url", url)

    plant.forward(cluster, *flags, "--webhook", hook.url, "--alertmanager", manager)
    event, alert = eventually("the event", lambda: hook.events)[0], await_alert(manager, None)
    assert (event["finding"]["counts"], alert["labels"]["port"]) == (counts, "3389")
    for summary in event["summary"], alert["annotations"]["summary"]:
        assert summary.endswith("src 10.8.0.16,10.8.0.17,10.8.0.18 and 11 more dst unknown port 3389")


def test_the_console_lists_a_scan_whose_targets_are_unknown(start_cluster: StartCluster, browser: Browser) -> None:
    (url,) = start_cluster(1, rank=2).urls
    send(url, 0, shared_sweep(), "distributed_scan")
    browser.open(f"{url}/#/?kind=distributed_scan&hide={HIDDEN}")
    browser.wait_for(".reason", "no room for its figures")
    assert browser.texts(".findings td")[2:5] == ["10.8.0.16…", "Unknown", "3389"]
    browser.click("tbody a[href^='#/findings']")
    browser.wait_for(".heading", "of 70,000")


def test_python_gets_rough_victims_only_on_request(start_cluster: StartCluster) -> None:
    (url,) = start_cluster(1, rank=2).urls
    ids = [send(url, 0, scattered_sweep())["id"]]
    with pytest.raises(Error) as refusal:
        Client(url).query(findings=ids)
    assert (refusal.value.status, refusal.value.code) == (413, "rough_findings")
    with pytest.warns(UserWarning, match="only roughly"):
        victims = Client(url).query(findings=ids, group_by=["dst"], rough=True)
    assert [it["dst"] for it in victims.rows] == [str(row[1]) for row in scattered_sweep()]


def test_the_console_offers_rough_victims(start_cluster: StartCluster, browser: Browser) -> None:
    (url,) = start_cluster(1, rank=2).urls
    browser.open(f"{url}/#/campaigns/{send(url, 0, scattered_sweep())['id']}")
    browser.wait_for(".victims .caveat", "could have strangers. Show them anyway")
    assert browser.texts(".victims td") == []
    browser.click(".victims .caveat button")
    browser.wait_for(".victims .toolbar", "Rows 1 to 100 of 135,000")
    (note,) = browser.texts(".victims .card .caveat")
    assert note.endswith("findings are known only roughly.")
    browser.click(".victims .heading button:nth-child(2)")
    browser.wait_for(".victims .toolbar", "Rows 101 to 200 of 135,000")
    browser.click(".victims a[href^='#/query?findings']")
    browser.wait_for("form.query")
    browser.wait_for(".toolbar", "Rows 1 to 100 of 135,000")
