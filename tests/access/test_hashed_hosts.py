"""The hosts of a site that has too many subnets, in findings and through an upgrade."""

from promises.nemesis import Cluster, eventually
from promises.transport import Reply
from promises.workload import FIRST_HOUR, HEADER
from support.trial import StartCluster
from tidecp import Client

FLOOD = [f"fd00:0:0:{subnet:x}::1,2001:db8::1,443" for subnet in range(65_535)]  # It takes every number.


def put(cluster: Cluster, seq: int, rows: list[str]) -> Reply:
    body = "".join([f"{HEADER}\n", *(f"{row},{FIRST_HOUR},1\n" for row in rows)])
    return cluster.transport.request("PUT", f"{cluster.urls[0]}/v1/batches/p/{seq}?site=north", body)


def store(cluster: Cluster, seq: int, rows: list[str]) -> int:
    return int(eventually("an acknowledgement", lambda: put(cluster, seq, rows).json().get("version")))


def test_a_filter_by_any_network_misses_none_of_their_findings(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, rank=2)
    client = Client(cluster.urls)
    store(cluster, 0, FLOOD)
    version = store(cluster, 1, [f"fd77:1::5,192.0.2.1,{port}" for port in range(1, 400)])
    client.query(limit=1, min_version=version)
    eventually("the scan", lambda: bool(client.get("/v1/versions/latest/findings?kind=port_scan")["total"]))
    for network, total, is_doubtful in (
        ("fd77:1::5", 1, False),
        ("fd77:1::/64", 1, False),
        ("fd77:2::/64", 0, False),
        ("fd77:1::/48", 1, True),
        ("fd77:1::/80", 1, True),
        ("fd77:2::/80", 0, True),
        ("fc77:1::/48", 0, True),
    ):
        filters = f"kind=port_scan&host={network}@north"
        reply = client.get(f"/v1/versions/latest/findings?{filters}")
        assert (reply["total"], "warning" in reply) == (total, is_doubtful), network
        assert bool(client.get(f"/v1/events?{filters}")["events"]) == bool(total), network
    for network, total in (("fd77:1::/48", 0), ("fd77:1::/56", 0), ("fd77:1:0:100::/56", 1), ("fd77:2::/48", 1)):
        assert len(client.findings(kind="port_scan", hide=f"{network}@north")) == total, network
    client.add_known_good("fd77:1::/48@north")
    eventually("the scan to end", lambda: not client.findings(kind="port_scan"))
