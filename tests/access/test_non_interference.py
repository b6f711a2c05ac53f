"""Two clusters get the same rows with north's hosts, and different rows without. North must not be able to tell.

docs/access.md lists the fields that may differ, and so does `comparable`.
"""

import random
import re
from collections import defaultdict
from collections.abc import Iterator
from ipaddress import IPv4Address, IPv4Network, ip_address
from pathlib import Path
from typing import Any

import pytest

from promises.record import Json
from support.customers import Customers, Row, beacon, every_route
from support.trial import StartCluster

NORTH, SOUTH = IPv4Network("45.1.7.0/24"), IPv4Network("45.1.9.0/24")
TABLE = f"""network,name,site,tags
{NORTH},North's shop,north,web
{SOUTH},South's shop,south,web;secret
10.0.0.0/8@south,South's office,,secret
172.31.0.0/16,Operator's office,,secret
192.0.2.0/24,Bad servers,,threat
"""
ADDRESS = re.compile(r"\d+\.\d+\.\d+\.\d+(?:@\w+)?")
Sent = tuple[str, Row]  # With the site of its batch, if any.

NUMBERINGS = {"id", "born", "version", "after", "last", "batches", "surveyed_batches", "next", "epoch"}
TIMES_OF_ALL = {"hours", "first_seen", "last_seen"}
TOTALS = {"/v1/cluster", "/v1/versions/{version}"}
CHOSEN_AMONG_ALL = {"/v1/versions/{version}/patterns"}


def named(host: str, site: str) -> str:
    return f"{host}@{site}" if site and host.startswith(("10.", "172.31.")) else host


def is_own(host: str) -> bool:
    return host.endswith("@north") or ("@" not in host and ip_address(host) in NORTH)


class Traffic:
    """Attacks on north and by north, drawn by `own`, in which others have a part that is drawn by `other`."""

    def __init__(self, own: random.Random, other: random.Random) -> None:
        self.own, self.other = own, other
        self.rounds: list[list[Sent]] = [[], [], []]
        for number in range(3):
            self.beacon(f"192.0.2.{10 + number}")
            self.host_scan(f"192.0.2.{20 + number}", 2000 + number)
            self.port_scan(f"192.0.2.{30 + number}")
            self.shared_sweep(3000 + number)
            self.shared_port_scan(f"192.0.2.{40 + number}", 10 * number)
            self.own_scan(f"10.1.1.{number + 1}")
            self.add(other, "south", [(f"10.2.2.{number + 1}", "10.2.0.9", port, 0, 1) for port in self.ports(other)])
        self.add(own, "", [("172.31.0.7", str(NORTH[77]), port, 1, 1) for port in self.ports(own)])

    def add(self, chance: random.Random, site: str, rows: list[Row], at_once: bool = True) -> None:
        self.rounds[0 if at_once else chance.randrange(3)] += [(site, row) for row in rows]

    @staticmethod
    def ports(chance: random.Random, least: int = 70, first: int = 1) -> list[int]:
        return chance.sample(range(first, first + 9000), chance.randrange(least, 2 * least))

    @staticmethod
    def scattered(chance: random.Random, least: int) -> list[str]:
        count = chance.randrange(least, 2 * least)
        return [str(IPv4Address(chance.randrange(11 << 24, 100 << 24) | 1 << 23)) for _ in range(count)]

    def beacon(self, server: str) -> None:
        for i in range(self.own.randrange(1, 30)):
            site, host = self.own.choice([("north", f"10.1.0.{i + 1}"), ("north", str(NORTH[i + 1]))])
            self.add(self.own, site, beacon(host, server, self.own.randrange(10, 60), range(2, 9)), i == 0)
        for i in range(self.other.randrange(1, 60)):
            site, host = self.other.choice([("south", f"10.1.0.{i + 1}"), ("", str(SOUTH[i])), ("", f"172.31.1.{i}")])
            hours = range(self.other.randrange(3), self.other.randrange(8, 12))
            self.add(self.other, site, beacon(host, server, self.other.randrange(10, 90), hours), i == 0)
        if self.other.random() < 0.5:
            self.add(self.other, "", beacon(server, server))

    def host_scan(self, scanner: str, port: int) -> None:
        for i, host in enumerate(self.own.sample(range(256), self.own.randrange(1, 9))):
            self.add(self.own, "", [(scanner, str(NORTH[host]), port, 0, 1)], i == 0)
        for i in range(4):
            self.add(self.other, "", [(scanner, it, port, 0, 1) for it in self.scattered(self.other, 80)], i == 0)

    def port_scan(self, scanner: str) -> None:
        for chance, network in ((self.own, NORTH), (self.other, SOUTH), (self.other, IPv4Network("45.2.0.0/24"))):
            for i, host in enumerate(chance.sample(range(256), chance.randrange(1, 4))):
                self.add(chance, "", [(scanner, str(network[host]), it, 3, 1) for it in self.ports(chance)], i == 0)

    def shared_sweep(self, port: int) -> None:
        """North's sources, and strangers, each take their own hosts of the network around both shops."""

        def sweep(chance: random.Random, source: str, blocks: range, more: list[str]) -> None:
            hosts = {f"45.1.{chance.choice(blocks)}.{chance.randrange(256)}" for _ in range(chance.randrange(20, 40))}
            self.add(chance, "", [(source, it, port, 4, 1) for it in [*hosts, *more]])

        for i in range(self.own.randrange(1, 4)):
            sweep(self.own, str(NORTH[100 + 10 * (port % 10) + i]), range(10, 100), [str(SOUTH[i])])
        for i in range(3):
            sweep(self.other, f"198.18.{port % 10}.{i}", range(100, 250), [str(NORTH[self.own.randrange(256)])])
        for i in range(self.other.randrange(8, 16)):
            source = self.other.choice([f"198.19.{port % 10}.{i}", str(SOUTH[100 + 20 * (port % 10) + i])])
            sweep(self.other, source, range(100, 250), [])

    def shared_port_scan(self, victim: str, first: int) -> None:
        for chance, network, sources, ports in ((self.own, NORTH, 2, 1), (self.other, SOUTH, 9, 10000)):
            for i in range(sources):
                source = str(network[200 + first + i])
                self.add(chance, "", [(source, victim, it, 5, 1) for it in self.ports(chance, 12, ports)])

    def own_scan(self, scanner: str) -> None:
        for i in range(2):
            self.add(self.own, "north", [(scanner, it, 23, 0, 1) for it in self.scattered(self.own, 80)], i == 0)

    def own_rows(self) -> list[tuple[str, str]]:
        pairs = ((named(row[0], site), named(row[1], site)) for sent in self.rounds for site, row in sent)
        return sorted(it for it in pairs if any(map(is_own, it)))


