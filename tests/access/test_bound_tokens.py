"""A token that is bound to sites sees and touches only those, and a token may expire."""

import itertools
import json
import re
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing
from ipaddress import IPv4Address, IPv4Network
from pathlib import Path

import pytest

from conftest import clusters_in
from promises.nemesis import Cluster, eventually, kill, start
from promises.record import Json
from promises.transport import Reply
from promises.workload import FIRST_HOUR, HEADER
from support.access import PREVIOUS, Secured, await_findings, client_for, make_keys, port_scan, secured, transport_for
from support.api import ask, latest, put
from support.browser import Browser
from support.console import browser
from support.customers import every_route
from support.receivers import Plant, plant
from support.trial import TIDECP, StartCluster, run, tidecp
from tidecp import Client

__all__ = ["browser", "plant", "secured"]

TABLE = """network,name,site,tags
198.51.100.0/24,North's shop,north,web
203.0.113.0/24,South's shop,south,southern
10.0.0.0/8@south,South's office,,southern
192.0.2.66,Bad server,,threat
"""
SERVER = "192.0.2.66"
OWN_SCANNER = "10.1.0.1@north"
# Nothing of north's looks like these. 172.31/16 is the operator's own network, which is of no site.
OF_OTHERS = re.compile(r"(?i)south|203\.0\.113\.|10\.76\.|172\.31\.|192\.0\.2\.77")
NARROWED = {
    *(f"GET /v1/{it}" for it in ("cluster", "whoami", "sensors", "cursors", "producers", "producers/{producer}")),
    *(f"GET /v1/{it}" for it in ("versions/{version}", "versions/{version}/findings", "findings", "findings/{id}")),
    *(f"GET /v1/{it}" for it in ("events", "known-good", "hosts/{address}", "hosts/{address}/cells")),
    *(f"POST /v1/{it}" for it in ("query", "decompose", "hosts", "known-good")),
    "GET /v1/versions/{version}/patterns",
    "DELETE /v1/session",
    "GET /v1/hosts/{address}/similar",
    "PATCH /v1/findings/{id}",
    "PUT /v1/batches/{producer}/{seq}",
}


def calls(source: str, flows: int = 12, server: str = SERVER) -> str:
    return "".join(f"{source},{server},443,{FIRST_HOUR + 3600 * hour},{flows}\n" for hour in range(4))


class Provider:
    """Two customers and the operator, who have findings of their own and in common."""

    def __init__(self, secured: Secured) -> None:
        self.secured = secured
        self.admin = (secured.keys / "admin.token").read_text().strip()
        self.client(self.admin).replace_networks(TABLE)
        self.north, self.south = (self.token(f"ann@{site}", "analyst", site) for site in ("north", "south"))
        north = port_scan("10.1.0.1", "10.1.0.2") + calls("10.1.0.5")
        south = (
            port_scan("10.76.0.1", "10.76.0.2") + calls("10.76.0.5", 20) + port_scan("10.76.0.9", "198.51.100.9", 70)
        )
        both = port_scan("192.0.2.5", "198.51.100.1") + port_scan("192.0.2.5", "203.0.113.1", 150, first=1000)
        other = port_scan("192.0.2.77", "203.0.113.2") + port_scan("172.31.0.1", "172.31.0.2") + calls("172.31.0.5")
        for batch, rows in (
            ("n/0?site=north", north),
            ("south:1/0?site=south&cursor=10.76.0.1", south),
            ("p/0", both + other),
        ):
            assert secured.ask(self.admin, "PUT", f"/v1/batches/{batch}", f"{HEADER}\n{rows}").status == 200

        def is_counted() -> bool:
            page = secured.ask(self.admin, "GET", "/v1/versions/latest/findings").json()
            return page.get("surveyed_batches") == 3

        eventually("a full survey", is_counted)
        self.ids = {
            it["dst"][0] if it["kind"] == "beacon" else it["src"][0]: it["id"]
            for it in await_findings(secured.cluster, 7)
        }
        for finding in self.ids.values():
            self.client(self.admin).triage(finding, owner="ann@south", note="Asked about 10.76.0.5@south.")
        self.client(self.admin).add_known_good("10.76.9.9@south", reason="South's monitor")

    def client(self, token: str) -> Client:
        return Client(self.secured.cluster.urls, token=token, ca_file=self.secured.keys / "ca.pem")

    def token(self, name: str, role: str, *sites: str) -> str:
        secret: str = self.client(self.admin).add_token(name, role, sites=sites or None)
        self.secured.await_everywhere(secret, 200)
        return secret

    def ask(self, method: str, path: str, body: object = None, token: str | None = None) -> Reply:
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        return self.secured.ask(token or self.north, method, path, text)

    def flags(self, token: str, folder: Path) -> tuple[object, ...]:
        (file := folder / f"{token.split('~')[0]}.token").write_text(token)
        return "--ca-file", self.secured.keys / "ca.pem", "--token-file", file


