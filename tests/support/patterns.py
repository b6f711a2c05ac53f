"""Traffic that makes patterns, and ways to read them."""

import random

from promises.nemesis import Cluster, eventually
from promises.record import Json
from promises.workload import FIRST_HOUR
from support.api import ask, latest, put
from support.trial import StartCluster

SCANNER, VICTIM, GUESSER, SERVER, WORM = "192.0.2.7", "10.1.0.1", "192.0.2.9", "10.2.0.1", "10.0.0.7"


def row(source: str, host: str, port: int, hour: int, flows: int = 1) -> str:
    return f"{source},{host},{port},{FIRST_HOUR + 3600 * hour},{flows}\n"


def usual(hours: range) -> str:
    """Forty clients of one server, which also call hosts at random."""
    rng = random.Random(hours.start)
    return "".join(
        row(f"10.0.0.{i}", SERVER, 22, hour, rng.randint(2, 4))
        + row(f"10.0.0.{i}", f"{rng.randint(32, 95)}.{rng.randint(0, 255)}.0.1", 443, hour)
        for hour in hours
        for i in range(1, 41)
    )


ATTACKS = (
    "".join(row(SCANNER, VICTIM, port, 3) for port in range(1, 201))
    + row(GUESSER, SERVER, 22, 4, 900)
    + "".join(row(WORM, f"10.3.0.{i}", 445, 5, 3) for i in range(1, 26))
)


def patterns(cluster: Cluster, query: str = "", version: object = "latest") -> list[Json]:
    reply = ask(cluster, "GET", f"/v1/versions/{version}/patterns?{query}")
    assert reply.status == 200, reply.text
    found: list[Json] = reply.json()["patterns"]
    return found


def labels(pattern: Json, mode: str) -> list[object]:
    return [it["label"] for it in pattern["top"][mode]]


def by_source(found: list[Json]) -> dict[object, Json]:
    return {labels(it, "src")[0]: it for it in found}


def await_sources(cluster: Cluster, *sources: str) -> dict[object, Json]:
    latest(cluster)
    eventually(f"patterns of {sources}", lambda: set(by_source(patterns(cluster))) == set(sources))
    return by_source(patterns(cluster))


def attacked(start_cluster: StartCluster) -> tuple[Cluster, dict[object, Json]]:
    cluster = start_cluster(3)
    assert put(cluster, "p/0", usual(range(6)) + ATTACKS).status == 200
    return cluster, await_sources(cluster, SCANNER, GUESSER, WORM)
