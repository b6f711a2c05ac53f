"""Has release 0.4.0 fit a day that its search does badly on, and packs the folders of its three idle nodes.

    cd tests && TIDECP=the/release/tidecp python3 -m released.make_poor_model released/poor_model

A second archive has so many hosts that their search needs much memory. Both were written by commit e783e68.
"""

import json
import random
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from promises.client import Client
from promises.nemesis import RELEASED_PORTS, Cluster, eventually, kill
from promises.transport import Transport
from promises.workload import FIRST_HOUR, HEADER
from released.make import pack
from support.memory import hosts
from support.trial import TIDECP, publish
from support.upgrade import PROMISED_FIT


def day() -> str:
    """Clients that rotate among servers, eight small scans, and noise."""
    rng = random.Random(1)
    flows = [(f"10.0.{c >> 8}.{c & 255}", f"32.0.0.{(c + h) % 20}", 443, h) for c in range(600) for h in range(24)]
    flows += [(f"60.0.0.{k}", f"61.0.{k}.{i}", 22 + k, 23) for k in range(8) for i in range(100)]
    flows += [
        (f"11.0.{rng.randrange(20)}.{i % 250}", f"33.0.{rng.randrange(20)}.{rng.randrange(250)}", i % 997, i % 24)
        for i in range(3000)
    ]
    return HEADER + "".join(f"\n{src},{dst},{port},{FIRST_HOUR + 3600 * hour},1" for src, dst, port, hour in flows)


def fit(folder: Path, body: str) -> float:
    with closing(Cluster(TIDECP, folder, 3, ("--rank", 8, "--threads", 1), Transport(), RELEASED_PORTS)) as cluster:
        cluster.up()
        client = Client(cluster.urls, cluster.transport)
        publish(client, "day", [body])
        # Surveys bring a few more versions, and the last one's model is saved too.
        url = f"{cluster.urls[0]}/v1/versions/latest"
        eventually("an idle cluster", lambda: bool(cluster.transport.get(url).json()["staleness"]["age_seconds"] > 9))
        assert cluster.describe()["nodes"][0]["checkpoints"] > 0
        latest = json.loads(client.read(cluster.urls[0])[1])
        kill(cluster.nodes)
    (folder / "held.json").write_text(json.dumps({"latest": latest}))
    return float(latest["fit"])


def pack_a_poor_one(archive: Path, body: str, most_fit: float) -> None:
    """The search is lucky now and then."""
    while not archive.exists():
        with tempfile.TemporaryDirectory() as name:
            if fit(Path(name), body) < most_fit:
                pack(Path(name), archive)


if __name__ == "__main__":
    pack_a_poor_one(Path(sys.argv[1]) / "day.tar.xz", day(), 0.95 * PROMISED_FIT)
    pack_a_poor_one(Path(sys.argv[1]) / "hosts.tar.xz", f"{HEADER}\n{hosts(0, 150_000)}", 1)
