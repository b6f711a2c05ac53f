"""A resume within 1,000 s of another jumps by less than the billion that O16 promises.

Promise: O16 ("Version numbers jump by at least a billion"). No number is used twice. journal/restores.md gives this up on purpose.
Trigger: all three machines reboot, two return and are resumed, twice over. The control does it once.
Cause: number_after (src/cluster/ledger/skip.cc) takes a million times the Unix time whenever that lies ahead at all.
"""

import time

import kit


def scene(root):
    cluster = kit.Cluster(root, 3)
    cluster.found()
    for _ in range(1 if kit.CONTROL else 2):
        before = cluster.fill(1)["version"]
        kit.need(kit.wait(cluster.all_up, 40), "not all are up")
        cluster.reboot()
        for node in cluster.nodes[:2]:
            node.start()
        time.sleep(4)
        kit.need(cluster.nodes[0].command("resume").returncode == 0, "resume failed")
        after = cluster.fill(1)["version"]
        cluster.nodes[2].start()
        kit.need(kit.wait(cluster.nodes[2].latest, 30), "the absent node did not rejoin")
    return after - before < 10**9, f"the last resume went from {before} to {after}, by {after - before:,}"


kit.run(scene)
