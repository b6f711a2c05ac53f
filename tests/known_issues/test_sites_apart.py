"""Where a token that is bound to one site still reaches another's things, or counts a log twice."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from promises.nemesis import Cluster, eventually, kill
from promises.workload import HEADER
from test_access import make_keys, transport_for
from test_hashed_hosts import PREVIOUS
from test_ledger import ask, latest, put
from test_networks import await_findings, port_scan
from test_python_client import Client  # type: ignore[attr-defined]
from test_tokens import Secured, secured
from trial import TIDECP, run, tidecp

__all__ = ["secured"]
pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError)


def client_for(cluster: Cluster, keys: Path, site: str, role: str) -> Client:
    admin = Client(cluster.urls, token=(keys / "admin.token").read_text(), ca_file=keys / "ca.pem")
    (keys / f"{site}.token").write_text(token := admin.add_token(site, role, sites=[site]))
    return Client(cluster.urls, token=token, ca_file=keys / "ca.pem")


def test_a_site_cannot_excuse_its_scan_of_another(secured: Secured) -> None:
    """known_good_hides_a_scan_of_another_site"""
    cluster = secured.cluster
    ask(cluster, "PUT", "/v1/networks", "198.51.100.0/24,,north\n203.0.113.0/24,,south\n")
    north, south = (client_for(cluster, secured.keys, it, "analyst") for it in ("north", "south"))
    scans = port_scan("198.51.100.1", "203.0.113.1") + port_scan("198.51.100.2", "198.51.100.9")
    put(cluster, "p/0", scans)
    await_findings(cluster, 2)
    north.add_known_good("198.51.100.0/24")
    eventually("the end of north's own scan", lambda: not north.findings(host="198.51.100.2"))
    assert south.findings()


@pytest.fixture
def upgraded(tmp_path: Path) -> Iterator[Cluster]:
    """The release before has stored north.csv and south.csv, both under the usual sensor."""
    keys = make_keys(tmp_path / "keys")
    flags = ("--credentials", keys, "--rank", 2, "--threads", 1)
    with closing(Cluster(PREVIOUS, tmp_path / "cluster", 1, flags, transport_for(keys, "admin"))) as cluster:
        cluster.up()
        for site, source in (("north", "10.1.0.1"), ("south", "10.77.0.1")):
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
    """sensors_of_0.7.0_have_no_sites"""
    keys = tmp_path / "keys"
    (log := tmp_path / "next.csv").write_text(f"{HEADER}\n{port_scan('10.1.0.3', '10.0.0.2', 10)}")
    tidecp("ingest", *access(upgraded, keys, "ingest"), "--site", "north", log)
    seen = client_for(upgraded, keys, "north", "ingest").get("/v1/cursors")["cursors"]
    assert len(seen) < len(ask(upgraded, "GET", "/v1/cursors").json()["cursors"])


@pytest.mark.previous
def test_a_log_from_before_the_upgrade_counts_once_with_a_bound_token(upgraded: Cluster, tmp_path: Path) -> None:
    """sensors_of_0.7.0_have_no_sites"""
    client_for(upgraded, tmp_path / "keys", "north", "ingest")
    run("ingest", *access(upgraded, tmp_path / "keys", "north"), "--site", "north", tmp_path / "north.csv")
    latest(upgraded, put(upgraded, "p/0", port_scan("10.9.0.1", "10.9.0.2", 1)).json()["version"])
    assert ask(upgraded, "POST", "/v1/query", '{"site": "north", "group_by": []}').json()["rows"][0]["count"] == 10
