"""A new host whose flows come just before its peers' in an hour gets a row of zeros, and keeps it while the stream goes on.

Promise: M4 (a meaningful row in the first version that covers it), M5 (only established hosts' rows lag, and only from
  a million cells on).
Trigger: plain use, default settings. Twelve services have 300 clients each, every hour for a day. In the next hour one new
  client of one service reports first, and its 300 peers in the next batches, each under the gate's allowance. Then one
  stray flow comes every half second. In the control, the new host comes after its peers.
Cause: the fix of new_host_gets_row_of_zeros is partial. opens_a_component() in src/cp/round.cc ignores a pull of under a
  quarter of a cell's energy, so the source is solved while the component is zero in that hour. Later rounds do not name
  the host. Only a full refresh mends it, and RefreshSchedule::is_owed() needs a pause of 2 s in all traffic.
"""

import time

import kit
import numpy as np
from kit import block, joined, noise

NEW = (10 << 24) + 999_999


def service(k, hours, clients=None):
    clients = (10 << 24) + 1000 * k + np.arange(300) if clients is None else clients
    return block(clients, (32 << 24) + 100 * k + np.arange(2), 443, hours)


def main():
    rng, day = np.random.default_rng(1), np.arange(24)
    with kit.Cluster() as cluster:
        cluster.send(joined(*(service(k, day) for k in range(12)), noise(rng, 100_000, day)))
        cluster.send(joined(*(service(k, 24) for k in range(1, 12)), noise(rng, 4000, 24)))
        cluster.settle()
        batches = [service(0, 24, NEW), *np.array_split(service(0, 24), 3, axis=1)]
        for batch in batches[::-1] if kit.CONTROL else batches:
            cluster.first_covering(batch)
        for _ in range(30):
            cluster.send(noise(rng, 1, 24))
            time.sleep(0.5)
        document = cluster.wait()
        model = cluster.model(document)
        listed = cluster.json(f"/v1/versions/{document['version']}/lookup/{kit.address(NEW)}")["modes"]["src"]
        tensor = cluster.tensor(document)
    rows = tensor.aligned(*model)
    normal = np.prod([f.T @ f for f in rows[1:]], axis=0)
    at = np.searchsorted(tensor.keys[0], NEW)
    got, due = (float(np.sqrt(row @ normal @ row)) for row in (rows[0][at], tensor.solve(rows, 0)[0][at]))
    if due < 0.1:
        raise kit.Setup("the service has no component")
    return got < due / 2, (
        f"15 s and 30 batches after it came, the new host's row has a size of {got:.3f}; expected about "
        f"{due:.3f}, by least squares. Its lookup lists {len(listed)} components"
    )


kit.run(main)
