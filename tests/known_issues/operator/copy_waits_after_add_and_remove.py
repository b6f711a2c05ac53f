"""`tidecp up` on a copied DIR waits for ever, once a node has joined the cluster and the last founder has been removed.

Promises: O18 (a copied DIR resumes by itself, on any ports), O2.
Trigger: node 3 joins three founders, node 2 is removed, and DIR is copied. In the control node 2 stays.
Cause: identify() in addresses.cc takes a --peers list as long as the members (0, 1, 3) for theirs, so node 3 gets the address
of child 2. It is then awaited, and not counted as left behind (Mandates::check_resumable).
"""

from kit import *


def play(scene):
    original = scene.up("original").go()
    joined = scene.joiner("joined", original.urls).start()
    need(all_up(original.urls, 4), "node 3 did not join")
    if not CONTROL:
        need(scene.tool("members", "--url", original.urls[0], "remove", 2).returncode == 0, "node 2 did not leave")
    send(original.urls[:2], "early", range(5))
    original.stop()
    joined.kill()
    twin = scene.up("copy")
    copy(original.dir, twin.dir)
    if not twin.start().ready(45):
        raise Bug(f"expected the copy to get ready; up said: {twin.said()}")
    send(twin.urls[:2], "late", [0])
    return "the copy runs"


run(play)
