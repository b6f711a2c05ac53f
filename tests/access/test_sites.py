"""The private addresses of different sites are different hosts, through every interface."""

import ipaddress
import json
import random
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from promises.nemesis import Cluster, kill, start
from promises.workload import FIRST_HOUR, HEADER
from support.api import ask, latest, put
from support.trial import TAKE_OVER, TIDECP, StartCluster, tidecp
from tidecp import Client

PRIVATE = [
    "10.0.0.1",
    "172.16.0.1",
    "192.168.1.1",
    "100.64.0.1",
    "169.254.0.1",
    "127.0.0.1",
    "::1",
    "fd00::1",
    "fe80::1",
]
PUBLIC = ["192.0.2.1", "2001:db8::1"]


def calls(sources: list[str], destination: str = PUBLIC[0], count: int = 1) -> str:
    return "".join(f"{source},{destination},443,{FIRST_HOUR},{count}\n" for source in sources)


def publish(cluster: Cluster, batch: str, lines: str) -> None:
    reply = put(cluster, batch, lines)
    assert reply.status == 200, reply.text
    latest(cluster, reply.json()["version"])


def labels(cluster: Cluster, mode: str = "src") -> list[str]:
    return sorted(ask(cluster, "GET", f"/v1/versions/latest/factors/{mode}?format=labels").text.split())