def load(start_cluster: StartCluster, folder: Path, traffic: Traffic) -> Customers:
    world = Customers(start_cluster, folder, TABLE)
    world.add_token("feed", "ingest", "north")
    for sent in traffic.rounds:
        for site in ("", "north", "south"):
            world.send(site, [row for of_site, row in sent if of_site == site])
        world.findings()
    for finding in world.findings("south"):
        world.ask("south", "PATCH", f"/v1/findings/{finding['id']}", {"status": "false", "note": "A secret"})
    world.get("south", "/v1/known-good", {"add": f"10.9.9.{traffic.other.randrange(256)}@south"}, "POST")
    return world


def subject_of(finding: Json) -> str:
    if finding["kind"] in ("port_scan", "host_scan"):
        return f"{finding['kind']} by {finding['src']}"
    return f"{finding['kind']} at {finding['port'] if finding['port'][0] // 10 == 300 else finding['dst']}"


def comparable(value: Any) -> Any:
    if isinstance(value, list):
        items = [comparable(it) for it in value]
        return sorted(items, key=subject_of) if items and isinstance(items[0], dict) and "kind" in items[0] else items
    if not isinstance(value, dict):
        return value
    left_out = set(NUMBERINGS)
    if value.get("shared") is True:
        left_out |= {"score"} if value["kind"] == "beacon" else {"score", *TIMES_OF_ALL}
    return {name: comparable(it) for name, it in value.items() if name not in left_out}


def announced(events: list[Json]) -> dict[str, set[tuple[str, str]]]:
    """Surveys cut the growth into events as they happen to come, but each must have something new."""
    labels: dict[str, set[tuple[str, str]]] = defaultdict(set)
    for event in events:
        told = {(mode, it) for mode in ("src", "dst") for it in event["finding"][mode]}
        known = labels[subject_of(event["finding"])]
        assert event["type"] != "grew" or any(event["new"][mode] for mode in ("src", "dst", "port")), event
        assert event["type"] != "grew" or told - known or event["new"]["port"] or "shared" not in event["finding"]
        known |= told
    return labels


