"""Late rows that fit the disks once they are folded are taken, however fast they come."""

import random
import struct
from functools import partial

from promises.nemesis import eventually
from support.history import time_of
from support.storage import await_start, store, strangers
from support.trial import StartCluster, let_expire


def test_a_burst_of_late_rows_is_folded_on_full_disks(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, "--retain-hours", 2, "--history-hours", 500, "--disk-limit-mb", 160, rank=2)
    let_expire(cluster.urls)
    store(cluster, "live/0", "".join(strangers(0, 50, hour) for hour in range(390, 400)))
    await_start(cluster, "window_start", 398)
    chance, size = random.Random(1), 60_000
    header = b"\x89TCB" + bytes([1, 0, 4, 16, 16, 2, 4, 0]) + struct.pack("<I", size)
    for seq in range(28):
        rows = bytearray(chance.randbytes(34 * size))  # Two IPv6 hosts and a port each, which do not compress.
        rows[: 32 * size : 16] = b"\x20" * (2 * size)
        body = header + rows + struct.pack("<I", time_of(40 + seq // 3)) * size
        send = partial(cluster.transport.request, "PUT", f"{cluster.urls[0]}/v1/batches/late/{seq}", body)
        eventually("room for a batch", lambda send=send: send().status == 200)  # type: ignore[misc]
