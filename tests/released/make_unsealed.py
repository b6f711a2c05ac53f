"""Has three nodes at protocol 5 store findings, a pin and an hour that later releases seal, and packs their folders.

    cd tests && TIDECP=the/tidecp_level5 python3 -m released.make_unsealed released/unsealed/protocol-5.tar.xz

The folders are left by SIGKILL. They were written by `tidecp_level5`, a build from before bc7fe6a5 that kept to the
protocol and formats of 0.5.0.
"""

import json
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from promises.nemesis import RELEASED_PORTS, Cluster, eventually, kill
from promises.transport import Transport
from released.make import FLAGS, pack
from released.make_everything import block, hour, store
from support.api import ask
from support.failures import settled
from support.findings import listed
from support.trial import TIDECP

SCANS = 600


def scans(sources: range) -> str:
    return "".join(f"11.0.{i >> 8}.{i & 255},10.0.0.1,{port},{hour(1)},1\n" for i in sources for port in range(40))


def fill(cluster: Cluster) -> None:
    for seq in range(4):  # Three workers seal no fewer cells.
        store(cluster, f"large/{seq}", block(range(2800 * seq, 2800 * (seq + 1)), hour(0)))
    store(cluster, "open/0", block(range(200), hour(1)))
    assert ask(cluster, "POST", "/v1/known-good?add=192.0.2.201").status == 200
    store(cluster, "scans/0", scans(range(SCANS // 2)))
    eventually("the scans", lambda: len(listed(cluster, "limit=1000")) == SCANS // 2)
    pinned = ask(cluster, "POST", "/v1/versions/latest/pin?seconds=3600").json()["version"]
    store(cluster, "scans/1", scans(range(SCANS // 2, SCANS)))
    eventually("the scans", lambda: len(listed(cluster, "limit=1000")) == SCANS)
    paths = (f"{pinned}/findings?limit=1000", "latest/findings?limit=1000", "latest/cells?src=10.2.40.1&top=1000")
    answers = {path: ask(cluster, "GET", f"/v1/versions/{path}").json() for path in paths}
    held = {"latest": settled(cluster), "answers": answers}
    kill(cluster.nodes)
    (cluster.folder / "held.json").write_text(json.dumps(held))


def main(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with closing(Cluster(TIDECP, folder, 3, FLAGS, Transport(), RELEASED_PORTS)) as cluster:
            cluster.up()
            fill(cluster)
        pack(folder, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
