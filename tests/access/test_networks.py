"""The table of networks, MaxMind's files, and the names that they give hosts."""

import csv
import io
import json
from pathlib import Path

import pytest

from promises.nemesis import kill, start
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.access import await_findings, port_scan
from support.api import ask, latest, put
from support.browser import Browser
from support.console import browser  # noqa: F401
from support.mmdb import write_mmdb
from support.trial import TAKE_OVER, StartCluster, run, tidecp
from tidecp import Client, Error

HEADER = "network,name,site,tags\n"
SHEET = (
    "\ufeffNetwork,Name,Site,Tags\r\n"
    '10.0.0.0/8,"Müller, ""Nord"" <b>",north,office\r\n'
    '10.0.0.9,Mail,,"mail, server"\r\n'
    "203.0.113.0/24,Bad hosting,,threat\r\n"
)
NORTH = 'Müller, "Nord" <b>'
UNKNOWN: Json = {"name": None, "site": None, "tags": [], "asn": None, "organisation": None, "country": None}


def test_a_spreadsheet_names_hosts_on_every_node(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3, rank=2)
    url = ",".join(cluster.urls)
    assert tidecp("networks", "--url", url) == HEADER
    (tmp_path / "sheet.csv").write_bytes(SHEET.encode())
    assert "3 networks" in tidecp("networks", "--url", url, "--load", tmp_path / "sheet.csv")
    mail = UNKNOWN | {"name": "Mail", "site": "north", "tags": ["mail", "office", "server"]}
    for node in cluster.urls:
        client = Client(node)
        assert client.host("10.0.0.9") == mail
        assert [it["name"] for it in client.hosts(["10.1.1.1@north", "10.1.1.1@south", "::1"])] == [NORTH, None, None]
    assert client.host("192.0.2.1") == UNKNOWN
    assert "Mail" in tidecp("hosts", "--url", url, "10.0.0.9")
    shown = tidecp("networks", "--url", url)
    assert [row["name"] for row in csv.DictReader(io.StringIO(shown))] == [NORTH, "Mail", "Bad hosting"]

    for bad in (HEADER + "10.0.0.1,a\n10.0.0.300,b\n", HEADER + "10.0.0.1,a\n10.0.0.1,b\n"):
        reply = ask(cluster, "PUT", "/v1/networks", bad)
        assert (reply.status, reply.json()["error"][:7]) == (400, "line 3:")
    assert ask(cluster, "PUT", "/v1/networks", "").status == 400
    for address in ("10.0.0.0%2F8", "mail", "192.0.2.1@north"):
        assert ask(cluster, "GET", f"/v1/hosts/{address}").status == 400
    assert "cannot read" in run("networks", "--url", url, "--load", tmp_path / "absent").stderr
    assert ask(cluster, "GET", "/v1/networks").text == shown

    rows = client.networks()
    assert rows[1] == {"network": "10.0.0.9", "name": "Mail", "site": None, "tags": ["mail", "server"]}
    client.replace_networks([*rows, {"network": "192.0.2.0/24", "name": "=cmd()"}])
    assert "'=cmd()" in ask(cluster, "GET", "/v1/networks").text
    assert client.networks()[:2] == rows[:2]
    assert client.networks()[2]["name"] == client.host("192.0.2.1")["name"] == "=cmd()"
    with pytest.raises(Error, match="line 2"):
        client.replace_networks([{"network": "x"}])
    client.replace_networks([])
    assert client.host("10.0.0.9") == UNKNOWN


