"""Waits for a cluster that has lost nodes."""

from promises.nemesis import Cluster, eventually
from promises.record import Json


def settled(cluster: Cluster) -> Json:
    """The version that covers every acknowledged batch."""

    def attempt() -> Json | None:
        reply = cluster.transport.get(f"{cluster.running()[0].url}/v1/versions/latest")
        return reply.json() if reply.status == 200 and not reply.json()["staleness"]["batches_behind"] else None

    return eventually("a version with all batches", attempt, patience=600)
