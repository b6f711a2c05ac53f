"""After an upgrade, 0.4.0 is put back by mistake, and the service restarts it again and again. Back on the new build, the node counts as rebooted.

Promise: C19 (a restarted process is sound and counts at once), C5, O20, O22. A cluster of one, or two nodes of three, answer 503 until `tidecp resume`.
Trigger: as in refused_old_build_counts_as_reboot, but 0.4.0 is started STARTS (45) times, as the service does in 90 s. It stops each time.
Cause: testimony_of (src/consensus/storage.cc) believes this release's witness only if 0.4.0 wrote nothing. 0.4.0 loads the log, and
its first write races with the record that makes it stop. Once that write wins, the log itself says "unproven".
NODES is 3, of which one is stopped, or 1. Control: the old build is not started.
"""

import sys

from kit import *

OLD = os.environ.get("TIDECP_OLD") or sys.exit(print("SETUP: TIDECP_OLD must name release 0.4.0") or 2)
COUNT, STARTS = int(os.environ.get("NODES", 3)), int(os.environ.get("STARTS", 45))


def play(scene):
    nodes = scene.founders(COUNT)
    urls, node = urls_of(nodes), nodes[0]
    for one in nodes:
        one.argv[0] = OLD
        one.start()
    need(all(one.answers() for one in nodes), "0.4.0 did not start")
    need(scene.tool("init", "--url", urls[0]).returncode == 0 and all_up(urls, COUNT), "not founded")
    send(urls, "p", range(2))
    for one in nodes:
        one.stop()
        one.argv[0] = TIDECP
        one.start()
        need(one.answers() and all_up(urls, COUNT), "the upgrade failed")
    need(until(lambda: (get(urls, "/v1/cluster") or {}).get("protocol") == 5, 20), "the protocol did not rise")
    send(urls, "q", range(2))
    if COUNT > 1:
        nodes[-1].stop()
    node.stop()
    log = lambda: [file.read_bytes() for file in sorted(node.dir.glob("control-*"))]
    before, wrote = log(), None
    node.argv[0] = OLD
    for start in range(0 if CONTROL else STARTS):
        node.start()
        need(until(lambda: not node.runs(), 15), "0.4.0 did not stop")
        wrote = wrote or (log() != before and start + 1)
    node.argv[0] = TIDECP
    node.start()
    if not try_send(urls, "r", range(2), 20):
        raise Bug(
            f"0.4.0 stopped each time, and wrote the log at start {wrote}. The new build answers {put(node.url, 'r', 0, timeout=25)}"
        )
    return f"the node went on at once (0.4.0 wrote: {wrote})"


run(play)
