"""A finding's status, owner and notes."""

import json
import sys
from pathlib import Path
from textwrap import indent

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Json
from support.access import Secured
from support.api import ask
from support.findings import Feed, Row, port_scan
from support.queries import await_window
from support.trial import ROOT, StartCluster, let_expire, tidecp

sys.path.insert(0, str(ROOT / "python" / "src"))

from support.findings import listed, scan
from tidecp import Client


def test_triage_outlasts_failures_and_comes_back_with_its_finding(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--retain-hours", 4)
    let_expire(cluster.urls)
    first, other = scan(cluster, "198.51.100.1"), scan(cluster, "198.51.100.2")
    assert (first["status"], first["owner"], first["notes"]) == ("new", None, [])
    note = 'Zoë said: "<b>wait</b>",\nso we do'
    for _ in range(2):
        changed = Client(cluster.urls).triage(first["id"], status="investigating", owner="ann", note=note)
    assert [it["text"] for it in changed["notes"]] == [note]
    assert [it["id"] for it in listed(cluster, "status=investigating,false&owner=ann")] == [first["id"]]
    assert [it["id"] for it in listed(cluster, "owner=")] == [other["id"]]

    leader = cluster.leader()
    kill(cluster.nodes)
    leader.wipe()
    start(cluster.nodes)
    scan(cluster, "198.51.100.3", hour=10)
    eventually("its end", lambda: not listed(cluster, "host=198.51.100.1"))
    again = scan(cluster, "198.51.100.1", hour=11)
    assert again["id"] != first["id"]
    assert (again["status"], again["owner"], again["notes"]) == ("investigating", "ann", changed["notes"])
    printed = tidecp("triage", again["id"], "--url", ",".join(cluster.urls), "--owner", "", "--note", "It is back")
    assert all(text in printed for text in ("Status: investigating", "Owner: nobody", indent(note, "  "), "It is back"))


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({}, "a status, an owner or a note"),
        ({"status": "closed", "owner": "ann"}, "investigating"),
        ({"status": False}, "status"),
        ({"notes": "x"}, "notes"),
        ({"note": "x" * 20_000}, "at most"),
        ({"status": "false", "note": "\x1b[2J"}, "U+001B"),
    ],
    ids=range(6),
)
def test_a_bad_change_has_no_effect(cluster: Cluster, change: Json, cause: str) -> None:
    path = f"/v1/findings/{scan(cluster, '198.51.100.1')['id']}"
    reply = ask(cluster, "PATCH", path, json.dumps(change))
    assert reply.status == 400
    assert cause in reply.json()["error"]
    finding = ask(cluster, "GET", path).json()
    assert (finding["status"], finding["owner"], finding["notes"]) == ("new", None, [])


def test_a_note_that_finds_no_room_is_refused(cluster: Cluster) -> None:
    path = f"/v1/findings/{scan(cluster, '198.51.100.9')['id']}"
    statuses = [ask(cluster, "PATCH", path, json.dumps({"note": f"{i:16000}"})).status for i in range(17)]
    assert statuses == [200] * 16 + [409]
    assert len(ask(cluster, "PATCH", path, '{"status": "false"}').json()["notes"]) == 16
    assert ask(cluster, "PATCH", "/v1/findings/999999", '{"status": "false"}').status == 404


def test_an_analyst_signs_a_note_and_a_reader_writes_none(start_cluster: StartCluster, tmp_path: Path) -> None:
    secured = Secured(start_cluster, tmp_path)
    path = f"/v1/findings/{scan(secured.cluster, '198.51.100.1')['id']}"
    assert secured.ask(secured.add("bo", "read"), "PATCH", path, '{"note": "mine"}').status == 403
    (note,) = secured.ask(secured.add("ann", "analyst"), "PATCH", path, '{"note": "ours"}').json()["notes"]
    assert (note["author"], note["text"]) == ("ann", "ours")
    assert {it["body"] for it in secured.audit("--who", "ann")} == {'{"note": "ours"}'}


def test_no_part_of_a_printed_note_passes_for_another_note(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    forged = "2030-01-01T08:00:00Z boss"
    note = f"Ours?\n\n{forged}\r{forged}\r\n{forged}\x9b1G{forged}"
    shown = tidecp("triage", scan(cluster, "198.51.100.1")["id"], "--note", note, "--url", cluster.urls[0])
    assert shown.endswith(f"\n  Ours?\n  \n  {forged}\n  {forged}\n  {forged}\\u009b1G{forged}\n")


def test_a_verdict_does_not_cross_to_another_finding_of_its_host(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 4, rank=2))
    let_expire(feed.cluster.urls)

    def attack(hour: int, *victims: str) -> int:
        feed.send((f"10.7.0.{i}", f"10.8.0.{i}", 443, hour, 1) for i in range(100))
        eventually("the last one's end", lambda: not feed.surveyed()["findings"])
        feed.send(row for victim in victims for row in port_scan("198.51.100.1", victim, 100, hour))
        return int(feed.surveyed()["findings"][0]["id"])

    def triage_of(id: int) -> tuple[str, str | None]:
        finding = feed.client.finding(id)
        return finding["status"], finding["owner"]

    first = attack(0, "10.0.0.1")
    feed.client.triage(first, status="false", owner="ann")
    other = attack(10, "10.0.0.2")
    assert triage_of(other) == ("new", None)
    feed.client.triage(other, status="confirmed", owner="bo")
    again, wider = attack(20, "10.0.0.1"), attack(30, "10.0.0.1", "10.0.0.3")
    feed.client.triage(first, owner="cy")
    expected = [("false", "cy"), ("confirmed", "bo"), ("false", "ann"), ("new", "ann")]
    assert [triage_of(it) for it in (first, other, again, wider)] == expected


