"""Runs `tidecp up` for the length of a with block."""

import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

TIDECP = os.environ.get("TIDECP", str(Path(__file__).resolve().parents[1] / "build" / "tidecp"))


def tidecp(*args: object) -> str:
    """Runs a command that must succeed, and returns what it printed."""
    done = subprocess.run([TIDECP, *map(str, args)], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def await_publication(url: str) -> None:
    """Returns once a version covers every acknowledged batch."""
    deadline = time.monotonic() + 600
    while True:
        latest = json.loads(tidecp("status", "--url", url, "--json"))["latest"]
        if latest and latest["staleness"]["confirmed"] and not latest["staleness"]["batches_behind"]:
            return
        assert time.monotonic() < deadline, "publishing has stalled"
        time.sleep(0.2)


def _first_of_free_ports(count: int) -> int:
    while True:
        with ExitStack() as held:
            first = int(held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1])
            try:
                for port in range(first + 1, first + count):
                    held.enter_context(socket.create_server(("127.0.0.1", port)))
            except (OSError, OverflowError):
                continue
            return first


@contextmanager
def local_cluster(nodes: int, *flags: object) -> Iterator[str]:
    """Yields the first node's URL."""
    with tempfile.TemporaryDirectory() as folder:
        port = _first_of_free_ports(2 * nodes)
        args = ["up", "--nodes", nodes, "--dir", folder, "--port", port, *flags]
        with subprocess.Popen([TIDECP, *map(str, args)], stdout=subprocess.DEVNULL) as up:
            try:
                listing = Path(folder, "cluster.json")
                deadline = time.monotonic() + 60
                while not listing.exists():
                    assert up.poll() is None, "the cluster ended"
                    assert time.monotonic() < deadline, "the cluster did not start"
                    time.sleep(0.05)
                yield json.loads(listing.read_text())["nodes"][0]["url"]
            finally:
                up.terminate()
