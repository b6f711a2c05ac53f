"""One customer does not harm another, and gets all of its own alerts."""

import os
import random
import re
import ssl
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from promises.transport import Transport
from support.access import PREVIOUS
from support.api import connect
from support.browser import Browser
from support.console import browser
from support.customers import Customers, Row, beacon
from support.trial import TIDECP, StartCluster, tidecp
from support.upgrade import restart

__all__ = ["browser"]

TABLE = "network,site,tags\n81.2.3.0/24,north,\n50.2.3.0/24,south,\n60.1.1.1,,threat\n"
SERVER = "203.0.113.7"


@pytest.fixture
def world(start_cluster: StartCluster, tmp_path: Path) -> Customers:
    return Customers(start_cluster, tmp_path, TABLE)


def scattered(chance: random.Random, count: int) -> list[str]:
    return [f"{chance.randrange(11, 100)}.{chance.randrange(4, 256)}.{chance.randrange(256)}.7" for _ in range(count)]


# A small node has room for the whole findings of only a few of these events.
@pytest.mark.parametrize(("flags", "hosts"), [((), 100), (("--memory-limit-mb", 200), 6000)])
def test_events_pass_just_the_filters_that_their_findings_do(
    start_cluster: StartCluster, tmp_path: Path, flags: tuple[object, ...], hosts: int
) -> None:
    world, chance = Customers(start_cluster, tmp_path, TABLE, *flags), random.Random(hosts)
    for _ in range(2):
        for i in range(20):
            own = [f"81.2.3.{it}" for it in chance.sample(range(256), 3)] if i % 2 else []
            world.send("", [(f"203.0.113.{i}", it, 23, 0, 1) for it in own + scattered(chance, hosts // 2 + 30)])
        assert len(world.findings()) == 20
    for who, query, count in (("north", "", 10), ("south", "", 0), ("admin", "site=north", 10)):
        events = world.get(who, f"/v1/events?{query}")["events"]
        assert {it["finding"]["id"] for it in events} == {it["id"] for it in world.findings(who, query)}
        assert len(world.findings(who, query)) == count
    for query in ("site=south", "tag=threat", "host=70.1.0.0/16"):
        assert world.get("admin", f"/v1/events?{query}")["events"] == []
    told = {host for it in world.get("north", "/v1/events")["events"] for host in it.get("new", it["finding"])["dst"]}
    assert told == {host for it in world.findings("north") for host in it["dst"]}


@pytest.mark.parametrize(("site", "caller"), [("south", "10.2.0.5"), ("", "50.2.3.4"), ("", "172.31.0.5")])
def test_a_sites_verdict_binds_nobody_else(world: Customers, site: str, caller: str) -> None:
    def statuses() -> dict[str, list[str]]:
        found = {who: [it["status"] for it in world.findings(who)] for who in ("north", "south", "admin")}
        assert all(len(world.findings(who, "status=new")) == it.count("new") for who, it in found.items())
        return found

    world.send("north", beacon("10.1.0.1", SERVER))
    path = f"/v1/findings/{world.findings()[0]['id']}"
    world.get("north", path, {"status": "false", "owner": "Ann of North"}, "PATCH")
    assert statuses() == {"north": ["false"], "south": [], "admin": ["false"]}
    world.send(site, beacon(caller, SERVER))
    south = [] if caller.startswith("172.") else ["new"]
    assert statuses() == {"north": ["false"], "south": south, "admin": ["new"]}

    # Then it is no longer north's at all.
    world.get("admin", "/v1/known-good?add=10.1.0.1@north", method="POST")
    world.send(site, beacon(caller, SERVER, hours=[6]))
    kill(world.secured.cluster.nodes)
    start(world.secured.cluster.nodes)
    assert statuses() == {"north": [], "south": south, "admin": ["new"]}
    assert not any(it["owner"] for it in world.findings("south"))
    world.get("admin", path, {"status": "confirmed"}, "PATCH")
    assert statuses()["south"] == ["confirmed"] * len(south)


@pytest.mark.previous
def test_a_verdict_from_before_the_upgrade_binds_nobody_else(tmp_path: Path, held: ExitStack) -> None:
    def start_previous(size: int, *flags: object, rank: int = 2, transport: Transport | None = None) -> Cluster:
        cluster = Cluster(PREVIOUS, tmp_path / "cluster", size, ("--rank", rank, *flags), transport or Transport())
        held.enter_context(closing(cluster))
        cluster.up()
        return cluster

    world, servers = Customers(start_previous, tmp_path, TABLE), [f"203.0.113.{it}" for it in (1, 2, 3)]
    world.send("north", [row for i, it in enumerate(servers) for row in beacon(f"10.1.0.{i}", it)])
    paths = {it["dst"][0]: f"/v1/findings/{it['id']}" for it in world.findings()}
    for path in paths.values():
        world.get("north", path, {"status": "false"}, "PATCH")
    restart(world.secured.cluster.nodes[0], TIDECP)
    eventually("protocol 9", lambda: int(world.secured.cluster.describe().get("protocol", 0)) >= 9)
    world.get("admin", paths[servers[2]], {"status": "false"}, "PATCH")
    world.send("north", beacon("10.1.0.9", servers[0]))
    world.send("south", beacon("10.2.0.1", servers[1]) + beacon("10.2.0.2", servers[2]))
    assert {it["dst"][0]: it["status"] for it in world.findings()} == dict(
        zip(servers, ("false", "new", "false"), strict=True)
    )


def test_changes_at_once_do_not_pass_a_sites_share_of_known_good(start_cluster: StartCluster, tmp_path: Path) -> None:
    world = Customers(start_cluster, tmp_path, TABLE, nodes=3)

    def add(number: int) -> int:
        hosts = [f"10.{number}.{it >> 8}.{it & 255}@north" for it in range(300)]
        return world.ask("north", "POST", "/v1/known-good", {"add": [{"host": hosts}]}, number % 3).status

    for _ in range(8):
        with ThreadPoolExecutor(6) as pool:
            assert sorted(pool.map(add, range(6))) == [200] + [400] * 5
        hosts = [it["host"] for it in world.get("north", "/v1/known-good")["entries"]]
        assert len(hosts) == 300
        world.get("north", "/v1/known-good", {"remove": [{"host": hosts}]}, "POST")


def test_a_site_has_a_share_of_the_room_for_triage(world: Customers) -> None:
    for site in ("north", "south"):
        world.send(site, [(f"10.0.0.{i}", "10.0.1.1", port, 0, 1) for i in range(40) for port in range(1, 70)])
    notes = [(it["id"], f"{i:16000}") for it in world.findings("north") for i in range(15)]
    taken = [world.ask("north", "PATCH", f"/v1/findings/{it}", {"note": text}).status for it, text in notes]
    assert set(taken) == {200, 409}
    assert 7.5 < taken.count(200) * 16000 / 2**20 < 8
    world.get("south", f"/v1/findings/{world.findings('south')[0]['id']}", {"note": notes[0][1]}, "PATCH")


def test_no_control_character_of_a_customers_reaches_a_terminal(world: Customers) -> None:
    world.send("north", beacon("10.1.0.1", SERVER))
    number, text = world.findings()[0]["id"], "Zo\xeb\x80\x9b2J\x9f\xa0\u011b"
    world.get("north", f"/v1/findings/{number}", {"owner": text, "note": text}, "PATCH")
    world.get("north", "/v1/known-good", {"add": {"host": "10.1.9.9@north", "reason": text}}, "POST")
    for command in (["findings"], ["triage", number], ["known-good"]):
        printed = tidecp(*command, *world.secured.as_admin)
        assert ("Zo\xeb\\u0080\\u009b2J\\u009f\xa0\u011b" in printed, "\x9b" in printed) == (True, False), command


def test_a_query_with_many_tags_holds_up_nobody(world: Customers) -> None:
    rows = "".join(f"11.{i >> 8}.{i & 255}.1,,tag{i}\n" for i in range(20_000))
    world.get("admin", "/v1/networks", TABLE + rows, "PUT")
    world.send("north", beacon("10.1.0.1", "11.0.7.1"))
    world.findings()
    tags = [f"x{i}" for i in range(350_000)] + ["tag7"]

    def processor_seconds() -> float:
        fields = Path(f"/proc/{world.secured.cluster.nodes[0].pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    before = processor_seconds()
    assert world.get("north", "/v1/query", {"tag": tags, "group_by": ["dst"]}, "POST")["rows"][0]["dst"] == "11.0.7.1"
    assert processor_seconds() - before < 5


def test_one_customer_cannot_take_all_threads_of_a_kind(world: Customers, held: ExitStack) -> None:
    """Each of north's uploads stalls with a turn. A query has 16 threads, and a customer gets four."""
    world.send("north", beacon("10.1.0.1", SERVER))
    world.findings()
    context = ssl.create_default_context(cafile=world.secured.keys / "ca.pem")

    def begin_query(who: str) -> ssl.SSLSocket:
        link = held.enter_context(
            context.wrap_socket(connect(world.secured.cluster.urls[0]), server_hostname="127.0.0.1")
        )
        head = f"Authorization: Bearer {world.tokens[who]}\r\nExpect: 100-continue\r\nContent-Length: 2"
        link.sendall(f"POST /v1/query HTTP/1.1\r\nHost: 127.0.0.1\r\n{head}\r\n\r\n".encode())
        return link

    first = [begin_query("north") for _ in range(4)]
    assert all(b" 100 " in it.recv(100) for it in first)
    fifth, souths = begin_query("north"), begin_query("south")
    assert b" 100 " in souths.recv(100)
    fifth.settimeout(1)
    with pytest.raises(TimeoutError):
        fifth.recv(100)
    first[0].sendall(b"{}")
    fifth.settimeout(60)
    assert b" 100 " in fifth.recv(100)


def test_queries_by_a_large_tag_keep_to_the_memory_limit(start_cluster: StartCluster, tmp_path: Path) -> None:
    threats = "".join(f"{11 + (i >> 15)}.{i >> 7 & 255}.{(i & 127) * 2}.7,,threat\n" for i in range(600_000))
    world = Customers(start_cluster, tmp_path, TABLE + threats, "--memory-limit-mb", 320)
    world.send("north", beacon("10.1.0.1", "11.0.0.7"))
    world.findings()

    def count(who: str) -> float:
        return float(world.get(who, "/v1/query", {"tag": "threat", "group_by": []}, "POST")["rows"][0]["count"])

    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(count, ["admin", "admin", "admin", "north"] * 4)) == {72}
    status = Path(f"/proc/{world.secured.cluster.nodes[0].pid}/status").read_text()
    assert int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) < 320 << 10


def test_the_audit_log_has_the_table_and_the_look_ups_of_hosts(world: Customers) -> None:
    table = TABLE + "".join(f"11.{i >> 16}.{i >> 8 & 255}.{i & 255},,long-list\n" for i in range(250_000))
    world.get("admin", "/v1/networks", table, "PUT")
    world.get("north", "/v1/hosts/81.2.3.4")
    first, second, look_up = (
        it for it in world.secured.audit() if "/v1/tokens" not in it["target"] and "init" not in it["target"]
    )
    assert (first["body"], second["body"], second["body_bytes"]) == (TABLE, table[: 16 << 10], len(table))
    assert (look_up["who"], look_up["target"]) == ("north", "/v1/hosts/81.2.3.4")


def crowd(strangers: Iterable[str]) -> list[Row]:
    """So many callers that a beacon to that server needs eleven bins to show."""
    return [(it, SERVER, 443, 0, 1) for it in strangers]


def test_a_collectors_rows_between_strangers_hide_no_beacon_of_another_site(world: Customers) -> None:
    world.add_token("feed", "ingest", "north")
    world.send("", beacon("50.2.3.4", SERVER, hours=range(4)))
    world.send("north", crowd(f"198.18.0.{i}" for i in range(200)) + beacon("81.2.3.4", "203.0.113.9"), "feed")
    assert [len(world.findings(it)) for it in ("north", "south")] == [1, 1]
    (row,) = world.get("admin", "/v1/query", {"port": 443, "group_by": []}, "POST")["rows"]
    assert (row["count"], row["unsure"]) == (0, 200)


def test_such_rows_count_while_no_other_site_has_public_hosts(world: Customers) -> None:
    world.add_token("feed", "ingest", "north")
    world.get("admin", "/v1/networks", "81.2.3.0/24,,north\n", "PUT")
    world.send("north", rows := beacon("198.18.0.1", SERVER), "feed")
    world.get("admin", "/v1/networks", TABLE, "PUT")
    world.batches -= 1
    world.send("north", rows, "feed")
    assert [it["counts"]["flows"] for it in world.findings()] == [72]


def test_a_sites_public_hosts_put_off_no_beacon_of_another(world: Customers) -> None:
    world.send("", beacon("50.2.3.4", SERVER, hours=range(4)) + crowd(f"81.2.3.{i}" for i in range(200)))
    assert len(world.findings("south")) == 1


def test_triage_between_two_pages_drops_no_finding(world: Customers) -> None:
    world.send("north", [(f"10.0.0.{i}", "10.0.1.1", port, 0, 1) for i in range(9) for port in range(1, 70 + i // 2)])
    ids, seen = [it["id"] for it in world.findings("north")], []
    after: str | None = ""
    while after is not None:
        page = world.get("north", f"/v1/versions/latest/findings?status=new&limit=2{after and f'&after={after}'}")
        seen += [it["id"] for it in page["findings"]]
        world.get("north", f"/v1/findings/{seen[-1]}", {"status": "false"}, "PATCH")
        after = page.get("after")
    assert seen == ids


def test_a_bound_analyst_hides_and_finds_hosts_in_the_console(world: Customers, browser: Browser) -> None:
    world.send("", [row for it in ("81.2.3.4", "81.2.3.5", "50.2.3.4") for row in beacon(it, SERVER)])
    world.send("north", beacon("10.1.0.1", "203.0.113.9"))
    (shared,) = world.findings("north", f"host={SERVER}")
    url = world.secured.cluster.urls[0]
    browser.open(url)
    browser.enter("[name=token]", world.tokens["north"])
    browser.wait_for(".tabs button", "All2")
    browser.open(f"{url}/#/lookup/10.1.0.1")
    browser.click("a[href='#/lookup/10.1.0.1%40north']")
    browser.wait_for("h2", "Findings that name it")
    browser.open(f"{url}/#/known-good?finding={shared['id']}")
    eventually(
        "the plan", lambda: bool(browser.run("return document.forms['known-good']?.peer.value === '::/0@north'"))
    )
    browser.click("#known-good button.primary")
    eventually("the end of north's part", lambda: not world.findings("north", f"host={SERVER}"))
    assert [it["src"] for it in world.findings("south")] == [["50.2.3.4"]]
