"""A list of several pages lacks nothing, although analysts change what its filter passes meanwhile."""

import random
from typing import Any

import pytest

from support.findings import Feed, port_scan
from support.trial import StartCluster
from tidecp import Client


def test_triage_between_two_pages_hides_no_other_finding(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    feed, chance = Feed(start_cluster(1, rank=2)), random.Random(1)
    feed.send(row for it in range(120) for row in port_scan(f"10.1.0.{it}", f"10.2.0.{it}", 40 + it))
    feed.surveyed()
    untouched = [it["id"] for it in feed.client.findings()]
    assert len(untouched) == 120
    reader = Client(feed.cluster.urls)
    get = reader.get

    def get_and_close_some(target: str) -> Any:
        page = get(f"{target}&limit=15")
        for it in chance.sample(untouched, chance.randrange(4)):
            feed.client.triage(it, status="false")
            untouched.remove(it)
        return page

    monkeypatch.setattr(reader, "get", get_and_close_some)
    listed = [it["id"] for it in reader.findings(status="new")]
    assert len(untouched) < 120
    assert [it for it in listed if it in untouched] == untouched
