"""Has a release store something of every kind on three nodes, and packs their folders with a backup and some answers.

    cd tests && TIDECP=the/release/tidecp python3 -m released.make_everything released/everything/0.6.0.tar.xz

The folders are left by SIGKILL. The keys are not packed, since their certificates would expire.
0.6.0.tar.xz was written by commit 5bf64d5, 0.7.0.tar.xz by f4287de, and 0.8.0.tar.xz by 1fa74e5.
"""

import itertools
import json
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from promises.nemesis import RELEASED_PORTS, Cluster, eventually, kill
from promises.workload import FIRST_HOUR
from released.make import FLAGS, pack
from support.access import make_keys, transport_for
from support.api import ask, put, rows
from support.failures import settled
from support.findings import listed, scan
from support.trial import TIDECP, tidecp

SETTINGS = ("--factors", "nonnegative", "--retain-hours", 4, "--history-hours", 100)
SEALED_HOUR, OPEN_HOUR = 7, 8
QUESTIONS = [
    ("GET", "/v1/known-good", None),
    ("GET", "/v1/tokens", None),
    ("GET", "/v1/cursors", None),
    ("GET", "/v1/producers/hours", None),
    ("GET", "/v1/versions/latest/findings", None),
    ("GET", "/v1/events?after=0", None),
    ("GET", f"/v1/hours/{FIRST_HOUR}/components", None),
    ("POST", "/v1/query", {"from": FIRST_HOUR, "group_by": ["hour"]}),
    ("POST", "/v1/query", {"from": FIRST_HOUR, "src": ["::/0@north"]}),
    ("POST", "/v1/query", {"from": FIRST_HOUR, "dst": ["10.3.0.1"], "group_by": ["port", "hour"]}),
]


def hour(number: int) -> int:
    return FIRST_HOUR + 3600 * number


def block(sources: range, seconds: int) -> str:
    """Cells so regular that their file takes little room in the archive."""
    cells = itertools.product(sources, range(12), range(12))
    return "".join(f"10.2.{src >> 8}.{src & 255},10.3.0.{dst},{port},{seconds},1\n" for src, dst, port in cells)


def store(cluster: Cluster, batch: str, lines: str) -> None:
    assert put(cluster, batch, lines).status == 200
    settled(cluster)


def fill_the_history(cluster: Cluster) -> None:
    """Its scan ends when the window moves on, and leaves its triage behind."""
    store(cluster, "hours/0", "".join(rows(300, hour(number), number) for number in range(3)))
    store(cluster, "hours/1?site=north", f"10.0.0.1,192.0.2.1,443,{hour(1)},5\nfd00:1::1,fd00:2::1,22,{hour(1)},2\n")
    triage(cluster, scan(cluster, "198.51.100.1")["id"], "false")
    store(cluster, "hours/2", "".join(rows(300, hour(number), number) for number in range(3, SEALED_HOUR)))
    eventually("its end", lambda: not listed(cluster, "host=198.51.100.1"))


def triage(cluster: Cluster, finding: int, status: str) -> None:
    change = {"status": status, "owner": "ann", "note": "Zoë asked the site"}
    assert ask(cluster, "PATCH", f"/v1/findings/{finding}", json.dumps(change)).status == 200


def fill_the_window(cluster: Cluster) -> None:
    for seq in range(4):  # Three workers seal no fewer cells.
        store(cluster, f"large/{seq}", block(range(2800 * seq, 2800 * (seq + 1)), hour(SEALED_HOUR)))
    store(cluster, "hours/4", block(range(200), hour(OPEN_HOUR)))
    store(cluster, "hours/5?site=north", f"10.0.0.1,192.0.2.1,443,{hour(OPEN_HOUR)},0.5\n")
    triage(cluster, scan(cluster, "198.51.100.2", OPEN_HOUR)["id"], "confirmed")
    seqs = itertools.count()

    def is_sealed() -> bool:
        store(cluster, f"drip/{next(seqs)}", block(range(60), hour(OPEN_HOUR)))
        return all(node["sealed_nonzeros"] for node in cluster.describe()["nodes"])

    eventually("sealed files", is_sealed, patience=900)
    store(cluster, "log/0?cursor=500", rows(10, hour(OPEN_HOUR)))
    entry = {"host": "192.0.2.98", "peer": "10.0.0.0/8@north", "port": 123, "reason": "NTP", "until": 2**33}
    assert ask(cluster, "POST", "/v1/known-good?add=192.0.2.99", json.dumps({"add": entry})).status == 200


def fill(cluster: Cluster, keys: Path) -> None:
    as_admin = "--url", cluster.urls[0], "--ca-file", keys / "ca.pem", "--token-file", keys / "admin.token"
    tokens = {
        name: tidecp("tokens", "add", name, "--role", "analyst", *as_admin).strip() for name in ("kept", "revoked")
    }
    tidecp("tokens", "revoke", "revoked", *as_admin)
    fill_the_history(cluster)
    fill_the_window(cluster)

    # Late rows, for a sealed file and for the history, which has no time to fold them into a pack.
    store(cluster, "log/1?cursor=900&previous=500", block(range(2), hour(SEALED_HOUR)) + block(range(1), hour(1)))
    tidecp("backup", *as_admin, cluster.folder / "backup")
    answers = []
    for method, path, fields in QUESTIONS:
        request = method, path, json.dumps(fields) if fields else None
        reply = ask(cluster, *request)
        assert reply.status == 200, reply.text
        answers.append((request, reply.json()))
    held = {"settings": SETTINGS, "latest": settled(cluster), "tokens": tokens, "answers": answers}
    held["audit"] = tidecp("audit", *as_admin).splitlines()
    kill(cluster.nodes)
    (cluster.folder / "held.json").write_text(json.dumps(held))


def main(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        keys = make_keys(folder / "keys")
        flags = (*FLAGS, *SETTINGS, "--credentials", keys)
        with closing(Cluster(TIDECP, folder, 3, flags, transport_for(keys, "admin"), RELEASED_PORTS)) as cluster:
            cluster.up()
            fill(cluster, keys)
        pack(folder, archive, "backup")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
