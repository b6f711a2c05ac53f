"""Logs to send, and what `ingest` made of them."""

import json
import random
import signal
import subprocess
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from promises.nemesis import Cluster, eventually, kill, start
from promises.workload import FIRST_HOUR
from support.api import put
from support.sensor import Site
from support.trial import TIDECP, run

ROW = f"10.0.0.1,10.0.0.2,443,{FIRST_HOUR},1\n"


def cursor_of(log: int) -> str:
    return random.Random(log).randbytes(500).hex()


def send_logs(cluster: Cluster, logs: range) -> None:
    def send(log: int) -> None:
        batch = f"log-{log}:/0?cursor={cursor_of(log)}"
        eventually(f"room for log {log}", lambda: put(cluster, batch, ROW).status == 200, patience=40)

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(send, logs))


def json_rows(site: Site, ports: Iterable[int], step: int = 0) -> str:
    flows = ({"ts": 1767225600 + step * port, "src": site.host, "dst": "::1", "port": port} for port in ports)
    return "".join(json.dumps(flow) + "\n" for flow in flows)


def back_up(site: Site) -> None:
    (node,) = site.cluster.nodes
    kill([node], signal.SIGTERM)
    node.back_up()
    start([node])


@contextmanager
def restoring(site: Site) -> Iterator[None]:
    (node,) = site.cluster.nodes
    kill([node], signal.SIGTERM)
    yield
    node.restore()
    start([node])
    eventually("the resume", lambda: run("resume", "--url", node.url).returncode == 0)


@contextmanager
def teeing(site: Site, log: Path, *flags: str, status: int) -> Iterator[Callable[[str], None]]:
    """`tee log | tidecp ingest`."""
    with subprocess.Popen([TIDECP, *site.command, *flags], stdin=subprocess.PIPE, bufsize=0) as site.follower:

        def write(text: str) -> None:
            assert site.follower.stdin
            site.append(log, text)
            with suppress(BrokenPipeError):
                site.follower.stdin.write(text.encode())

        try:
            yield write
        except BaseException:
            site.follower.kill()
            raise
    assert site.follower.returncode == status