def requests(world: Customers, others: list[str]) -> Iterator[tuple[str, str, str, Json | None]]:
    """They come in the same order for both clusters, and ask about the hosts of others too."""
    ids = [it["id"] for it in sorted(world.findings("north"), key=subject_of)]
    hosts = ["10.1.0.1@north", "10.1.1.1@north", str(NORTH[100]), "192.0.2.10", "192.0.2.20", "172.31.0.7", *others[:9]]
    values: dict[str, list[Any]] = {"version": ["latest"], "id": ids, "address": hosts, "producer": ["south", "core"]}
    groups: list[Json] = [{"tag": "secret"}, {"tag": "web"}, {"direction": "inbound"}, {"src": others}, {"dst": others}]
    groups += [{}, {"findings": True}, *({"findings": [it]} for it in ids)]
    bodies: dict[str, list[Any]] = {
        "POST /v1/query": [{"limit": 10000, **it} for it in groups],
        "POST /v1/decompose": [{"rank": 2, "top": 1000}],
        "POST /v1/hosts": [{"hosts": [it for it in hosts if "@south" not in it]}],
        "PATCH /v1/findings/{id}": [{"owner": "ann"}],
    }
    filters = ["tag=secret", "tag=threat", "status=new", "owner=ann", "port=3000", "direction=outbound"]
    filters += [f"{name}={','.join(others[i::4])}" for name in ("host", "hide") for i in range(4)]
    filters += [f"port={it}" for it in range(10000, 10040)] + ["hide=192.0.2.10,10.1.0.1@north,198.18.0.0/16"]
    for method, pattern, path in every_route(world.secured, values):
        is_filtered = method == "GET" and pattern.endswith(("/findings", "/events", "/patterns"))
        for query in [f"?top=1000&{it}" for it in ["", *filters]] if is_filtered else [""]:
            for body in bodies.get(f"{method} {pattern}", [None]):
                yield method, pattern, path + query, body


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_bound_tokens_replies_do_not_depend_on_others(start_cluster: StartCluster, tmp_path: Path, seed: int) -> None:
    traffics = [Traffic(random.Random(seed), random.Random(1000 * seed + it)) for it in range(2)]
    assert traffics[0].own_rows() == traffics[1].own_rows()
    peers = {host for pair in traffics[0].own_rows() for host in pair}
    everyone = {named(host, site) for sent in traffics[0].rounds for site, row in sent for host in row[:2]}
    others = random.Random(seed).sample(sorted(everyone - peers), 600)
    worlds = [load(start_cluster, tmp_path / str(i), it) for i, it in enumerate(traffics)]
    kinds = [it["kind"] for it in worlds[0].findings("north") if it.get("shared")]
    assert {kind: kinds.count(kind) for kind in kinds} == {
        "beacon": 3,
        "host_scan": 3,
        "port_scan": 3,
        "distributed_scan": 6,
    }
    for asked in zip(*(requests(it, others) for it in worlds), strict=True):
        method, pattern, path, _ = asked[0]
        for who in ("north", "feed"):
            replies = [world.ask(who, method, it[2], it[3]) for world, it in zip(worlds, asked, strict=True)]
            assert replies[0].status == replies[1].status, (method, path)
            for reply in replies:
                assert not re.search(r"secret|South's|Operator's", reply.text), (path, reply.text)
            if pattern in TOTALS or replies[0].status != 200:
                continue
            told = {it for reply in replies for it in ADDRESS.findall(reply.text)}
            # `similar` names a network by its first address.
            assert not {it for it in told - peers if not it.endswith(".0.0")}, (method, path)
            first, second = (it.json() for it in replies)
            if pattern == "/v1/events":
                assert announced(first["events"]) == announced(second["events"]), path
            elif pattern == "/v1/decompose":
                assert first["nonzeros"] == second["nonzeros"]
            elif pattern == "/v1/sensors":
                assert [it["name"] for it in first["sensors"]] == [it["name"] for it in second["sensors"]]
            elif pattern not in CHOSEN_AMONG_ALL:
                assert comparable(first) == comparable(second), (method, path[:200])
