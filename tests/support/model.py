"""Streams with a known model."""

import gzip
import random
from pathlib import Path
from typing import Any

import pytest

from promises.nemesis import Cluster, eventually
from promises.workload import FIRST_HOUR, HEADER, host
from support.trial import DATA


def patternless(seed: int, count: int, hosts: int = 2000) -> str:
    draw = random.Random(seed).randrange
    return "".join(f"{host(draw(hosts))},{host(draw(hosts))},{draw(100)},{FIRST_HOUR},1\n" for _ in range(count))


def get(cluster: Cluster, path: str) -> Any:
    def attempt() -> Any:
        reply = cluster.transport.get(f"{cluster.urls[0]}/v1/versions/{path}")
        return reply.json() if reply.status == 200 else None

    return eventually(path, attempt)


def flows(lines: list[str]) -> str:
    return "\n".join([HEADER, *lines, ""])


ONE_HOST = DATA / "one-host-72h"
needs_captures = pytest.mark.skipif(not ONE_HOST.is_dir(), reason=f"the capture is not in {ONE_HOST}")


def zeek_flows(folder: Path) -> list[str]:
    """The TCP and UDP flows of Zeek logs as CSV lines, read with none of the product's code."""
    lines = ["src,dst,port,ts"]
    for path in sorted(folder.rglob("*.log.gz")):
        for line in gzip.decompress(path.read_bytes()).decode().splitlines():
            if line.startswith("#fields"):
                names = line.split("\t")[1:]
            elif not line.startswith("#"):
                flow = dict(zip(names, line.split("\t"), strict=True))
                if flow["proto"] in ("tcp", "udp"):
                    lines.append(",".join(flow[name] for name in ("id.orig_h", "id.resp_h", "id.resp_p", "ts")))
    return lines
