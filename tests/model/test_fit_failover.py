"""The promise of fit in the first versions after a failure, when lost rows may have to be fitted again."""

import pytest

from promises.client import Client
from promises.nemesis import kill
from support.trial import StartCluster, generated_batches, judge, publish


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("kind", ["signed", "nonnegative"])
def test_the_fit_survives_a_minority_with_the_leader(start_cluster: StartCluster, size: int, kind: str) -> None:
    cluster = start_cluster(size, "--factors", kind, rank=16)
    client = Client(cluster.urls, cluster.transport)
    bodies = generated_batches(30_000, 500, "--seed", size)
    publish(client, "p", bodies[:50])
    kill([cluster.leader(), *cluster.followers()[: (size - 3) // 2]])
    for seq in (50, 51):
        publish(client, "p", [bodies[seq]], seq)
    judge(cluster, client.record, refits=3, versions_may_be_lost=size > 3)
