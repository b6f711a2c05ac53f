"""Where a token that is bound to one site still reaches another's things."""

import pytest

from promises.nemesis import eventually
from support.access import Secured, await_findings, client_for, port_scan, secured
from support.api import ask, put

__all__ = ["secured"]
pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError)


def test_a_site_cannot_excuse_its_scan_of_another(secured: Secured) -> None:
    """known_good_hides_a_scan_of_another_site"""
    cluster = secured.cluster
    ask(cluster, "PUT", "/v1/networks", "198.51.100.0/24,,north\n203.0.113.0/24,,south\n")
    north, south = (client_for(cluster, secured.keys, it, "analyst") for it in ("north", "south"))
    scans = port_scan("198.51.100.1", "203.0.113.1") + port_scan("198.51.100.2", "198.51.100.9")
    put(cluster, "p/0", scans)
    await_findings(cluster, 2)
    north.add_known_good("198.51.100.0/24")
    eventually("the end of north's own scan", lambda: not north.findings(host="198.51.100.2"))
    assert south.findings()
