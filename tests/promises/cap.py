"""Kills nodes that pass their memory limit, as a control group would."""

import re
import threading
from pathlib import Path

from .nemesis import Cluster, Node, kill

MIB = 1 << 20


def peak_bytes(node: Node) -> int:
    """The kernel keeps the highest resident size, so no peak is missed between two looks."""
    return resident_bytes(node, "VmHWM")


def resident_bytes(node: Node, figure: str = "VmRSS") -> int:
    try:
        found = re.search(rf"{figure}:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())
    except OSError:
        return 0
    return int(found[1]) << 10 if found else 0


class Cap:
    """Watches for the length of a with block. A node that it kills is started again, as by systemd."""

    def __init__(self, cluster: Cluster, limit_bytes: int) -> None:
        self.kills = 0
        self.highest = 0
        self._cluster = cluster
        self._limit_bytes = limit_bytes
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._watch)

    def __enter__(self) -> "Cap":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    def _watch(self) -> None:
        while not self._stop.wait(0.05):
            for node in self._cluster.running():
                peak = peak_bytes(node)
                self.highest = max(self.highest, peak)
                if peak > self._limit_bytes:
                    self.kills += 1
                    kill([node])
                    node.start()