@pytest.fixture(scope="module")
def provider(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Provider]:
    folder = tmp_path_factory.mktemp("provider")
    with clusters_in(folder) as start_cluster:
        yield Provider(Secured(start_cluster, folder))


def test_no_route_shows_another_site(provider: Provider) -> None:
    hosts = ["10.1.0.1@north", "198.51.100.9", SERVER, "192.0.2.5", "10.76.0.1@south", "203.0.113.1", "172.31.0.1"]
    values: dict[str, list[object]] = {"version": ["latest"], "id": list(range(1, 12)), "address": [*hosts]}
    values |= {"producer": ["n", "south:1", "p"], "label": [*hosts], "mode": ["src"], "hour": [FIRST_HOUR]}
    bodies: dict[str, list[Json | None]] = {
        "/v1/query": [{}, {"findings": True}, {"tag": "southern"}, {"src": ["::/0@south"]}, {"direction": "internal"}],
        "/v1/decompose": [{"top": 1000}, {"findings": True, "top": 1000}],
        "/v1/hosts": [{"hosts": [it for it in hosts if "south" not in it]}],
    }
    tokens = (provider.north, provider.token("feed@north", "ingest", "north"))
    served = set()
    for method, pattern, path in every_route(provider.secured, values):
        for token, body in itertools.product(tokens, bodies.get(path, [None])):
            reply = provider.ask(method, path, body, token)
            if f"{method} {pattern}" not in NARROWED:
                assert reply.status == 403, (method, path)
            elif reply.status != 403:
                served.add(f"{method} {pattern}")
            # A reply may repeat the name that was asked for.
            told = reply.text.replace('"producer": "south:1", "admitted": [], "receipts": []', "")
            assert not OF_OTHERS.search(told), (method, path, body, reply.text)
    assert served == NARROWED


def test_similar_hosts_are_those_that_the_token_may_see(provider: Provider) -> None:
    host = "10.1.0.5@north"
    assert {it["label"] for it in provider.client(provider.admin).similar(host)} == {"10.76.0.5@south", "172.31.0.5"}
    assert provider.client(provider.north).similar(host) == []
    assert provider.ask("GET", f"/v1/hosts/{host}/similar", token=provider.south).status == 403


