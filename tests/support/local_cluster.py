"""Runs `tidecp up` for the length of a with block, where a fixture will not do."""

import json
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from promises.nemesis import Cluster
from promises.transport import Transport
from support.trial import TIDECP, tidecp

__all__ = ["await_publication", "local_cluster", "tidecp"]


def await_publication(url: str) -> None:
    """Returns once a version covers every acknowledged batch."""
    deadline = time.monotonic() + 600
    while True:
        latest = json.loads(tidecp("status", "--url", url, "--json"))["latest"]
        if latest and latest["staleness"]["confirmed"] and not latest["staleness"]["batches_behind"]:
            return
        assert time.monotonic() < deadline, "publishing has stalled"
        time.sleep(0.2)


@contextmanager
def local_cluster(nodes: int, *flags: object) -> Iterator[str]:
    """Yields the first node's URL."""
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(TIDECP, Path(folder), nodes, flags, Transport())) as cluster,
    ):
        cluster.up()
        yield cluster.urls[0]
