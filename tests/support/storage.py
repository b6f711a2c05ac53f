"""Hours of traffic for the window and the history."""

from ipaddress import IPv4Address

from promises.nemesis import Cluster, Node, eventually, kill, start
from promises.record import Json
from support.api import latest, put
from support.history import time_of


def restart(cluster: Cluster, nodes: list[Node], retain_hours: int | None) -> None:
    kill(nodes)
    for node in nodes:
        node.set_flag("--retain-hours", retain_hours)
        if retain_hours is None:
            place = node.argv.index("--retain-hours")
            del node.argv[place : place + 2]
    start(nodes)
    cluster.await_repair()


def admit(cluster: Cluster, batch: str, lines: str) -> int:
    return int(eventually("a 200", lambda: put(cluster, batch, lines).json().get("version")))


def store(cluster: Cluster, batch: str, lines: str) -> Json:
    return latest(cluster, admit(cluster, batch, lines))


def await_start(cluster: Cluster, field: str, hour: int) -> None:
    eventually(f"{field} to be hour {hour}", lambda: bool(latest(cluster)[field] == time_of(hour)))


def strangers(first: int, count: int, hour: int) -> str:
    """No host is in two of these rows."""
    hosts = range(first, first + count)
    return "".join(f"{IPv4Address(1 << 28 | i)},{IPv4Address(1 << 29 | i)},80,{time_of(hour)},1\n" for i in hosts)