def test_a_shared_finding_has_only_the_sites_own_part(provider: Provider) -> None:
    north, ids = provider.client(provider.north), provider.ids
    seen = {it["id"]: it for it in north.findings()}
    assert set(seen) == {ids[it] for it in ("10.1.0.1@north", SERVER, "192.0.2.5", "10.76.0.9@south")}
    assert {it["finding"]["id"] for it in north.events()} == set(seen)
    beacon, scan, visit = (seen[ids[it]] for it in (SERVER, "192.0.2.5", "10.76.0.9@south"))
    assert (beacon["src"], beacon["counts"]) == (
        ["10.1.0.5@north"],
        {"sources": 1, "destinations": 1, "ports": 1, "flows": 48},
    )
    assert (scan["src"], scan["dst"], scan["port"]) == (["192.0.2.5"], ["198.51.100.1"], [])
    assert scan["counts"] == {"sources": 1, "destinations": 1, "ports": None, "flows": None}
    assert (visit["src"], visit["dst"]) == ([], ["198.51.100.9"])
    for it in (beacon, scan, visit):
        assert (it["shared"], it["notes"], it["owner"], it["components"]) == (True, [], None, [])
        assert provider.ask("PATCH", f"/v1/findings/{it['id']}", {"status": "false"}).status == 403
    assert provider.ask("PATCH", f"/v1/findings/{ids['10.76.0.1@south']}", {"status": "false"}).status == 404
    provider.client(provider.admin).triage(ids["10.1.0.1@north"], note="Please look at 10.1.0.1@north.")
    own = north.triage(ids["10.1.0.1@north"], note="It is our audit.")
    assert ("shared" in own, [it["author"] for it in own["notes"]]) == (False, ["admin.token", "ann@north"])

    # A filter must not tell of what is left out, by matching or by failing to.
    for name, value in (
        ("host", "10.76.0.5@south"),
        ("host", "203.0.113.1"),
        ("tag", "southern"),
        ("port", "1001"),
        ("owner", "ann@south"),
    ):
        assert north.findings(**{name: value}) == list(north.events(0, follow=False, **{name: value})) == []
    assert north.findings(hide="10.76.0.0/16@south,172.31.0.5,203.0.113.1") == north.findings()
    assert [it["id"] for it in north.findings(tag="threat", direction="outbound")] == [beacon["id"]]
    for query in ("site=south", "site=north,south", "component=any"):
        assert provider.ask("GET", f"/v1/events?{query}").status == 403
    both = provider.client(provider.token("both", "read", "north", "south"))
    assert "shared" not in both.finding(scan["id"])
    assert both.finding(beacon["id"])["counts"]["flows"] == 48 + 80


def test_cells_and_pages_keep_to_the_sites(provider: Provider) -> None:
    north = provider.client(provider.north)
    pairs = {(it["src"], it["dst"]): it["count"] for it in north.query(group_by=["src", "dst"])}
    assert pairs == {
        ("10.1.0.1@north", "10.1.0.2@north"): 100,
        ("10.1.0.5@north", SERVER): 48,
        ("192.0.2.5", "198.51.100.1"): 100,
    }
    assert len(north.query(limit=None)) == north.decompose()["nonzeros"] == 204
    assert len(north.get("/v1/hosts/10.1.0.1@north/cells?limit=1000")["cells"]) == 100
    assert provider.ask("POST", "/v1/query", {"findings": [provider.ids["10.76.0.1@south"]]}).status == 404
    for token, status in ((provider.admin, 403), (provider.south, 403), (provider.north, 200)):
        after = provider.ask("POST", "/v1/query", {"limit": 1}, token).json()["next"]
        assert provider.ask("POST", "/v1/query", {"after": after}).status == status
    assert [it["name"] for it in north.hosts(["198.51.100.1", SERVER, "203.0.113.1"])] == [
        "North's shop",
        "Bad server",
        None,
    ]
    assert any(it["who"] == "ann@north" and "other sites" in it.get("error", "") for it in provider.secured.audit())


def test_known_good_entries_keep_to_the_sites(provider: Provider) -> None:
    north = provider.client(provider.north)
    for host, peer in (
        (SERVER, None),
        ("0.0.0.0/0", None),
        ("203.0.113.1", "198.51.100.1"),
        ("10.76.9.9@south", None),
        ("10.1.9.9", None),
    ):
        for verb in ("add", "remove"):
            assert provider.ask("POST", "/v1/known-good", {verb: {"host": host, "peer": peer}}).status == 403
    north.add_known_good("10.1.9.9@north")
    north.add_known_good("192.0.2.200", peer="::/0@north")
    assert {it["host"] for it in north.known_good()} == {"10.1.9.9@north", "192.0.2.200"}
    assert [it["host"] for it in provider.client(provider.south).known_good()] == ["10.76.9.9@south"]


