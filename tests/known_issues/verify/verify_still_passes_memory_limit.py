"""With a disk limit just above the new refusal's bar, `verify` still takes a node past its --memory-limit-mb.

Promise: OP3.
Trigger: that of disk_limit_takes_node_past_memory_limit, with a disk limit of 240 MB (DISK). The control has 1,000 MB.
Cause: 094eea05. have_room's four dense rows for each label are too few.
"""

import time

import kit
import numpy as np
from kit import CONTROL, SOURCE, TARGET, Bug, Cluster, flows, hour

LIMIT = 300
FLAGS = [
    "--threads",
    2,
    "--disk-limit-mb",
    1000 if CONTROL else int(kit.os.environ.get("DISK", 240)),
    "--memory-limit-mb",
]


def scene():
    with Cluster(1, *FLAGS, 3000) as cluster:
        row = np.arange(600_000)
        cluster.store(flows(SOURCE + row, TARGET + row % 40, 443, hour(0)), 100)
        time.sleep(5)
        cluster.stop(0)
        cluster.start(0, [*FLAGS, LIMIT])
        cluster.await_ready()
        cluster.await_up()
        time.sleep(10)
        status, _ = cluster.ask(0, "POST", "/v1/verify", None, 40)
        if (peak := cluster.memory_mb(0, "VmHWM")) > LIMIT:
            raise Bug(f"expected at most {LIMIT} MB of memory, got {peak:.0f} MB in a verify that answered {status}")
        return f"it took at most {peak:.0f} MB, and verify answered {status}"


kit.run(scene)
