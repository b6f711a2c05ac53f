"""Fills a cluster whose nodes are killed when they pass their memory limit, and then fails and restarts them.

    ./dev bench memory_cap --limit-mb 1000 --rate 100000 --scenario spoofed-flood

The feed runs throughout. Once it has been refused for a while, some nodes are killed and come back, and then all are.
"""

import argparse
import subprocess
import tempfile
import time
from contextlib import closing
from pathlib import Path

from promises.cap import MIB, Cap, GroupCap
from promises.nemesis import Cluster, kill, start
from promises.transport import Transport

BUILT = Path(__file__).parents[2] / "build/tidecp"


def watch(cluster: Cluster, cap: Cap, phase: str, seconds: float, refused_for: float) -> None:
    """Prints a line every few seconds. Ends early once the tensor has not grown for `refused_for`."""
    began = grew = time.monotonic()
    cells = 0
    while time.monotonic() < min(began + seconds, grew + refused_for):
        time.sleep(3)
        status = cluster.describe() if cluster.running() else {"nodes": []}
        nodes = status["nodes"]
        if (now := sum(node.get("nonzeros", 0) for node in nodes)) != cells or not status.get("refusing"):
            cells, grew = now, time.monotonic()
        now_mb, needed_mb, cell_mb, row_mb = (
            max((node.get(name, 0) for node in nodes), default=0) // MIB
            for name in ("memory_bytes", "needed_memory_bytes", "cell_bytes", "row_bytes")
        )
        print(
            f"{phase} {time.monotonic() - began:4.0f} s: version {status.get('version')}, {cells / 1e6:.2f}M cells,",
            f"{now_mb} MB (cells {cell_mb}, rows {row_mb}), needs {needed_mb}, highest {cap.highest // MIB},",
            f"{cap.kills} killed,",
            "refusing" if status.get("refusing") else "accepting",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--server", type=Path, default=BUILT, help="the tidecp that the nodes run")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--rank", type=int, default=32)
    parser.add_argument("--limit-mb", type=int, default=1000)
    parser.add_argument("--rate", default="100000", help="0 is as fast as accepted")
    parser.add_argument("--scenario", default="spoofed-flood")
    parser.add_argument("--entries", default="200M", help="of the whole stream, which spans eight hours")
    parser.add_argument("--seconds", type=float, default=300, help="the longest that the filling takes")
    parser.add_argument("--failures", type=int, default=1, help="how many nodes fail together")
    parser.add_argument("--group", type=Path, help="a control group's folder, below which the kernel caps each node")
    args = parser.parse_args()

    flags = ("--memory-limit-mb", args.limit_mb, "--threads", args.threads, "--rank", args.rank)
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(Cluster(args.server, Path(folder), args.nodes, flags, Transport())) as cluster,
    ):
        cluster.up()
        command = [BUILT, "generate", "--url", ",".join(cluster.urls), "--scenario", args.scenario, "--hours", "8"]
        command += ["--entries", args.entries, "--rate", args.rate]
        limit = args.limit_mb * MIB
        cap = GroupCap(cluster, limit, args.group) if args.group else Cap(cluster, limit)
        with cap, subprocess.Popen(command, stderr=subprocess.DEVNULL) as feed:
            try:
                watch(cluster, cap, "filling", args.seconds, 15)
                if args.nodes > 2:
                    failed = cluster.nodes[-args.failures :]
                    with cap.paused:
                        kill(failed)
                    watch(cluster, cap, f"{len(failed)} down", 21, 21)
                    start(failed)
                    watch(cluster, cap, "all up", 15, 15)
                with cap.paused:
                    kill(cluster.nodes)
                start(cluster.nodes)
                watch(cluster, cap, "all restarted", 30, 30)
            finally:
                feed.kill()
        print(f"highest {cap.highest / MIB:.0f} of {args.limit_mb} MB; killed {cap.kills} times")


if __name__ == "__main__":
    main()
