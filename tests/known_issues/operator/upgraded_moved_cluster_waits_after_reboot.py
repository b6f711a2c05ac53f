"""A cluster that was moved under 0.4.0 takes all its folders for copies when it first starts on the new release after a reboot.

Promises: C19 (a rebooted machine is unproven, not damaged), C20, O19.
Trigger: 0.4.0 (the program in TIDECP_OLD) restores a backup with --moved, resumes, and runs. The machines are stopped, upgraded and
rebooted. In the control the cluster was never moved.
Cause: 0.4.0 never logged the new addresses, so Addresses sees `displaced && moved && !sound`, and weigh_disk stores kDamaged.
"""

from kit import *

OLD = os.environ.get("TIDECP_OLD")


def play(scene):
    need(OLD, "TIDECP_OLD must name release 0.4.0")

    def start(nodes, program):
        for node in nodes:
            node.argv[0] = program
            need(node.start().answers(), "a node did not start")

    nodes = scene.founders(3)
    start(nodes, OLD)
    need(scene.tool("init", "--url", nodes[0].url).returncode == 0, "init failed")
    send(urls_of(nodes), "early", range(3))
    if not CONTROL:
        for node in nodes:
            node.kill()
        first, nodes = nodes, scene.founders(3, "--moved", *SMALL, name="m")
        for old, new in zip(first, nodes):
            copy(old.dir, new.dir)
        start(nodes, OLD)
        need(scene.tool("resume", "--url", nodes[0].url).returncode == 0, "resume failed")
    urls = urls_of(nodes)
    send(urls, "late", range(3))
    need(all_up(urls, 3), "the nodes did not come up")
    for node in nodes:
        node.kill()
    scene.reboot(*nodes)
    start(nodes, TIDECP)
    if not try_send(urls, "last", [0], 20):
        raise Bug(f"expected it to go on; it answers {put(urls[0], 'last', 0, timeout=30)}")
    return "it goes on"


run(play)
