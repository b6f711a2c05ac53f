"""What the tests of `tidecp ingest` share: a folder of logs, and the rows that a cluster has from them."""

import itertools
import os
import re
import signal
import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from promises.nemesis import Cluster, eventually
from promises.record import Json
from support.trial import TIDECP, run

HEADER = "src,dst,port,ts,count\n"
HOSTS = itertools.cycle(f"192.0.2.{number}" for number in range(2, 256))  # More than share one cluster.


def tiny_copies(messages: str) -> list[str]:
    """The files that failed since they are too short to be known for copies. Nothing else may have been said."""
    names = re.findall(r"([^/]+): error: its rows equal the first of", messages)
    assert len(names) == len(messages.splitlines()), messages
    return sorted(names)


class Site:
    """One test's logs. They have a source of their own, and row i has port i, so the cells show each row's fate."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder, self.host = cluster, folder, next(HOSTS)
        self.command = ["ingest", "--url", ",".join(cluster.urls)]

    def rows(self, *ports: Iterable[int]) -> str:
        return "".join(f"{self.host},198.51.100.7,{port},1767225600,1\n" for port in itertools.chain(*ports))

    def write(self, name: str, text: str) -> Path:
        (self.folder / name).write_text(text)
        return self.folder / name

    def log(self, name: str, *ports: Iterable[int]) -> Path:
        return self.write(name, HEADER + self.rows(*ports))

    def append(self, path: Path, text: str) -> None:
        with path.open("a") as file:
            file.write(text)

    def ingest(self, *paths: object, status: int = 0) -> str:
        done = run(*self.command, *paths)
        assert done.returncode == status, done.stderr
        return done.stderr

    @contextmanager
    def following(self, path: Path, status: int = 0) -> Iterator[None]:
        with subprocess.Popen([TIDECP, *self.command, "--follow", path]) as self.follower:
            try:
                yield
            finally:
                self.follower.terminate()
        assert self.follower.returncode == status

    @contextmanager
    def between_two_looks(self) -> Iterator[None]:
        self.follower.send_signal(signal.SIGSTOP)
        try:
            os.waitpid(self.follower.pid, os.WUNTRACED)
            yield
        finally:
            self.follower.send_signal(signal.SIGCONT)

    def cells(self) -> list[Json] | None:
        """Nothing until a version covers every acknowledged batch."""
        url, get = self.cluster.urls[0], self.cluster.transport.get
        latest = get(f"{url}/v1/versions/latest")
        if latest.status != 200 or latest.json()["staleness"]["batches_behind"]:
            return None
        reply = get(f"{url}/v1/versions/latest/cells?src={self.host}&top=1000")
        return list(reply.json()["cells"]) if reply.status == 200 else None

    def held(self) -> Counter[int] | None:
        cells = self.cells()
        if cells is None:
            return None
        held: Counter[int] = Counter()
        for cell in cells:
            held[int(cell["port"])] += cell["count"]
        return held

    def await_rows(self, *ports: Iterable[int]) -> None:
        wanted = Counter(itertools.chain(*ports))
        assert (
            eventually("the rows", lambda: (held := self.held()) and held.total() >= wanted.total() and held) == wanted
        )
