"""Silences a largest minority of a `tidecp up` cluster, the leader included, and times the recovery.

    python3 bench/minority_cut.py DIR/cluster.json

The nodes are stopped, not killed, so that they fall silent as behind a partition. They are resumed at the end.
"""

import json
import os
import random
import signal
import sys
import time
import urllib.request
from pathlib import Path
from typing import Any

PATIENCE_SECONDS = 400
NEW_CELL = b"src,dst,port,ts\n203.0.113.77,203.0.113.78,9,1767225600\n"


def insist(urls: list[str], path: str, deadline: float, body: bytes | None = None) -> Any:
    """Asks one node after another until one answers."""
    while time.monotonic() < deadline:
        request = urllib.request.Request(random.choice(urls) + path, body, method="PUT" if body else "GET")
        try:
            with urllib.request.urlopen(request, timeout=25) as reply:
                return json.load(reply)
        except OSError:
            time.sleep(0.2)
    sys.exit(f"no answer to {path} in {PATIENCE_SECONDS} s")


def measure(survivors: list[str], before: Any) -> None:
    start = time.monotonic()
    deadline = start + PATIENCE_SECONDS
    insist(survivors, "/v1/batches/minority-cut/0", deadline, NEW_CELL)
    print(f"acknowledging again after {time.monotonic() - start:.1f} s", flush=True)
    while "minority-cut" not in (after := insist(survivors, "/v1/versions/latest", deadline))["covers"]:
        time.sleep(0.2)
    print(f"publishing again after {time.monotonic() - start:.1f} s; fit {before['fit']:.4f}, then {after['fit']:.4f}")
    del after["covers"]["minority-cut"]
    if after["covers"] != before["covers"] or after["nonzeros"] != before["nonzeros"] + 1:
        sys.exit(f"the cells or the coverage changed: {before['nonzeros']} nonzeros, then {after['nonzeros']}")
    print(f"all {before['nonzeros']} nonzeros and their coverage are intact")


def main(manifest: Path) -> None:
    pids = {node["url"]: node["pid"] for node in json.loads(manifest.read_text())["nodes"]}
    deadline = time.monotonic() + PATIENCE_SECONDS
    leader = insist(list(pids), "/v1/cluster", deadline)["leader"]
    before = insist(list(pids), "/v1/versions/latest", deadline)
    others = [url for url in pids if url != leader]
    silenced = [leader, *random.Random(1).sample(others, (len(pids) - 1) // 2 - 1)]
    print(f"silencing {len(silenced)} of {len(pids)} nodes", flush=True)
    try:
        for url in silenced:
            os.kill(pids[url], signal.SIGSTOP)
        measure([url for url in pids if url not in silenced], before)
    finally:
        for url in silenced:
            os.kill(pids[url], signal.SIGCONT)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
