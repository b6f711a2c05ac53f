"""Kills a follower of a `tidecp up` cluster when its log is longest, and prints the root's account of the recovery.

    ./dev bench lost_node DIR/cluster.json & tidecp bench --url URL ...

The log is longest when the tensor is about to be saved, so the load must go on until then.
"""

import json
import os
import signal
import sys
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

PATIENCE_SECONDS = 3600


def new_lines(log: Path) -> Iterator[str]:
    deadline = time.monotonic() + PATIENCE_SECONDS
    with log.open() as file:
        file.seek(0, os.SEEK_END)
        while time.monotonic() < deadline:
            if line := file.readline():
                yield line
            else:
                time.sleep(0.02)
    sys.exit(f"gave up after {PATIENCE_SECONDS} s")


def main(manifest: Path) -> None:
    root, *others = json.loads(manifest.read_text())["nodes"]
    with urllib.request.urlopen(root["url"] + "/v1/cluster") as reply:
        leader = json.load(reply)["leader"]
    victim = next(node for node in reversed(others) if node["url"] != leader)
    lines = new_lines(Path(root["dir"] + ".log"))
    next(line for line in lines if "saving the tensor" in line)
    os.kill(victim["pid"], signal.SIGKILL)
    killed_at = time.monotonic()
    for line in lines:
        print(f"{time.monotonic() - killed_at:5.1f} s after the kill: {line}", end="", flush=True)
        if "rebuilt" in line:
            return


if __name__ == "__main__":
    main(Path(sys.argv[1]))
