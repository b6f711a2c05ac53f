"""Requests within the stated limits, whose work or reply could be many times their size."""

import json
from concurrent.futures import ThreadPoolExecutor

from promises.cap import MIB, peak_bytes
from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put
from support.findings import listed
from support.trial import StartCluster

LIMIT = 600


def assert_within_limit(cluster: Cluster, limit: int = LIMIT) -> None:
    assert 0 < max(map(peak_bytes, cluster.nodes)) // MIB <= limit


def site_of_many_subnets(start_cluster: StartCluster) -> Cluster:
    cluster = start_cluster(1, "--memory-limit-mb", LIMIT, rank=2)
    rows = "".join(f"fd00:0:0:{i * 7 % 1000:x}::1,192.0.2.1,443,{FIRST_HOUR},1\n" for i in range(1000))
    latest(cluster, put(cluster, "site/0?site=north", rows).json()["version"])
    return cluster


def excuse(cluster: Cluster, hosts: int, **fields: str) -> int:
    entry: Json = {"host": [f"198.18.{i >> 8}.{i & 255}" for i in range(hosts)], **fields}
    return ask(cluster, "POST", "/v1/known-good", json.dumps({"add": entry})).status


def port_scans(sources: list[str], host: str) -> str:
    return "".join(f"{source},{host},{port},{FIRST_HOUR},1\n" for source in sources for port in range(1, 100))


def test_a_query_may_name_a_whole_site_many_times(start_cluster: StartCluster) -> None:
    cluster = site_of_many_subnets(start_cluster)
    query = {"src": ["::/0@north", "fd00::/8@north"] * 15_000, "group_by": []}
    assert ask(cluster, "POST", "/v1/query", json.dumps(query)).json()["rows"][0]["cells"] == 1000
    assert_within_limit(cluster)


def test_many_known_good_entries_may_name_a_whole_site(start_cluster: StartCluster) -> None:
    cluster = site_of_many_subnets(start_cluster)
    assert excuse(cluster, 3000, peer="::/0@north") == 200
    put(cluster, "site/1?site=north", port_scans(["198.18.0.1", "198.19.0.1"], "fd00:0:0:1f3::1"))
    assert [it["src"] for it in eventually("a scan", lambda: listed(cluster, ""))] == [["198.19.0.1"]]
    assert_within_limit(cluster)


def test_a_padded_network_is_refused(cluster: Cluster) -> None:
    assert excuse(cluster, 1, peer=f"10.0.0.0/{'0' * 30_000}8") == 400


def test_many_analysts_may_read_a_long_known_good_list(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", 300, rank=2)
    assert excuse(cluster, 4000, reason="r" * 500) == 200
    patient = cluster.transport.with_timeout(120)
    with ThreadPoolExecutor(250) as pool:
        statuses = set(pool.map(lambda _: patient.get(f"{cluster.urls[0]}/v1/known-good").status, range(500)))
    assert statuses - {503} == {200}
    assert_within_limit(cluster, 300)


def test_pages_of_findings_with_long_notes_end_early_and_miss_none(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--memory-limit-mb", LIMIT, rank=2)
    put(cluster, "scans/0", port_scans([f"198.18.0.{i}" for i in range(100)], "10.0.0.1"))
    latest(cluster)
    eventually("the scans", lambda: len(listed(cluster, "")) == 100)
    ids = sorted(it["id"] for it in listed(cluster, ""))

    def annotate(finding: int) -> None:
        for note in range(15):
            body = json.dumps({"note": f"{note} {'x' * 16_000}"})
            assert ask(cluster, "PATCH", f"/v1/findings/{finding}", body).status == 200

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(annotate, ids))
    for path, field in [("versions/latest/findings?offset", "next"), ("findings?after", "after")]:
        found: list[Json] = []
        page: Json = {field: 0}
        while page[field] is not None and page.get("findings") != []:
            reply = ask(cluster, "GET", f"/v1/{path}={page[field]}")
            assert len(reply.body) < 9 * MIB
            found += (page := reply.json())["findings"]
        assert sorted((it["id"], len(it["notes"])) for it in found) == [(it, 15) for it in ids]


def test_a_long_list_of_threats_may_be_sought_in_the_history(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--retain-hours", 1, "--history-hours", 48, "--freshness-seconds", 0.1, rank=2)
    for hour in range(40):
        rows = "".join(f"10.0.0.{i % 20},11.0.0.{i // 20},443,{FIRST_HOUR + 3600 * hour},1\n" for i in range(400))
        latest(cluster, put(cluster, f"hours/{hour}", rows).json()["version"])
    eventually("the history's files", lambda: int(cluster.describe()["history"]["cells"]) >= 38 * 400)
    threats = [f"11.{i >> 15}.{i >> 7 & 255}.{i * 2 & 255}" for i in range(200_000)]

    def peak_after(hours: int) -> int:
        query = {"src": ["10.0.0.1"], "dst": threats, "from": FIRST_HOUR + 3600 * (40 - hours), "group_by": []}
        assert ask(cluster, "POST", "/v1/query", json.dumps(query)).json()["rows"][0]["cells"] == 10 * hours
        return peak_bytes(cluster.nodes[0]) // MIB

    in_window = peak_after(1)
    assert peak_after(40) < in_window + 64  # A copy of the list takes 6 MiB.