def test_a_site_excuses_no_traffic_of_another(secured: Secured) -> None:
    cluster = secured.cluster
    table = "198.51.100.0/24,,north\n203.0.113.0/24,,south\n"
    ask(cluster, "PUT", "/v1/networks", table)
    north, south = (client_for(cluster, secured.keys, it, "analyst") for it in ("north", "south"))
    across = [("198.51.100.1", "203.0.113.1"), ("203.0.113.2", "198.51.100.8")]
    excused = [("198.51.100.2", "198.51.100.9"), ("198.51.100.3", "192.0.2.1"), ("192.0.2.2", "198.51.100.7")]
    put(cluster, "p/0", "".join(port_scan(*it) for it in across + excused))
    await_findings(cluster, 5)
    north.add_known_good("198.51.100.0/24")
    north.add_known_good("0.0.0.0/0", peer="198.51.100.0/24")
    eventually("the end of north's own scans", lambda: len(north.findings()) == 2)
    assert len(south.findings()) == 2
    assert [it["sites"] for it in north.known_good()] == [["north"], ["north"]]

    ask(cluster, "PUT", "/v1/networks", f"{table}192.0.2.1,,south\n")
    eventually("the scan of south's new host", lambda: south.findings(host="192.0.2.1"))
    kill(cluster.nodes)
    start(cluster.nodes)
    put(cluster, "p/1", port_scan("198.51.100.4", "192.0.2.4") + port_scan("198.51.100.5", "203.0.113.5"))
    eventually("the new scan of south", lambda: south.findings(host="203.0.113.5"))
    assert len(north.findings()) == len(south.findings()) == 4


def test_a_query_for_another_site_is_refused_and_stops_no_node(provider: Provider) -> None:
    secured = provider.secured
    for node, path in zip(secured.cluster.nodes, ("/v1/query", "/v1/decompose"), strict=False):
        assert secured.request(provider.north, node, "POST", path, '{"site": ["north", "south"]}').status == 403
        assert secured.request(provider.north, node, "POST", path, '{"site": "north"}').status == 200


def test_a_tensor_of_no_flows_has_no_cells_for_a_bound_token(start_cluster: StartCluster, tmp_path: Path) -> None:
    secured = Secured(start_cluster, tmp_path, "--modes", 3)
    latest(
        secured.cluster,
        ask(secured.cluster, "PUT", "/v1/batches/p/0", "mode1,mode2,mode3,value\n1,2,3,1\n").json()["version"],
    )
    token = tidecp("tokens", "add", "ann", "--role", "read", "--site", "north", *secured.as_admin).strip()
    secured.await_everywhere(token, 200)
    for path in ("/v1/query", "/v1/decompose"):
        assert secured.request(token, secured.cluster.nodes[0], "POST", path, "{}").status == 403


def test_anothers_address_is_seen_however_a_note_spells_it(provider: Provider) -> None:
    admin, north, finding = provider.client(provider.admin), provider.client(provider.north), provider.ids[OWN_SCANNER]
    forms = (
        "src:{}",
        "{}->x",
        "x->{}",
        "\u201c{}\u201d",
        "*{}*",
        "{}:443",
        "{}\u2019s",
        "{}\u00a0x",
        "a|{}|b",
        "({}).",
    )
    own = [form.format(it) for form in forms for it in (OWN_SCANNER, "198.51.100.1", "2001:db8::1")]
    others = [form.format(it) for form in forms for it in ("10.76.0.5@south", "203.0.113.1", "fd00::1@south")]
    others += [
        "10.76.0.0/16@south",
        "10.76.0.5:445@south",
        "[fd00::1]:445@south",
        "10.76.0.x@south",
        "10.76.0.5/32@east",
    ]
    others += ["https://x/#/lookup/10.76.0.5%40south", "?to=%2Flookup%2F10.76.0.5%2540south", "?host=a%2C203.0.113.1"]
    own += ["10.1.0.0/16@north", "10.1.0.1:445@north", "10.1.0.1%40north", "ann@example.com", "100%"]
    for note in (*others, "203.0.113.1.443", "203.0.113[.]1", "203.0.113.1-9", " ".join(own)):
        admin.triage(finding, note=note)
    notes = [it["text"] for it in north.finding(finding)["notes"]]
    assert (notes[-1], [it for it in notes if OF_OTHERS.search(it)]) == (" ".join(own), [])


def test_a_known_good_entry_shows_no_words_of_another_site(provider: Provider) -> None:
    admin, north = provider.client(provider.admin), provider.client(provider.north)
    admin.replace_networks(f"{TABLE}198.18.0.0/24,,south,\n")
    provider.client(provider.south).add_known_good("198.18.0.1", reason="South's payroll")
    admin.replace_networks(f"{TABLE}198.18.0.0/24,,north,\n")
    admin.add_known_good("198.18.0.2", reason="Like 10.76.0.5@south")
    admin.add_known_good("198.18.0.3", reason="A monitor")
    entries = [(it["author"], it["reason"]) for it in north.known_good() if it["host"].startswith("198.18.")]
    admin.replace_networks(TABLE)
    assert entries == [("admin.token", None), ("admin.token", "A monitor")]


