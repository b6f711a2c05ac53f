"""A node that was absent at a resume, and returns with its intact folder at a new address, is turned away for good.

Promises: O17 (after a resume an absent node rejoins by itself), O12; docs/operations.md, "Change a node's address".
Trigger: a power loss, a resume with node 2 away, and node 2 back under another address. In the control it keeps its address.
Cause: TcpNetwork::is_foreign admits a caller from before the resume only from its listed address, and the leader calls
only that. The node is unproven, so it is no stray copy, and --join does not ask for its seat either (try_to_confirm).
"""

from kit import *


def play(scene):
    nodes = scene.cluster(3)
    two = urls_of(nodes[:2])
    send(two, "early", range(3))
    for node in nodes:
        node.kill()
    scene.reboot(*nodes)
    for node in nodes[:2]:
        need(node.start().answers(), "a node did not start")
    need(scene.tool("resume", "--url", two[0]).returncode == 0, "resume failed")
    send(two, "late", range(3))
    back = scene.node("n2", "--join", ",".join(two), *SMALL, port=nodes[2].port if CONTROL else None)
    need(back.start().answers(), "node 2 did not start")
    if not all_up(two, 3, 30):
        raise Bug(f"expected node 2 to rejoin; the states are {states(two)}. It said: {back.said()}")
    return "node 2 rejoined"


run(play)
