"""After a removal all nodes are `up`, yet stopping one more makes versions of a second ago unreadable.

Promise: C11 (a version stays readable for 10 s after the next, through any one node's failure), C2, B10, and the manual's
"`up` once it has its share of the readable versions", which is the signal for the next change.
Trigger: five nodes under a feed. Remove node 4, stop it once unlisted, wait until all are `up`, and SIGTERM node 3 (--kill: SIGKILL).
Cause: has_last_copy (src/cluster/leader/removal.cc) lets a node go while ONE other worker has its rows. Nobody makes a second copy,
the census does not count that as wanting, and the departure on SIGTERM (src/node/departure.cc) has no such check.
--control leaves out the removal.
"""

import signal
import sys
import threading
import time

import numpy as np
from kit import CONTROL, Bug, Cluster, Setup, flows, run, until


def main():
    rng = np.random.default_rng(1)

    def batch():
        return flows(rng.integers(1, 2000, 300), rng.integers(1, 2000, 300), 443, 1767225600)

    with Cluster(5, "--rank", 4) as c:
        c.store(batch())
        c.await_up()
        time.sleep(1)
        began = time.monotonic()
        version = c.store(batch())["version"]
        path = f"/v1/versions/{version}/factors/src?format=npy"
        status, rows = c.ask(0, "GET", path)
        if status != 200:
            raise Setup(f"the first read got {status}")
        c.store(batch())
        if not CONTROL:
            if c.ask(0, "DELETE", "/v1/cluster/nodes/4")[0] != 202:
                raise Setup("the removal was refused")
            if not until(lambda: len(c.get("/v1/cluster")["nodes"]) == 4, 80):
                raise Setup("the removal did not end")
            c.stop(4, signal.SIGTERM)
        c.await_up()
        c.stop(3, signal.SIGKILL if "--kill" in sys.argv else signal.SIGTERM)
        age = time.monotonic() - began
        if age > 9:
            return f"the changes waited {age:.0f} s, so the version could expire"
        answers = {}
        threads = [threading.Thread(target=lambda i=i: answers.update({i: c.ask(i, "GET", path)})) for i in range(3)]
        [t.start() for t in threads]
        [t.join() for t in threads]
        if bad := {i: a for i, a in answers.items() if a != (200, rows)}:
            raise Bug(f"version {version}, {age:.1f} s old, with one node stopped after all were up: {bad}")
        return f"version {version} reads the same from all, {age:.1f} s old"


run(main)
