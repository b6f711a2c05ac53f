"""If --retain-hours is raised in the same restart as the upgrade from 0.4.0, rows inside the new H hours are still dropped.

Promises: O6 (the newest H hours are kept), C1, and docs/operations.md ("When it is lengthened or ended ... old rows are stored again").
Trigger: three nodes of 0.4.0 (TIDECP_OLD) with --retain-hours 2 are upgraded one at a time, each with --retain-hours 48.
Then rows 10 hours old are sent. The control upgrades first, and raises the flag in a second round of restarts.
Cause: State::on(Retain) (src/cluster/ledger/state.cc) sets window_is_short only if the protocol is 5 already. The record
comes when the first node returns, and nothing compares the window with the retention once the protocol has risen.
"""

import os
import signal
import time

import kit
import numpy as np
from kit import CONTROL, Bug, Cluster, Setup, flows, run, until

NODES = int(os.environ.get("NODES", 3))


def hour(ts):
    return flows(0x0A000001 + np.arange(100), 0x0A010001, 443, ts)


def main():
    if "TIDECP_OLD" not in os.environ:
        raise Setup("TIDECP_OLD must name the program of 0.4.0")
    new, kit.TIDECP = kit.TIDECP, os.environ["TIDECP_OLD"]
    now = int(time.time()) // 3600 * 3600
    with Cluster(NODES, "--rank", 4, "--retain-hours", 2) as cluster:
        cluster.store(hour(now))
        if not until(lambda: cluster.latest()["window_start"], 30):
            raise Setup("no window came")
        kit.TIDECP = new
        for hours in [2, 48] if CONTROL else [48]:
            for i in range(NODES):
                cluster.stop(i, signal.SIGTERM)
                cluster.start(i, ["--rank", 4, "--retain-hours", hours])
                cluster.await_ready()
                cluster.await_up()
            time.sleep(3)
        time.sleep(7)
        before = cluster.store(hour(now - 3600))["nonzeros"]
        ack = cluster.send(hour(now - 10 * 3600))
        if not (version := cluster.published(ack)):
            raise Setup("the batch was not published")
        if version["nonzeros"] - before != 100:
            raise Bug(
                f"every node keeps 48 hours, and protocol is {cluster.get('/v1/cluster').get('protocol')}: expected 100 rows "
                f"10 hours old to be stored; {version['nonzeros'] - before} were, with outside_window "
                f"{ack['outside_window']}. The window starts {(now - version['window_start']) // 3600} h before the newest bin"
            )
        return "the rows were stored"


run(main)