def test_every_read_keeps_sites_apart(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(3, rank=2)
    publish(cluster, "p/0?site=north", calls(PRIVATE + PUBLIC, "10.9.9.9", 2))
    publish(cluster, "p/1", calls(PRIVATE, "10.9.9.9", 5))
    columns = {"src": PRIVATE + PUBLIC, "dst": ["10.9.9.9"] * 11, "port": [443] * 11, "ts": [FIRST_HOUR] * 11}
    client = Client(cluster.urls)
    model = client.read(min_version=client.send("p", 2, columns, site="south").version)
    expected = sorted(PUBLIC + [host + site for host in PRIVATE for site in ("", "@north", "@south")])
    assert labels(cluster) == sorted(model.labels["src"]) == expected
    assert labels(cluster, "dst") == ["10.9.9.9", "10.9.9.9@north", "10.9.9.9@south"]
    tidecp("export", "--url", cluster.urls[1], tmp_path / "export")
    assert sorted((tmp_path / "export/src.labels.txt").read_text().split()) == expected
    assert sorted(line.split(",")[0] for line in (tmp_path / "export/src.csv").read_text().split()[1:]) == expected

    at = "/v1/versions/latest"
    for host in PRIVATE:
        for site, count in (("", 5), ("@north", 2), ("@south", 1)):
            assert client.get(f"{at}/rows/src/{host}{site}")["label"] == host + site
            assert client.get(f"{at}/lookup/{host}{site}")["label"] == host + site
            for path in (f"{at}/cells?src={host}{site}&dst=10.9.9.9{site}", f"/v1/hosts/{host}{site}/cells"):
                (cell,) = client.get(path)["cells"]
                assert (cell["src"], cell["dst"], cell["count"]) == (host + site, "10.9.9.9" + site, count)
    components = client.get(f"{at}/components?top=100")["components"]
    assert {it["label"] for component in components for it in component["top"]["src"]} <= set(expected)
    drilled = [cell for it in components for cell in client.get(f"{at}/components/{it['id']}/cells")["cells"]]
    assert "10.9.9.9@north" in {cell["dst"] for cell in drilled}

    first = client.get(f"/v1/hosts/{PUBLIC[0]}/cells?limit=1")
    second = client.get(f"/v1/hosts/{PUBLIC[0]}/cells?limit=1&after={first['next']}")
    assert [page["cells"][0]["dst"] for page in (first, second)] == ["10.9.9.9@north", "10.9.9.9@south"]
    for label, status in (("10.0.0.1@west", 404), ("fd99::1@north", 404), ("192.0.2.1@north", 400), ("10.0.0.1@", 400)):
        assert [ask(cluster, "GET", f"{at}/{path}/{label}").status for path in ("rows/src", "lookup")] == [status] * 2


def test_a_batch_has_one_site(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    body = calls(["10.0.0.1"])
    publish(cluster, "p/0?site=north", body)
    statuses = [put(cluster, f"p/0{query}", body).status for query in ("?site=north", "?site=south", "")]
    assert statuses == [200, 409, 409]
    for query in ("site=", "site=a,b", "site=a%20b", "site=a&site=b", "site=" + "a" * 65):
        assert put(cluster, f"p/1?{query}", body).status == 400
    assert "?site=NAME" in put(cluster, "p/1", calls(["10.0.0.1@north"])).json()["error"]
    assert put(cluster, "p/1", calls(["fff0:71de:1::ffff:a00:1"])).status == 400
    assert labels(cluster) == ["10.0.0.1@north"]
    assert "10.0.0.1@SITE" in ask(cluster, "GET", "/v1/versions/latest/lookup/10.0.0.1").json()["error"]
    generic = start_cluster(1, "--modes", 3)
    assert ask(generic, "PUT", "/v1/batches/p/0?site=a", "mode1,mode2,mode3,value\n1,2,3,4\n").status == 400


def test_sites_that_come_at_once_keep_their_labels_through_failures(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    draw = random.Random(1)
    local = [str(ipaddress.IPv6Address(0xFD << 120 | draw.getrandbits(120))) for _ in range(600)]
    batches = [(f"site-{i % 200}", ["10.0.0.1", local[i], local[i // 2]]) for i in range(600)]

    def send(seq: int) -> int:
        site, sources = batches[seq]
        return int(put(cluster, f"p{seq}/0?site={site}", calls(sources)).json()["version"])

    leader = cluster.leader()
    with ThreadPoolExecutor(32) as pool:
        versions = pool.map(send, range(len(batches)))
        next(versions)
        kill([leader])
        latest(cluster, max(versions))
    expected = sorted({f"{host}@{site}" for site, sources in batches for host in sources})
    assert labels(cluster) == expected
    leader.wipe()
    start([leader])
    cluster.await_repair()
    kill(cluster.nodes)
    start(cluster.nodes)
    cluster.await_repair()
    for url in cluster.urls:
        assert sorted(Client(url).read().labels["src"]) == expected


def test_an_empty_site_is_not_taken_for_none(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(1, rank=1)
    (log := tmp_path / "flows.csv").write_text(f"{HEADER}\n{calls(['10.0.0.1'])}")
    command = [str(TIDECP), "ingest", "--url", cluster.urls[0], "--site", "", str(log)]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode != 0
    assert "a site's name is 1 to 64" in result.stderr
    assert ask(cluster, "GET", "/v1/producers").json()["producers"] == []


def test_a_sites_hosts_are_in_the_order_of_their_addresses(start_cluster: StartCluster) -> None:
    """The larger site takes several pages of a factor, and its subnets come in no order."""
    cluster, draw = start_cluster(3, rank=2), random.Random(1)
    expected = list(PUBLIC)
    publish(cluster, "p/0", calls(PUBLIC))
    for site, subnets in ("north", 5), ("south", 300), ("west", 4):
        hosts = [[f"fd00:{subnet:x}::{host:x}" for host in range(1, 60)] for subnet in range(1, subnets + 1)]
        expected += [f"{host}@{site}" for subnet in [["10.0.0.1"], *hosts] for host in subnet]
        draw.shuffle(hosts)
        for seq in range(4):
            publish(cluster, f"{site}/{seq}?site={site}", calls([host for subnet in hosts[seq::4] for host in subnet]))
        publish(cluster, f"{site}/4?site={site}", calls(["10.0.0.1"], "fd00::1"))
    assert ask(cluster, "GET", "/v1/versions/latest/factors/src?format=labels").text.split() == expected
    for order in "labels", "count":
        reply = ask(cluster, "POST", "/v1/query", json.dumps({"group_by": ["port", "src"], "order_by": order}))
        found = [row["src"] for row in reply.json()["rows"]]
        assert len(found) >= 100
        assert found == expected[: len(found)]


def test_a_batch_that_its_cursor_rules_out_adds_no_site(start_cluster: StartCluster, tmp_path: Path) -> None:
    lost, target = start_cluster(1, rank=2), start_cluster(1, rank=2)
    publish(lost, "feed/0?cursor=a&site=north", calls(["10.0.0.1"]))
    tidecp("backup", "--url", lost.urls[0], tmp_path / "backup")
    assert put(target, "feed/1?cursor=b&previous=a&site=north", calls(["10.0.0.2"])).status == 409
    tidecp("restore", *TAKE_OVER, "--url", target.urls[0], tmp_path / "backup")
    publish(target, "feed/1?cursor=b&previous=a&site=north", calls(["10.0.0.2"]))
    assert labels(target) == ["10.0.0.1@north", "10.0.0.2@north"]


def test_sites_stay_apart_after_a_flood_of_random_sources(start_cluster: StartCluster) -> None:
    cluster, draw = start_cluster(1, rank=2), random.Random(1)
    later = ["fd00::1", "fd12:3456:789a:7::1", "fd9c:27e1:b548:2::1", "fe80::1"]
    for site in "north", "south":
        forged = [str(ipaddress.IPv6Address(0xFD << 120 | draw.getrandbits(120))) for _ in range(66_000)]
        publish(cluster, f"{site}/0?site={site}", calls(["fd9c:27e1:b548:1::1"]))
        for _ in ("first", "again"):
            publish(cluster, f"{site}/1?site={site}", calls(forged))
            publish(cluster, f"{site}/2?site={site}", calls(later))
    assert {f"{host}@{site}" for host in later for site in ("north", "south")} - set(labels(cluster)) == set()


def test_sites_stay_apart_after_a_flood_of_likely_subnets(start_cluster: StartCluster) -> None:
    cluster, draw, server = start_cluster(1, rank=2), random.Random(1), "2001:db8::2"
    client = Client(cluster.urls)
    for count, site in enumerate(("north", "south"), 2):
        forged = [
            str(ipaddress.IPv6Address(0xFD00 << 112 | (it + 1) << 64 | draw.getrandbits(64))) for it in range(66_000)
        ]
        publish(cluster, f"{site}/0?site={site}", calls(forged, "2001:db8::1"))
        for _ in ("first", "again"):
            publish(cluster, f"{site}/1?site={site}", calls(["fd00::1"], server, count))
    exported = labels(cluster)
    assert len(set(exported)) == 2 * 66_001
    assert all("@" in it for it in exported)
    for count, site in enumerate(("north", "south"), 2):
        (row,) = client.query(src=f"fd00::1@{site}").rows
        assert (row["dst"], row["count"]) == (server, count)
        assert row["src"].endswith(f":1@{site}")
        assert row["src"] in exported
        for name in (row["src"], f"fd00::/64@{site}"):
            assert client.query(src=name).rows == [row]
        assert client.get(f"/v1/hosts/fd00::1@{site}/cells")["cells"][0]["count"] == count
        assert client.query(src=f"fd00::/8@{site}", group_by=[]).rows[0]["cells"] == 66_001
        with pytest.warns(UserWarning, match=f"site {site} has too many subnets"):
            client.query(src=f"fd00::/48@{site}", group_by=[])


def test_an_export_of_many_subnets_comes_in_few_pieces(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)
    hosts = [f"fd00:{subnet:x}::1" for subnet in range(1, 30_000)]
    for seq in range(5):
        publish(cluster, f"p/{seq}?site=north", calls(hosts[seq::5]))
    address = urlsplit(cluster.urls[0])
    with socket.create_connection((address.hostname, address.port or 0)) as connection:
        connection.sendall(b"GET /v1/versions/latest/factors/src?format=labels HTTP/1.1\r\n")
        connection.sendall(f"Host: {address.netloc}\r\nConnection: close\r\n\r\n".encode())
        chunks = connection.makefile("rb").read().decode().split("\r\n\r\n")[1].split("\r\n")[1::2]
    assert "".join(chunks).split() == [f"{host}@north" for host in hosts]
    assert len(chunks) < 100
