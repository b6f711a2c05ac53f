"""What docs/batches.md says of cursors."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import pytest

from promises.nemesis import Node, eventually, kill, start
from promises.transport import Reply
from promises.workload import FIRST_HOUR, HEADER
from support.machines import Machines, machines_in
from support.trial import TIDECP, let_expire
from support.upgrade import found

OLD_LOG = "edge-0123456789abcdef"


@pytest.fixture
def machines(tmp_path: Path) -> Iterator[Machines]:
    with machines_in(tmp_path) as made:
        yield made


def rows(first: int, count: int = 1, hour: int = 0) -> str:
    time = FIRST_HOUR + 3600 * hour
    return HEADER + "".join(f"\n10.0.0.1,10.0.0.2,{port},{time},1" for port in range(first, first + count))


def put(machines: Machines, node: Node, batch: str, body: str, **arguments: object) -> Reply:
    url = f"{node.url}/v1/batches/{batch}?{urlencode(arguments)}".rstrip("?")

    def answer() -> Reply | None:
        reply = machines.transport.request("PUT", url, body)
        return reply if reply.status in (200, 400, 409) else None

    return eventually("a final answer", answer)


def get(machines: Machines, node: Node, path: str) -> Any:
    url = f"{node.url}/v1/{path}"
    return eventually(path, lambda: reply if (reply := machines.transport.get(url)).status == 200 else None).json()


def version_from(machines: Machines, node: Node, acknowledgement: Reply) -> Any:
    assert acknowledgement.status == 200, acknowledgement.text
    return get(machines, node, f"versions/latest?min_version={acknowledgement.json()['version']}")


def test_a_batch_and_its_cursor_are_stored_together_or_not_at_all(machines: Machines) -> None:
    first, second, third = nodes = machines.found(3)
    assert put(machines, first, "log/0", rows(0), cursor="1", previous="0").status == 409
    acknowledged = put(machines, first, "log/0", rows(0), cursor="1").json()
    assert put(machines, second, "log/0", rows(0), cursor="1").json() == acknowledged
    conflicts: list[tuple[str, str, dict[str, str]]] = [
        ("log/0", rows(0), {"cursor": "other"}),
        ("log/0", rows(0), {}),
        ("log/0", rows(9), {"cursor": "1"}),
        ("log/1", rows(9), {}),
        ("log/1", rows(9), {"cursor": "2"}),
        ("log/1", rows(9), {"cursor": "2", "previous": "0"}),
        ("log/2", rows(9), {"cursor": "2", "previous": "1"}),
    ]
    for batch, body, arguments in conflicts:
        reply = put(machines, third, batch, body, **arguments)
        assert (reply.status, "needs seq 1 and previous=1" in reply.text) == (409, True), (batch, arguments)
    for arguments in ({"previous": "1"}, {"cursor": "a b"}, {"cursor": "a" * 1025}, {"cursor": "2", "time": "x"}):
        assert put(machines, third, "log/1", rows(9), **arguments).status == 400
    last = put(machines, third, "log/1", HEADER, cursor="2", previous="1")

    kill(nodes)
    start(nodes)
    version = version_from(machines, second, last)
    assert (version["nonzeros"], version["covers"]) == (1, {"log": [[0, 1]]})
    assert get(machines, first, "cursors")["cursors"] == [{"producer": "log", "cursor": "2", "next_seq": 2}]
    assert get(machines, first, "producers/log")["admitted"] == [[0, 1]]
    assert get(machines, first, "producers")["producers"] == ["log"]


def test_collectors_that_race_for_one_log_store_each_row_once(machines: Machines) -> None:
    nodes = machines.found(3)
    length = 60

    def collect(collector: int) -> None:
        node, size = nodes[collector % 3], 1 + collector
        while True:
            known = get(machines, node, "cursors?prefix=log")["cursors"]
            at, seq = (int(known[0]["cursor"]), known[0]["next_seq"]) if known else (0, 0)
            if at == length:
                return
            count = min(size, length - at)
            previous = {"previous": at} if known else {}
            assert put(machines, node, f"log/{seq}", rows(at, count), cursor=at + count, **previous).status != 400

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(collect, range(6)))
    assert sum(receipt["entries"] for receipt in get(machines, nodes[0], "producers/log")["receipts"]) == length
    raced = version_from(machines, nodes[0], put(machines, nodes[0], "last/0", HEADER))
    (lone,) = machines.found(1)
    whole = version_from(machines, lone, put(machines, lone, "whole/0", rows(0, length)))
    assert raced["cell_digest"] == whole["cell_digest"]


def test_a_restore_takes_the_cursor_back_with_the_rows(machines: Machines) -> None:
    (node,) = nodes = machines.found(1)
    version_from(machines, node, put(machines, node, "log/0", rows(0), cursor="1"))
    kill(nodes)
    (restored,) = machines.copy(nodes)
    kill([restored])
    start(nodes)
    assert put(machines, node, "log/1", rows(1), cursor="2", previous="1").status == 200
    epoch = get(machines, node, "cursors")["epoch"]
    kill(nodes)
    start([restored])
    machines.resume_and_promote([restored])
    page = get(machines, restored, "cursors")
    assert (page["cursors"][0]["cursor"], page["epoch"] != epoch) == ("1", True)
    assert put(machines, restored, "late/0", rows(0), cursor="1", epoch=epoch).status == 409
    assert put(machines, restored, "late/0", rows(0), cursor="1", epoch=page["epoch"]).status == 200
    assert put(machines, restored, "log/2", rows(2), cursor="3", previous="2").status == 409
    again = put(machines, restored, "log/1", rows(1), cursor="2", previous="1")
    assert version_from(machines, restored, again)["nonzeros"] == 2


def test_a_log_is_forgotten_with_its_rows_and_may_then_be_sent_again(machines: Machines) -> None:
    (node,) = found(machines, [TIDECP], flags=("--retain-hours", 2))
    let_expire([node.url])
    assert put(machines, node, "old/0", rows(0, 20), cursor="20").status == 200
    assert put(machines, node, "plain/0", rows(0, 20)).status == 200
    assert put(machines, node, "new/0", rows(0, 20, hour=5), cursor="20").status == 200
    ticks = iter(range(1_000_000))

    def is_forgotten() -> bool:
        version_from(machines, node, put(machines, node, f"plain/{1 + next(ticks)}", HEADER))
        return not get(machines, node, "cursors?prefix=old")["cursors"]

    eventually("the cursor to go", is_forgotten)
    assert set(get(machines, node, "versions/latest")["covers"]) == {"new", "plain"}
    assert put(machines, node, "old/1", rows(20, hour=5), cursor="21", previous="20").status == 409
    seq = get(machines, node, "cursors")["first_seq"]
    grown = rows(0, 20) + rows(20, hour=5).removeprefix(HEADER)
    version = version_from(machines, node, put(machines, node, f"old/{seq}", grown, cursor="21"))
    assert (version["nonzeros"], version["covers"]["old"], seq > 0) == (21, [[seq, seq]], True)


def test_a_cursor_shuts_out_the_old_ingest(machines: Machines) -> None:
    first, _, last = found(machines, [TIDECP] * 3)
    assert put(machines, first, f"{OLD_LOG}/0", rows(0)).status == 200
    assert put(machines, first, "edge:/0", HEADER, cursor="1").status == 200
    assert put(machines, last, f"{OLD_LOG}/0", rows(0)).status == 200
    refusal = put(machines, last, f"{OLD_LOG}/1", rows(1))
    assert (refusal.status, "upgrade `tidecp ingest`" in refusal.text) == (400, True)
    assert put(machines, last, f"other-{OLD_LOG}/0", rows(1)).status == 200
