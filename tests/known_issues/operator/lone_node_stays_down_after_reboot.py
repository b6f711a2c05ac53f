"""A cluster of one no longer goes on after a reboot: it answers 503 until an operator runs `tidecp resume`.

Promises: C18 (every node, with at most f damaged, is a quorum), C20 (it goes on once every node is back).
Trigger: a plain reboot of the only node, with its disk intact. In the control only the process restarts.
Cause: the fix for K1 (`sound.size() > 1` in agreed_in). It is documented, but 0.4.0 kept the promise.
"""

from kit import *


def play(scene):
    (node,) = scene.cluster(1)
    send([node.url], "early", range(3))
    node.stop()
    if not CONTROL:
        scene.reboot(node)
    need(node.start().answers(), "the node did not start")
    if not try_send([node.url], "late", [0], 15):
        raise Bug(f"expected it to go on; it answers {put(node.url, 'late', 0, timeout=30)}")
    return "it goes on"


run(play)
