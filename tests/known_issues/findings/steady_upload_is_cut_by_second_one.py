"""An 18 MB batch that arrives steadily at 30 Mbit/s gets 408 at every try on a 2 GB node, if one other collector sends 3 MB a second.

Promises: A20, A22 (a body gets 20 s and more). A variant of lone_upload_gets_408_on_small_node.
Trigger: plain use: two collectors. The control has only the first.
Cause: Quota::reclaim (src/serve/quota.cc) spares a transfer only while nobody waits. Any waiter has it expired, though it needs only
a second or two more, and the waiter has 20 s.
"""

import socket
import threading
import time
from contextlib import suppress

from kit import CONTROL, PORT, Cluster, judge

HEADER, ROW = b"src,dst,port,ts,note\n", b"10.0.0.1,10.0.0.2,443,1767225600," + b"x" * 66 + b"\n"
BODY = HEADER + ROW * 180_000


def put(name: int) -> int:
    with socket.create_connection(("127.0.0.1", PORT), 40) as link:
        link.sendall(b"PUT /v1/batches/c%d/0 HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % (name, len(BODY)))
        with suppress(OSError):
            for at in range(0, len(BODY), 100_000):
                link.sendall(BODY[at : at + 100_000])
                time.sleep(0.025)
        return int(link.recv(100).split()[1])


def scene() -> list[str]:
    over, statuses = threading.Event(), []

    def other() -> None:
        while not CONTROL and not over.wait(1):
            cluster.call("PUT", f"batches/other/{cluster.batches}", HEADER + ROW * 30_000)
            cluster.batches += 1

    with Cluster("--memory-limit-mb", "2000") as cluster:
        (thread := threading.Thread(target=other)).start()
        while len(statuses) < 6 and 200 not in statuses:
            statuses.append(put(0))
        over.set()
        thread.join()
    return [] if 200 in statuses else [f"expected 200, got {statuses}"]


judge(scene, "the batch was stored")