def test_alerts_and_the_console_keep_to_the_sites(
    provider: Provider, plant: Plant, browser: Browser, tmp_path: Path
) -> None:
    hook, url, flags = plant.webhook(), provider.secured.cluster.urls[0], provider.flags(provider.north, tmp_path)
    plant.forward(provider.secured.cluster, "--webhook", hook.url, *flags)
    eventually("four alerts", lambda: len({it["finding"]["id"] for it in hook.events}) == 4)
    assert not OF_OTHERS.search(json.dumps(hook.events))
    for command in ("findings", "events", "query", "decompose", "status", "known-good"):
        assert not OF_OTHERS.search(tidecp(command, "--url", url, *flags))

    browser.open(url)
    browser.enter("[name=token]", provider.north)
    browser.wait_for(".tabs button", "All4")
    for page, selector, text in (
        (f"findings/{provider.ids['192.0.2.5']}", ".objection", "Others share this finding"),
        (f"findings/{provider.ids['10.76.0.9@south']}", "h2", "Its largest cells"),
        (f"lookup/{SERVER}", ".by-src tbody", "10.1.0.5@north"),
        ("campaigns", "tbody", SERVER),
        ("nodes", "#sensors tbody", "north"),
        ("components", "#notice", "bound"),
    ):
        browser.open(f"{url}/#/{page}")
        browser.wait_for(selector, text)
        assert not OF_OTHERS.search(browser.texts("body")[0])
        if page.startswith("findings"):
            assert len(browser.texts("#triage fieldset:disabled")) == 1
    assert browser.texts("dialog[open]") == []


def test_batches_keep_to_the_sites_and_their_sensors(secured: Secured, tmp_path: Path) -> None:
    admin = (secured.keys / "admin.token").read_text().strip()
    assert secured.ask(admin, "PUT", "/v1/networks", TABLE).status == 200
    tokens = {
        it: tidecp("tokens", "add", it, "--role", "ingest", "--site", it, *secured.as_admin).strip()
        for it in ("north", "south")
    }
    for token in tokens.values():
        secured.await_everywhere(token, 200)

    def send(token: str, batch: str, source: str = "10.0.0.1", target: str = SERVER) -> int:
        return secured.ask(token, "PUT", f"/v1/batches/{batch}", f"{HEADER}\n{port_scan(source, target, 1)}").status

    north = tokens["north"]
    assert [send(admin, it) for it in ("ours/0", "old/0?site=north", "mixed/0?site=north", "mixed/1?site=south")] == [
        200
    ] * 4
    assert send(tokens["south"], "s:1/0?site=south") == 200
    assert [send(admin, it) for it in ("former:1/0", "former:2/0?site=north")] == [200] * 2
    for batch in (
        "n/0",
        "n/0?site=south",
        *(f"{it}?site=north" for it in ("s:1/1", "s:2/0", "s~x/0", "ours/1", "mixed/2", "former:1/1")),
    ):
        assert send(north, batch) == 403, batch
    assert send(north, "n/0?site=north", SERVER, "203.0.113.1") == 403
    assert send(north, "n/0?site=north", SERVER, "198.51.100.1") == send(north, "old/1?site=north") == 200
    assert secured.ask(north, "GET", "/v1/producers").json() == {"producers": ["n", "old"]}
    sensors = secured.ask(north, "GET", "/v1/sensors").json()["sensors"]
    assert [(it["name"], it["entries"], it["sites"]) for it in sensors] == [
        ("former", None, ["north"]),
        ("mixed", None, ["north"]),
        ("n", 1, ["north"]),
        ("old", 2, ["north"]),
    ]

    # Each customer's `ingest` works as it is, and counts a log once.
    (log := tmp_path / "flows.csv").write_text(f"{HEADER}\n{port_scan('10.5.0.1', '10.5.0.2', 10)}")
    for site in (*tokens, *tokens):
        (tmp_path / "token").write_text(tokens[site])
        tidecp("ingest", *secured.as_admin[:4], "--token-file", tmp_path / "token", "--site", site, log)
    rows = json.loads(
        tidecp("query", "--dst", "10.5.0.2@north,10.5.0.2@south", "--group-by", "src", "--json", *secured.as_admin)
    )["rows"]
    assert {it["src"]: it["count"] for it in rows} == {"10.5.0.1@north": 10, "10.5.0.1@south": 10}
    log.write_text(f"{HEADER}\n{port_scan('10.6.0.1', '10.6.0.2', 10)}")
    done = run("ingest", *secured.as_admin[:4], "--token-file", tmp_path / "token", log)
    assert (done.returncode, "--site south" in done.stderr) == (1, True), done


