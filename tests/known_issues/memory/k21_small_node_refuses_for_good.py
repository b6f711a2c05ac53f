"""K21: a small node refuses batches for good while it holds a fraction of its memory limit.

Promise: C17 (429 is for full memory, and ingest resumes by itself when the cause ends).
Trigger: plain use. One node with --memory-limit-mb 600 is fed the standard stream until it has taken nothing for
40 s. It counts as early if the node then holds under 45% of its limit, and has never held 80% of it. The control
feeds a fiftieth as much.
Cause: Headroom (src/intake/headroom.cc) scales a young tensor's search, which is mostly a fixed cost, with the share.
It measures again only when new entries come, and a node that refuses gets none.
"""

import time

from kit import CONTROL, Bug, Cluster, Setup, run

LIMIT_MB = 600


def main():
    with Cluster(1, "--memory-limit-mb", LIMIT_MB, "--threads", 2) as cluster:
        feed = cluster.generate("--entries", "200M", "--hours", 8, "--to", "200k" if CONTROL else "10M")
        end, cells, grew_at = time.monotonic() + 240, 0, time.monotonic()
        while feed.poll() is None:
            time.sleep(1)
            version = cluster.latest()
            if time.monotonic() > end:
                raise Setup("the node neither filled nor took the stream")
            if not version or version["nonzeros"] != cells or version["staleness"]["batches_behind"]:
                cells, grew_at = version["nonzeros"] if version else 0, time.monotonic()
            elif time.monotonic() > grew_at + 40:
                resident, peak = cluster.memory_mb(0), cluster.memory_mb(0, "VmHWM")
                figures = f"{cells} cells, {resident:.0f} of {LIMIT_MB} MB resident and a peak of {peak:.0f}"
                if resident < 0.45 * LIMIT_MB and peak < 0.8 * LIMIT_MB:
                    raise Bug(
                        f"expected more batches to be taken at {figures}; for 40 s all got 429 "
                        f"'{version['staleness']['refusal']}'"
                    )
                return f"the node is truly full at {figures}"
        if feed.returncode:
            raise Setup("the generator failed")
        return "the whole stream was taken"


run(main)
