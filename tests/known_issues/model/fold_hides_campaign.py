"""A campaign that is 13 times the weakest component gets none, and two services lose their ids and become `cancelled`.

Promise: M6, B3. Trigger: plain use, one node, defaults. 32 services on port 443; then the clients of the first reach the servers of the second on 445.
--control: other clients do. --expired: with --retain-hours 8, judges the model 16 hours after the campaign's last cell has expired.
"""

import sys

import kit
import numpy as np
from kit import block, joined, noise

A = np.arange
EXPIRED = "--expired" in sys.argv
clients = lambda i: (70 << 24) + 65536 * i + A(120 if i < 2 else 9 if i == 31 else 60)
servers = lambda i: (90 << 24) + 256 * i + A(6)


def main():
    rng = np.random.default_rng(1)
    usual = lambda hours: joined(
        *[block(clients(i), servers(i), 443, hours) for i in range(32)], noise(rng, 1250 * len(hours), hours, 50000)
    )
    with kit.Cluster(flags=["--retain-hours", 8] if EXPIRED else []) as c:
        parts = lambda d: [c.json(f"/v1/versions/{d['version']}/components/{x['id']}?top=1") for x in d["components"]]
        c.send(usual(A(8)))
        before = parts(c.settle(1))
        c.send(block(clients(0) + 5000 * kit.CONTROL, servers(1), 445, A(8)))
        c.wait()
        for hour in range(8, 32) if EXPIRED else ():
            c.send(usual([hour]))
            c.wait()
        idle = c.settle()
        after, refits = parts(idle), c.verify()
    cancelled = [(x["id"], round(x["weight"])) for x in after if x["cancelled"]]
    own = [x["id"] for x in after if x["top"]["port"][0]["label"] == 445]
    lost = [(x["id"], round(x["weight"])) for x in before if x["id"] not in [y["id"] for y in after]]
    ratio = refits["exact_fit"] / max(refits[k] for k in ("continued_fit", "random_fit", "seeded_fit"))
    text = f"components with port 445 on top: {own}; cancelled: {cancelled}; ids lost: {lost}; fit {idle['fit']:.5f}, {ratio:.4f} of the best refit, seeded {refits['seeded_fit']:.5f}"
    return bool(cancelled) if EXPIRED else not own, text


kit.run(main)
