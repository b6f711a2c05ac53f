"""A sender may bin its times in one form of a batch and not in the other. In one form, every second counts."""

import pytest

from promises.nemesis import kill, start
from promises.workload import FIRST_HOUR
from support.api import put
from support.trial import StartCluster
from tidecp import Client, Error


def test_a_time_at_the_start_of_a_bin_is_other_content_in_the_same_form(start_cluster: StartCluster) -> None:
    cluster = start_cluster(3, rank=2)

    def csv(seq: int, second: int) -> int:
        return put(cluster, f"p/{seq}", f"10.0.0.1,192.0.2.1,443,{FIRST_HOUR + second},1\n").status

    def binary(seq: int, second: int) -> None:
        row = {"src": ["10.0.0.1"], "dst": ["192.0.2.1"], "port": [443], "ts": [FIRST_HOUR + second]}
        Client(cluster.urls).send("p", seq, row)

    assert (csv(0, 0), csv(1, 1800)) == (200, 200)
    binary(2, 0)
    for _ in ("before", "after a replay of the log"):
        assert (csv(0, 1800), csv(1, 0)) == (409, 409)
        assert (csv(0, 0), csv(1, 1800), csv(2, 1800)) == (200, 200, 200)
        binary(0, 1800)
        binary(1, 0)
        for seq in 1, 2:
            with pytest.raises(Error, match="other content"):
                binary(seq, 1)
        kill(cluster.nodes)
        start(cluster.nodes)