def office(hours: range) -> list[Row]:
    return [(f"10.7.{hour}.{i}", f"10.8.{hour}.{i}", 443, hour, 1) for hour in hours for i in range(100)]


def audited(start_cluster: StartCluster, *flags: object) -> tuple[Feed, int]:
    feed = Feed(start_cluster(1, *flags, rank=2))
    feed.send(office(range(8)) + port_scan("198.51.100.1", "10.0.0.1", 100, 6))
    audit = feed.surveyed()["findings"][0]["id"]
    feed.client.triage(audit, status="false", owner="ann")
    return feed, audit


@pytest.mark.parametrize(("victim", "status"), [("10.0.0.1", "false"), ("10.0.0.2", "new")])
def test_false_does_not_cover_another_attack_under_the_same_id(
    victim: str, status: str, start_cluster: StartCluster
) -> None:
    feed, audit = audited(start_cluster, "--retain-hours", 24)
    entry = {"host": "198.51.100.1", "peer": "10.0.0.1"}
    assert ask(feed.cluster, "POST", "/v1/known-good", json.dumps({"add": entry})).status == 200
    eventually("its end", lambda: not feed.surveyed()["findings"])
    if victim == "10.0.0.1":
        assert ask(feed.cluster, "POST", "/v1/known-good", json.dumps({"remove": entry})).status == 200
    feed.send(port_scan("198.51.100.1", victim, 100, 9))
    eventually("its return", lambda: listed(feed.cluster, "host=198.51.100.1"))
    (found,) = feed.surveyed()["findings"]
    assert (found["id"], found["status"], found["owner"]) == (audit, status, "ann")


@pytest.mark.parametrize(("victim", "triage"), [("10.0.0.1", ("false", "ann")), ("10.0.0.2", ("new", None))])
def test_a_finding_that_is_born_beside_expiring_cells_is_judged_by_its_own(
    victim: str, triage: tuple[str, str | None], start_cluster: StartCluster
) -> None:
    feed, audit = audited(start_cluster, "--retain-hours", 8)
    feed.send(office(range(8, 24)) + port_scan("198.51.100.1", victim, 100, 22))
    found = eventually("the attack", lambda: [it for it in feed.surveyed()["findings"] if it["id"] != audit])[0]
    assert (found["status"], found["owner"]) == triage


def test_a_return_is_judged_by_all_targets_of_both_passes(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, "--retain-hours", 3, rank=2))
    let_expire(feed.cluster.urls)

    def reach(hour: int, victim: int | None = None) -> list[Json]:
        feed.send(office(range(hour, hour + 1)))
        await_window(feed, hour - 2)
        if victim:
            feed.send(port_scan("198.51.100.1", f"10.0.0.{victim}", 100, hour))
        return list(feed.surveyed()["findings"])

    def await_victims(hour: int, count: int) -> None:
        eventually("the expiry", lambda: sum(len(it["dst"]) for it in reach(hour)) == count)

    reach(0, 1)
    feed.client.triage(reach(1, 2)[0]["id"], status="false", owner="ann")
    await_victims(3, 1)
    await_victims(4, 0)
    passes = [reach(24, victim)[0] for victim in (1, 2, 3)]
    assert [(it["status"], it["owner"]) for it in passes] == [("false", "ann"), ("false", "ann"), ("new", "ann")]
    feed.client.triage(passes[0]["id"], status="false")
    assert reach(24, 4)[0]["status"] == "false"


@pytest.mark.parametrize("has_ended", [False, True])
def test_false_does_not_cover_other_ports(has_ended: bool, start_cluster: StartCluster) -> None:
    feed, audit = audited(start_cluster, "--retain-hours", 8)
    feed.send(office(range(8, 14 + has_ended)))
    await_window(feed, 6 + has_ended)
    eventually("the expiry", lambda: len(feed.surveyed()["findings"]) == 1 - has_ended)
    feed.send(("198.51.100.1", "10.0.0.1" if has_ended else "10.0.0.2", port, 13, 1) for port in range(500, 800))
    (found,) = feed.surveyed()["findings"]
    assert (found["id"], found["status"]) == (audit, "new")


def test_false_does_not_cover_a_sweep_that_is_added_to_a_held_scan(start_cluster: StartCluster) -> None:
    feed = Feed(start_cluster(1, rank=2))

    def sweep(network: str, hour: int, flows: int) -> Json:
        feed.send(("10.9.0.1", f"{network}.{i}", 9102, hour, flows) for i in range(1, 101))
        return dict(feed.surveyed()["findings"][0])

    feed.client.triage(sweep("10.2.0", 0, 1)["id"], status="false")
    assert [sweep("10.2.0", 0, 30)["status"], sweep("10.50.0", 8, 1)["status"]] == ["false", "new"]
