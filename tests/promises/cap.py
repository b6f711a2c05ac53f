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
        self.paused = threading.Lock()  # Hold it to kill a node on purpose.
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
            with self.paused:
                for node in self._cluster.running():
                    self.highest = max(self.highest, peak_bytes(node))
                    if self._has_passed(node):
                        self.kills += 1
                        kill([node])
                        node.start()

    def _has_passed(self, node: Node) -> bool:
        return peak_bytes(node) > self._limit_bytes


class GroupCap(Cap):
    """Leaves the killing to the kernel, which also counts the page cache and its own buffers.

    Each node gets a control group below `parent`, a folder of either version of the memory controller.
    """

    def __init__(self, cluster: Cluster, limit_bytes: int, parent: Path) -> None:
        super().__init__(cluster, limit_bytes)
        self._groups = {node: parent / f"tidecp-{node}" for node in cluster.nodes}
        limit_file = "memory.limit_in_bytes" if (parent / "memory.limit_in_bytes").exists() else "memory.max"
        kill(cluster.nodes)
        for node, group in self._groups.items():
            group.mkdir()
            (group / limit_file).write_text(str(limit_bytes))
            node.argv = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs"), *node.argv]
            node.start()
        cluster.await_repair()

    def __exit__(self, *_: object) -> None:
        super().__exit__()
        kill(self._cluster.nodes)
        for group in self._groups.values():
            group.rmdir()

    def _has_passed(self, node: Node) -> bool:
        return not node.is_running()
