"""Known-good entries with a peer, a port, a reason and an end."""

import json
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill, start
from promises.workload import FIRST_HOUR
from support.access import Secured
from support.api import ask, latest, put
from support.findings import listed
from support.trial import ROOT, StartCluster, tidecp

sys.path.insert(0, str(ROOT / "python" / "src"))

from tidecp import Client

SERVER, SCANNER = "192.0.2.1", "198.51.100.1"
Shape = tuple[str, int, int, list[int]]  # The kind, how many sources and destinations, and the ports.


def calls(source: str, port: int) -> str:
    return "".join(f"{source},{SERVER},{port},{FIRST_HOUR + 3600 * hour},12\n" for hour in range(12))


def sweep(block: str, port: int) -> str:
    return "".join(f"{SCANNER},{block}.{host},{port},{FIRST_HOUR},1\n" for host in range(100))


def await_findings(cluster: Cluster, *wanted: Shape) -> None:
    def shapes() -> list[Shape]:
        found = listed(cluster, "")
        return [(it["kind"], it["counts"]["sources"], it["counts"]["destinations"], sorted(it["port"])) for it in found]

    eventually(f"the findings {wanted}", lambda: sorted(shapes()) == sorted(wanted))


def test_an_entry_hides_only_the_calls_on_its_port_and_from_its_peer(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    client = Client(cluster.urls)
    put(cluster, "p/0?site=north", calls("10.0.0.1", 8443) + calls("10.0.0.1", 4444))
    latest(cluster, put(cluster, "p/1?site=south", calls("10.0.0.1", 4444)).json()["version"])
    await_findings(cluster, ("beacon", 1, 1, [8443]), ("beacon", 2, 1, [4444]))
    end = datetime(2200, 1, 1, tzinfo=UTC)
    client.add_known_good(SERVER, port=8443, reason="Zoë's agent", until=end)
    await_findings(cluster, ("beacon", 2, 1, [4444]))
    assert eventually("its end", lambda: [it["cause"] for it in client.events() if "cause" in it]) == ["known_good"]
    client.add_known_good(SERVER, peer="10.0.0.0/8@north")
    await_findings(cluster, ("beacon", 1, 1, [4444]))
    assert listed(cluster, "")[0]["src"] == ["10.0.0.1@south"]
    assert ask(cluster, "GET", "/v1/known-good").json()["known_good"] == []

    entries = client.known_good()
    assert [(it["peer"], it["port"], it["reason"], it["until"]) for it in entries] == [
        (None, 8443, "Zoë's agent", end.timestamp()),
        ("10.0.0.0/8@north", None, None, None),
    ]
    leader = cluster.leader()
    kill(cluster.nodes)
    leader.wipe()
    start(cluster.nodes)
    assert client.known_good() == entries
    client.remove_known_good(f"{SERVER}/32", peer="10.0.0.0/8@north")
    latest(cluster)
    await_findings(cluster, ("beacon", 2, 1, [4444]))


def test_a_scanner_is_excused_only_for_its_own_job(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3)
    command = ("known-good", "--url", cluster.urls[1])
    rows = sweep("10.1.0", 22) + sweep("10.2.0", 22) + sweep("10.1.0", 445)
    latest(cluster, put(cluster, "p/0", rows).json()["version"])
    await_findings(cluster, ("host_scan", 1, 200, [22, 445]))
    tidecp(*command, "--add", "10.0.0.0/8", "--port", 22)  # A scan of these hosts stays.
    printed = tidecp(*command, "--add", SCANNER, "--peer", "10.1.0.0/16", "--reason", "Weekly audit")
    assert printed.splitlines() == ["10.0.0.0/8 port 22", f"{SCANNER} peer 10.1.0.0/16  # Weekly audit"]
    await_findings(cluster, ("host_scan", 1, 100, [22]))
    tidecp(*command, "--add", SCANNER, "--port", "20-25")
    await_findings(cluster)
    assert ask(cluster, "GET", "/v1/findings").json()["findings"][0]["cause"] == "known_good"
    tidecp(*command, "--remove", SCANNER, "--peer", "10.1.0.0/16")
    await_findings(cluster, ("host_scan", 1, 100, [445]))


def test_an_excused_sweep_does_not_outvote_a_scattered_scan(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    tidecp("known-good", "--url", cluster.urls[0], "--add", SCANNER, "--peer", "10.1.0.0/16", "--port", 22)
    scattered = "".join(f"{SCANNER},10.{2 + it}.7.7,445,{FIRST_HOUR},1\n" for it in range(100))
    rows = "".join(sweep(f"10.1.{it}", 22) for it in range(4)) + scattered
    latest(cluster, put(cluster, "p/0", rows).json()["version"])
    await_findings(cluster, ("host_scan", 1, 100, [445]))


def test_a_finding_comes_back_when_its_entry_ends_on_an_idle_cluster(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1)
    client = Client(cluster.urls)
    latest(cluster, put(cluster, "p/0", calls("10.0.0.1", 4444)).json()["version"])
    await_findings(cluster, ("beacon", 1, 1, [4444]))
    client.add_known_good(SERVER, until="7d")
    await_findings(cluster)
    (entry,) = client.known_good()
    assert (entry["until"] - entry["time"], entry["ended"]) == (7 * 86400, False)

    def shorten() -> bool:
        change = {"add": entry | {"until": time.time() + 8}}
        return ask(cluster, "POST", "/v1/known-good", json.dumps(change)).status == 200

    eventually("an earlier end", shorten)
    await_findings(cluster, ("beacon", 1, 1, [4444]))
    assert [it["ended"] for it in client.known_good()] == [True]
    assert ask(cluster, "GET", "/v1/known-good").json()["known_good"] == []


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"host": None}, "needs a host"),
        ({"host": "10.0.0/8"}, "neither an address"),
        ({"peer": "example.org"}, "neither an address"),
        ({"peer": " "}, "peer is empty"),
        ({"port": 65536}, "port must be"),
        ({"port": ""}, "port must be"),
        ({"port": "90-80"}, "port must be"),
        ({"ports": 80}, "unknown field 'ports'"),
        ({"until": "soon"}, "until must be"),
        ({"until": 3600}, "has passed"),
        ({"reason": "x" * 513}, "at most 512"),
        ({"reason": "\x1b[2J"}, "U+001B"),
    ],
    ids=range(12),
)
def test_a_change_with_a_bad_entry_has_no_effect(cluster: Cluster, fields: dict[str, object], cause: str) -> None:
    reply = ask(cluster, "POST", "/v1/known-good", json.dumps({"add": [SCANNER, {"host": SERVER, **fields}]}))
    assert reply.status == 400
    assert cause in reply.json()["error"]
    assert Client(cluster.urls).known_good() == []


def test_an_analyst_signs_an_entry_and_a_reader_makes_none(start_cluster: StartCluster, tmp_path: Path) -> None:
    secured = Secured(start_cluster, tmp_path)
    body = json.dumps({"add": [{"host": SERVER, "port": 123, "reason": "NTP", "author": "bo"}]})
    assert secured.ask(secured.add("bo", "read"), "POST", "/v1/known-good", body).status == 403
    (entry,) = secured.ask(secured.add("ann", "analyst"), "POST", "/v1/known-good", body).json()["entries"]
    assert (entry["author"], entry["reason"]) == ("ann", "NTP")
    assert {it["body"] for it in secured.audit("--who", "ann")} == {body}
