"""Sites whose private subnets are used up."""

import ipaddress
import random

import pytest

from test_sites import calls, labels, publish
from trial import StartCluster

pytestmark = pytest.mark.xfail(reason="a known issue")


def test_sites_stay_apart_after_a_flood_of_likely_subnets(start_cluster: StartCluster) -> None:
    """ipv6_flood_merges_sites"""
    cluster, draw, server = start_cluster(1, rank=2), random.Random(1), "2001:db8::2"
    for site in "north", "south":
        forged = [
            str(ipaddress.IPv6Address(0xFD00 << 112 | (it + 1) << 64 | draw.getrandbits(64))) for it in range(66_000)
        ]
        publish(cluster, f"{site}/0?site={site}", calls(forged, "2001:db8::1"))
        publish(cluster, f"{site}/1?site={site}", calls(["fd00::1"], server))
    assert [it for it in labels(cluster) if it.startswith("fd00::1")] == ["fd00::1@north", "fd00::1@south"]
