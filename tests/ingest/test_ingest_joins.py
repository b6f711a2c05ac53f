"""A join or an early copy adds no row twice, also where the log that it repeats is still being written."""

import json
import os
import textwrap
from collections.abc import Iterable
from pathlib import Path

import pytest

from promises.nemesis import Cluster
from support.sensor import Site, tiny_copies

ABOVE, BELOW = range(100, 120), range(120, 140)
LONG_AGO = (1767225600, 1767225600)


@pytest.fixture
def site(cluster: Cluster, tmp_path: Path) -> Site:
    return Site(cluster, tmp_path)


def lines(site: Site, ports: Iterable[int], step: int = 0, **members: object) -> str:
    """JSON Lines, so nothing marks where a part of a join begins. Row i is `i * step` seconds into the hour."""
    flow = {"src": site.host, "dst": "::1"} | members
    return "".join(json.dumps({"ts": 1767225600 + port * step} | flow | {"port": port}) + "\n" for port in ports)


def one_way(site: Site, above: Iterable[int], part: Iterable[int], below: Iterable[int] = (), step: int = 0) -> str:
    """Only the flows of `part` are between like ports, and so wait for their opposites."""
    sources = (above, 40000), (part, 999), (below, 40000)
    return "".join(lines(site, ports, step, sport=sport, proto="udp") for ports, sport in sources)


@pytest.mark.parametrize(("size", "step"), [(2, 1), (12, 0)], ids=["two seconds", "one second"])
@pytest.mark.parametrize("below", [BELOW, ()], ids=["inside", "at the end"])
def test_a_join_sends_the_part_that_waits_in_its_own_file(
    site: Site, size: int, step: int, below: Iterable[int]
) -> None:
    part = range(1, size + 1)
    site.write("all.json", one_way(site, ABOVE, part, below, step))
    with site.write("live.json", one_way(site, (), part, (), step)).open("a"):
        assert site.ingest("--one-way", site.folder) == ""
        site.await_rows(ABOVE, part, below)
    for _ in range(2):
        assert site.ingest("--one-way", site.folder) == ""
        site.await_rows(ABOVE, part, below)


@pytest.mark.parametrize("is_quiet", [False, True], ids=["fresh", "long quiet"])
def test_a_follower_sends_a_waiting_part_once_beside_its_join(site: Site, is_quiet: bool) -> None:
    site.command.append("--one-way")
    part = range(1, 13)
    live = site.write("live.json", one_way(site, (), part))
    first = site.write("first.json", one_way(site, [200], ()))
    if is_quiet:
        os.utime(live, LONG_AGO)
    with live.open("a") as writer, site.following(site.folder):
        site.await_rows([200])
        with site.between_two_looks():
            os.utime(site.write("all.json", one_way(site, ABOVE, part, BELOW)), LONG_AGO)
        site.await_rows([200], ABOVE, part, BELOW)
        writer.close()
        os.utime(live, LONG_AGO)
        site.append(first, one_way(site, [201], ()))
        site.await_rows([200, 201], ABOVE, part, BELOW)
    assert site.ingest(site.folder) == ""
    site.await_rows([200, 201], ABOVE, part, BELOW)


def test_a_join_has_the_waiting_bare_rows_of_a_zeek_log(site: Site) -> None:
    def bare(ports: Iterable[int]) -> str:
        ends = {"uid": "C1", "id.orig_h": site.host, "id.orig_p": 40000, "id.resp_h": "::1"}
        return "".join(json.dumps({"ts": 1767225600 + it, **ends, "id.resp_p": it}) + "\n" for it in ports)

    site.write("all.json", bare([*ABOVE, 1, 2, 3]))
    with site.write("live.json", bare([1, 2, 3])).open("a"):
        site.ingest(site.folder)
    site.ingest(site.folder)
    site.await_rows(ABOVE, [1, 2, 3])


def test_a_few_flows_of_a_waiting_log_hold_up_no_other(site: Site) -> None:
    site.write("other.json", one_way(site, ABOVE, [1, 2, 3], BELOW))
    with site.write("live.json", one_way(site, (), range(1, 13))).open("a"):
        site.ingest("--one-way", site.folder)
        site.await_rows(ABOVE, [1, 2, 3], BELOW)
    site.ingest("--one-way", site.folder)
    site.await_rows(ABOVE, [1, 2, 3], BELOW, range(1, 13))


def array(site: Site, ports: Iterable[int], indent: int | None = None, end: str = "\n]\n") -> str:
    objects = (json.dumps(json.loads(line), indent=indent) for line in lines(site, ports).splitlines())
    return "[\n" + textwrap.indent(",\n".join(objects), "  ") + end


@pytest.mark.parametrize("indent", [2, None], ids=["printed", "a line each"])
@pytest.mark.parametrize("end", ["\n]\n", "]"], ids=["line", "bracket"])
def test_an_array_of_one_row_comes_after_the_grown_one(site: Site, indent: int | None, end: str) -> None:
    site.ingest(site.write("grown.json", array(site, range(1, 20), indent, end)))
    early = site.write("early.json", array(site, [1], indent, end))
    assert "may be an older copy" in site.ingest(early, status=1)
    assert tiny_copies(site.ingest(site.folder, status=1)) == ["early.json"]
    site.await_rows(range(1, 20))


def test_an_array_that_was_refused_with_one_row_is_sent_whole_once_it_differs(site: Site) -> None:
    site.ingest(site.write("a.json", array(site, [1, 2, 3])))
    site.ingest(site.write("b.json", array(site, [1])), status=1)
    site.ingest(site.write("b.json", array(site, [1, 4, 5])))
    site.await_rows([1, 2, 3, 1, 4, 5])


def test_a_join_that_is_named_as_a_rotation_ends_with_the_short_live_log(site: Site) -> None:
    site.write("flows.json.1", lines(site, ABOVE))
    site.write("flows.json", lines(site, [1, 2]))
    site.write("flows-20260101.json", lines(site, [*ABOVE, 1, 2]))
    site.ingest(site.folder)
    site.await_rows(ABOVE, [1, 2])


def test_a_join_ends_with_a_short_log_that_has_grown_since(site: Site) -> None:
    site.write("old.json", lines(site, ABOVE))
    live = site.write("live.json", lines(site, [1, 2]))
    site.write("all.json", lines(site, [*ABOVE, 1, 2]))
    site.ingest(site.folder)
    site.append(live, lines(site, [3, 4]))
    site.ingest(site.folder)
    site.await_rows(ABOVE, [1, 2, 3, 4])


def test_a_file_that_ends_with_the_one_row_of_a_waiting_log_fails(site: Site) -> None:
    with site.write("live.json", one_way(site, (), [1])).open("a"):
        site.write("all.json", one_way(site, ABOVE, [1]))
        assert "it equals a short log" in site.ingest("--one-way", site.folder, status=1)
    site.ingest("--one-way", site.folder, status=1)
    site.await_rows(ABOVE, [1])