def test_limits_outlast_a_restart_and_a_token_expires(secured: Secured) -> None:
    bound = tidecp(
        "tokens", "add", "ann", "--role", "read", "--site", "b,a", "--until", "7d", *secured.as_admin
    ).strip()
    until = int(time.time()) + 5
    brief = tidecp("tokens", "add", "bo", "--role", "admin", "--until", until, *secured.as_admin).strip()
    for flags, cause in (
        (("--role", "admin", "--site", "a"), "admin cannot be bound"),
        (("--role", "read", "--site", "a b"), "a site's name"),
        (("--role", "read", "--site", ""), "site"),
        (("--role", "read", "--site", ","), "site"),
        (("--role", "read", "--until", "2020-01-01T00:00Z"), "has passed"),
        (("--role", "read", "--until", "soon"), "until must be"),
    ):
        done = run("tokens", "add", "cy", *flags, *secured.as_admin)
        assert (done.returncode != 0, cause in done.stderr) == (True, True), flags
    kill(secured.cluster.nodes)
    start(secured.cluster.nodes)
    caller = secured.ask(bound, "GET", "/v1/whoami").json()
    assert (caller["sites"], round((caller["until"] - until) / 86400)) == (["a", "b"], 7)
    secured.await_everywhere(brief, 401)
    assert time.time() >= until
    assert "expired" in secured.ask(brief, "GET", "/v1/whoami").json()["error"]
    assert secured.states() == {"ann": "active", "bo": "expired"}


def test_events_and_large_findings_keep_to_the_sites(secured: Secured) -> None:
    admin = Client(
        secured.cluster.urls, token=(secured.keys / "admin.token").read_text(), ca_file=secured.keys / "ca.pem"
    )
    admin.replace_networks(f"{TABLE}11.0.0.0/9,,north,\n11.128.0.0/9,,east,\n")
    north = Client(
        secured.cluster.urls, token=admin.add_token("ann", "read", sites="north"), ca_file=secured.keys / "ca.pem"
    )
    batches = itertools.count(1)

    def send(rows: str, query: str = "") -> None:
        seq = next(batches)
        assert put(secured.cluster, f"p/{seq}{query}", rows).status == 200
        eventually(
            "a full survey",
            lambda: (
                int(
                    ask(secured.cluster, "GET", "/v1/versions/latest/findings?limit=1")
                    .json()
                    .get("surveyed_batches", 0)
                )
                == seq
            ),
        )

    def told() -> list[tuple[str, list[str]]]:
        events = [it for it in north.events() if it["finding"]["kind"] == "beacon"]
        assert not OF_OTHERS.search(json.dumps(events))
        return [(it["type"], it.get("new", it["finding"])["src"]) for it in events]

    send(calls("10.76.0.1"), "?site=south")
    assert told() == []
    send(calls("10.1.0.1"), "?site=north")
    send(calls("10.76.0.2"), "?site=south")
    assert told() == [("grew", ["10.1.0.1@north"])]
    admin.add_known_good("10.1.0.1@north")
    eventually("the beacon to be south's alone", lambda: not north.findings())
    admin.add_known_good(SERVER)
    eventually("its end", lambda: told()[1:] == [("ended", [])])

    # Twenty sources share out 70,000 scattered hosts, which an event may know only roughly.
    own = IPv4Network("11.0.0.0/9")
    targets = [IPv4Address((11 << 24) + 200 * i) for i in range(70_000)]
    send("".join(f"192.0.2.{10 + i % 20},{it},3389,{FIRST_HOUR},1\n" for i, it in enumerate(targets)))
    events = [it["finding"] for it in north.events(kind="distributed_scan", top=1024)]
    for finding in (events[0], *north.findings(kind="distributed_scan", top=1024)):
        assert finding["dst"]
        assert all(IPv4Address(it) in own for it in finding["dst"])
        assert finding["counts"]["destinations"] in (None, sum(it in own for it in targets))
        assert (finding["counts"]["flows"], "70,000" in finding["reason"]) == (None, False)
    assert north.findings(host="11.128.0.0/9") == []


