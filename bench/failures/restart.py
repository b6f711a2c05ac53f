"""Kills every node of a `tidecp up` cluster when its log is longest, starts them again, and times the first read.

    ./dev bench restart DIR/cluster.json & tidecp bench --url URL ...

With `--now` it does not wait for a save, as for a cluster that has no load. The new processes stay until this one is
interrupted. Their files are still in the page cache, unless that is dropped meanwhile.
"""

import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from lost_node import new_lines


def is_readable(url: str) -> bool:
    """The components' strongest labels come from the rows, which no node has until a new version is published."""
    with suppress(OSError), urllib.request.urlopen(url + "/v1/versions/latest/components?top=1"):
        return True
    return False


def is_running(pid: int) -> bool:
    with suppress(OSError):
        status = Path(f"/proc/{pid}/status").read_text()
        return "State:\tZ" not in status or "Threads:\t1\n" not in status
    return False


def main(manifest: Path, now: bool) -> None:
    nodes = json.loads(manifest.read_text())["nodes"]
    if not now:
        next(line for line in new_lines(Path(nodes[0]["dir"] + ".log")) if "saving the tensor" in line)
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    while any(is_running(node["pid"]) for node in nodes):
        time.sleep(0.02)

    started_at = time.monotonic()
    processes = []
    for node in nodes:
        with Path(node["dir"] + ".log").open("ab") as log:
            processes.append(subprocess.Popen(node["argv"], stdout=log, stderr=log))
    try:
        while not is_readable(nodes[-1]["url"]):
            time.sleep(0.05)
        print(f"readable {time.monotonic() - started_at:.1f} s after the start", flush=True)
        with suppress(KeyboardInterrupt):
            signal.pause()
    finally:
        for process in processes:
            process.kill()


if __name__ == "__main__":
    main(Path(sys.argv[1]), "--now" in sys.argv)
