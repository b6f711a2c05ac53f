"""Scans and beacons to plant, and ways to read their findings."""

import os
import re
from collections.abc import Iterable
from pathlib import Path

from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put
from tidecp import Client

START = 1_700_002_800
Row = tuple[object, object, int, int, int]  # A source, a destination, a port, the number of an hour, and flows.


class Feed:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.client = Client(cluster.urls)
        self.batches = 0

    def send(self, rows: Iterable[Row], site: str = "") -> None:
        lines = (f"{src},{dst},{port},{START + 3600 * hour},{flows}\n" for src, dst, port, hour, flows in rows)
        body = ("src,dst,port,ts,count\n" + "".join(lines)).encode()
        url = f"{self.cluster.urls[0]}/v1/batches/rows/{self.batches}" + (f"?site={site}" if site else "")
        eventually("room for a batch", lambda: self.cluster.transport.request("PUT", url, body).status == 200)
        self.batches += 1

    def surveyed(self, query: str = "") -> Json:
        """The list, once a full survey has counted every batch."""

        def attempt() -> Json | None:
            reply = self.cluster.transport.get(f"{self.cluster.urls[0]}/v1/versions/latest/findings?{query}")
            return reply.json() if reply.status == 200 and reply.json()["surveyed_batches"] == self.batches else None

        return eventually("a full survey", attempt)

    def events(self, after: int, count: int) -> list[Json]:
        return eventually("the events", lambda: it if len(it := list(self.client.events(after))) >= count else None)

    def metric(self, name: str, kind: str) -> float:
        text = self.cluster.transport.get(f"{self.cluster.urls[0]}/metrics").text
        return float(re.findall(rf'^tidecp_{name}{{kind="{kind}"}} (.+)$', text, re.MULTILINE)[0])


def calls(source: str, server: str = "203.0.113.9", hours: Iterable[int] = range(4)) -> list[Row]:
    return [(source, server, 443, hour, 12) for hour in hours]


def port_scan(source: object, victim: str, ports: int = 40, hour: int = 3) -> list[Row]:
    return [(source, victim, port, hour, 1) for port in range(1, ports + 1)]


DATA = Path(os.environ.get("TIDECP_DATA", Path(__file__).resolve().parents[3] / "shared" / "data"))


def listed(cluster: Cluster, query: str) -> list[Json]:
    return list(ask(cluster, "GET", f"/v1/versions/latest/findings?{query}").json()["findings"])


def scan(cluster: Cluster, source: str, hour: int = 0) -> Json:
    rows = "".join(f"{source},10.0.0.1,{port},{FIRST_HOUR + 3600 * hour},1\n" for port in range(1, 100))
    latest(cluster, put(cluster, f"{source}/{hour}", rows).json()["version"])

    def found() -> list[Json]:
        return [it for it in listed(cluster, f"host={source}") if it["last_seen"] == FIRST_HOUR + 3600 * hour]

    return eventually("the scan", found)[0]
