"""Has a release write the folders of three nodes, and packs them with the batches that they hold.

    cd tests && TIDECP=the/release/tidecp python3 -m released.make released/0.1.0.tar.xz

The folders are left by SIGKILL. They hold a control snapshot with records after it, and a checkpoint with four stripes
after it. 0.1.0.tar.xz was written by commit f8ccfd9, 0.2.0.tar.xz by 1967430, 0.3.0.tar.xz by ece9033,
0.4.0-early.tar.xz by 1d6ad5d, 0.4.0.tar.xz by e783e68, 0.5.0.tar.xz by cf28a38, 0.6.0.tar.xz by 5bf64d5,
0.7.0.tar.xz by f4287de, and 0.8.0.tar.xz by 1fa74e5.
"""

import json
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from promises.client import Client
from promises.nemesis import RELEASED_PORTS, Cluster, eventually, kill
from promises.transport import Transport
from promises.workload import Workload
from support.trial import TIDECP, deliver, publish

FLAGS = ("--rank", 8, "--threads", 1)
WORKLOAD = Workload(batch_entries=400)
PINS = 60_000  # Enough records for every node to take a snapshot.


def checkpoints(cluster: Cluster) -> int:
    """The first node's count, since the others learn of a checkpoint's end only at the next round."""
    return int(cluster.describe()["nodes"][0]["checkpoints"])


def fill(cluster: Cluster) -> None:
    client = Client(cluster.urls, cluster.transport)
    bodies = [WORKLOAD.batch(3 * seq) for seq in range(12)]
    publish(client, "early", bodies[:8])
    with ThreadPoolExecutor(32) as pool:
        for url in [f"{cluster.urls[0]}/v1/versions/latest/pin?seconds=0"] * PINS:
            pool.submit(cluster.transport.request, "POST", url, None)
    # New disks drop those records, which are large. Their repair writes the checkpoint.
    for node in cluster.nodes:
        kill([node])
        node.wipe()
        node.start()
        cluster.await_repair()

    # An idle cluster writes a checkpoint after a second, so these must not pause.
    time.sleep(5)
    before = checkpoints(cluster)
    batches = [("early", 10), ("early", 11), ("late", 0), ("late", 1)]
    version = max(deliver(client, *sent).reply["version"] for sent in zip(batches, bodies[8:], strict=True))
    eventually(f"version {version}", lambda: client.read(cluster.urls[0], version=version)[0].status == 200)
    latest = json.loads(client.read(cluster.urls[0])[1])
    assert checkpoints(cluster) == before, "a checkpoint has replaced the last stripes"
    kill(cluster.nodes)
    acknowledged = [(put.reply, client.record.texts[put.body]) for put in client.record.puts if put.status == 200]
    (cluster.folder / "held.json").write_text(json.dumps({"latest": latest, "acknowledged": acknowledged}))


def pack(folder: Path, archive: Path, *further_parts: str) -> None:
    with tarfile.open(archive, "w:xz") as packed:
        for part in ("founded-with", "held.json", "node-0", "node-1", "node-2", *further_parts):
            packed.add(folder / part, part)


def main(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with closing(Cluster(TIDECP, folder, 3, FLAGS, Transport(), RELEASED_PORTS)) as cluster:
            cluster.up()
            fill(cluster)
        pack(folder, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
