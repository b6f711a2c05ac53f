"""Every finding, count, hour and filter on seeded random traffic, against the rules of the manual."""

import json
import random
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from ipaddress import IPv4Address, IPv4Network, IPv6Address
from pathlib import Path

import pytest

import finding_rules as rules
from finding_rules import Cells, Fibre, Subject
from promises.nemesis import eventually, kill, start
from promises.record import Json
from promises.workload import HEADER
from support.local_cluster import tidecp
from support.trial import StartCluster

START = 1_700_002_800
GOOD, HIDDEN = IPv4Network("10.200.0.0/16"), IPv4Network("10.201.0.0/16")
TOTALS = {"src": "sources", "dst": "destinations", "port": "ports"}
USES = [(1, 1), (8, 9), (12, 12), (40, 900)]  # The fewest and the most flows in a bin.
LISTED = {"src": 1024, "dst": 256, "port": 64}


class Traffic:
    def __init__(self, seed: int) -> None:
        self.dice = random.Random(seed)
        self.cells: Cells = defaultdict(lambda: defaultdict(int))

    def host(self) -> int:
        return self.dice.randrange(11 << 24, 200 << 24)

    def source(self) -> int:
        network = self.dice.choice([GOOD, HIDDEN, None, None, None, None])
        return int(network[self.dice.randrange(1 << 16)]) if network else self.host()

    def call(self, fibre: Fibre, hours: range | list[int], least: int = 1, most: int = 0) -> None:
        for hour in hours:
            self.cells[fibre][START + 3600 * hour] += self.dice.randint(least, max(least, most))

    def browse(self, source: int, count: int, ports: list[int] | range) -> None:
        for _ in range(count):
            self.call((source, self.host(), self.dice.choice(ports)), [self.dice.randrange(24)], 1, 4)

    def scan_ports(self, source: int, hosts: int, widths: list[int]) -> None:
        for _ in range(hosts):
            victim, first, hours = self.host(), self.dice.choice([1, 500, 32700, 40000]), self.dice.choice([1, 5])
            for port in range(self.dice.choice(widths)):
                self.call((source, victim, first + port), [3 + port % hours])
            for port in range(self.dice.choice([0, 0, 1, 3, 19, 20])):
                self.call((source, victim, 490 + port), range(self.dice.choice([1, 9, 50])), *self.dice.choice(USES))

    def sweep(self, source: int) -> None:
        dice = self.dice
        first, port = self.host() & ~255 | dice.choice([0, 0, 200]), dice.choice([161, 161, 443, 445, 8443])
        hosts = dice.choice([63, 64, 100, 300])
        hours, flows = dice.choice([(1, 1), (1, 1), (1, 8), (1, 9), (5, 6), (13, 2), (13, 6)])
        for host in range(first, first + hosts):
            self.call((source, host, port), range(7, 7 + hours), flows)
        self.browse(source, dice.choice([0, 10, 40]), [port])
        self.call((source, first + 1, dice.choice([443, 445])), range(8), 6)
        if dice.random() < 0.5:
            self.call((source, first + hosts, port), range(24), *dice.choice([(12, 12), (40, 900)]))

    def beacon(self, callers: int) -> None:
        dice, target = self.dice, self.host()
        for _ in range(callers):
            level = dice.choice([1, 6, 12, 600]) if callers < 1000 else dice.randint(8, 20)
            hours = dice.sample(range(60), dice.choice([3, 4, 8, 30, 55]) if callers < 1000 else 3)
            fibre = (self.source() if callers < 1000 else self.host(), target, 443)
            self.call(fibre, hours, level, level * dice.choice([4, 4, 5, 9]) // 4 if callers < 1000 else 0)
        for _ in range(dice.choice([0, 2, 3, callers // 5])):
            self.call((self.source(), target, 80), [1])
        if dice.random() < 0.3:
            monitor = self.host()
            for port in range(443, 443 + dice.choice([7, 8])):
                self.call((monitor, target, port), range(12), 60)

    def slow_beacon(self) -> None:
        dice, target, period = self.dice, self.host(), self.dice.uniform(1, 5)
        hours = {int(period * (call + dice.uniform(0, 0.4))) for call in range(dice.choice([4, 5, 8, 12]))}
        self.call((self.source(), target, 443), sorted(hours), 1, dice.choice([1, 1, 2]))
        for _ in range(dice.choice([0, 3, 4, 6, 30])):
            self.call((self.source(), target, 443), [2])

    def moving_beacon(self) -> None:
        dice, source = self.dice, self.source()
        targets = [self.host() for _ in range(dice.choice([2, 3, 8, 12, 13]))]
        stay, calls = dice.choice([0, 0, 1, 3]), dice.choice([2, 12, 60])
        for hour in range(dice.choice([5, 8, 24, 40])):
            for _ in range(calls):
                self.call((source, targets[hour // stay % len(targets)] if stay else dice.choice(targets), 443), [hour])
        self.call((source, self.host(), 443), range(dice.choice([0, 5, 24])), 1, 50)
        self.browse(source, dice.choice([0, 100]), [443])
        for _ in range(dice.choice([0, 0, 3])):
            self.call((self.source(), targets[0], 443), [2])

    def distributed_scan(self) -> None:
        dice, target, port = self.dice, self.host(), self.dice.choice([22, 443])
        span, each = dice.choice([0, 0, 256, 1 << 16, 1 << 24]), dice.choice([3, 7, 16, 50])
        ports = dice.choice([range(1, 200), range(1, 65536), range(40000, 65536)])
        for _ in range(dice.choice([7, 12, 60])):
            source = self.source()
            for label in dice.sample(range(span) or ports, each):
                self.call((source, target - target % span + label, port) if span else (source, target, label), [4])
            self.browse(source, dice.choice([0, 0, 5, 200]), [443, 8080])

    def fill(self) -> Cells:
        for _ in range(200):
            self.browse(self.source(), 40, [53, 80, 443, 8080])
        for _ in range(30):
            source = self.source()
            self.scan_ports(source, self.dice.randint(0, 3), [19, 20, 31, 32, 63, 64, 90])
            self.browse(source, self.dice.choice([0, 300]), [443])
            for _ in range(self.dice.randint(0, 2)):
                self.sweep(source)
            self.sweep(self.source())
        for hosts in (63, 64, 700):
            self.browse(self.host(), hosts, [23])
        for callers in [1200, 400, *self.dice.choices([1, 2, 5, 40], k=50)]:
            self.beacon(callers)
        for _ in range(40):
            self.slow_beacon()
            self.moving_beacon()
            self.distributed_scan()
        for servers in (15, 16):
            resolver = self.host()
            for _ in range(servers):
                self.call((resolver, self.host(), 53), range(self.dice.choice([4, 24])), 12)
        # These two are large enough to span tiles.
        self.scan_ports(self.host(), 300, [31, 64, 600])
        gateway = self.host()
        self.browse(gateway, 80_000, range(8000, 8060))
        for _ in range(6):
            self.sweep(gateway)
        return self.cells


def host_of(label: str) -> int:
    address, _, site = label.partition("@")
    return int(site or 0) << 32 | int(IPv4Address(address))


def labels_of(finding: Json, mode: str) -> set[int]:
    return {it if mode == "port" else host_of(it) for it in finding[mode]}


def subject_of(finding: Json) -> Subject:
    if finding["kind"] == "beacon" and len(finding["dst"]) > 1:
        return "beacon", host_of(finding["src"][0]), finding["port"][0]
    if finding["kind"] in ("beacon", "distributed_scan"):
        return finding["kind"], min(labels_of(finding, "dst")), finding["port"][0]
    return finding["kind"], min(labels_of(finding, "src")), 0


def check(listed: list[Json], cells: Cells, expected: dict[Subject, list[Fibre]]) -> None:
    assert Counter(map(subject_of, listed)) == Counter(list(expected))
    assert [it["score"] for it in listed] == sorted((it["score"] for it in listed), reverse=True)
    for finding in listed:
        truth = rules.figures(cells, expected[subject_of(finding)])
        assert (finding["counts"]["flows"], finding["hours"]) == (truth.flows, truth.hours), finding
        assert (finding["first_seen"], finding["last_seen"]) == (truth.hours[0], truth.hours[-1])
        assert finding["filters_exact"]
        for mode, total in TOTALS.items():
            labels = getattr(truth, mode)
            assert finding["counts"][total] == len(labels), finding
            assert labels_of(finding, mode) <= labels
            assert len(finding[mode]) == min(len(labels), LISTED[mode])
            assert (mode in finding["cut"]) == (len(labels) > LISTED[mode])


def within(network: IPv4Network) -> Callable[[int], bool]:
    first, last = int(network[0]), int(network[-1])
    return lambda host: first <= host <= last


@pytest.mark.parametrize(("nodes", "seed"), [(1, 1), (3, 2)])
def test_findings_are_what_the_rules_give(start_cluster: StartCluster, tmp_path: Path, nodes: int, seed: int) -> None:
    traffic = Traffic(seed)
    cells = traffic.fill()
    cluster = start_cluster(nodes, rank=2)
    url = cluster.urls[-1]

    def get(path: str) -> Json:
        return eventually(path, lambda: it if (it := cluster.transport.get(url + path)).status == 200 else None).json()

    def listed(query: str = "") -> list[Json]:
        first = get(f"/v1/versions/latest/findings?top=1024&{query}")
        rest = get(f"/v1/versions/latest/findings?top=1024&offset=1000&{query}")
        return [*first["findings"], *rest["findings"]]

    def await_rules(expected: dict[Subject, list[Fibre]]) -> None:
        def holds() -> bool:
            with suppress(AssertionError):
                check(listed(), cells, expected)
                return True
            return False

        try:
            eventually("the findings of the rules", holds)
        finally:
            check(listed(), cells, expected)

    rows = [
        f"{IPv4Address(src)},{IPv4Address(dst)},{port},{hour},{flows}\n"
        for (src, dst, port), bins in cells.items()
        for hour, flows in bins.items()
    ]
    (tmp_path / "flows.csv").write_text("src,dst,port,ts,count\n" + "".join(rows))
    tidecp("ingest", "--url", url, tmp_path / "flows.csv")
    # Unsure rows lie beside every third fibre, and must change nothing.
    unsure = {(src, dst, port + rules.UNSURE): cells[src, dst, port] for src, dst, port in list(cells)[::3]}
    body = "src,dst,port,ts,count\n" + "".join(
        f"{IPv4Address(src)},{IPv4Address(dst)},{port},{hour},{flows}\n"
        for (src, dst, port), bins in unsure.items()
        for hour, flows in bins.items()
    )
    target = f"{url}/v1/batches/unsure/0?unsure=true"
    eventually("the unsure rows", lambda: cluster.transport.request("PUT", target, body).status == 200)
    await_rules(rules.findings(cells | unsure, lambda _: False))

    tidecp("known-good", "--url", url, "--add", GOOD)
    expected = rules.findings(cells, within(GOOD))
    await_rules(expected)

    # What the filters read must outlast the processes.
    kill(cluster.nodes)
    start(cluster.nodes)
    is_hidden = within(HIDDEN)
    rest = {subject: [it for it in fibres if not is_hidden(it[0])] for subject, fibres in expected.items()}
    # What is left of a distributed scan is judged anew.
    for fibres in [rest.pop(subject) for subject in expected if subject[0] == "distributed_scan"]:
        anew = rules.findings({it: cells[it] for it in fibres}, is_hidden)
        rest |= {subject: own for subject, own in anew.items() if subject[0] == "distributed_scan"}
    assert any(subject[0] == "distributed_scan" for subject in rest)
    check(listed(f"hide={HIDDEN}"), cells, {subject: fibres for subject, fibres in rest.items() if fibres})

    truths = {subject: rules.figures(cells, fibres) for subject, fibres in expected.items()}
    for fibres in expected.values():
        src, dst, port = traffic.dice.choice(fibres)
        for host in (src, dst, max(it[1] for it in fibres) + 1):
            naming = {subject for subject, it in truths.items() if host in it.src or host in it.dst}
            assert set(map(subject_of, listed(f"host={IPv4Address(host)}"))) == naming
        if port != 443:
            naming = {subject for subject, it in truths.items() if port in it.port}
            assert set(map(subject_of, listed(f"port={port}"))) == naming

    for path in ("/v1/findings", f"/v1/findings/{listed()[0]['id']}"):
        reply = cluster.transport.get(url + path)
        assert reply.json()["version"] == int(reply.headers["tidecp-version"])


def at_sites(seed: int) -> Cells:
    """Three sites that use the same private addresses, and share a few public hosts."""
    traffic = Traffic(seed)
    dice = traffic.dice
    public = [(20 << 24) + (dice.randrange(1 << 16) << 8) for _ in range(60)]

    def private(site: int, hosts: int) -> int:
        return site << 32 | (10 << 24) + dice.randrange(hosts)

    for site in (1, 2, 3):
        for server in public[:40] + [private(site, 9) for _ in range(9)]:
            for is_steady in [True] * dice.choice([0, 1, 5]) + [False] * dice.choice([0, 2, 3, 9]):
                source = dice.choice([private(site, 200), private(site, 200), dice.choice(public)])
                traffic.call((source, server, 443), range(4 if is_steady else 1), 12)
        for source in range(30 << 24, (30 << 24) + 30):
            port, hours, flows = [(23, range(1, 2), 1), (8443, range(4), 12)][source % 2]
            for _ in range(dice.choice([0, 25, 60, 70])):
                traffic.call((source, private(site, 1 << dice.choice([8, 24, 24])), port), hours, flows)
        # Each of these scans one site, and is an ordinary client at the others.
        for source in range(31 << 24, (31 << 24) + 6):
            if source % 3 != site - 1:
                for _ in range(300):
                    traffic.call((source, private(site, 1 << 24), 443), range(1), 30)
            elif source % 2:
                for _ in range(100):
                    traffic.call((source, private(site, 1 << 24), 23), range(1), 1)
            else:
                for port in range(1, 26):
                    traffic.call((source, private(site, 1), port), range(1), 1)
    return traffic.cells


@pytest.mark.parametrize(("nodes", "seed"), [(1, 1), (3, 2)])
def test_the_rules_keep_sites_apart(start_cluster: StartCluster, nodes: int, seed: int) -> None:
    cells = at_sites(seed)
    cluster = start_cluster(nodes, rank=2)
    url = cluster.urls[0]
    for site in (0, 1, 2, 3):
        rows = "".join(
            f"{IPv4Address(src % 2**32)},{IPv4Address(dst % 2**32)},{port},{hour},{flows}\n"
            for (src, dst, port), bins in cells.items()
            for hour, flows in bins.items()
            if rules.site_of(src | dst) == site
        )
        put = partial(cluster.transport.request, "PUT", f"{url}/v1/batches/p/{site}?site={site}", HEADER + "\n" + rows)
        eventually("an acknowledgement", lambda put=put: put().status == 200)  # type: ignore[misc]

    def page(offset: int) -> Json:
        return cluster.transport.get(f"{url}/v1/versions/latest/findings?top=1024&offset={offset}").json()

    eventually("a survey", lambda: page(0).get("surveyed_batches") == 4)
    listed = [it for offset in range(0, page(0)["total"], 1000) for it in page(offset)["findings"]]
    check(listed, cells, rules.findings(cells, lambda _: False))
    assert {it["kind"] for it in listed} == {"beacon", "host_scan", "port_scan", "distributed_scan"}


def test_a_known_good_entry_is_one_network_however_it_is_written(start_cluster: StartCluster) -> None:
    url = start_cluster(1).urls[0]
    tidecp("known-good", "--url", url, "--add", "2001:DB8:0::7,10.0.0.9/32,10.1.0.5/24")
    assert len(tidecp("known-good", "--url", url, "--add", "::ffff:10.1.0.0/120").split()) == 3
    assert tidecp("known-good", "--url", url, "--remove", "2001:db8::7,10.0.0.9,10.1.0.0/24").split() == []


def test_a_snapshot_of_the_ledger_keeps_a_scans_victims(start_cluster: StartCluster, tmp_path: Path) -> None:
    """So many addresses make the control log long enough for a snapshot. No survey mends a pinned version."""
    dice = random.Random(3)
    victims = sorted(IPv6Address(0x2 << 124 | dice.getrandbits(124)) for _ in range(100_000))
    rows = "".join(f"10.0.0.1,{host},23,{START}\n" for host in victims)
    (tmp_path / "flows.csv").write_text("src,dst,port,ts\n" + rows)
    cluster = start_cluster(1, rank=1)
    url = cluster.urls[0]
    tidecp("ingest", "--url", url, tmp_path / "flows.csv")

    def total(version: object, host: IPv6Address) -> int | None:
        reply = cluster.transport.get(f"{url}/v1/versions/{version}/findings?host={host}")
        return int(reply.json()["total"]) if reply.status == 200 else None

    eventually("the scan", lambda: total("latest", victims[-1]))
    version = cluster.transport.request("POST", f"{url}/v1/versions/latest/pin?seconds=300").json()["version"]
    kill(cluster.nodes)
    start(cluster.nodes)
    eventually("the pinned version", lambda: total(version, victims[0]))
    assert (total(version, victims[-1]), total(version, victims[-1] + 1)) == (1, 0)


def test_a_monitor_is_known_in_a_short_window_and_a_repeated_sweep_stays(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    rows = [
        f"10.0.0.{source},10.5.{source}.{host},{port},{START + 3600 * hour},6\n"
        for source, port in ((1, 161), (2, 8080))
        for host in range(100)
        for hour in range(8)
    ]
    (tmp_path / "flows.csv").write_text("src,dst,port,ts,count\n" + "".join(rows))
    url = start_cluster(1, "--retain-hours", 8, rank=1).urls[0]
    tidecp("ingest", "--url", url, tmp_path / "flows.csv")

    def sources() -> list[list[str]]:
        return [it["src"] for it in json.loads(tidecp("findings", "--url", url, "--json"))["findings"]]

    eventually("the sweep alone", lambda: sources() == [["10.0.0.2"]])