@pytest.fixture
def upgraded(tmp_path: Path) -> Iterator[Cluster]:
    """The release before has stored north.csv and south.csv, both under the usual sensor."""
    keys = make_keys(tmp_path / "keys")
    flags = ("--credentials", keys, "--rank", 2, "--threads", 1)
    with closing(Cluster(PREVIOUS, tmp_path / "cluster", 1, flags, transport_for(keys, "admin"))) as cluster:
        cluster.up()
        for site, source in (("north", "10.1.0.1"), ("south", "10.76.0.1")):
            (log := tmp_path / f"{site}.csv").write_text(f"{HEADER}\n{port_scan(source, '10.0.0.2', 10)}")
            command = ("ingest", *access(cluster, keys, "ingest"), "--site", site, log)
            subprocess.run([PREVIOUS, *map(str, command)], check=True)
        kill(cluster.nodes, signal.SIGTERM)
        cluster.nodes[0].argv[0] = str(TIDECP)
        cluster.nodes[0].start()
        cluster.await_repair()
        eventually("protocol 8", lambda: int(cluster.describe()["protocol"]) >= 8)
        yield cluster


def access(cluster: Cluster, keys: Path, token: str) -> tuple[object, ...]:
    return "--url", cluster.urls[0], "--ca-file", keys / "ca.pem", "--token-file", keys / f"{token}.token"


@pytest.mark.previous
def test_a_site_gets_no_cursor_that_another_had_before_the_upgrade(upgraded: Cluster, tmp_path: Path) -> None:
    keys = tmp_path / "keys"
    (log := tmp_path / "next.csv").write_text(f"{HEADER}\n{port_scan('10.1.0.3', '10.0.0.2', 10)}")
    tidecp("ingest", *access(upgraded, keys, "ingest"), "--site", "north", log)
    seen = client_for(upgraded, keys, "north", "ingest").get("/v1/cursors")["cursors"]
    assert len(seen) < len(ask(upgraded, "GET", "/v1/cursors").json()["cursors"])


@pytest.mark.previous
def test_a_log_from_before_the_upgrade_counts_once_with_a_bound_token(upgraded: Cluster, tmp_path: Path) -> None:
    client_for(upgraded, tmp_path / "keys", "north", "ingest")
    done = run("ingest", *access(upgraded, tmp_path / "keys", "north"), "--site", "north", tmp_path / "north.csv")
    assert (done.returncode, "--sensor" in done.stderr) == (1, True)
    latest(upgraded, put(upgraded, "p/0", port_scan("10.9.0.1", "10.9.0.2", 1)).json()["version"])
    assert ask(upgraded, "POST", "/v1/query", '{"site": "north", "group_by": []}').json()["rows"][0]["count"] == 10


def test_a_collector_goes_on_with_a_bound_token(secured: Secured, tmp_path: Path) -> None:
    (log := tmp_path / "flows.csv").write_text(f"{HEADER}\n{port_scan('10.1.0.1', '10.0.0.2', 10)}")
    tidecp("ingest", *access(secured.cluster, secured.keys, "ingest"), "--site", "north", log)
    north = client_for(secured.cluster, secured.keys, "north", "ingest")
    north.sensors()
    log.write_text(log.read_text() + port_scan("10.1.0.3", "10.0.0.2", 5))
    tidecp("ingest", *access(secured.cluster, secured.keys, "north"), "--site", "north", log)
    assert [(it["name"], it["entries"]) for it in north.sensors()] == [("log", 15)]
