"""Measures what each node of an idle cluster uses. It counts all packets of the loopback, so give it one of its own.

unshare -rn sh -c 'ip link set lo up; ./dev bench idle --nodes 27'
"""

import argparse
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

from promises.nemesis import Cluster
from promises.transport import Transport
from support.local_cluster import await_publication
from support.trial import TIDECP, tidecp


def by_thread(cluster: Cluster) -> dict[Path, tuple[int, int]]:
    """The nanoseconds for which each thread has run, and how often it was scheduled."""
    counts = {}
    for node in cluster.nodes:
        for path in Path(f"/proc/{node.pid}/task").glob("*/schedstat"):
            with suppress(OSError):
                ran, _, turns = map(int, path.read_text().split())
                counts[path] = ran, turns
    return counts


def packets() -> int:
    return int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--seconds", type=float, default=10)
    flags = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(TIDECP, Path(folder), flags.nodes, ("--threads", 1, "--rank", 2), Transport())) as cluster,
    ):
        cluster.up()
        tidecp("generate", "--url", cluster.urls[0], "--entries", "10k")
        await_publication(cluster.urls[0])
        time.sleep(flags.seconds)
        before, sent = by_thread(cluster), packets()
        time.sleep(flags.seconds)
        after, sent = by_thread(cluster), packets() - sent
    ran, turns = (sum(now[i] - before.get(path, (0, 0))[i] for path, now in after.items()) for i in (0, 1))
    each = flags.nodes * flags.seconds
    print(f"a node, each second: {ran / each / 1e6:.1f} ms, {turns / each:.0f} wake-ups, {sent / each:.0f} packets")


if __name__ == "__main__":
    main()
