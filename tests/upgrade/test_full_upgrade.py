"""A rolling upgrade of a cluster that is too full for half of its nodes."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import pytest

from promises.cap import MIB, peak_bytes
from promises.nemesis import eventually, start
from support.machines import Machines, machines_in
from support.memory import has_room_for, hosts, refusal_for_memory
from support.trial import TIDECP, tidecp
from support.upgrade import PREVIOUS, restart

LIMIT_MB = 150
BATCH = 20_000


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


@pytest.mark.parametrize("size", [2, 4])
@pytest.mark.previous
def test_a_full_cluster_is_up_and_reads_its_cells_after_each_step(
    request: pytest.FixtureRequest, machines: Machines, size: int
) -> None:
    if size > 2:
        request.getfixturevalue("at_scale")
    nodes = machines.peers(size, "--memory-limit-mb", LIMIT_MB)
    for node in nodes:
        node.argv[0] = str(PREVIOUS)
    start(nodes)
    tidecp("init", "--url", nodes[0].url)
    machines.await_up(nodes)
    for seq in itertools.count():
        has_room = has_room_for(machines, nodes, f"fill/{seq}", hosts(seq * BATCH, BATCH))
        if not has_room or refusal_for_memory(machines, nodes[0]):
            break
    url = f"{nodes[0].url}/v1"
    cells = BATCH * (seq + has_room)

    def counts_all_cells() -> bool:
        reply = machines.transport.request("POST", f"{url}/query", '{"group_by": ["hour"]}')
        return reply.status == 200 and reply.json()["rows"][0]["cells"] == cells

    for node in nodes:
        restart(node, TIDECP)
        machines.await_up(nodes)
        eventually(f"a query of all cells after the upgrade of {node}", counts_all_cells)
        assert all(peak_bytes(other) < LIMIT_MB * MIB for other in nodes)
