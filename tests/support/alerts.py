"""Events to deliver."""

import pytest

from promises.nemesis import eventually
from promises.record import Json
from support.findings import Feed, port_scan
from support.receivers import Plant
from support.trial import StartCluster


@pytest.fixture
def feed(start_cluster: StartCluster) -> Feed:
    return Feed(start_cluster(1, rank=2))


def scan(feed: Feed, *numbers: int) -> None:
    feed.send(row for it in numbers for row in port_scan(f"198.51.100.{it}", f"10.0.1.{it}"))


def bookmarks(plant: Plant) -> list[str]:
    return [it.read_text().split()[0] for it in plant.folder.glob("state/*") if not it.suffix]


def await_bookmark(plant: Plant, event: int) -> None:
    eventually(f"a bookmark at {event}", lambda: str(event) in bookmarks(plant))


def types_of(events: list[Json], source: str) -> list[str]:
    return [it["type"] for it in events if it["finding"]["src"] == [source]]
