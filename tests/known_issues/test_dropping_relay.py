"""A syslog relay that reads what it cannot pass on."""

import json
import socket
import time
from contextlib import suppress

import pytest

from test_delivery import feed, scan, serve_events
from test_events import Feed
from test_forward import Plant, plant
from trial import TIDECP

__all__ = ["feed", "plant"]
pytestmark = pytest.mark.xfail(reason="a known issue", raises=AssertionError)


def test_a_relay_that_drops_a_large_backlog_loses_none_of_it(feed: Feed, plant: Plant) -> None:
    """dropping_relay_loses_large_backlog"""
    server = plant.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    server.settimeout(120)
    scan(feed, 1)
    (first,) = feed.events(0, 1)
    events = [first | {"id": number, "filler": 10_000 * "x"} for number in range(1, 4001)]
    flags = ["--url", serve_events(plant, events), "--state", plant.folder / "state"]
    plant.start("forward", TIDECP, "forward", *flags, "--syslog", f"127.0.0.1:{server.getsockname()[1]}")
    for _ in range(6):
        with server.accept()[0] as connection, connection.makefile("rb") as lines:
            end, line = time.monotonic() + 10, lines.readline()
            assert json.loads(line[line.index(b"{") :])["id"] == 1
            connection.settimeout(0.05)
            while time.monotonic() < end:
                with suppress(OSError):
                    if not connection.recv(1 << 20):
                        time.sleep(0.05)
