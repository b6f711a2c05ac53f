"""A new generic cluster whose founder crashes as `init` ends never balances long fibres, also after that node is back.

Promise: C23 (stored nonzeros have max/mean at most 1.10), B5, C2. The known issue names only flows and tensors from before 0.5.0.
Trigger: one founder of three is killed during `init`, as the first leader is elected, one small batch is sent, and the founder starts again. Every node runs the new release.
It is a race with that node's Boot record, so the scene is set up to 12 times.
Cause: State::on(Attempt) in src/cluster/ledger/state.cc picks Atom::kSegment only if roster.protocol() >= kLevel5, and that is 0 until
every founder's Boot is committed. Batches are admitted meanwhile, and the first one fixes kFibre for good. Nothing tells the operator.
--control kills the founder after all are up.
"""

import signal
import threading

import numpy as np
from kit import CONTROL, Bug, Cluster, Setup, generic, run, until

CELLS = 60000
TINY = generic([[0], [0], [0]], [1.0])


def scene(c, is_last):
    for i in range(3):
        c.start(i)
    until(lambda: all(c.ask(i, "GET", "/healthz")[0] == 200 for i in range(3)), 20)
    init = threading.Thread(
        target=lambda: until(lambda: c.ask(0, "POST", "/v1/cluster/init")[0] in (200, 409), 30), daemon=True
    )
    init.start()
    if CONTROL:
        init.join()
        c.await_up()
    else:
        # The founding is committed once there is a leader. A pause holds the founder still at once.
        if not until(lambda: any(" leads in term" in c.log(i) for i in range(3)), 20, 0):
            raise Setup("nobody led")
    c.procs[2].send_signal(signal.SIGSTOP)
    c.stop(2)
    c.send(TINY)
    if c.get("/v1/cluster")["protocol"] != 0 and not is_last:
        return None
    c.start(2)
    c.await_up()
    c.store(generic([np.zeros(CELLS), np.zeros(CELLS), np.arange(CELLS)], np.ones(CELLS)))

    def shares():
        return [node["nonzeros"] for node in c.get("/v1/cluster")["nodes"]]

    if until(lambda: c.store(TINY) and max(shares()) < 1.1 * CELLS / 3, 30, 0.5):
        return f"the cells are shared as {shares()}"
    raise Bug(
        f"30 s after all were up, at protocol {c.get('/v1/cluster')['protocol']}, the cells are shared as {shares()}"
    )


def main():
    for left in reversed(range(1 if CONTROL else 12)):
        c = Cluster(3, "--modes", 3, "--rank", 2)
        try:
            if verdict := scene(c, left == 0):
                return verdict
        finally:
            c.__exit__()


run(main)
