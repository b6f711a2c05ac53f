"""While stalled uploads keep arriving, a healthy client's batch of 500 kB waits for 20 s and gets 503.

Promise: A23 (idle and slow clients cannot block others). A variant of stalled_clients_block_others.
Trigger: the original's 1 MB uploads that stall near their end, but 120 a second and not all at once. The node has 2,000 MB.
In the control all of them finish.
Cause: Quota::next_waiter (src/serve/quota.cc) serves the newest waiter first. Room comes once a second, and by then newer stalled
clients are ahead of it. It is too large for the kernel's buffer, so until it is read it looks like one of them.
"""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, PORT, Cluster, judge

ROW = b"src,dst,port,ts\n10.0.0.1,10.0.0.2,443,1767225600\n"
BODY = ROW.ljust(1 << 20, b" ")


def upload(number: int) -> None:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", PORT), 30) as link:
        link.sendall(b"PUT /v1/batches/c%d/0 HTTP/1.1\r\nContent-Length: %d\r\n\r\n" % (number, len(BODY)))
        link.sendall(BODY if CONTROL else BODY[:-1000])
        link.recv(1000)


def scene() -> list[str]:
    over = threading.Event()

    def arrive() -> None:
        number = 0
        while not over.wait(1 / 120):
            threading.Thread(target=upload, args=(number := number + 1,), daemon=True).start()

    def healthy(number: int) -> tuple[int, float]:
        time.sleep(3 + 0.37 * number)
        start = time.monotonic()
        return cluster.call("PUT", f"batches/healthy/{number}", ROW.ljust(500_000, b" "))[0], round(
            time.monotonic() - start, 1
        )

    with Cluster("--memory-limit-mb", "2000") as cluster, ThreadPoolExecutor(10) as pool:
        threading.Thread(target=arrive, daemon=True).start()
        results = list(pool.map(healthy, range(10)))
        over.set()
    bad = [it for it in results if it[0] != 200 or it[1] > 8]
    return [f"expected 200 within 8 s for ten batches of 500 kB, got (status, seconds) {results}"] if bad else []


judge(scene, "all ten got 200 within 8 s")
