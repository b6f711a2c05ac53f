"""A new host that comes before its peers gets its row when they come."""

import math
import random

import pytest

from promises.nemesis import kill, start
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put
from support.trial import StartCluster


def calls(service: int, clients: range, hour: int) -> str:
    """Each client calls the service's two servers."""
    seconds = FIRST_HOUR + 3600 * hour
    return "".join(f"10.0.{service}.{i},10.1.{service}.{j},1,{seconds},1\n" for i in clients for j in (0, 1))


def noise(hour: int) -> str:
    draw, seconds = random.Random(hour).randrange, FIRST_HOUR + 3600 * hour
    return "".join(
        f"20.0.{draw(250)}.{draw(250)},21.0.{draw(250)}.{draw(250)},{draw(5000)},{seconds},1\n" for _ in range(2000)
    )


def test_also_if_its_node_restarts_before_they_come(start_cluster: StartCluster) -> None:
    cluster = start_cluster(1, "--values", "binary", rank=12)

    def publish(batch: str, lines: str) -> int:
        return int(latest(cluster, put(cluster, batch, lines).json()["version"])["version"])

    hours = [(service, hour) for service in range(1, 13) for hour in range(19 if service == 1 else 20)]
    publish("before/0", "".join([*map(noise, range(20)), *(calls(it, range(60), hour) for it, hour in hours)]))
    publish("early/0", calls(1, range(60, 61), 19))
    kill(cluster.nodes)
    start(cluster.nodes)
    for first in range(0, 60, 3):
        version = publish(f"peers/{first}", calls(1, range(first, first + 3), 19))
    early, peer = (ask(cluster, "GET", f"/v1/versions/{version}/rows/src/10.0.1.{i}").json() for i in (60, 0))
    # It sends what its peers do, in one of the twenty hours.
    assert math.hypot(*early["values"]) == pytest.approx(math.hypot(*peer["values"]) / 20, rel=0.1)
