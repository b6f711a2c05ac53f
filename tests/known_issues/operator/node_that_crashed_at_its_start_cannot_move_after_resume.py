"""A node that crashed just after it started, and then missed a resume, is turned away for good at a new address.

Promise: O17, and docs/operations.md, "An absent node may come back later, and rejoins by itself". No disk is restored or replaced.
Trigger: node 2 restarts, and is killed as soon as /readyz says 200. The others lose power and are resumed. Node 2 returns with its
own, intact folder at another address.
Cause: TcpNetwork::has_missed_a_resume_and_moved (src/env/os/tcp_network.cc) wants the caller's last boot to equal the cluster's.
The caller takes it from its applied ledger (Ledger::show_last_boot), which after a start reaches only the commit index on its disk.
That lags, so a Boot that the others have committed is missing, and the true member passes for a replaced machine.
A preloaded library, built with gcc, makes the fsync of node 2 take SYNC_MS (20, as on a spinning disk). Control: it is killed 3 s later.
"""

from kit import *

SYNC_MS = int(os.environ.get("SYNC_MS", 20))
SLOW = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(MS * 1000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { usleep(MS * 1000); return syscall(SYS_fdatasync, file); }
"""


def play(scene):
    prefix = []
    if SYNC_MS:
        slow = scene.root / "slow.so"
        subprocess.run(
            ["gcc", "-shared", "-fPIC", f"-DMS={SYNC_MS}", "-o", slow, "-xc", "-"], input=SLOW, text=True, check=True
        )
        prefix = ["env", f"LD_PRELOAD={slow}"]
    nodes = scene.cluster(3)
    two, absent = nodes[:2], nodes[2]
    urls = urls_of(two)
    send(urls, "p", range(3))
    absent.kill()
    send(urls, "q", range(3))
    absent.start(prefix=prefix)
    need(until(lambda: call(absent.url, "GET", "/readyz")[0] == 200, 30, 0.001), "node 2 did not get ready")
    if CONTROL:
        time.sleep(3)
    absent.kill()
    send(urls, "r", range(3))
    for node in two:
        node.kill()
    scene.reboot(*nodes)
    need(all(node.start().answers() for node in two), "a node did not start")
    need(scene.tool("resume", "--url", urls[0]).returncode == 0, "resume failed")
    send(urls, "s", range(3))
    port = scene.ports(2)
    peers = ",".join([*(node.address for node in two), f"127.0.0.1:{port + 1}"])
    back = scene.node("n2", "--peers", peers, *SMALL, port=port).start()
    if not all_up(urls, 3, 30):
        raise Bug(f"after 30 s the nodes are {states(urls)}, and node 2 says {back.said()!r}")
    return "node 2 rejoined at its new address"


run(play)