def test_names_show_wherever_a_host_does(start_cluster: StartCluster, browser: Browser) -> None:  # noqa: F811
    cluster = start_cluster(1, rank=2)
    url = cluster.urls[0]
    put(cluster, "p/0?site=north", port_scan("203.0.113.5", "10.2.0.1"))
    assert "names" not in await_findings(cluster, 1)[0]
    browser.open(url)
    browser.wait_for("tbody tr", "203.0.113.5")
    Client(url).replace_networks(SHEET)

    names = {"203.0.113.5": "Bad hosting", "10.2.0.1@north": NORTH}
    assert await_findings(cluster, 1)[0]["names"] == next(Client(url).events())["finding"]["names"] == names
    assert json.loads(tidecp("events", "--url", url, "--json").splitlines()[0])["finding"]["names"] == names
    for command in (["findings"], ["events"], ["query"], ["decompose"], ["components", "--hour", str(FIRST_HOUR)]):
        printed = tidecp(*command, "--url", url)
        assert all(f"{host} ({name})" in printed for host, name in names.items()), printed
    assert "hosting" not in tidecp("query", "--url", url, "--csv")

    for page in ("", "query?port=7", "components", "lookup/203.0.113.5"):
        browser.open(f"{url}/#/{page}")
        browser.wait_for("tbody .name", NORTH)
    browser.wait_for("dd", "threat")
    assert browser.texts("main b") == []


def test_a_million_networks_outlast_a_lost_disk_and_a_restore(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3, rank=2)
    latest(cluster, put(cluster, "p/0", port_scan("192.0.2.1", "192.0.2.2", 3)).json()["version"])
    rows = (f"{11 + (i >> 16)}.{i >> 8 & 255}.{i & 255}.0/24,net {i},,t{i % 7}\n" for i in range(1_000_000))
    table = HEADER + "".join(rows)
    assert ask(cluster, "PUT", "/v1/networks", table).json()["networks"] == 1_000_000
    kill(cluster.nodes)
    assert all(
        path.stat().st_size < 20 << 20 and b"net 999999" not in path.read_bytes()
        for path in cluster.nodes[0].folder.glob("control-*")
    )
    cluster.nodes[0].wipe()
    start(cluster.nodes)
    assert Client(cluster.urls[0]).host("26.66.63.9")["name"] == "net 999999"
    tidecp("backup", "--url", ",".join(cluster.urls), tmp_path / "backup")
    other = start_cluster(1, rank=2)
    tidecp("restore", "--url", other.urls[0], *TAKE_OVER, tmp_path / "backup")
    is_same = ask(other, "GET", "/v1/networks").text == table
    assert is_same

    small = start_cluster(1, "--memory-limit-mb", 200, rank=2)
    reply = ask(small, "PUT", "/v1/networks", table)
    assert (reply.status, "memory limit" in reply.json()["error"]) == (413, True)


def test_maxmind_files_give_the_asn_and_country(start_cluster: StartCluster, tmp_path: Path) -> None:
    def asn(number: int) -> Json:
        return {"autonomous_system_number": number, "autonomous_system_organization": "Example Ltd"}

    asns = write_mmdb(tmp_path / "asn.mmdb", {"203.0.113.0/24": asn(64500), "2001:db8::/32": asn(4_200_000_000)})
    countries = write_mmdb(tmp_path / "country.mmdb", {"203.0.113.0/25": {"country": {"iso_code": "NZ"}}})
    client = Client(start_cluster(1, "--mmdb", asns, "--mmdb", countries).urls)
    assert client.host("203.0.113.5") == UNKNOWN | {"asn": 64500, "organisation": "Example Ltd", "country": "NZ"}
    assert client.host("2001:db8::1") == UNKNOWN | {"asn": 4_200_000_000, "organisation": "Example Ltd"}
    assert client.host("192.0.2.1") == UNKNOWN
    asns.write_bytes(b"")
    assert client.host("203.0.113.5")["asn"] == 64500
    for command in ("node", "up"):
        done = run(command, "--dir", tmp_path / command, "--mmdb", asns)
        assert (done.returncode, f"{asns} is no MaxMind database" in done.stderr) == (1, True)
    write_mmdb(asns, {"203.0.113.0/24": asn(64501)})
    assert client.host("203.0.113.5")["asn"] == 64501
