"""Has release 0.4.0 pin eight versions, of which it stores only some, and packs the folders of its three nodes.

    cd tests && TIDECP=the/release/tidecp python3 -m released.make_lost_pins released/lost_pins/0.4.0.tar.xz

The folders are left by SIGKILL. They were written by commit e783e68.
"""

import json
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from promises.client import Client
from promises.nemesis import RELEASED_PORTS, Cluster, kill
from promises.transport import Transport
from released.make import FLAGS, WORKLOAD, pack
from support.trial import TIDECP, publish


def pin_a_new_version(cluster: Cluster, number: int) -> int:
    publish(Client(cluster.urls, cluster.transport), f"pinned-{number}", [WORKLOAD.batch(number)])
    reply = cluster.transport.request("POST", f"{cluster.urls[0]}/v1/versions/latest/pin?seconds=3600")
    return int(reply.json()["version"])


def main(archive: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with closing(Cluster(TIDECP, folder, 3, FLAGS, Transport(), RELEASED_PORTS)) as cluster:
            cluster.up()
            pinned = [pin_a_new_version(cluster, number) for number in range(8)]
            kill(cluster.nodes)
        (folder / "held.json").write_text(json.dumps({"pinned": pinned}))
        pack(folder, archive)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
