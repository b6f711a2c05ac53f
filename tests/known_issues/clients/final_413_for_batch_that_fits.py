"""A batch gets the final 413, "could never fit", from a nearly empty node that takes the very same batch a few seconds later.

Trigger: a batch of 600,000 flows among 200 hosts (300 MB, rank 128).
Cause: since 72005c3, Room::never_fits judges by the present room if the cluster holds under a quarter of the batch. But that room
varies from moment to moment, likely with the memory of the upload itself.
docs/operations.md keeps 413 for a batch that "would not fit even an empty cluster", and C17 asks
for 429. A sender that obeys the 413 gives the batch up, and the Python client raises.
It depends on timing, and shows in about half of the runs.
--control sends half as many flows, which is far from the edge of the room.
"""

from kit import *

FLOWS = 300_000 if CONTROL else 600_000


def play(scene):
    scene.start(rank=128, memory_mb=300)
    body = HEADER + "".join(
        f"{START},10.0.0.{i % 100},11.0.0.{i // 100 % 100},{1 + i // 10000}\n" for i in range(FLOWS)
    )
    # This narrows the room. An empty node shows the bug too, but not in every run.
    hosts = "".join(f"{START},12.0.{i >> 8}.{i & 255},13.0.{i >> 8}.{i & 255},{1 + i % 5000}\n" for i in range(15_000))
    if call(scene.port, "PUT", "/v1/batches/hosts/0", HEADER + hosts)[0] != 200:
        raise Setup("the first batch was refused")
    scene.latest()
    statuses = []
    for _ in range(12):
        statuses.append(call(scene.port, "PUT", "/v1/batches/flows/0", body)[0])
        if statuses[-1] == 200:
            if 413 in statuses:
                raise Bug(f"the same batch got {statuses}")
            return f"the batch got {statuses}"
        time.sleep(2)
    raise Setup(f"it never fitted: {statuses}")


run(play)
