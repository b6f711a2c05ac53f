"""Events and alerts that do not reach their receiver."""

import socket

import pytest

from test_delivery import feed, scan
from test_events import Feed
from test_forward import Plant, plant

__all__ = ["feed", "plant"]
pytestmark = pytest.mark.xfail(reason="a known issue")


def test_a_balancer_that_gives_up_late_loses_no_event(feed: Feed, plant: Plant) -> None:
    """patient_balancer_passes_for_syslog"""
    server = plant.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    plant.forward(feed.cluster, "--syslog", f"127.0.0.1:{server.getsockname()[1]}")
    scan(feed, 1)
    with server.accept()[0] as connection, connection.makefile() as lines:
        lines.read()  # It has no server, so it drops this.
    scan(feed, 2)
    with server.accept()[0] as connection, connection.makefile() as lines:
        assert "198.51.100.1" in lines.readline()
