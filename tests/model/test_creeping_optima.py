"""While scans that cross grow slowly, an optimum in which components cancel pulls ahead."""

import math

import numpy as np
import pytest

from promises.model import PROMISED_RATIO
from promises.refit import Refitter
from support.enlarged import enlarged, explained, first_version, growing_scene, tensor_of
from support.trial import StartCluster
from tidecp import Client

RANK = 4
STARTS = 10  # About one in ten finds that optimum.


# A pair of components must take in a third, one must become a pair, and two plain ones must become three that cancel.
@pytest.mark.parametrize(
    ("seed", "times", "loaded", "last"), [(885008, 19, 56, 61), (885008, 17, 42, 48), (8, 22, 66, 73)]
)
def test_each_version_keeps_the_promise(
    start_cluster: StartCluster, seed: int, times: int, loaded: int, last: int
) -> None:
    _, load, feed = growing_scene(seed)
    batches = [load, *np.array_split(feed, 160, axis=1)]
    cluster = start_cluster(1, "--values", "count", rank=RANK)
    (url,) = cluster.urls
    client = Client(url)
    for covered in range(loaded, last + 1):
        sent = np.hstack(batches[: covered + 1])
        version = first_version(client, url, enlarged(sent if covered == loaded else batches[covered], times))
        x = tensor_of(sent, "count")
        held = explained(version, cluster.transport.get(version).json(), x) / times**2
        fit = 1 - math.sqrt(1 - held / (x.values @ x.values))
        refit = max(Refitter(x).from_random_start(RANK, start)[1] for start in range(STARTS))
        assert fit >= PROMISED_RATIO * refit, f"after {covered} batches"
